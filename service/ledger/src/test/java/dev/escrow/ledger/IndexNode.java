package dev.escrow.ledger;

import dev.escrow.ledger.dedup.ChargeSource;
import dev.escrow.ledger.dedup.Coverage;
import dev.escrow.ledger.dedup.DuplicateIndex;
import dev.escrow.ledger.dedup.IndexInput;
import dev.escrow.ledger.dedup.MemoryIndexStorage;
import dev.escrow.ledger.dedup.RecoveryRequest;
import java.util.function.IntUnaryOperator;

/** One replica of one slot's duplicate index, in memory and cranked by hand. */
final class IndexNode {
  final MemoryIndexStorage storage = new MemoryIndexStorage();
  DuplicateIndex index;

  private final int slot;
  private final int number;
  private final IntUnaryOperator replicasAt;
  private IndexInput input;
  private boolean woken;

  /** It has that number among its site's replicas. */
  IndexNode(int slot, int number, IntUnaryOperator replicasAt, IndexInput input) {
    this.slot = slot;
    this.number = number;
    this.replicasAt = replicasAt;
    this.input = input;
    index = new DuplicateIndex(slot, storage, input, () -> woken = true);
  }

  /** Keeps only what is on its disk. */
  void crash() {
    index = new DuplicateIndex(slot, storage, input, () -> woken = true);
  }

  /** Follows its site's log, and does one step of its work. */
  void step(IndexInput latest) {
    input = latest;
    woken = false;
    index.advance(input);
    if (index.isRecovering()) {
      input
          .topology()
          .configuration()
          .ranking(slot)
          .forEach(
              member ->
                  index.expectSources(
                      member, (1L << replicasAt.applyAsInt(member)) - 1, Coverage.NONE));
    }
  }

  /** Does all the work that needs nothing from other nodes or from the log. */
  void catchUp(IndexInput latest) {
    do {
      step(latest);
    } while (woken);
  }

  /** Fetches at most so many records if its site is the payer's reader. Tells whether it moved. */
  boolean fetch(int payer, ChargeSource streams, int records) {
    long cursor = index.cursor(payer);
    return (input.topology().readersOf(slot, payer) >> input.self() & 1) != 0
        && cursor < streams.end(slot)
        && index.accept(streams.read(slot, cursor, records))
        && index.cursor(payer) > cursor;
  }

  /** Takes a page of what the other node has of fenced payers. Tells whether any was due. */
  boolean recoverFrom(IndexNode source, int records) {
    int member = source.input.self();
    RecoveryRequest request = index.recoveryRequest(member, source.number);
    return request != null
        && source.index.serve(request, records, page -> index.accept(member, source.number, page));
  }
}
