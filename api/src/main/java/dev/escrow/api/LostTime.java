package dev.escrow.api;

import java.time.Instant;

/**
 * A time whose acknowledged events a site may have lost, since it then started from a shorter log.
 *
 * @param since the time of the last entry that the log still had
 */
public record LostTime(Instant since, Instant until) {}
