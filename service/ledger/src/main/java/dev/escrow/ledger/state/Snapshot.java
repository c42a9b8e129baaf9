package dev.escrow.ledger.state;

import org.jspecify.annotations.Nullable;

/**
 * A ledger's memory as it was at one moment, handed out in blocks of modest size while the ledger
 * goes on changing. It must be read to its end, on the ledger's thread, before the next is taken.
 */
public interface Snapshot {
  /** The next block, or null after the last. */
  byte @Nullable [] next();

  /**
   * Whether it holds only what has changed since the previous snapshot. Its blocks must then be
   * loaded after those of every earlier snapshot, back to the last full one.
   */
  default boolean isIncremental() {
    return false;
  }
}
