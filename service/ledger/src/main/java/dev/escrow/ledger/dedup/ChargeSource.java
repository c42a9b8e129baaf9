package dev.escrow.ledger.dedup;

import dev.escrow.ledger.model.Position;

/** This site's committed streams of own-ID charges, one for each slot. */
public interface ChargeSource {
  /** Every later charge gets a greater {@link Position}. It rises with the generation too. */
  long end(int slot);

  /** The highest position that a barrier, recall or poll waits for. It should be sent at once. */
  long awaited(int slot);

  /**
   * At most so many of the records that follow the position. It never waits for the disk. A batch
   * may therefore stop short of the {@link #end}, or be empty, while the rest is being read. The
   * caller should then ask again in a few milliseconds.
   */
  StreamBatch read(int slot, long after, int maxRecords);
}
