package dev.escrow.server.security;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** When the tokens that are in use at this node run out. For any thread. */
final class Expiries {
  /** A token that has not been shown for so long has presumably been replaced. */
  private static final Duration IN_USE = Duration.ofDays(1);

  /** Those that expire in the same hour share an entry, so there are few however many tokens. */
  private static final long SECONDS_PER_ENTRY = 3_600;

  private record Use(Instant expiry, Instant shown) {}

  private final Map<Long, Use> uses = new ConcurrentHashMap<>();

  void noteUse(Instant expiry, Instant now) {
    uses.put(expiry.getEpochSecond() / SECONDS_PER_ENTRY, new Use(expiry, now));
  }

  Optional<Instant> soonest(Instant now) {
    uses.values().removeIf(use -> use.shown.plus(IN_USE).isBefore(now));
    return uses.values().stream().map(Use::expiry).min(Instant::compareTo);
  }
}
