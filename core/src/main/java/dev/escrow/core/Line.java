package dev.escrow.core;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The waiting claims of one account, by earliest deadline. */
final class Line {
  /**
   * An entry examines only this many of the claims that it leaves waiting, so that its work does
   * not grow with the line. Rights are fetched for the claims behind them all the same, and the
   * whole line is examined at every tick.
   */
  static final int FRONT = 64;

  /**
   * A review decides at most this many claims more than have just joined the line, and leaves the
   * rest to the next entries. A whole line may become decidable at once, and a steward that decided
   * it in one entry would be silent for so long that another as long would gather.
   */
  static final int BATCH = 2_048;

  private static final long BILLION = 1_000_000_000;

  private static final Comparator<Claim> BY_DEADLINE =
      (a, b) ->
          a.dueMillis != b.dueMillis
              ? Long.compare(a.dueMillis, b.dueMillis)
              : Long.compare(a.arrival, b.arrival);

  /** What each site has been asked to return for them, and has not yet answered for. */
  final long[] recalled = new long[Topology.MAX_SITES];

  /**
   * A running sum, which may wrap round, of what has come off the ceiling for IDs that a lost
   * steward's heir may yet find to have been paid before.
   */
  long inDoubt;

  /** The book as of its last change. */
  Snapshot latest = Snapshot.NONE;

  /** This one is kept until every site has been heard since, however often the book changes. */
  Snapshot awaited = Snapshot.NONE;

  final Audits audits = new Audits();

  /** No claim here asks for less. */
  long leastUnits = Long.MAX_VALUE;

  /** The other sites are not sent another {@link Message.Drain} before this. */
  long nextDrainMillis;

  /** The sites that have added a claim since the last review, which comes in the same entry. */
  int newAskers;

  /** How many claims they have added. */
  int newClaims;

  private final NavigableSet<Claim> claims = new TreeSet<>(BY_DEADLINE);
  private long arrivals;

  // Callers choose the units, and their sum may not fit in a long. So it is kept in two parts.
  private long billions;
  private long remainder;

  void add(Claim claim) {
    claim.arrival = arrivals++;
    claims.add(claim);
    leastUnits = Math.min(leastUnits, claim.units);
    billions += claim.units / BILLION;
    remainder += claim.units % BILLION;
  }

  void remove(Claim claim) {
    claims.remove(claim);
    billions -= claim.units / BILLION;
    remainder -= claim.units % BILLION;
  }

  void watch(Book book) {
    if (!latest.lastsIn(book)) {
      latest = Snapshot.of(book);
    }
  }

  /** How many claims have ever been added. */
  long arrivals() {
    return arrivals;
  }

  SequencedSet<Claim> claims() {
    return Collections.unmodifiableSequencedSet(claims);
  }

  int size() {
    return claims.size();
  }

  boolean isEmpty() {
    return claims.isEmpty();
  }

  @Nullable Claim first() {
    return claims.isEmpty() ? null : claims.first();
  }

  /** The given claim may have left the line. */
  @Nullable Claim after(Claim claim) {
    return claims.higher(claim);
  }

  /** What all the claims but these ask for. */
  long unitsBehind(List<Claim> front) {
    long high = billions - front.stream().mapToLong(claim -> claim.units / BILLION).sum();
    long low = remainder - front.stream().mapToLong(claim -> claim.units % BILLION).sum();
    return Units.addWants(Math.min(high, Units.PLENTY / BILLION) * BILLION, low);
  }
}
