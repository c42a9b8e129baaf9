package dev.escrow.node.config;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Works out the order in which each part prefers the nodes. It grows an imagined site a node at a
 * time, and lets each newcomer take seats from the busiest nodes. A part's order is its last team,
 * and then those that it has lost, the latest first. So the first nodes of that order are well
 * balanced teams for a site of any size.
 *
 * <p>Nodes of different releases should agree on this, or a new sequencer moves parts about.
 */
final class Seating {
  static final int THIRDS = 3;
  static final int PER_THIRD = 3;

  /** Leading a part, ordering the log or relaying it costs about as much as running three parts. */
  private static final int DUTY = 3;

  /** The last of every so many nodes is kept free for the sequencer and the relays. */
  private static final int NODES_PER_CLERK = 10;

  private static final Map<Integer, Seating> BY_PARTS = new ConcurrentHashMap<>();

  private record Seat(int part, int node) {}

  private final int parts;
  private final List<TreeSet<Integer>> teams = new ArrayList<>();
  private final List<List<Integer>> lost = new ArrayList<>();
  private final int[] loads = new int[Cluster.MAX_NODES_PER_SITE];
  private final List<List<Integer>> orders;

  static Seating of(int parts) {
    return BY_PARTS.computeIfAbsent(parts, Seating::new);
  }

  private Seating(int parts) {
    this.parts = parts;
    for (int part = 0; part < parts; part++) {
      teams.add(new TreeSet<>());
      lost.add(new ArrayList<>());
      loads[part]++;
    }
    int owed = 0;
    for (int node = 0; node < loads.length; node++) {
      fillEmptySeats(node);
      takeFromTheBusiest(node);
      // Once no node runs two parts, teams would otherwise stay at the start of the list.
      owed += loads[node] == 0 && !isClerk(node) ? parts * Teams.SIZE : 0;
      if (owed > node && loads[node] == 0 && !isClerk(node)) {
        owed -= node + 1;
        int idle = node;
        bestSeatFor(idle).ifPresent(seat -> move(seat, idle));
      }
    }
    orders = IntStream.range(0, parts).mapToObj(this::orderOf).toList();
  }

  /** Every number but the part's own. */
  List<Integer> order(int part) {
    return orders.get(part);
  }

  private void fillEmptySeats(int node) {
    for (int part = 0; part < parts; part++) {
      if (part != node && alike(part, node).count() < PER_THIRD) {
        teams.get(part).add(node);
        loads[node]++;
      }
    }
  }

  private void takeFromTheBusiest(int node) {
    for (Optional<Seat> seat = bestSeatFor(node);
        seat.isPresent() && burden(seat.get().node) > burden(node) + 1;
        seat = bestSeatFor(node)) {
      move(seat.get(), node);
    }
  }

  /** Among equals, it is in the team that has waited longest, and next to a teammate. */
  private Optional<Seat> bestSeatFor(int newcomer) {
    return IntStream.range(0, parts)
        .filter(part -> part != newcomer && !teams.get(part).contains(newcomer))
        .boxed()
        .flatMap(part -> alike(part, newcomer).map(node -> new Seat(part, node)))
        .min(
            Comparator.<Seat>comparingInt(seat -> -burden(seat.node))
                .thenComparingInt(seat -> teams.get(seat.part).last())
                .thenComparingInt(this::gapToATeammate));
  }

  private Stream<Integer> alike(int part, int node) {
    return teams.get(part).stream().filter(other -> other % THIRDS == node % THIRDS);
  }

  private int gapToATeammate(Seat seat) {
    return Stream.concat(teams.get(seat.part).stream(), Stream.of(seat.part))
        .filter(other -> other != seat.node)
        .mapToInt(other -> Math.abs(other - seat.node))
        .min()
        .orElseThrow();
  }

  private void move(Seat seat, int newcomer) {
    teams.get(seat.part).remove(seat.node);
    lost.get(seat.part).addFirst(seat.node);
    loads[seat.node]--;
    teams.get(seat.part).add(newcomer);
    loads[newcomer]++;
  }

  private int burden(int node) {
    return loads[node] + (node < parts || isClerk(node) ? DUTY : 0);
  }

  private static boolean isClerk(int node) {
    return node % NODES_PER_CLERK == NODES_PER_CLERK - 1;
  }

  /** Those that it never had are needed only where many nodes have been retired. */
  private List<Integer> orderOf(int part) {
    Stream<Integer> others =
        IntStream.range(0, loads.length)
            .boxed()
            .sorted(comparingInt(node -> (node + part * PER_THIRD * THIRDS) * 37 % loads.length));
    return Stream.of(teams.get(part).stream(), lost.get(part).stream(), others)
        .flatMap(nodes -> nodes)
        .filter(node -> node != part)
        .distinct()
        .toList();
  }
}
