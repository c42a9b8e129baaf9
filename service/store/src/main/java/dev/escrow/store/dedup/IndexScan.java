package dev.escrow.store.dedup;

import dev.escrow.ledger.dedup.IndexStorage.Page;
import dev.escrow.ledger.dedup.Positions;
import dev.escrow.ledger.dedup.Ranges;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.store.lsm.FilterQuery;
import dev.escrow.store.lsm.Search;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * One step of a scan through some of a duplicate index's runs and tables, in the order of keys. It
 * runs off the loop. A step ends at a <em>point</em>, the upper 32 bits of a key, so the next one
 * needs no state and is not disturbed by merges.
 */
record IndexScan(List<RecordRun> runs, List<Supplier<RecordCursor>> tables, int ranges, long from) {
  /** Follows the last point. */
  static final long END = 1L << Integer.SIZE;

  /** A step takes a few milliseconds, so that other background work has its turn. */
  private static final int ROWS_PER_STEP = 1 << 15;

  /** Reading one ID's page costs about as much as reading so many rows in order. */
  private static final int ROWS_PER_READ = 100;

  /** The ranges' records beyond the floors, until there are about so many. */
  Page recordsBeyond(Positions floors, int most) {
    List<RecordCursor> cursors = new ArrayList<>();
    runs.forEach(run -> cursors.add(run.cursorFrom(from << Integer.SIZE)));
    tables.forEach(table -> cursors.add(table.get()));
    var rows = new RecordMerge(cursors);
    List<ChargeRecord> found = new ArrayList<>();
    long last = from;
    int read = 0;
    while (rows.advance()) {
      long point = rows.high >>> Integer.SIZE;
      if (point > last && (found.size() >= most || read >= Math.max(most, ROWS_PER_STEP))) {
        return new Page(found, point);
      }
      if (point >= from) {
        if (rows.position > floors.of(rows.payer) && Ranges.contain(ranges, rows.id())) {
          found.add(rows.toRecord());
        }
        last = point;
        read++;
      }
    }
    return new Page(found, END);
  }

  /** About how many of its runs' rows lie between its start and that point. */
  int rowsBefore(long point) {
    long rows = runs.stream().mapToLong(run -> run.bounds().rows()).sum();
    return (int) (rows * ((double) (point - from) / END));
  }

  /** The records of the IDs that occur again, here or in the other runs. */
  Page repeats(List<Search.Probe<RecordRun>> others) {
    Page all = recordsBeyond(Positions.START, ROWS_PER_STEP);
    List<ChargeRecord> sorted = all.records();
    List<Key> keys = new ArrayList<>(sorted.size());
    long[] highs = new long[sorted.size()];
    var repeated = new BitSet();
    for (int i = 0; i < highs.length; i++) {
      Key key = RecordCursor.keyOf(sorted.get(i).id());
      highs[i] = key.high();
      keys.add(key);
      if (i > 0 && highs[i] == highs[i - 1]) {
        repeated.set(i - 1, i + 1);
      }
    }
    List<ChargeRecord> found = new ArrayList<>();
    var query = new FilterQuery(keys);
    double share = (double) (all.next() - from) / END;
    for (Search.Probe<RecordRun> other : others) {
      List<Integer> matching = new ArrayList<>();
      query.match(List.of(other.filter()), (_, key) -> matching.add(key));
      if ((long) matching.size() * ROWS_PER_READ > share * other.run().bounds().rows()) {
        join(highs, other.run().cursorFrom(highs[0]), repeated, found);
        continue;
      }
      for (int key : matching) {
        List<ChargeRecord> records = other.run().read(keys.get(key));
        if (records != null) {
          repeated.set(key);
          found.addAll(records);
        }
      }
    }
    repeated.stream().mapToObj(sorted::get).forEach(found::add);
    return new Page(found, all.next());
  }

  private static void join(
      long[] highs, RecordCursor other, BitSet repeated, List<ChargeRecord> found) {
    int next = 0;
    while (next < highs.length && other.advance()) {
      while (next < highs.length && Long.compareUnsigned(highs[next], other.high) < 0) {
        next++;
      }
      if (next < highs.length && highs[next] == other.high) {
        repeated.set(next);
        found.add(other.toRecord());
      }
    }
  }
}
