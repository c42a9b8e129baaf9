package dev.escrow.ledger.membership;

import dev.escrow.ledger.dedup.RecountPage.Sum;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.proto.RecountState;
import dev.escrow.ledger.state.Table;
import dev.escrow.ledger.state.Table.Row;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Adds up one slot's recounted sums over the hash ranges. Different replicas report different
 * ranges, in any order, but a book can take only whole generations, from the earliest on. So
 * nothing is handed to the books until every range is finished.
 */
final class GatheredSums {
  /** One payer's charges to one account in one generation, of which the last has that position. */
  record Total(Key account, int payer, long last, long units) {}

  private static final int ROWS_PER_ENTRY = 2048;

  private static final int PAYER = 0;
  private static final int RANGES = 1;
  private static final int LAST = 2;
  private static final int UNITS = 3;

  /** By account, payer and generation. */
  final Table table = new Table();

  /** The generations that have yet to be handed on. Each takes one pass over the table. */
  private final NavigableSet<Long> generations = new TreeSet<>();

  private int finishedRanges;
  private int nextRow;

  int unfinishedRanges() {
    return ChargeRecord.ALL_RANGES & ~finishedRanges;
  }

  boolean lacks(Sum sum) {
    long added = table.findOrBlank(keyOf(sum)).get(RANGES);
    return ((added | finishedRanges) >> sum.range() & 1) == 0;
  }

  /** The sum must be one that it {@link #lacks}. */
  void add(Sum sum) {
    Row row = open(sum.account(), sum.payer(), sum.last());
    row.add(RANGES, 1L << sum.range());
    row.add(UNITS, sum.units());
  }

  /** Has a total handed on that reaches this position, even if no index reports any of it. */
  Row open(Key account, int payer, long last) {
    Row row = table.findOrAdd(Recount.keyOf(account, payer, Position.generation(last)));
    row.set(PAYER, payer);
    row.set(LAST, Math.max(row.get(LAST), last));
    generations.add(Position.generation(last));
    return row;
  }

  private static Key keyOf(Sum sum) {
    return Recount.keyOf(sum.account(), sum.payer(), Position.generation(sum.last()));
  }

  void finish(int ranges) {
    finishedRanges |= ranges;
  }

  /** Hands on an entry's share of the totals, and tells whether all have been handed on. */
  boolean handOn(Consumer<Total> books) {
    for (int left = ROWS_PER_ENTRY; left > 0 && !generations.isEmpty(); left--) {
      long generation = generations.first();
      Key key = table.key(nextRow);
      Row row = table.findOrBlank(key);
      if (Position.generation(row.get(LAST)) == generation) {
        int payer = (int) row.get(PAYER);
        Key account = Recount.keyOf(key, -payer, -generation);
        books.accept(new Total(account, payer, row.get(LAST), row.get(UNITS)));
      }
      if (++nextRow == table.size()) {
        nextRow = 0;
        generations.removeFirst();
      }
    }
    return generations.isEmpty();
  }

  RecountState.Gathering save() {
    return RecountState.Gathering.newBuilder()
        .setFinishedRanges(finishedRanges)
        .addAllGenerations(generations)
        .setNextRow(nextRow)
        .build();
  }

  void load(RecountState.Gathering saved) {
    finishedRanges = saved.getFinishedRanges();
    generations.addAll(saved.getGenerationsList());
    nextRow = saved.getNextRow();
  }
}
