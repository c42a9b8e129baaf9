package dev.escrow.ledger.dedup;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What an index replica reads from the ledger on its own node, which may lag behind the log. */
public interface IndexInput {
  int self();

  Topology topology();

  ChargeSource ownStreams();

  /**
   * Some of the other sites' charges beyond the floors that this site has replayed to its callers.
   * It pages as {@link IndexStorage#scan} does, but never waits for the disk, so a page may make no
   * progress.
   */
  IndexStorage.Page replayedCharges(int slot, Positions floors, long from, int records);

  /** How far the {@link #replayedCharges} have every record, through each {@link Legacy}. */
  default Coverage inherited(int slot) {
    return Coverage.NONE;
  }

  /** The watermarks that the log last took for the range. */
  Watermarks logged(int slot, int range);

  /**
   * What the log knows that this site's index has had on a disk, less the streams whose IDs have
   * all expired. It stays empty until the site {@link #guardsCopies}.
   */
  Coverage stored(int slot);

  /** The payers whose streams cannot be fetched, since they are cut off or fenced, a bit each. */
  int absentPayers();

  /** The other sites, fenced ones too, whose streams this site is to keep, a bit each. */
  default int payersRead(int slot) {
    return IntStream.range(0, topology().roster().size())
        .map(payer -> (topology().readersOf(slot, payer) >> self() & 1) << payer)
        .sum();
  }

  /** Whether the active version has new replicas copy from their neighbours. */
  boolean guardsCopies();

  /** Whether the active version has replicas keep {@link SealedBatch}es. */
  boolean sealsBatches();

  /** The matches in the last entry that had any. A replica need not report these again. */
  List<IndexReport.Match> lastLoggedMatches();

  /** It is null unless the ledger waits for {@link RecountPage}s of some of these ranges. */
  @Nullable RecountInput awaitedRecount(int slot, int ranges);

  /** Whether this site is the slot's steward, and every fence and join is fully accounted for. */
  boolean knowsAllPayers(int slot);

  /** No charge of this generation or an earlier one is voided again. It starts at -1. */
  long settled(int slot);

  /** The position of the slot's latest own-ID ask, whether or not that is still open. */
  long lastAsk(int slot);

  /** The open asks beyond that position. The cost does not depend on how many precede it. */
  List<OpenAsk> openAsks(int slot, long after);

  int openAskCount(int slot);

  boolean isOpenAsk(int slot, long position);

  /** Whether this site has asked itself about the ID, and has no verdict yet. */
  boolean isAwaitedHere(Key id);
}
