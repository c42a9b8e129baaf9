package dev.escrow.node.parts;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import dev.escrow.node.config.StandIns;
import dev.escrow.node.config.Teams;
import dev.escrow.node.wire.Beacon;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.shared.SharedLog;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Speaks to the other sites for parts that cannot, and listens to their heralds.
 *
 * <p>A part without a primary sends no beacons, which would pass for a cut. So while the site has
 * its majority, the herald sends that part's peers the beacons of a busy site. They then take the
 * part for silent. Between two sequencers its {@link Vigil} shows that majority. It also names the
 * stand-ins, which no cluster file implies.
 */
public final class Herald {
  private static final long TICK_NANOS = Millis.toNanos(100);

  /** By then a primary that has failed would have a successor. A cut takes 700 ms to prove. */
  private static final long VACANT_NANOS = Millis.toNanos(250);

  /** The sequencer's beacons reach each node of a far team before a cut could be proved. */
  private static final int LISTENERS = 3;

  private static final int FORGET_TICKS = 300;

  private final Host host;
  private final PartNetworks networks;
  private final SharedLog shared;
  private final Supplier<Cluster> cluster;
  private final List<StandIns> standIns;
  private final long[] heardTicks = new long[Topology.MAX_SITES];
  private final Vigil vigil;
  private long ticks;

  /**
   * @param host it has the site's share of the networks
   * @param standIns one for each part, which this keeps up to date
   */
  public Herald(
      Host host,
      PartNetworks networks,
      SharedLog shared,
      Supplier<Cluster> cluster,
      List<StandIns> standIns) {
    this.host = host;
    this.networks = networks;
    this.shared = shared;
    this.cluster = cluster;
    this.standIns = standIns;
    vigil = new Vigil(host, shared, this::speakForAllParts);
  }

  public void start() {
    host.network().listen(Channel.BEACON, this::hear);
    tick();
  }

  private void tick() {
    host.loop().schedule(TICK_NANOS, this::tick);
    ticks++;
    Cluster file = cluster.get();
    if (shared.log().members().size() > Teams.SIZE && file.topology().size() > 1) {
      vigil.tick();
    }
    List<Long> own = IntStream.range(0, file.parts()).mapToObj(this::ownStandIns).toList();
    boolean hasStandIns = shared.log().ready() && own.stream().anyMatch(nodes -> nodes != 0);
    for (int site = 0; site < file.topology().size(); site++) {
      int other = site;
      if (ticks - heardTicks[site] == FORGET_TICKS) {
        standIns.forEach(part -> part.set(other, 0));
      }
      if (listens(site)) {
        IntStream.range(0, file.parts()).forEach(part -> speakIfVacant(part, other));
        if (hasStandIns) {
          Encoder out = new Encoder();
          own.forEach(out::bits);
          host.network().send(anyOf(site, mayRunAt(site)), Channel.BEACON, out.take());
        }
      }
    }
  }

  private long ownStandIns(int part) {
    return shared.team(part) & ~cluster.get().teams(host.self().site()).team(part);
  }

  private boolean listens(int site) {
    return site != host.self().site() && (shared.fenced() >> site & 1) == 0;
  }

  /** An edit may retire all that run, long before their successors start. */
  private List<Integer> mayRunAt(int site) {
    Cluster file = cluster.get();
    return file.listed(site).stream()
        .map(node -> new NodeId(site, node))
        .filter(node -> !file.hasRetired(node) || !shared.hasDeparted(node))
        .map(NodeId::number)
        .toList();
  }

  /** A few other nodes speak too, since the sequencer may have lost its route. */
  private void speakIfVacant(int part, int site) {
    if (shared.vacantNanos(part) < VACANT_NANOS) {
      return;
    }
    if (shared.log().leads()) {
      speakInTurns(part, site);
    } else if (host.loop().random().nextInt(shared.log().members().size()) < LISTENERS) {
      networks.send(part, anyOf(site, farTeam(part, site)), Channel.BEACON, beacon());
    }
  }

  private void speakForAllParts() {
    Cluster file = cluster.get();
    IntStream.range(0, file.topology().size())
        .filter(this::listens)
        .forEach(
            site -> IntStream.range(0, file.parts()).forEach(part -> speakInTurns(part, site)));
  }

  private void speakInTurns(int part, int site) {
    byte[] beacon = beacon();
    List<Integer> team = farTeam(part, site);
    for (int turn = 0; turn < Math.min(LISTENERS, team.size()); turn++) {
      int node = team.get(Math.floorMod(ticks * LISTENERS + turn, team.size()));
      networks.send(part, new NodeId(site, node), Channel.BEACON, beacon);
    }
  }

  private List<Integer> farTeam(int part, int site) {
    return cluster.get().team(site, part, standIns.get(part).at(site));
  }

  private byte[] beacon() {
    List<Integer> members = shared.log().members();
    var presence = new Beacon.Presence(Members.of(members).bits(), members.size() / 2 + 1);
    return Beacon.ofBusySite(host.self().site(), presence).encode();
  }

  private NodeId anyOf(int site, List<Integer> nodes) {
    return new NodeId(site, nodes.get(host.loop().random().nextInt(nodes.size())));
  }

  private void hear(NodeId from, byte[] message) {
    try {
      Decoder in = new Decoder(message);
      if (from.site() == host.self().site()) {
        vigil.receive(from.number(), in);
        return;
      }
      standIns.forEach(part -> part.set(from.site(), in.bits()));
      heardTicks[from.site()] = ticks;
    } catch (MalformedException _) {
      // It is only a hint.
    }
  }
}
