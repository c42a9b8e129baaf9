package dev.escrow.client.core;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.Call;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the writes whose attempts lately ended without a verdict, so that their retries are
 * known whoever makes them. It keeps only a hash of each, and a newer one may take its place. A
 * fresh call that was taken for a retry would wait behind the backlog, so the hash is a long one.
 */
final class Unresolved {
  private static final int SLOT_BITS = 18;
  private static final long KEPT_NANOS = SECONDS.toNanos(10);

  /** Null while all is well, so that calls then cost nothing here. */
  private long @Nullable [] hashes;

  private long addedNanos;

  void add(Call call, long nowNanos) {
    if (call.writes()) {
      if (hashes == null) {
        hashes = new long[1 << SLOT_BITS];
      }
      long hash = hashOf(call);
      hashes[slotOf(hash)] = hash;
      addedNanos = nowNanos;
    }
  }

  boolean contains(Call call) {
    if (hashes == null || !call.writes()) {
      return false;
    }
    long hash = hashOf(call);
    return hashes[slotOf(hash)] == hash;
  }

  void forgetOld(long nowNanos) {
    if (nowNanos - addedNanos > KEPT_NANOS) {
      hashes = null;
    }
  }

  private static long hashOf(Call call) {
    // A capture or a refund is no retry of the call whose ID it has.
    return mix(mix(call.kind().name().hashCode(), call.account()), call.id());
  }

  /** Multiplying by the golden ratio spreads similar IDs over the high bits (Fibonacci hashing). */
  private static long mix(long seed, String text) {
    long hash = seed + text.length();
    for (int i = 0; i < text.length(); i++) {
      hash = (Long.rotateLeft(hash, 5) ^ text.charAt(i)) * 0x9e3779b97f4a7c15L;
    }
    return hash;
  }

  private static int slotOf(long hash) {
    return (int) (hash >>> (Long.SIZE - SLOT_BITS));
  }
}
