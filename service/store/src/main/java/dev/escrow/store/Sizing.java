package dev.escrow.store;

import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.store.dedup.DiskIndexStorage;
import dev.escrow.store.dedup.RecordRuns;
import dev.escrow.store.dedup.RecordTable;
import dev.escrow.store.ids.MergePolicy;
import dev.escrow.store.lsm.Filter;
import dev.escrow.store.lsm.Filters;
import dev.escrow.store.lsm.Filters.Demand;
import dev.escrow.store.lsm.Shape;
import dev.escrow.store.lsm.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/**
 * What a steady rate of new request IDs needs of each node of a site, at the worst moment of the
 * merge cycle: every window has all of its runs, and a generation is being merged.
 *
 * @param keptSeconds how long an ID is kept, which is a little more than the retention period
 */
public record Sizing(double idsPerSecond, long keptSeconds) {
  /** A charge with its share of fences and filter. It measures between 13 and 14.5. */
  public static final double DISK_BYTES_PER_ID = 14;

  /** What a caller's own ID takes in its payer's stream. */
  public static final int STREAM_BYTES_PER_ID = 21;

  /** What a caller's own ID takes beyond a minted one: that, and its position in the stream. */
  public static final int MORE_BYTES_PER_OWN_ID = STREAM_BYTES_PER_ID + 5;

  /** An index keeps the present generation and a window of earlier ones. */
  public static final int INDEX_GENERATIONS = ChargeRecord.WINDOW + 1;

  /** What an ordinary SSD sustains with room to spare. Beyond this, callers begin to wait. */
  public static final double MOST_READS_PER_SECOND = 50_000;

  /** No site commits more. */
  private static final long HIGHEST_RATE = 1_000_000;

  /** The log, two checkpoints of the accounts, and a backlog for other sites after a long cut. */
  private static final long OTHER_DISK_BYTES = 12L << 30;

  /** The highest rate of IDs whose needs are met, to within a twentieth. */
  public static long highestRate(long keptSeconds, Predicate<Sizing> met) {
    long rate = HIGHEST_RATE;
    while (rate > 0 && !met.test(new Sizing((double) rate, keptSeconds))) {
      rate -= Math.ceilDiv(rate, 20);
    }
    return rate;
  }

  /** The oldest generation stays until its last ID has expired. */
  public long ids() {
    return (long) (idsPerSecond * keptSeconds) + generationIds();
  }

  /** A merge needs its output's room, and starts only if twice that is free. */
  public long diskBytes() {
    return (long) (DISK_BYTES_PER_ID * (ids() + 2 * generationIds())) + OTHER_DISK_BYTES;
  }

  /** The disk that duplicate indexes take for so many records a second, with room to merge. */
  public static long indexDiskBytes(double recordsPerSecond, long ownKeptSeconds) {
    return DiskIndexStorage.DISK_BYTES_PER_RECORD
        * (INDEX_GENERATIONS + 2L)
        * (long) (recordsPerSecond * ownKeptSeconds / INDEX_GENERATIONS);
  }

  /** The pages that are read for each of the site's new IDs, and for each record it compares. */
  public record Reads(double perId, double perRecord) {}

  /**
   * The pages that a node with every filter reads for each new ID, with so much memory for them.
   */
  public double readsPerId(long filterBytes) {
    return reads(filterBytes, 1, 0).perId;
  }

  /**
   * The reads of a node that keeps the filters of one of so many slices, and shares its memory with
   * a steward's index of so many records.
   */
  public Reads reads(long filterBytes, int slices, long records) {
    var slice = new Slice(slices / 2, slices);
    List<Demand> demands = new ArrayList<>();
    long keys = generationIds();
    demands.addAll(Collections.nCopies(MergePolicy.GENERATIONS, Demand.of(Shape.of(keys), slice)));
    for (int level = 1; level <= MergePolicy.LEVELS; level++) {
      keys = Math.ceilDiv(keys, MergePolicy.WINDOWS_PER_LEVEL);
      demands.addAll(
          Collections.nCopies(MergePolicy.WINDOWS_PER_LEVEL, Demand.of(Shape.of(keys), slice)));
    }
    int ownRuns = demands.size();
    int fanIn = 1 << RecordRuns.FAN_IN_BITS;
    int alike = INDEX_GENERATIONS - 1;
    for (long rows = records / INDEX_GENERATIONS; rows > 0; rows /= fanIn) {
      demands.addAll(Collections.nCopies(alike, Demand.of(Shape.of(rows), Slice.WHOLE)));
      alike = rows / fanIn < RecordTable.MAX_ROWS ? 0 : fanIn - 1;
    }
    int[] planes = Filters.share(demands, filterBytes);
    return new Reads(
        Arrays.stream(planes, 0, ownRuns).mapToDouble(Filter::falseMatches).sum(),
        Arrays.stream(planes, ownRuns, planes.length).mapToDouble(Filter::falseMatches).sum());
  }

  /** One node may have to make all of its slice's reads, if the other owners are down. */
  public boolean fitsMemory(long filterBytes, int slices) {
    return idsPerSecond / slices * reads(filterBytes, slices, 0).perId <= MOST_READS_PER_SECOND;
  }

  private long generationIds() {
    return Math.max(1, (long) (idsPerSecond * keptSeconds / MergePolicy.GENERATIONS));
  }
}
