package dev.escrow.client.core;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.Call;

/**
 * Remembers the writes whose attempts lately ended without a verdict, so that their retries are
 * known whoever makes them. It keeps only a 64-bit hash of each, in two generations.
 *
 * <p>It grows with the backlog. A forgotten retry competes with fresh calls, and those that it
 * displaces join the backlog, so an overload would outlast its cause.
 */
final class Unresolved {
  static final long ABSENT = 0;

  private static final long GENERATION_NANOS = SECONDS.toNanos(10);

  /** A generation of so many takes 32 MB. */
  private static final int GENERATION_HASHES = 1 << 21;

  private static final long GOLDEN = 0x9e3779b97f4a7c15L;

  private Hashes young = new Hashes();
  private Hashes old = new Hashes();
  private long turnedNanos;

  void add(Call call, long nowNanos) {
    if (call.writes()) {
      add(hashOf(call), nowNanos);
    }
  }

  /** The same for a call that was {@linkplain #find found}, whose text need not be read again. */
  void add(long hash, long nowNanos) {
    if (isEmpty() || young.size == GENERATION_HASHES) {
      turn(nowNanos);
    }
    young.add(hash);
  }

  /** Returns the call's hash, or {@link #ABSENT}. */
  long find(Call call) {
    if (isEmpty() || !call.writes()) {
      return ABSENT;
    }
    long hash = hashOf(call);
    return young.contains(hash) || old.contains(hash) ? hash : ABSENT;
  }

  void forgetOld(long nowNanos) {
    if (!isEmpty() && nowNanos - turnedNanos > GENERATION_NANOS) {
      turn(nowNanos);
    }
  }

  private boolean isEmpty() {
    return young.size + old.size == 0;
  }

  private void turn(long nowNanos) {
    old = young;
    young = new Hashes();
    turnedNanos = nowNanos;
  }

  private static long hashOf(Call call) {
    // A capture or a refund is no retry of the call whose ID it has.
    return mix(
            ((long) call.account().hashCode() << Byte.SIZE | call.kind().ordinal()) * GOLDEN,
            call.id())
        | 1;
  }

  /** Multiplying by the golden ratio spreads similar IDs over the high bits (Fibonacci hashing). */
  private static long mix(long seed, String text) {
    long hash = seed + text.length();
    for (int i = 0; i < text.length(); i++) {
      hash = (Long.rotateLeft(hash, 5) ^ text.charAt(i)) * GOLDEN;
    }
    return hash;
  }

  /** A set of hashes other than zero, with linear probing. It is at most half full. */
  private static final class Hashes {
    private long[] slots = new long[2];
    int size;

    boolean contains(long hash) {
      return slots[slotOf(hash)] == hash;
    }

    void add(long hash) {
      int slot = slotOf(hash);
      size += slots[slot] == 0 ? 1 : 0;
      slots[slot] = hash;
      if (2 * size > slots.length) {
        long[] smaller = slots;
        slots = new long[2 * smaller.length];
        for (long each : smaller) {
          if (each != 0) {
            slots[slotOf(each)] = each;
          }
        }
      }
    }

    /** Where the hash is, or where it would go. */
    private int slotOf(long hash) {
      int mask = slots.length - 1;
      int slot = (int) (hash >>> Long.numberOfLeadingZeros(mask));
      while (slots[slot] != 0 && slots[slot] != hash) {
        slot = (slot + 1) & mask;
      }
      return slot;
    }
  }
}
