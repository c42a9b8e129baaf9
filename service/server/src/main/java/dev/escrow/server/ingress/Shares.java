package dev.escrow.server.ingress;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Shares some room among tokens, as {@link dev.escrow.ledger.context.Quota} does among accounts. A
 * token may take only as much as it leaves free, and may always have a few places. For any thread.
 */
public final class Shares {
  private static final int RESERVED_PER_TOKEN = 16;

  /** So many at each node of the largest site do not crowd its leader's queue. */
  private static final int MODEST_PLACES = 64;

  private static final int MODEST_SHARES = 8;
  private static final int MOST_RESERVES = 256;

  private final int shared;
  private final Map<String, Integer> takenByToken = new ConcurrentHashMap<>();
  private final AtomicInteger taken = new AtomicInteger();

  public Shares(int shared) {
    this.shared = shared;
  }

  /** Whether the token may have another place, after so many that it is about to take. */
  public boolean hasRoomFor(String token, int coming) {
    int own = takenByToken.getOrDefault(token, 0) + coming;
    return own < RESERVED_PER_TOKEN || own < shared - taken.get() - coming;
  }

  /** Whether the token has few places, or a small part of all, after so many more. */
  boolean isModest(String token, int coming) {
    int own = takenByToken.getOrDefault(token, 0) + coming;
    return own <= Math.max(MODEST_PLACES, taken.get() / MODEST_SHARES);
  }

  /** Whether the token's next place is a reserved one, while a few other tokens have more. */
  boolean hasReserveFor(String token, int coming) {
    int own = takenByToken.getOrDefault(token, 0);
    return own + coming < RESERVED_PER_TOKEN
        && taken.get() > 2 * own
        && takenByToken.size() < MOST_RESERVES;
  }

  /** A negative number gives places back. */
  public void take(String token, int places) {
    if (places != 0) {
      taken.addAndGet(places);
      takenByToken.merge(token, places, (own, more) -> own + more == 0 ? null : own + more);
    }
  }

  int taken() {
    return taken.get();
  }
}
