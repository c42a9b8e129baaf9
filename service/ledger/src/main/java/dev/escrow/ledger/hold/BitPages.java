package dev.escrow.ledger.hold;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.state.Table;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Pages of bits in the rows of a {@link Table}. Rows never go, so a page that is freed is reused.
 */
final class BitPages {
  private static final int WORDS = 64;
  static final int BITS = WORDS * Long.SIZE;

  /** A table needs keys whose bits are uniform. */
  private static final long KEY_STRIDE = 0x9e3779b97f4a7c15L;

  final Table table = new Table();
  private final ArrayDeque<Integer> free = new ArrayDeque<>();

  /** A page of zeros. */
  int allocate() {
    int page = free.isEmpty() ? table.size() : free.removeLast();
    row(page);
    return page;
  }

  /** Its bits must all be clear. */
  void free(int page) {
    free.add(page);
  }

  /** Inverts the bit, and returns its new value. */
  boolean flip(int page, int bit) {
    Table.Row row = row(page);
    long mask = 1L << (bit % Long.SIZE);
    long word = row.get(bit / Long.SIZE) ^ mask;
    row.set(bit / Long.SIZE, word);
    return (word & mask) != 0;
  }

  /** The first bit that is set from that one on, or {@link #BITS} if there is none. */
  int nextSet(int page, int from) {
    Table.Row row = row(page);
    for (int bit = from; bit < BITS; bit += Long.SIZE - bit % Long.SIZE) {
      long rest = row.get(bit / Long.SIZE) >>> (bit % Long.SIZE);
      if (rest != 0) {
        return bit + Long.numberOfTrailingZeros(rest);
      }
    }
    return BITS;
  }

  private Table.Row row(int page) {
    long spread = (page + 1L) * KEY_STRIDE;
    return table.findOrAdd(new Key(spread, Long.rotateLeft(spread, Integer.SIZE)));
  }

  List<Integer> save() {
    return List.copyOf(free);
  }

  void load(List<Integer> saved) {
    free.addAll(saved);
  }
}
