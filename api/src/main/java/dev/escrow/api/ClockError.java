package dev.escrow.api;

import java.time.Duration;
import java.time.Instant;

/**
 * A time in which a site found that the cluster's clocks disagreed. Of two events that are dated in
 * it, at any sites, the later may have the earlier date.
 *
 * @param most the most by which their dates can be out of order
 */
public record ClockError(Instant since, Instant until, Duration most) {}
