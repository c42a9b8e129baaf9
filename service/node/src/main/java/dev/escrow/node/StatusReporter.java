package dev.escrow.node;

import dev.escrow.host.Host;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.context.Objections;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.steward.Doubts;
import dev.escrow.node.config.Millis;
import dev.escrow.node.detector.Reachability;
import dev.escrow.node.leader.Leader;
import dev.escrow.node.request.Translator;
import dev.escrow.node.status.Counters;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.node.status.Readiness;
import dev.escrow.node.wire.Packet.Hearing;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.recovery.Vouching;
import dev.escrow.store.Store;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Says whether the node is ready, and words what its operator should know as alarms. */
final class StatusReporter {
  /** A node that has had no leader for this long is not ready. The slowest failover takes 3.5 s. */
  private static final long UNREADY_AFTER_NANOS = Millis.toNanos(4_000);

  private final Node node;
  private final Host host;
  private final int site;
  private final ReplicatedLog log;
  private final Store store;
  private final Translator translator;
  private final PacketRouter packetRouter;
  private final Alarm clockAlarm;
  private final Counters counters;

  /** A cut cannot be declared in time without beacons, so a new site is not ready without them. */
  private boolean hasBeacons;

  /**
   * An operator empties the next disk once this node is ready, so its duplicate index must have
   * caught up first. A later change of its duties does not send its callers away.
   */
  private boolean hasIndex;

  StatusReporter(
      Node node,
      Host host,
      ReplicatedLog log,
      Store store,
      Translator translator,
      PacketRouter packetRouter,
      Alarm clockAlarm,
      Counters counters) {
    this.node = node;
    this.host = host;
    this.log = log;
    this.store = store;
    this.translator = translator;
    this.packetRouter = packetRouter;
    this.clockAlarm = clockAlarm;
    this.counters = counters;
    site = host.self().site();
  }

  /** Its process already serves other parts' callers, who must not be sent away for this one. */
  void awaitNeitherIndexNorBeacons() {
    hasIndex = true;
    hasBeacons = true;
  }

  void noteProgress() {
    hasIndex =
        hasIndex
            || (node.serving()
                && !node.indexes().awaitsFilling()
                && !node.indexes().isCatchingUp());
    hasBeacons |= node.serving() && beaconsHavePassed();
  }

  NodeStatus status() {
    Ledger ledger = node.ledger();
    Map<String, Reach> reach = new LinkedHashMap<>();
    List<String> fenced = new ArrayList<>();
    Roster roster = ledger.topology().roster();
    for (int other = 0; other < roster.size(); other++) {
      if (roster.isFenced(other)) {
        fenced.add(translator.name(other));
      } else {
        reach.put(translator.name(other), node.view().of(other));
      }
    }
    if (ledger.isFenced()) {
      fenced.add(translator.name(site));
    }
    ReplicatedLog.Progress progress = log.progress();
    List<String> alarms = new ArrayList<>();
    addAlarmsOfSites(ledger, alarms);
    addAlarmsOfSettings(ledger, alarms);
    addAlarmsOfDisks(progress, ledger.objections(), alarms);
    alarms.addAll(node.feedRoom().alarms());
    node.indexes().alarm().ifPresent(alarms::add);
    Leader leader = node.leader();
    if (leader != null) {
      alarms.addAll(leader.links().alarms());
      alarms.addAll(leader.router().alarms());
      leader.replicas().alarm().ifPresent(alarms::add);
      leader.acceptance().alarm().ifPresent(alarms::add);
    }
    Store.Usage usage = store.usage(ledger.nowSecond(), host.disk().freeBytes());
    if (usage.lacksMemory()) {
      alarms.add(
          "the request IDs have outgrown this node's memory, so its lookups read the disk too often and callers wait; add nodes, or add memory to one node at a time (see `escrow size`)");
    }
    return new NodeStatus(
        readiness(ledger),
        log.leader(),
        log.fronts(),
        node.batchGapNanos(),
        log.term(),
        progress,
        reach,
        relayed(roster),
        names(
            leader == null
                ? 0
                : leader.links().sitesReachedWithin(Vouching.ABSENCE_NANOS) & roster.members()),
        node.addedDelayNanos(),
        fenced,
        ledger.isCounting(),
        ledger.site.upgrade.versions(),
        duties(ledger),
        log.obstacle(),
        alarms,
        usage,
        counters.byName());
  }

  private NodeStatus.Duties duties(Ledger ledger) {
    Topology topology = ledger.topology();
    Map<String, Long> finalSeqs = new TreeMap<>();
    ledger
        .site
        .feed
        .archivers
        .shared()
        .finalSeqs()
        .forEach((other, seq) -> finalSeqs.put(translator.name(other), seq));
    return new NodeStatus.Duties(
        IntStream.range(0, topology.slots())
            .map(topology::stewardOfSlot)
            .mapToObj(translator::name)
            .toList(),
        names(topology.configuration().retiring()),
        ledger.retirement(),
        names(topology.roster().fenced() & ~topology.configuration().lost()),
        ledger.site.feed.lastSeq(),
        new TreeMap<>(ledger.site.feed.archivers.acknowledged()),
        finalSeqs);
  }

  private Readiness readiness(Ledger ledger) {
    if (node.stopped()) {
      return ledger.isFenced() ? Readiness.FENCED : Readiness.STOPPED;
    }
    if (log.shortOfDisk()) {
      return Readiness.DISK_FULL;
    }
    if (node.serving() && !node.awaitsOtherParts() && node.hadLeaderWithin(UNREADY_AFTER_NANOS)) {
      if (!hasBeacons) {
        return Readiness.AWAITING_UDP;
      }
      return hasIndex ? Readiness.READY : Readiness.COPYING_IDS;
    }
    if (log.obstacle().isPresent()) {
      return Readiness.OBSTRUCTED;
    }
    return log.leader() < 0 ? Readiness.NO_LEADER : Readiness.CATCHING_UP;
  }

  private List<String> relayed(Roster roster) {
    Leader leader = node.leader();
    Hearing hearing = leader == null ? Hearing.NONE : leader.links().reachability().hearing();
    return names(hearing.anyhow() & ~hearing.direct() & roster.members());
  }

  private void addAlarmsOfSites(Ledger ledger, List<String> alarms) {
    Objections objections = ledger.objections();
    Roster roster = ledger.topology().roster();
    if (ledger.isFenced()) {
      alarms.add(
          namesOf(objections.fencedBy())
              + " says that this site has been fenced, so it has stopped; if you fenced it, switch its nodes off");
    }
    if (ledger.lacksQuorum()) {
      alarms.add(
          "fences at different sites have together taken a majority of the sites, which may run on without this one;"
              + " stop their nodes, and then repeat one of the fences with --as-minority");
    }
    if (roster.size() > node.cluster().topology().size()) {
      alarms.add("a site has joined that this node's cluster file lacks; give it the new file");
    }
    ledger.doubts().ifPresent(doubts -> alarms.add(alarmOf(doubts)));
    for (int firstSteward : ledger.suspended()) {
      alarms.add(
          "the accounts that "
              + translator.name(firstSteward)
              + " stewarded take no new own-ID purchase; compare them with your payments by ./escrow reopen");
    }
  }

  private String alarmOf(Doubts.Summary doubts) {
    return "%s has reported impossible figures, so calls that need this steward are unavailable for %d of its accounts; see 'When a site's figures do not add up' in docs/recovery.md"
        .formatted(
            translator.name(Integer.numberOfTrailingZeros(doubts.sites())), doubts.accounts());
  }

  private void addAlarmsOfSettings(Ledger ledger, List<String> alarms) {
    packetRouter.alarm().ifPresent(alarms::add);
    clockAlarm.message().ifPresent(alarms::add);
    long ownRetention = node.cluster().topology().retentionSeconds();
    if (node.serving() && ownRetention != ledger.topology().retentionSeconds()) {
      alarms.add(
          "this node's cluster file has a retention_s of %d, but its site keeps to %d; give all of its nodes the figure that you mean, and mind that a shorter one drops request IDs at once"
              .formatted(ownRetention, ledger.topology().retentionSeconds()));
    }
  }

  private void addAlarmsOfDisks(
      ReplicatedLog.Progress progress, Objections objections, List<String> alarms) {
    if (progress.ownSpace() != DiskSpace.AMPLE) {
      alarms.add(
          "this node's disk is nearly full; give it more space, unless its log says that writes fail for another reason");
    }
    if (progress.ownSpace() == DiskSpace.AMPLE) {
      store.refusal().map(StatusReporter::alarmOfRefusal).ifPresent(alarms::add);
    }
    if (progress.majoritySpace() != DiskSpace.AMPLE) {
      alarms.add(
          "too many of this site's disks are nearly full, so it turns new request IDs away until old ones expire; give them more space");
    }
    if (objections.contradictedBy() != 0) {
      alarms.add(
          "this site's data is older than another site remembers ("
              + namesOf(objections.contradictedBy())
              + "), so it has stopped serving; put its newest disks back");
    }
  }

  private static String alarmOfRefusal(String reason) {
    return "this node's disk has room but refuses a write, so it saves no checkpoint and its log grows; mend this: "
        + reason;
  }

  private String namesOf(int sites) {
    return String.join(", ", names(sites));
  }

  private List<String> names(int sites) {
    return IntStream.range(0, Topology.MAX_SITES)
        .filter(other -> Reachability.has(sites, other))
        .mapToObj(translator::name)
        .toList();
  }

  /**
   * One site's beacons are enough, or a newcomer's firewall would keep every site unready. A site
   * that is cut off from all the others is still ready.
   */
  private boolean beaconsHavePassed() {
    int others = node.ledger().topology().roster().members() & ~(1 << site);
    return (others & node.view().watched()) != 0 || (others & ~node.view().cut()) == 0;
  }
}
