package dev.escrow.raft;

import static dev.escrow.raft.History.expect;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Host;
import dev.escrow.host.NodeId;
import dev.escrow.raft.model.OtherSites;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.model.ReplicatedLog.Obstacle.Outgrown;
import dev.escrow.raft.model.ReplicatedLog.Progress;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.shared.SharedLog;
import dev.escrow.raft.vault.Fragments;
import dev.escrow.world.Machine;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.Wires;
import dev.escrow.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** One simulated site under steady load, with {@link History} watching. */
public final class Site {
  static final RaftLog.Settings SMALL = new RaftLog.Settings(32 << 10, 4 << 10, 64 << 10, 0);

  /** Added to a node's number, this gives its twin: a second machine that runs as that node. */
  static final int TWIN = 64;

  public final World world;

  /** How many parts share the site's log, or 1 if it is undivided. */
  final int parts;

  /** By part. */
  final List<History> histories;

  public final History history;

  /** The nodes that start on a disk of another site, and are held to that one's history. */
  final Map<Integer, History> otherHistories = new TreeMap<>();

  // These take effect at the next start or entry.
  RaftLog.Settings settings = SMALL;
  public Set<Integer> founders;
  int stateBytes = 64;
  Tally.Bulk bulk = Tally.Bulk.NONE;
  long saveNanos = Tally.SAVE_NANOS;
  int entryBytes = 50;
  long entryEveryNanos = 5_000_000;
  boolean appliesInBursts;
  boolean appendsInTurns;
  boolean loaded = true;

  /** How many nodes run each part, by their rank. At 0 most nodes run all. */
  int teamNodes;

  /** The parts that get no entries, one bit each. */
  int idleParts;

  /** What each part's ledger knows of the other sites. */
  IntFunction<OtherSites> othersByPart = _ -> new NoOtherSites();

  /** Whether an operator confirms the wanted nodes to every node that runs, all the time. */
  boolean attended = true;

  /** Is told of each node that writes entries, from within that write. */
  public IntConsumer onWrite = _ -> {};

  private final List<Machine> machines = new ArrayList<>();
  private final Map<Integer, Machine> twins = new TreeMap<>();
  private final Map<Integer, RaftLog> logs = new TreeMap<>();

  /** By node and part. */
  private final Map<Integer, Map<Integer, Tally>> tallies = new TreeMap<>();

  private final Map<Integer, DividedNode> dividedNodes = new TreeMap<>();
  private Set<Integer> wanted;

  /** Every node that was ever wanted stays listed, so that no list counts as stale. */
  private int listed;

  private final List<Integer> passedOn = new ArrayList<>();

  private final List<Integer> returned = new ArrayList<>();

  /** A site whose machines are all switched off. */
  public Site(long seed, int size) {
    this(seed, size, 1);
  }

  Site(long seed, int size, int parts) {
    this.parts = parts;
    histories = IntStream.range(0, parts).mapToObj(part -> new History(part, parts)).toList();
    history = histories.getFirst();
    world = new World(seed);
    world.wires().setDelays((from, to) -> 200_000);
    founders = range(0, size);
    wanted = founders;
    listed = size;
    offerLoad();
    if (isDivided()) {
      checkBacking();
    }
  }

  boolean isDivided() {
    return parts > 1;
  }

  public static Site running(long seed, int size) {
    return new Site(seed, size).found();
  }

  public static Set<Integer> range(int from, int until) {
    return new TreeSet<>(IntStream.range(from, until).boxed().toList());
  }

  public Site found() {
    start(founders);
    awaitRecovery();
    return this;
  }

  public Machine machine(int node) {
    if (node >= TWIN) {
      return twins.computeIfAbsent(node, this::newMachine);
    }
    while (machines.size() <= node) {
      machines.add(newMachine(machines.size()));
    }
    return machines.get(node);
  }

  public MemoryDisk disk(int node) {
    return machine(node).disk();
  }

  Tally tally(int node) {
    return tally(node, 0);
  }

  Tally tally(int node, int part) {
    return requireNonNull(talliesOf(node).get(part));
  }

  private Map<Integer, Tally> talliesOf(int node) {
    return tallies.getOrDefault(node, Map.of());
  }

  SharedLog shared(int node) {
    return requireNonNull(dividedNodes.get(node)).shared;
  }

  boolean runs(int node, int part) {
    return machine(node).isUp() && talliesOf(node).containsKey(part);
  }

  /** The node that leads the part in the highest epoch, or nobody. */
  int primary(int part) {
    return tallies.keySet().stream()
        .filter(node -> runs(node, part) && tally(node, part).log.leads())
        .max(Comparator.comparingLong(node -> tally(node, part).log.term()))
        .orElse(ReplicatedLog.NOBODY);
  }

  /** Holds up one part's thread, while the rest of its node runs on. */
  void stall(int node, int part, long millis) {
    if (runs(node, part)) {
      requireNonNull(dividedNodes.get(node)).stall(part, millis);
    }
  }

  /** Cuts these nodes off, and has the others believe that they have exited, as a firewall can. */
  Wires.Fault wallOff(Set<Integer> nodes) {
    dividedNodes.forEach(
        (other, divided) -> {
          if (!nodes.contains(other)) {
            machine(other).execute(() -> nodes.forEach(divided::hintExit));
          }
        });
    return unplug(nodes);
  }

  void handOverPart(int node, int part) {
    if (runs(node, part)) {
      Tally tally = tally(node, part);
      onLoop(node, part, () -> tally.log.handOver(() -> expect(!tally.log.leads(), "it yields")));
    }
  }

  /** Has the nodes learn that version 14 is active. */
  void takeCensus() {
    int node = primary(0);
    onLoop(
        node,
        0,
        () -> {
          var _ = tally(node, 0).log.settingsOfSite();
        });
    runMillis(1_000);
  }

  void handOver(int node, Runnable done) {
    DividedNode divided = dividedNodes.get(node);
    machine(node)
        .execute(divided == null ? () -> log(node).handOver(done) : () -> divided.handOver(done));
  }

  private void onLoop(int node, int part, Runnable task) {
    DividedNode divided = dividedNodes.get(node);
    machine(node).execute(divided == null ? task : () -> divided.loop(part).execute(task));
  }

  private void checkBacking() {
    world.schedule(2_000_000, this::checkBacking);
    for (int part = 0; part < parts; part++) {
      int backed = 0;
      for (int node : tallies.keySet()) {
        backed += runs(node, part) && tally(node, part).log.backed() ? 1 : 0;
      }
      expect(backed <= 1, "no two primaries of a part are backed at once");
    }
  }

  /** Goes by the disks alone. Those that may lack data are among the minority that may be lost. */
  void checkTrimming(IntPredicate mayLackData) {
    if (leader() == ReplicatedLog.NOBODY) {
      return;
    }
    Set<Integer> members = log(leader()).progress().voters();
    long trimmed = DividedNode.savedIndex(disk(leader()), "");
    for (int part = 0; part < parts; part++) {
      String folder = DividedNode.folderOf(part);
      long holders =
          members.stream()
              .filter(
                  node ->
                      mayLackData.test(node)
                          || DividedNode.savedIndex(disk(node), folder) >= trimmed)
              .count();
      expect(
          2 * holders > members.size()
              || new Fragments(part, members, this::disk).outliveAnyHalf(trimmed, mayLackData),
          "checkpoints or fragments that outlive any half reach the trimmed log");
    }
  }

  public RaftLog log(int node) {
    return requireNonNull(logs.get(node));
  }

  public Set<Integer> wanted() {
    return wanted;
  }

  /** Edits the list as the guide says, which is to record each node that it takes back. */
  public void want(Set<Integer> members) {
    members.stream().filter(node -> node < listed && !wanted.contains(node)).forEach(returned::add);
    wantWithoutRecord(members);
  }

  /** Lists a new node at a position whose node has left. The first 64 are then all given out. */
  public void passOn(int position, Set<Integer> members) {
    passedOn.add(position);
    listed = Long.SIZE + passedOn.size();
    wantWithoutRecord(members);
  }

  public void wantWithoutRecord(Set<Integer> members) {
    wanted = members;
    members.forEach(node -> listed = Math.max(listed, node + 1));
    logs.values().forEach(log -> log.wantMembers(members, listed, returned, passedOn));
    dividedNodes.forEach((node, divided) -> machine(node).execute(() -> divided.want(members)));
  }

  /** What keeps the leader from moving to the wanted members, if that is their number. */
  Optional<Outgrown> outgrown() {
    int leader = leader();
    return leader == ReplicatedLog.NOBODY
        ? Optional.empty()
        : log(leader).obstacle().filter(Outgrown.class::isInstance).map(Outgrown.class::cast);
  }

  /** Follows the alarm's advice, if there is one. */
  void retireOutgrown() {
    outgrown()
        .ifPresent(
            outgrown -> {
              Set<Integer> rest = new TreeSet<>(wanted);
              rest.remove(outgrown.founders().getFirst());
              want(rest);
            });
  }

  public void start(Iterable<Integer> nodes) {
    nodes.forEach(node -> machine(node).start());
  }

  public void losePower(Iterable<Integer> nodes) {
    nodes.forEach(node -> machine(node).losePower());
  }

  void wipeAndRestart(int node) {
    machine(node).losePower();
    disk(node).wipe();
    machine(node).start();
  }

  /** Tells every node that is up, as the operator's command does, and returns their refusals. */
  List<String> declareLost(int lost) {
    return tallies.keySet().stream()
        .filter(node -> machine(node).isUp())
        .flatMap(node -> log(node).declareLost(lost).stream())
        .toList();
  }

  public Wires.Fault dropping(BiPredicate<Integer, Integer> directions) {
    return world
        .wires()
        .filter((from, to, channel, message) -> directions.test(from.number(), to.number()));
  }

  Wires.Fault unplug(Set<Integer> nodes) {
    return world.wires().unplug(id -> nodes.contains(id.number()));
  }

  /** The node that leads in the highest term, or nobody. */
  public int leader() {
    int leader = ReplicatedLog.NOBODY;
    for (int node : tallies.keySet()) {
      if (machine(node).isUp()
          && log(node).leads()
          && (leader < 0 || log(node).term() > log(leader).term())) {
        leader = node;
      }
    }
    return leader;
  }

  public List<Integer> followers() {
    int leader = leader();
    return wanted.stream().filter(node -> node != leader).toList();
  }

  public boolean ready(int node) {
    return machine(node).isUp()
        && log(node).ready()
        && (!isDivided() || shared(node).vault().isWhole())
        && talliesOf(node).values().stream().allMatch(tally -> tally.log.ready());
  }

  public void runMillis(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  /** Runs until the condition holds, which it must within 20 s, and returns the time taken. */
  long awaitMillis(String what, BooleanSupplier condition) {
    long startNanos = world.nanos();
    for (int millis = 0; millis < 20_000 && !condition.getAsBoolean(); millis++) {
      runMillis(1);
    }
    assertThat(condition.getAsBoolean()).as(() -> what + describe()).isTrue();
    return (world.nanos() - startNanos) / 1_000_000;
  }

  private String describe() {
    StringBuilder text = new StringBuilder("; wanted: " + wanted);
    logs.forEach(
        (node, log) -> {
          text.append(
              "\nnode %d %s".formatted(node, machine(node).isUp() ? describe(log) : "down"));
          talliesOf(node)
              .forEach(
                  (part, tally) ->
                      text.append(
                          "\n  part %d has %d, saved at %d, %s"
                              .formatted(
                                  part,
                                  tally.count,
                                  DividedNode.savedIndex(disk(node), DividedNode.folderOf(part)),
                                  describe(tally.log))));
        });
    return text.toString();
  }

  private static String describe(ReplicatedLog log) {
    return "ready: %s, leader %d in %d, at %d of %s %s"
        .formatted(
            log.ready(),
            log.leader(),
            log.term(),
            log.progress().appliedIndex(),
            log.members(),
            log.obstacle().map(Object::toString).orElse(""));
  }

  public long awaitEntries(int more) {
    int[] goals = goalsAfter(more);
    return awaitMillis(
        "entries are committed",
        () -> IntStream.range(0, parts).allMatch(at -> histories.get(at).length() >= goals[at]));
  }

  private int[] goalsAfter(int more) {
    return IntStream.range(0, parts)
        .map(part -> histories.get(part).length() + (isIdle(part) ? 0 : more))
        .toArray();
  }

  private boolean isIdle(int part) {
    return (idleParts >> part & 1) != 0;
  }

  private boolean hasReached(int node, int[] goals) {
    return talliesOf(node).entrySet().stream()
        .allMatch(each -> each.getValue().count >= goals[each.getKey()]);
  }

  /** Waits until the wanted nodes are the members, are ready, and have applied new entries. */
  public void awaitRecovery() {
    awaitRecovery(() -> {});
  }

  /** The same, while an operator looks at the site every millisecond. */
  void awaitRecovery(Runnable operator) {
    int[] goals = goalsAfter(5);
    awaitMillis(
        "every member recovers",
        () -> {
          operator.run();
          return leader() != ReplicatedLog.NOBODY
              && log(leader()).progress().members().equals(wanted)
              && wanted.stream().allMatch(node -> ready(node) && hasReached(node, goals));
        });
  }

  public void assertStalled() {
    runMillis(100);
    int length = history.length();
    runMillis(3000);
    assertThat(history.length()).as("entries committed").isEqualTo(length);
  }

  private Machine newMachine(int node) {
    List<WatchedDisk> disk = new ArrayList<>();
    Machine machine =
        world.addMachine(new NodeId(0, node), host -> boot(node, host, disk.getFirst()));
    disk.add(
        new WatchedDisk(
            machine.disk(),
            () -> onWrite.accept(node),
            id -> histories.get((int) (id % parts)).synced(node % TWIN, id)));
    return machine;
  }

  private void boot(int node, Host machine, WatchedDisk disk) {
    var network = new TwinNetwork(machine.network(), twins.keySet());
    var host =
        new Host(new NodeId(0, node % TWIN), machine.loop(), disk, machine.bootMemory(), network);
    Map<Integer, Tally> byPart = new TreeMap<>();
    tallies.put(node, byPart);
    if (isDivided()) {
      bootDivided(node, host, byPart);
      return;
    }
    History own = otherHistories.getOrDefault(node, history);
    Function<StateMachine, ReplicatedLog> newLog =
        tally -> {
          logs.put(node, new RaftLog(host, founders, tally, new NoOtherSites(), settings));
          return log(node);
        };
    var tally = new Tally(host, newLog, Site::votersOf, own, stateBytes, bulk);
    tally.isAwaited = !appliesInBursts;
    tally.appendsInTurns = appendsInTurns;
    byPart.put(0, tally);
    log(node).wantMembers(wanted, listed, returned, passedOn);
    confirmTo(node);
    log(node).start();
  }

  private void bootDivided(int node, Host host, Map<Integer, Tally> byPart) {
    var divided =
        new DividedNode(
            host,
            founders,
            parts,
            teamNodes,
            settings,
            (shared, part, own) -> {
              Tally tally =
                  new Tally(
                      own,
                      machine -> shared.open(part, own, machine, othersByPart.apply(part)),
                      _ -> fewestVoters(),
                      histories.get(part),
                      stateBytes,
                      bulk);
              tally.saveNanos = saveNanos;
              byPart.put(part, tally);
              tally.log.start();
            });
    dividedNodes.put(node, divided);
    logs.put(node, divided.log());
    log(node).wantMembers(wanted, listed, returned, passedOn);
    confirmTo(node);
    divided.want(wanted);
    divided.start();
  }

  /** A change of members counts from when it is appended, and only the leader's lags show that. */
  private static int votersOf(ReplicatedLog log) {
    Progress progress = log.progress();
    return progress.lagByMember().isEmpty()
        ? progress.voters().size()
        : progress.lagByMember().size();
  }

  /** A primary applies a record on the sequencer's word, whatever members its own log has. */
  private int fewestVoters() {
    return logs.values().stream().mapToInt(log -> log.members().size()).min().orElseThrow();
  }

  private void confirmTo(int node) {
    if (attended) {
      var _ = log(node).confirmMembers(wanted);
    }
  }

  private void offerLoad() {
    world.schedule(entryEveryNanos, this::offerLoad);
    for (int node : tallies.keySet()) {
      confirmTo(node);
      talliesOf(node)
          .forEach(
              (part, tally) -> {
                if (loaded && !isIdle(part) && machine(node).isUp() && tally.log.leads()) {
                  onLoop(node, part, () -> tally.offer(entryBytes));
                }
              });
    }
  }
}
