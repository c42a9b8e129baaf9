package dev.escrow.ledger.steward;

import static java.util.Objects.requireNonNull;

import dev.escrow.ledger.model.BarrierId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Units;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The waiting claims of one account. A claim is <em>covered</em> if the account's rights could pay
 * for it, and those are served by earliest deadline. The others are kept aside until they can be
 * refused, so that they neither delay the covered ones nor have rights fetched for them.
 */
public final class ClaimQueue {
  /**
   * An entry examines only this many of the covered claims that it leaves waiting, so that its work
   * does not grow with the line. Rights are fetched for the claims behind them all the same, and
   * the whole line is examined at every tick.
   */
  public static final int FRONT = 64;

  /**
   * An entry decides about this many claims more than have just joined the lines, and leaves the
   * rest to the next entries. A whole line may become decidable at once, and a steward that decided
   * it in one entry would be silent for so long that another as long would gather.
   */
  public static final int BATCH = 2_048;

  private static final long BILLION = 1_000_000_000;

  private static final Comparator<Claim> BY_DEADLINE =
      (a, b) ->
          a.dueMillis != b.dueMillis
              ? Long.compare(a.dueMillis, b.dueMillis)
              : Long.compare(a.arrival, b.arrival);

  /** What each site has been asked to return for them, and has not yet answered for. */
  final long[] recalled = new long[Topology.MAX_SITES];

  /** By their askers' barriers, oldest first. None is empty. */
  final SequencedMap<BarrierId, AskBatch> batches = new LinkedHashMap<>();

  final PastCeilings pastCeilings = new PastCeilings();

  /** The sites whose claims have become covered since the last review, in the same entry. */
  int newAskers;

  /** How many claims have joined since that review. */
  int newClaims;

  /** Whether the present review has met a claim that a report of the index may decide. */
  boolean awaitsIndex;

  /** False only if no batch has been passed by every member. It saves work, and is not saved. */
  boolean mayHavePassedBatch = true;

  /** No claim asks for more. It saves work, and is not saved. */
  long mostUnits;

  private final NavigableSet<Claim> covered = new TreeSet<>(BY_DEADLINE);
  private final NavigableSet<Claim> uncovered = new TreeSet<>(Claim.LARGEST_FIRST);

  // The sum of the covered claims may not fit in a long, so it is kept in two parts.
  private long billions;
  private long remainder;

  void add(Claim claim, AskBatch batch) {
    claim.batch = batch;
    mostUnits = Math.max(mostUnits, claim.units);
    batch.claimsLike(claim).add(claim);
    file(claim);
  }

  void remove(Claim claim) {
    AskBatch batch = requireNonNull(claim.batch);
    claim.batch = null;
    batch.claimsLike(claim).remove(claim);
    if (batch.isEmpty()) {
      batches.remove(batch.barrier);
    }
    unfile(claim);
  }

  void setCovered(Claim claim, boolean isCovered) {
    unfile(claim);
    claim.covered = isCovered;
    file(claim);
  }

  private void file(Claim claim) {
    if (claim.covered) {
      covered.add(claim);
      billions += claim.units / BILLION;
      remainder += claim.units % BILLION;
    } else {
      uncovered.add(claim);
    }
  }

  private void unfile(Claim claim) {
    if (claim.covered) {
      covered.remove(claim);
      billions -= claim.units / BILLION;
      remainder -= claim.units % BILLION;
    } else {
      uncovered.remove(claim);
    }
  }

  /**
   * Covers claims that these rights could pay for. It stops once those want all of the rights, so
   * that a small top-up does not move a long line.
   *
   * <p>The oldest few go first. Otherwise smaller claims would take every top-up, and their grants
   * would keep the ceiling too high to refuse a larger one. The rest are found by size.
   */
  void coverUpTo(long rights) {
    long left = mayCover(rights) ? coverOldest(rights) : 0;
    while (left > 0 && mayCover(rights)) {
      left -= cover(oldestAsSmallAs(uncovered.last()));
    }
  }

  private boolean mayCover(long rights) {
    return !uncovered.isEmpty() && uncovered.last().units <= rights;
  }

  /** Returns the rights that are left. */
  private long coverOldest(long rights) {
    long left = rights;
    int seen = 0;
    for (AskBatch batch : batches.values()) {
      for (NavigableSet<Claim> claims : List.of(batch.minted, batch.own)) {
        for (Claim claim : claims) {
          if (left <= 0 || seen++ == FRONT) {
            return left;
          }
          left -= !claim.covered && claim.units <= left ? cover(claim) : 0;
        }
      }
    }
    return left;
  }

  private long cover(Claim claim) {
    newAskers |= 1 << claim.site();
    setCovered(claim, true);
    return claim.units;
  }

  private Claim oldestAsSmallAs(Claim claim) {
    var beforeAll = new Claim(claim.account, claim.id, claim.asker, claim.units, 0, -1, 0);
    return requireNonNull(uncovered.higher(beforeAll));
  }

  int size() {
    return covered.size() + uncovered.size();
  }

  int coveredCount() {
    return covered.size();
  }

  /** The covered claim that is due first. */
  @Nullable Claim first() {
    return covered.isEmpty() ? null : covered.first();
  }

  /** The next covered claim. The given one may have left the line. */
  @Nullable Claim after(Claim claim) {
    return covered.higher(claim);
  }

  /** The smallest few of the claims that are not covered. */
  List<Claim> nearlyCovered() {
    return uncovered.descendingSet().stream().limit(FRONT).toList();
  }

  long largestUncovered() {
    return uncovered.isEmpty() ? 0 : uncovered.first().units;
  }

  /** What all the covered claims but these ask for. */
  long unitsBehind(List<Claim> front) {
    return units(
        billions - front.stream().mapToLong(claim -> claim.units / BILLION).sum(),
        remainder - front.stream().mapToLong(claim -> claim.units % BILLION).sum());
  }

  private static long units(long billions, long remainder) {
    return Units.addWants(Math.min(billions, Units.PLENTY / BILLION) * BILLION, remainder);
  }
}
