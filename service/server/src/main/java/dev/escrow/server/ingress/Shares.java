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
