package dev.escrow.core.dedup;

import dev.escrow.core.Topology;
import java.util.NavigableMap;

/** What an index replica reads from the ledger on its own node, which may lag behind the log. */
public interface IndexInput {
  int self();

  Topology topology();

  ChargeSource ownStreams();

  /** The watermarks that the log last took for the range. */
  Watermarks logged(int slot, int range);

  /** No charge of this generation or an earlier one is voided again. It starts at -1. */
  long settled(int slot);

  /** The position of the slot's latest own-ID ask, whether or not that is still open. */
  long lastAsk(int slot);

  /** By position. */
  NavigableMap<Long, OpenAsk> openAsks(int slot);
}
