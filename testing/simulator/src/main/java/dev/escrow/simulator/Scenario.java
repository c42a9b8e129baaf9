package dev.escrow.simulator;

import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.steward.Placement;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Teams;
import dev.escrow.raft.RaftLog;
import dev.escrow.store.Store;
import dev.escrow.workload.model.Client;
import dev.escrow.workload.model.Target;
import dev.escrow.workload.model.Wan;
import dev.escrow.workload.model.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Everything that decides a run.
 *
 * @param operations what an operator does to the cluster: see {@link Operator}
 * @param stragglers whether some records fall behind: see {@link Stragglers}
 * @param handOvers whether leaders hand over now and then: see {@link HandOvers}
 * @param spareProcessors whether the machines have some, so that entries follow at once
 * @param udpBlocked whether the network drops every datagram, as a firewall may
 */
public record Scenario(
    Workload workload,
    Node.Settings settings,
    List<Ambush> ambushes,
    List<Operation> operations,
    boolean stragglers,
    boolean handOvers,
    boolean spareProcessors,
    boolean udpBlocked,
    Testbed testbed) {
  /** A node's default depends on its heap, and a run must not. */
  private static final long FILTER_BYTES = 256 << 20;

  /** With small tables, all nodes' together hold about so many IDs of each kind. */
  private static final int ALL_TABLES_CHARGES = 1 << 22;

  private static final int SMALL_TABLE_CHARGES = 1 << 16;

  /** The load goes on for this long after the last fault and after the last operation is due. */
  private static final double OPERATING_S = 6;

  /** A workload on nodes that are set up as in production. */
  public static Scenario of(Workload workload, Placement placement) {
    Store.Settings usual = Store.Settings.DEFAULTS;
    var store =
        new Store.Settings(
            usual.tableCharges(), FILTER_BYTES, usual.spoolBytes(), usual.scrubBytes());
    var settings = new Node.Settings(placement, RaftLog.Settings.DEFAULT, store);
    return new Scenario(
        workload, settings, List.of(), List.of(), false, false, false, false, Testbed.INSTANT);
  }

  /** A random cluster on some of the network's sites, with a random load and random faults. */
  public static Scenario random(long seed, Wan network, Placement placement) {
    return random(seed, network, placement, _ -> {});
  }

  /** The same, with holds in the load. */
  public static Scenario randomWithHolds(long seed, Wan network, Placement placement) {
    return random(seed, network, placement, RandomLoad::addHolds);
  }

  /**
   * The same, with refunds, withdrawals and freezes in the load. Every fourth seed has refunds and
   * a fence instead.
   */
  public static Scenario randomWithBilling(long seed, Wan network, Placement placement) {
    return seed % 4 == 0
        ? randomWithOperations(seed, network, placement, /* withRefundsAndFence= */ true)
        : random(seed, network, placement, RandomLoad::addBilling);
  }

  /** The same, with cancels that race their redemptions. */
  public static Scenario randomWithCancels(long seed, Wan network, Placement placement) {
    return random(seed, network, placement, RandomLoad::addCancels);
  }

  private static Scenario random(
      long seed, Wan network, Placement placement, Consumer<RandomLoad> amend) {
    var dice = new Dice(new SplittableRandom(seed));
    int most = network.size();
    int sites = dice.between(2, dice.chance(0.8) ? Math.min(5, most) : most);
    Wan wan = network.only(dice.someOf(network.sites(), sites));
    List<Integer> nodes = randomNodeCounts(dice, sites);
    double durationS = dice.between(6, 16);
    var load = new RandomLoad(dice, sites, durationS);
    amend.accept(load);
    var faults = new RandomFaults(dice, nodes, topology(wan, sites).stewards(), durationS);
    return random(seed, dice, wan, nodes, load, faults, List.of(), placement);
  }

  /**
   * The same, while an operator moves slots between the sites. Most of these have billing calls.
   * Every fourth seed has refunds and a fence instead.
   */
  public static Scenario randomWithMoves(long seed, Wan network, Placement placement) {
    var dice = new Dice(new SplittableRandom(seed).split());
    if (seed % 4 == 0) {
      Scenario fence =
          randomWithOperations(seed, network, placement, /* withRefundsAndFence= */ true);
      List<Operation> moves = randomMoves(dice, fence.workload.durationS());
      return fence.withOperations(
          Stream.concat(fence.operations.stream(), moves.stream()).toList());
    }
    int sites = dice.between(2, 5);
    Wan wan = network.only(dice.someOf(network.sites(), sites));
    List<Integer> nodes = randomNodeCounts(dice, sites);
    var load = new RandomLoad(dice, sites, dice.between(6, 16));
    if (dice.chance(0.7)) load.addBilling();
    var faults = new RandomFaults(dice, nodes, topology(wan, sites).stewards(), load.durationS);
    List<Operation> moves = randomMoves(dice, load.durationS);
    return random(seed, dice, wan, nodes, load, faults, moves, placement);
  }

  private static List<Operation> randomMoves(Dice dice, double withinS) {
    return IntStream.range(0, dice.between(1, 8))
        .<Operation>mapToObj(
            _ -> new Operation.MoveSlots(dice.upTo(withinS), /* amongAll= */ false))
        .toList();
  }

  Scenario withOperations(List<Operation> others) {
    return new Scenario(
        workload,
        settings,
        ambushes,
        others,
        stragglers,
        handOvers,
        spareProcessors,
        udpBlocked,
        testbed);
  }

  /** The same, while an operator changes a site's members, adds a site or fences one. */
  public static Scenario randomWithOperations(long seed, Wan network, Placement placement) {
    return randomWithOperations(seed, network, placement, /* withRefundsAndFence= */ false);
  }

  private static Scenario randomWithOperations(
      long seed, Wan network, Placement placement, boolean withRefundsAndFence) {
    var dice = new Dice(new SplittableRandom(seed).split());
    double faultsS = dice.between(4, 10);
    var plan = new RandomOperations(dice, faultsS);
    while (withRefundsAndFence
        && plan.operations.stream().noneMatch(Operation.LoseSite.class::isInstance)) {
      plan = new RandomOperations(dice, faultsS);
    }
    Consumer<RandomLoad> amend = withRefundsAndFence ? RandomLoad::addRefunds : _ -> {};
    return randomAround(plan, faultsS, amend, seed, dice, network, placement);
  }

  /** The same, with every kind of call and of operation drawn independently. */
  public static Scenario randomMixed(long seed, Wan network, Placement placement) {
    var dice = new Dice(new SplittableRandom(seed).split().split());
    double faultsS = dice.between(4, 10);
    var plan = RandomOperations.ofAnyKinds(dice, faultsS);
    return randomAround(plan, faultsS, RandomLoad::addAnyKinds, seed, dice, network, placement);
  }

  private static Scenario randomAround(
      RandomOperations plan,
      double faultsS,
      Consumer<RandomLoad> amend,
      long seed,
      Dice dice,
      Wan network,
      Placement placement) {
    int sites = plan.listedNodes.size();
    Wan wan = network.only(dice.someOf(network.sites(), sites));
    var load = new RandomLoad(dice, sites, faultsS + OPERATING_S);
    amend.accept(load);
    List<Integer> stewards = topology(wan, plan.founders).stewards();
    var faults = new RandomFaults(dice, plan.fewestMembers, stewards, faultsS);
    return random(seed, dice, wan, plan.listedNodes, load, faults, plan.operations, placement);
  }

  private static Scenario random(
      long seed,
      Dice dice,
      Wan wan,
      List<Integer> nodes,
      RandomLoad load,
      RandomFaults faults,
      List<Operation> operations,
      Placement placement) {
    double durationS = load.durationS;
    int timeoutMs = dice.chance(0.7) ? 1000 : 4000;
    double backoffMs = dice.scale(20, 200);
    List<Target> retryTo =
        new ArrayList<>(dice.someOf(List.of(Target.values()), dice.between(1, 4)));
    // A caller that only ever retried at one node would wait for ever once that node is retired.
    if (!operations.isEmpty() && !retryTo.contains(Target.ANY_NODE)) retryTo.add(Target.ANY_NODE);
    var client =
        new Client(
            timeoutMs,
            backoffMs,
            retryTo,
            dice.chance(0.4) ? dice.scale(0.05, 1) : 0,
            load.cancelShare);
    var workload =
        new Workload(
            "seed " + seed,
            seed,
            wan,
            nodes,
            durationS,
            0,
            client,
            load.groups,
            load.streams,
            faults.faults,
            1);
    List<Ambush> ambushes =
        IntStream.range(0, dice.chance(0.4) ? dice.between(1, 4) : 0)
            .mapToObj(i -> Ambush.random(dice, durationS))
            .toList();
    return new Scenario(
        workload,
        crampedSettings(dice, placement),
        ambushes,
        operations,
        dice.chance(0.25),
        dice.chance(0.2),
        dice.chance(0.1),
        false,
        Testbed.INSTANT);
  }

  public Scenario withUdpBlocked(boolean blocked) {
    return new Scenario(
        workload,
        settings,
        ambushes,
        operations,
        stragglers,
        handOvers,
        spareProcessors,
        blocked,
        testbed);
  }

  public Scenario withMachine(MachineKind kind) {
    return on(new Testbed(kind, testbed.clients(), testbed.fullStore(), testbed.weight(), parts()));
  }

  /**
   * A random scenario on a cluster that is founded with so many parts, and so not from an earlier
   * release's data. Some get a site that is large enough for teams to differ, by dice of their own.
   */
  public Scenario dividedInto(int parts) {
    if (parts == 1) return this;
    var dice = new Dice(new SplittableRandom(~workload.seed()));
    List<Integer> nodes = new ArrayList<>(workload.nodes());
    int site =
        first(Operation.ChangeMembers.class)
            .map(Operation.ChangeMembers::site)
            .orElse(dice.between(0, nodes.size() - 1));
    if (nodes.size() <= 5 && nodes.get(site) < 9 && dice.chance(0.25)) {
      nodes.set(site, nodes.get(site) + dice.between(6, 10));
    }
    return dividedInto(parts, nodes, List.of());
  }

  /**
   * The same, with one site so large that a team is a minority of it. One team there is destroyed,
   * and sometimes another loses power. The usual faults lose at most two more of its disks.
   *
   * @param spared how many of each such team run on. The others then stay away for longer
   */
  Scenario losingTeamsOf(int parts, int spared) {
    var dice = new Dice(new SplittableRandom(~workload.seed()).split());
    List<Integer> nodes = new ArrayList<>(workload.nodes());
    List<Integer> small =
        IntStream.range(0, foundingFile().topology().size())
            .filter(at -> nodes.get(at) < 9)
            .boxed()
            .toList();
    int site =
        first(Operation.ChangeMembers.class)
            .map(Operation.ChangeMembers::site)
            .orElse(dice.oneOf(small));
    nodes.set(site, nodes.get(site) + 2 * Teams.SIZE + dice.between(2, 4));
    List<Operation> losses = new ArrayList<>();
    for (int count = dice.chance(0.3) ? 2 : 1; losses.size() < count; ) {
      double atS = dice.upTo(workload.durationS() - 1);
      double forS =
          Math.min(
              dice.scale(spared == 0 ? 0.3 : 8, spared == 0 ? 12 : 30), workload.durationS() - atS);
      losses.add(
          new Operation.LoseTeam(
              atS, site, dice.between(0, parts - 1), forS, losses.isEmpty(), spared));
    }
    return dividedInto(parts, nodes, losses);
  }

  private Scenario dividedInto(int parts, List<Integer> nodes, List<Operation> more) {
    return new Scenario(
        new Workload(
            workload.name(),
            workload.seed(),
            workload.wan(),
            nodes,
            workload.durationS(),
            workload.warmupS(),
            workload.client(),
            workload.groups(),
            workload.streams(),
            workload.faults(),
            workload.scale()),
        settings,
        ambushes,
        Stream.concat(operations.stream(), more.stream())
            .filter(it -> !(it instanceof Operation.Migrate))
            .toList(),
        stragglers,
        handOvers,
        spareProcessors,
        udpBlocked,
        new Testbed(
            testbed.machine(), testbed.clients(), testbed.fullStore(), testbed.weight(), parts));
  }

  int parts() {
    return testbed.parts();
  }

  /** Nodes write their request IDs out sooner, so that hundreds of them fit in one heap. */
  public Scenario withSmallTables() {
    Store.Settings usual = settings.store();
    int nodes = workload.nodes().stream().mapToInt(count -> count).sum();
    int charges = Math.min(SMALL_TABLE_CHARGES, Integer.highestOneBit(ALL_TABLES_CHARGES / nodes));
    var store =
        new Store.Settings(charges, usual.filterBytes(), usual.spoolBytes(), usual.scrubBytes());
    return new Scenario(
        workload,
        new Node.Settings(settings.placement(), settings.log(), store),
        ambushes,
        operations,
        stragglers,
        handOvers,
        spareProcessors,
        udpBlocked,
        testbed);
  }

  public Scenario on(Testbed other) {
    return new Scenario(
        workload,
        settings,
        ambushes,
        operations,
        stragglers,
        handOvers,
        spareProcessors,
        udpBlocked,
        other);
  }

  /** A few lines for people. */
  public String describe() {
    List<String> names = workload.wan().sites();
    List<String> lines = new ArrayList<>();
    lines.add("sites %s with %s nodes".formatted(names, workload.nodes()));
    lines.add("stewards " + topology().stewards().stream().map(names::get).toList());
    lines.add("%.0f s of load, %s".formatted(workload.durationS(), workload.client()));
    workload.groups().forEach(group -> lines.add(group.count() + " accounts " + group.name()));
    ambushes.forEach(ambush -> lines.add(ambush.toString()));
    operations.forEach(operation -> lines.add(operation.toString()));
    if (parts() > 1) lines.add(parts() + " parts");
    if (stragglers) lines.add("some records straggle");
    if (handOvers) lines.add("leaders hand over");
    if (spareProcessors) lines.add("machines have processors to spare");
    return String.join("\n", lines);
  }

  /** Every site of the run, whether it is a founder or joins. */
  Topology topology() {
    Wan wan = workload.wan();
    Topology founding = foundingFile().topology();
    return new Topology(
            wan.sites(), founding.stewards(), rttMillis(wan), founding.retentionSeconds())
        .foundedBy(founding.size());
  }

  /** The cluster file before any operation. */
  Cluster foundingFile() {
    List<Integer> nodes = new ArrayList<>(workload.nodes());
    long retentionSeconds = Topology.DEFAULT_RETENTION_SECONDS;
    for (Operation operation : operations) {
      switch (operation) {
        case Operation.ChangeMembers(_, int site, int added, _) ->
            nodes.set(site, nodes.get(site) - added);
        case Operation.AddSite _ -> nodes.removeLast();
        case Operation.SetRetention(_, long fromSeconds, _) -> retentionSeconds = fromSeconds;
        case Operation.LoseSite _,
            Operation.MoveSlots _,
            Operation.RetireSite _,
            Operation.LoseTeam _,
            Operation.Migrate _ -> {}
      }
    }
    Topology topology = withRetention(topology(workload.wan(), nodes.size()), retentionSeconds);
    return Cluster.of(topology, "secret " + workload.seed(), nodes).withParts(parts());
  }

  static Topology withRetention(Topology topology, long seconds) {
    return new Topology(topology.sites(), topology.stewards(), topology.rttMillis(), seconds)
        .foundedBy(topology.founders());
  }

  Optional<Operation.LoseSite> loss() {
    return first(Operation.LoseSite.class);
  }

  /** The site that is to be lost, or {@link Topology#NOBODY}. */
  int doomed() {
    return loss().map(Operation.LoseSite::site).orElse(Topology.NOBODY);
  }

  /** The site that is to retire, or {@link Topology#NOBODY}. */
  int retiree() {
    return first(Operation.RetireSite.class)
        .map(Operation.RetireSite::site)
        .orElse(Topology.NOBODY);
  }

  /** The first site that is neither lost nor retired. */
  int stayer() {
    return IntStream.range(0, workload.sites())
        .filter(site -> site != doomed() && site != retiree())
        .findFirst()
        .orElseThrow();
  }

  <T extends Operation> Optional<T> first(Class<T> kind) {
    return operations.stream().filter(kind::isInstance).map(kind::cast).findFirst();
  }

  private static Topology topology(Wan network, int firstSites) {
    Wan wan = network.only(network.sites().subList(0, firstSites));
    return Topology.withCentralStewards(
        wan.sites(), rttMillis(wan), Topology.DEFAULT_RETENTION_SECONDS);
  }

  static int[][] rttMillis(Wan wan) {
    return Arrays.stream(wan.rttMs())
        .map(row -> Arrays.stream(row).mapToInt(ms -> (int) Math.ceil(ms)).toArray())
        .toArray(int[][]::new);
  }

  private static List<Integer> randomNodeCounts(Dice dice, int sites) {
    int large = sites <= 4 && dice.chance(0.1) ? dice.between(0, sites - 1) : -1;
    List<Integer> usual = sites <= 6 ? List.of(1, 2, 3, 3, 3, 4, 5, 5) : List.of(1, 1, 2, 3, 3);
    return IntStream.range(0, sites).mapToObj(s -> s == large ? 20 : dice.oneOf(usual)).toList();
  }

  /** So little room that a few seconds see the checkpoints, spills and merges of a long life. */
  static Node.Settings crampedSettings(Dice dice, Placement placement) {
    var log = RaftLog.Settings.DEFAULT.checkpointingEvery(1L << dice.between(14, 20));
    var store =
        new Store.Settings(
            1 << dice.between(6, 11),
            1L << dice.between(10, 20),
            1 << dice.between(8, 16),
            dice.chance(0.5) ? 0 : Long.MAX_VALUE);
    return new Node.Settings(placement, log, store);
  }
}
