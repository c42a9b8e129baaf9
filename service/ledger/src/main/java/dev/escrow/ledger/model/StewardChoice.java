package dev.escrow.ledger.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Chooses a new cluster's stewards: the few sites that can gather a scattered balance fastest. A
 * loser may have to wait for two round trips to the steward, so none is much remoter than the best.
 */
public final class StewardChoice {
  private static final int MOST_STEWARDS = 5;

  /** A site is busy if it has this many times the mean demand. */
  private static final double BUSY = 1.5;

  private StewardChoice() {}

  /** For a cluster whose demand is even or unknown. Cluster files with no list depend on it. */
  public static List<Integer> of(int[][] rttMillis) {
    return of(rttMillis, new double[rttMillis.length]);
  }

  /**
   * Spares the busiest sites while enough others are central, since a steward's leader has half as
   * much again to do. It never chooses fewer stewards for that, since each would then have more of
   * a burst of refusals. See journal/sparing-the-busiest-sites.md.
   *
   * @param demand each site's redemptions, in any unit
   */
  public static List<Integer> of(int[][] rttMillis, double[] demand) {
    List<Integer> chosen = new ArrayList<>(central(rttMillis));
    double busy = BUSY * Arrays.stream(demand).average().orElseThrow();
    while (chosen.size() > MOST_STEWARDS) {
      Integer busiest = Collections.max(chosen, Comparator.comparingDouble(site -> demand[site]));
      if (demand[busiest] <= busy) {
        break;
      }
      chosen.remove(/* element */ busiest);
    }
    return chosen.stream().limit(MOST_STEWARDS).sorted().toList();
  }

  /** The longest trip from an asker to a holder, on to the steward, and back to the asker. */
  public static int slowestGatherMillis(int[][] rtt, int steward) {
    int slowest = 0;
    for (int asker = 0; asker < rtt.length; asker++) {
      for (int holder = 0; holder < rtt.length; holder++) {
        int trip = (rtt[asker][holder] + rtt[holder][steward] + rtt[steward][asker]) / 2;
        slowest = Math.max(slowest, trip);
      }
    }
    return slowest;
  }

  /** The quickest to gather comes first. */
  private static List<Integer> central(int[][] rttMillis) {
    List<Integer> quick =
        best(
            IntStream.range(0, rttMillis.length).boxed().toList(),
            site -> slowestGatherMillis(rttMillis, site),
            least -> Math.max(Topology.TRAVEL_BUDGET_MILLIS, least));
    List<Integer> near =
        best(
            quick,
            site -> Arrays.stream(rttMillis[site]).max().orElseThrow(),
            least -> Math.max(Topology.CONFIRMATION_BUDGET_MILLIS / 2, least * 5 / 4));
    return quick.stream().filter(near::contains).toList();
  }

  /** The sites whose cost is within a limit that depends on the least cost, cheapest first. */
  private static List<Integer> best(
      List<Integer> sites, IntUnaryOperator cost, IntUnaryOperator limit) {
    List<Integer> ranked =
        sites.stream().sorted(Comparator.comparingInt(cost::applyAsInt)).toList();
    int most = limit.applyAsInt(cost.applyAsInt(ranked.getFirst()));
    return ranked.stream().filter(site -> cost.applyAsInt(site) <= most).toList();
  }
}
