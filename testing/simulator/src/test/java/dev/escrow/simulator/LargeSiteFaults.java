package dev.escrow.simulator;

import dev.escrow.host.NodeId;
import dev.escrow.world.Wires;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/** The random faults of one {@link LargeSite}. */
final class LargeSiteFaults {
  enum Kind {
    BROKEN_LINKS,
    LOST_ROUTES,
    SPLIT,
    LOSSY_NODES,
    SLOW_DISKS,
    CUT,
    DEAD_BATCH,
    POWER_LOSS,
    LOST_DISKS,
    PAUSE,
    HAND_OVER,
    DECLARATION,
    EDIT
  }

  private static final int EVERY_SITE = -1;

  private final LargeSites game;
  private final LargeSite site;
  private final Dice dice;
  private final Wires wires;

  LargeSiteFaults(LargeSites game, LargeSite site) {
    this.game = game;
    this.site = site;
    dice = game.dice;
    wires = game.world.wires();
  }

  /** A fault that may stop the site or cut it off, and that passes. */
  void strike(Kind kind) {
    long millis = (long) dice.scale(50, 12_000);
    int size = site.wanted().size();
    game.say("site", site.index, "suffers", kind, "for up to", millis);
    switch (kind) {
      case BROKEN_LINKS -> game.hold(millis, breakLinksAtRandom());
      case LOST_ROUTES -> game.hold(millis, loseRoutes(leaderOrBatch(size / 2), EVERY_SITE));
      case SPLIT -> game.hold(millis, split(oftenWithLeader(site.batch(site.listed()))));
      case LOSSY_NODES -> game.hold(millis, degrade(site.batch(site.listed())));
      case SLOW_DISKS -> game.hold(millis, slowDisks(site.batch(site.listed())));
      case CUT -> game.hold(millis, wires.unplug(this::isHere));
      case DEAD_BATCH -> site.stop(site.batch(size * 2 / 3), millis, false);
      case POWER_LOSS -> site.stop(site.all(), millis / 4, dice.chance(0.6));
      case LOST_DISKS -> {
        List<Integer> nodes =
            dice.chance(0.5) ? site.batch(size / 2) : dice.someOf(site.wanted(), size / 2);
        site.stop(oftenWithLeader(nodes), millis / 4, true);
      }
      case PAUSE -> site.pause(oftenWithLeader(site.batch(size * 2 / 3)), millis);
      case HAND_OVER -> handOver();
      case DECLARATION -> site.declareLostWrongly(3000 + millis);
      case EDIT -> site.edit();
    }
  }

  /** An edit, or a passing fault that leaves a majority and all its links alone. */
  void strikeAMinority() {
    if (dice.chance(0.4)) {
      if (!site.isStruck()) site.edit();
      return;
    }
    int spare = site.spareMembers();
    if (spare <= 0) return;
    Set<Integer> chosen = new LinkedHashSet<>();
    if (dice.chance(0.7)) chosen.add(site.leaderOrFirst());
    chosen.addAll(site.batch(spare));
    List<Integer> nodes = chosen.stream().limit(spare).toList();
    long millis = (long) dice.scale(300, 12_000);
    if (dice.chance(0.7)) {
      site.stop(nodes, millis, dice.chance(0.3));
    } else {
      site.pause(nodes, millis);
    }
  }

  /** A fault of at most a seventh of the nodes, or of the leader, which nobody mends. */
  void strikeForGood() {
    int most = site.listed() / 7;
    switch (dice.between(0, 3)) {
      case 0 -> {
        int hub = dice.chance(0.7) ? site.leaderOrFirst() : dice.oneOf(site.wanted());
        List<Integer> nodes = site.batch(most);
        game.say("site", site.index, "loses the links between", hub, "and", nodes);
        cutSomeWay((a, b) -> isAmong(a, List.of(hub)) && isAmong(b, nodes));
      }
      case 1 ->
          loseRoutes(
              leaderOrBatch(most), dice.chance(0.7) ? EVERY_SITE : dice.oneOf(game.sites).index);
      case 2 -> {
        List<Integer> nodes = leaderOrBatch(most);
        game.say("site", site.index, "loses", nodes);
        nodes.forEach(n -> site.node(n).stop(true));
      }
      default -> site.stop(site.batch(most), 300, true);
    }
  }

  private Wires.Fault breakLinksAtRandom() {
    double share = dice.scale(0.02, 0.6);
    boolean bothWays = dice.chance(0.5);
    boolean onlyTheLeaders = dice.chance(0.3);
    int leader = site.leaderOrFirst();
    Set<List<Integer>> broken = new HashSet<>();
    for (int from = 0; from < LargeSite.MOST_LISTED; from++) {
      for (int to = 0; to < LargeSite.MOST_LISTED; to++) {
        if ((!onlyTheLeaders || from == leader || to == leader) && dice.chance(share)) {
          broken.add(List.of(from, to));
          if (bothWays) broken.add(List.of(to, from));
        }
      }
    }
    return wires.cut(
        (a, b) -> isHere(a) && isHere(b) && broken.contains(List.of(a.number(), b.number())));
  }

  private Wires.Fault loseRoutes(List<Integer> nodes, int farSite) {
    game.say("site", site.index, "loses the routes between", nodes, "and site", farSite);
    return cutSomeWay(
        (a, b) ->
            isAmong(a, nodes) && !isHere(b) && (farSite == EVERY_SITE || b.site() == farSite));
  }

  /** Cuts the links outwards, inwards or both ways. */
  private Wires.Fault cutSomeWay(BiPredicate<NodeId, NodeId> links) {
    boolean inwards = dice.chance(0.7);
    boolean outwards = !inwards || dice.chance(0.7);
    game.say(" inwards:", inwards, "outwards:", outwards);
    return wires.cut((a, b) -> (outwards && links.test(a, b)) || (inwards && links.test(b, a)));
  }

  /** The nodes that are split off often keep their routes to the other sites. */
  private Wires.Fault split(Set<Integer> nodes) {
    boolean keepRoutes = dice.chance(0.6);
    game.say(" nodes", nodes, "keep their routes:", keepRoutes);
    return keepRoutes
        ? wires.cut((a, b) -> isHere(a) && isHere(b) && isAmong(a, nodes) != isAmong(b, nodes))
        : wires.unplug(id -> isAmong(id, nodes));
  }

  private Wires.Fault degrade(List<Integer> nodes) {
    long delayNanos = (long) (dice.scale(1, 400) * 1e6);
    return wires.degrade((from, _) -> isAmong(from, nodes), delayNanos, dice.upTo(0.2));
  }

  private Wires.Fault slowDisks(List<Integer> nodes) {
    long delayNanos = (long) (dice.scale(5, 2000) * 1e6);
    nodes.forEach(n -> site.node(n).setSyncDelay(delayNanos));
    return () -> nodes.forEach(n -> site.node(n).setSyncDelay(0));
  }

  private void handOver() {
    SimulatedNode.Running running = site.node(site.leaderOrFirst()).running();
    if (running != null) running.loop().execute(() -> running.node().handOver(() -> {}));
  }

  private List<Integer> leaderOrBatch(int most) {
    return dice.chance(0.5) ? List.of(site.leaderOrFirst()) : site.batch(most);
  }

  private Set<Integer> oftenWithLeader(List<Integer> nodes) {
    Set<Integer> chosen = new TreeSet<>(nodes);
    if (dice.chance(0.5)) chosen.add(site.leaderOrFirst());
    return chosen;
  }

  private boolean isHere(NodeId id) {
    return id.site() == site.index;
  }

  private boolean isAmong(NodeId id, Collection<Integer> nodes) {
    return isHere(id) && nodes.contains(id.number());
  }
}
