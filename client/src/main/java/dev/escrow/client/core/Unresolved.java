package dev.escrow.client.core;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.Call;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the writes whose attempts lately ended without a verdict, so that their retries are
 * known whoever makes them. It keeps only a hash of each, and a newer one may take its place. A
 * mistake changes only which call goes first.
 */
final class Unresolved {
  private static final int SLOT_BITS = 18;
  private static final long KEPT_NANOS = SECONDS.toNanos(10);

  /** Null while all is well, so that calls then cost nothing here. */
  private int @Nullable [] hashes;

  private long addedNanos;

  void add(Call call, long nowNanos) {
    if (call.writes()) {
      if (hashes == null) {
        hashes = new int[1 << SLOT_BITS];
      }
      int hash = hashOf(call);
      hashes[slotOf(hash)] = hash;
      addedNanos = nowNanos;
    }
  }

  boolean contains(Call call) {
    if (hashes == null || !call.writes()) {
      return false;
    }
    int hash = hashOf(call);
    return hashes[slotOf(hash)] == hash;
  }

  void forgetOld(long nowNanos) {
    if (nowNanos - addedNanos > KEPT_NANOS) {
      hashes = null;
    }
  }

  /** Multiplying by the golden ratio spreads similar IDs over the high bits (Fibonacci hashing). */
  private static int hashOf(Call call) {
    return (call.account().hashCode() * 0x9e3779b9 + call.id().hashCode()) * 0x9e3779b9;
  }

  private static int slotOf(int hash) {
    return hash >>> (Integer.SIZE - SLOT_BITS);
  }
}
