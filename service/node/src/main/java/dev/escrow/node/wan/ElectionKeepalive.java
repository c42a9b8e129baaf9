package dev.escrow.node.wan;

import dev.escrow.base.Encoder;
import dev.escrow.host.Host;
import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.Roster;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import dev.escrow.node.detector.LinkState;
import dev.escrow.node.detector.LinkStateTable;
import dev.escrow.node.detector.Reachability;
import dev.escrow.node.wire.Beacon;
import dev.escrow.node.wire.Packet.Envelope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Speaks for a site that is between leaders, so that the others do not take an election for a cut.
 *
 * <p>A site without a majority is cut off, and the others must notice that as soon as any cut. So
 * the log's first few members ask who else has lost the leader, and speak only for a majority. An
 * answer is as old as its question, since either may have waited out a pause or a cut. If none of
 * those asks, the other members do so in turn.
 *
 * <p>A leader that is merely busy is doubted too, so all this must cost the other leaders no more
 * than its heartbeats did, or they are doubted next. So one election keepalive soon speaks for all,
 * at the pace of heartbeats, and through one gateway at a time.
 */
public final class ElectionKeepalive {
  private static final int FIRST_FEW = 5;

  /** Any other member waits this long for an earlier one to ask, and a step more for each. */
  private static final long STAND_IN_NANOS = Millis.toNanos(80);

  private static final long STAND_IN_STEP_NANOS = Millis.toNanos(5);

  private static final long ASK_EVERY_NANOS = Millis.toNanos(40);

  /** An election keepalive leaves it to another for this long after that one's last question. */
  private static final long DEFER_NANOS = Millis.toNanos(60);

  /** The old leader's word counts for this long, while the first answers come. */
  private static final long BRIDGE_NANOS = Millis.toNanos(60);

  private static final long GOOD_FOR_NANOS = Millis.toNanos(120);

  /** A majority that cannot elect in this time is no better than none. */
  private static final long LONGEST_ELECTION_NANOS = Millis.toNanos(5_000);

  private static final long REMIND_EVERY_NANOS = Millis.toNanos(2_000);

  private static final long STAND_BY_EVERY_NANOS = Millis.toNanos(50);

  /** How many nodes of each site get each of a busy node's beacons, at least. */
  private static final int LISTENERS = 3;

  /** A few may all be dead, so as many groups take turns as can before a link counts as broken. */
  private static final int GROUPS =
      (int) (LinkState.BROKEN_AFTER_NANOS / Network.BUSY_BEACON_NANOS);

  /** Until the next is overdue. */
  private static final long NOTE_LASTS_NANOS =
      Network.BUSY_BEACONS_PER_NOTE * Network.BUSY_BEACON_NANOS * 3 / 2;

  private static final long CHOOSE_EVERY_NANOS = Millis.toNanos(10_000);

  private final Host host;
  private final int site;
  private final LinkStateTable linkStates;
  private final Couriers couriers;
  private final Supplier<List<Integer>> members;
  private final Map<Integer, Long> presentNanos = new HashMap<>();

  /** Some nodes of each other site. */
  private final List<List<NodeId>> listeners = new ArrayList<>();

  private long choseNanos;
  private long stoodByNanos;
  private long remindedNanos;
  private long spokeNanos;
  private long deferredNanos;

  /** When another member last said that it had found a majority. */
  private long spokenForNanos;

  /** When an earlier member last asked. */
  private long precededNanos;

  /** When a node of this site was last known to be too busy to work. */
  private long busyNanos;

  /** When one last said so in a note, which it does once that has lasted for a second. */
  private long notedNanos;

  private long joinedNanos;
  private long joins;
  private int turn;

  public ElectionKeepalive(
      Host host, LinkStateTable linkStates, Couriers couriers, Supplier<List<Integer>> members) {
    this.host = host;
    this.couriers = couriers;
    this.members = members;
    remindedNanos = host.loop().nanos();
    spokeNanos = remindedNanos - Pacer.FAST_HEARTBEAT_NANOS;
    deferredNanos = remindedNanos - DEFER_NANOS;
    spokenForNanos = remindedNanos - GOOD_FOR_NANOS;
    precededNanos = choseNanos = stoodByNanos = deferredNanos;
    busyNanos = joinedNanos = remindedNanos - LinkState.BROKEN_AFTER_NANOS;
    notedNanos = remindedNanos - NOTE_LASTS_NANOS;
    turn = host.self().number();
    this.linkStates = linkStates;
    site = host.self().site();
  }

  /** The members that are the first to speak. */
  public List<Integer> firstFew() {
    List<Integer> all = members.get();
    return all.subList(0, Math.min(all.size(), FIRST_FEW));
  }

  /**
   * Only a ready node that misses its leader answers. Of spokesmen with a majority the last goes
   * on, since the first are gateways too.
   */
  public void answer(int keepalive, long askedNanos, boolean speaks) {
    spokenForNanos = speaks ? host.loop().nanos() : spokenForNanos;
    if (keepalive < host.self().number()) {
      precededNanos = host.loop().nanos();
    } else if (speaks && firstFew().contains(keepalive)) {
      deferredNanos = host.loop().nanos();
    }
    sendInSite(List.of(keepalive), envelope(Envelope.Kind.ALIVE, site).word(askedNanos).take());
  }

  /** Whether this node or another has just found a majority that misses its leader. */
  public boolean knowsOfMajority() {
    return host.loop().nanos() - spokenForNanos < DEFER_NANOS
        || majorityAgeNanos(members.get()) < GOOD_FOR_NANOS;
  }

  public void heardAnswer(int node, long askedNanos) {
    // One that was meant for an earlier run of this node has any time at all.
    if (host.loop().nanos() - askedNanos >= 0) {
      presentNanos.merge(node, askedNanos, Reachability::later);
    }
  }

  /**
   * Runs on each tick of a ready node that has been without a leader for so long.
   *
   * @param siteSilenceNanos how long ago a log that parts share last showed the site's majority,
   *     which then counts for this part however few of its team are left
   */
  public void keepVigil(Cluster cluster, long leaderlessNanos, long siteSilenceNanos) {
    boolean isHopeless =
        leaderlessNanos >= LONGEST_ELECTION_NANOS && siteSilenceNanos >= GOOD_FOR_NANOS;
    int self = host.self().number();
    long now = host.loop().nanos();
    List<Integer> members = this.members.get();
    int rank = members.indexOf(self);
    long unaskedNanos = Math.min(leaderlessNanos, now - precededNanos);
    if ((rank >= FIRST_FEW && unaskedNanos < STAND_IN_NANOS + rank * STAND_IN_STEP_NANOS)
        || (isHopeless && !hasBusyNode(now))
        || now - deferredNanos < DEFER_NANOS) {
      return;
    }
    if (ageNanos(self) >= ASK_EVERY_NANOS) {
      heardAnswer(self, now);
      boolean speaks = Math.min(majorityAgeNanos(members), siteSilenceNanos) < 2 * ASK_EVERY_NANOS;
      sendInSite(members, envelope(Envelope.Kind.LEADERLESS, site).word(now).flag(speaks).take());
    }
    long majorityAgeNanos = Math.min(majorityAgeNanos(members), siteSilenceNanos);
    if (majorityAgeNanos < GOOD_FOR_NANOS && !isHopeless) {
      sayAlive(cluster, Math.max(0, majorityAgeNanos - ASK_EVERY_NANOS));
    } else if (leaderlessNanos < BRIDGE_NANOS) {
      nextGateways(cluster).forEach(to -> tell(to, Envelope.Kind.LEADERLESS));
    } else if (now - precededNanos >= 2 * GOOD_FOR_NANOS) {
      joinBusyNodes(members.stream().filter(node -> ageNanos(node) < 2 * GOOD_FOR_NANOS).toList());
    }
  }

  /**
   * Runs on each tick. Overload is no cut, so if this node's loop stalls, its own site and a few
   * nodes of each other are told that it is still there. A node that does not serve could not help
   * to end a cut.
   */
  public void standBy(int sites, boolean serving) {
    long now = host.loop().nanos();
    if (now - stoodByNanos < STAND_BY_EVERY_NANOS) {
      return;
    }
    if (now - stoodByNanos >= Network.BUSY_BEACON_NANOS) {
      heardBusyNode();
    }
    stoodByNanos = now;
    if (!serving || sites == 1) {
      listeners.clear();
      host.network().beaconWhileBusy(0, List.of(), new byte[0]);
      return;
    }
    if (listeners.isEmpty() || now - choseNanos >= CHOOSE_EVERY_NANOS) {
      choseNanos = now;
      listeners.clear();
      for (int other = 0; other < sites; other++) {
        if (other != site) {
          listeners.add(couriers.enoughEntrances(other, GROUPS * LISTENERS));
        }
      }
    }
    List<List<NodeId>> groups = new ArrayList<>();
    for (int group = 0; group < GROUPS; group++) {
      List<NodeId> told = new ArrayList<>(farListeners(group));
      for (int node : members.get()) {
        if (node != host.self().number()) {
          told.add(new NodeId(site, node));
        }
      }
      groups.add(told);
    }
    host.network().beaconWhileBusy(0, groups, presence(List.of()));
  }

  public void heardBusyNode() {
    busyNanos = host.loop().nanos();
  }

  public void heardBusyNote() {
    notedNanos = host.loop().nanos();
  }

  private boolean hasBusyNode(long nowNanos) {
    return nowNanos - busyNanos < LinkState.BROKEN_AFTER_NANOS || hasBusyNote(nowNanos);
  }

  private boolean hasBusyNote(long nowNanos) {
    return nowNanos - notedNanos < NOTE_LASTS_NANOS;
  }

  /**
   * The other sites count who is there, and it may take the busy nodes and the rest together to
   * make a majority. One node names the rest, since the word of each would keep the other sites
   * busy.
   *
   * @param others those that this node knows to be running, though they are too few
   */
  public void joinBusyNodes(List<Integer> others) {
    long now = host.loop().nanos();
    if (hasBusyNode(now) && now - joinedNanos >= Network.BUSY_BEACON_NANOS) {
      joinedNanos = now;
      byte[] beacon = presence(others);
      Set<NodeId> told = farListeners((int) (joins++ % GROUPS));
      told.forEach(to -> host.network().send(to, Channel.BEACON, beacon));
      if (hasBusyNote(now) && joins % Network.BUSY_BEACONS_PER_NOTE == 0) {
        told.forEach(to -> host.network().send(to, Channel.BUSY, beacon));
      }
    }
  }

  private Set<NodeId> farListeners(int group) {
    Set<NodeId> all = new LinkedHashSet<>();
    for (List<NodeId> nodes : listeners) {
      int each = Math.min(LISTENERS, nodes.size());
      for (int i = 0; i < each; i++) {
        all.add(nodes.get((group * each + i) % nodes.size()));
      }
      // Most stalls are brief, so a large site's other listeners are left out of the first beacon.
      for (int i = GROUPS * LISTENERS + group - 1; group > 0 && i < nodes.size(); i += GROUPS - 1) {
        all.add(nodes.get(i));
      }
    }
    listeners.forEach(nodes -> couriers.lastHeardAt(nodes.getFirst().site()).ifPresent(all::add));
    return all;
  }

  /** Of this node and those. */
  private byte[] presence(List<Integer> others) {
    long nodes = 1L << host.self().number();
    for (int other : others) {
      nodes |= 1L << other;
    }
    var presence = new Beacon.Presence(nodes, members.get().size() / 2 + 1);
    return Beacon.ofBusySite(site, presence).encode();
  }

  /**
   * A site that hears this stops, so it is said only by a node whose log holds the fence. It goes
   * both ways, since either TCP or UDP may be blocked.
   */
  public void sayFenced(NodeId to) {
    byte[] notice = Envelope.noticeOfFence(site, to.site());
    host.network().send(to, Channel.SITES, notice);
    host.network().send(to, Channel.EXPRESS, notice);
  }

  /** So that two sites that have fenced each other find out, though neither has more to say. */
  public void remindFenced(Cluster cluster, Roster roster) {
    long now = host.loop().nanos();
    if (roster.fenced() != 0 && now - remindedNanos >= REMIND_EVERY_NANOS) {
      remindedNanos = now;
      for (int other = 0; other < cluster.topology().size(); other++) {
        if (roster.isFenced(other)) {
          for (int gateway : couriers.gateways(other)) {
            sayFenced(new NodeId(other, gateway));
          }
        }
      }
    }
  }

  public void sayAlive(Cluster cluster, long doubtNanos) {
    long now = host.loop().nanos();
    if (now - spokeNanos >= Pacer.FAST_HEARTBEAT_NANOS) {
      spokeNanos = now;
      for (NodeId to : nextGateways(cluster)) {
        tell(to, Envelope.Kind.ALIVE);
        byte[] beacon = linkStates.beaconFor(to.site(), Beacon.NOBODY, doubtNanos, now).encode();
        if (turn % 2 == 0) {
          host.network().send(to, Channel.BEACON, beacon);
        } else {
          // The gateways may be down, or this node may have lost its route.
          var entrance = new NodeId(to.site(), couriers.anyEntrance(to.site()));
          int exit = couriers.anyExit(othersPresent());
          couriers.send(exit, entrance, Channel.BEACON, beacon);
          // Nodes that are chosen blindly may be dead several times in a row.
          NodeId hearer =
              turn % 3 == 0 ? entrance : couriers.lastHeardAt(to.site()).orElse(entrance);
          couriers.send(
              exit, hearer, Channel.EXPRESS, envelope(Envelope.Kind.ALIVE, to.site()).take());
        }
      }
    }
  }

  private List<Integer> othersPresent() {
    return members.get().stream()
        .filter(node -> node != host.self().number() && ageNanos(node) < GOOD_FOR_NANOS)
        .toList();
  }

  /** One of each other site. They take turns, so that any one that is up is enough. */
  private List<NodeId> nextGateways(Cluster cluster) {
    turn++;
    List<NodeId> next = new ArrayList<>();
    for (int other = 0; other < cluster.topology().size(); other++) {
      if (other != site) {
        List<Integer> gateways = couriers.gateways(other);
        next.add(new NodeId(other, gateways.get(Math.floorMod(turn, gateways.size()))));
      }
    }
    return next;
  }

  /** How long it is since more than half were known to be there. */
  private long majorityAgeNanos(List<Integer> members) {
    return members.stream().mapToLong(this::ageNanos).sorted().toArray()[members.size() / 2];
  }

  private long ageNanos(int node) {
    Long atNanos = presentNanos.get(node);
    return atNanos == null ? Long.MAX_VALUE : host.loop().nanos() - atNanos;
  }

  private void tell(NodeId to, Envelope.Kind kind) {
    host.network().send(to, Channel.SITES, envelope(kind, to.site()).take());
  }

  private Encoder envelope(Envelope.Kind kind, int toSite) {
    return new Envelope(kind, site, toSite).encode(new Encoder());
  }

  private void sendInSite(List<Integer> nodes, byte[] message) {
    for (int node : nodes) {
      NodeId to = new NodeId(site, node);
      if (!to.equals(host.self())) {
        host.network().send(to, Channel.SITES, message);
      }
    }
  }
}
