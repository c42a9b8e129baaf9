package dev.escrow.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.host.Host;
import dev.escrow.host.NodeId;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.model.ReplicatedLog.Obstacle.Outgrown;
import dev.escrow.world.Machine;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.Wires;
import dev.escrow.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** One simulated site under steady load, with {@link History} watching. */
public final class Site {
  static final RaftLog.Settings SMALL = new RaftLog.Settings(32 << 10, 4 << 10, 64 << 10, 0);

  /** Added to a node's number, this gives its twin: a second machine that runs as that node. */
  static final int TWIN = 64;

  public final World world;
  public final History history = new History();

  /** The nodes that start on a disk of another site, and are held to that one's history. */
  final Map<Integer, History> otherHistories = new TreeMap<>();

  // These take effect at the next start or entry.
  RaftLog.Settings settings = SMALL;
  public Set<Integer> founders;
  int stateBytes = 64;
  Tally.Bulk bulk = Tally.Bulk.NONE;
  int entryBytes = 50;
  long entryEveryNanos = 5_000_000;
  boolean loaded = true;

  /** Whether an operator confirms the wanted nodes to every node that runs, all the time. */
  boolean attended = true;

  /** Is told of each node that writes entries, from within that write. */
  public IntConsumer onWrite = _ -> {};

  private final List<Machine> machines = new ArrayList<>();
  private final Map<Integer, Machine> twins = new TreeMap<>();
  private final Map<Integer, Tally> tallies = new TreeMap<>();
  private Set<Integer> wanted;

  /** Every node that was ever wanted stays listed, so that no list counts as stale. */
  private int listed;

  private final List<Integer> returned = new ArrayList<>();

  /** A site whose machines are all switched off. */
  public Site(long seed, int size) {
    world = new World(seed);
    world.wires().setDelays((from, to) -> 200_000);
    founders = range(0, size);
    wanted = founders;
    listed = size;
    offerLoad();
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
    return requireNonNull(tallies.get(node));
  }

  public RaftLog log(int node) {
    return tally(node).log;
  }

  public Set<Integer> wanted() {
    return wanted;
  }

  /** Edits the list as the guide says, which is to record each node that it takes back. */
  public void want(Set<Integer> members) {
    members.stream().filter(node -> node < listed && !wanted.contains(node)).forEach(returned::add);
    wantWithoutRecord(members);
  }

  public void wantWithoutRecord(Set<Integer> members) {
    wanted = members;
    members.forEach(node -> listed = Math.max(listed, node + 1));
    tallies.values().forEach(tally -> tally.log.wantMembers(members, listed, returned));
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
    return machine(node).isUp() && log(node).ready();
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
    assertThat(condition.getAsBoolean()).as(what).isTrue();
    return (world.nanos() - startNanos) / 1_000_000;
  }

  public long awaitEntries(int more) {
    int goal = history.length() + more;
    return awaitMillis("entries are committed", () -> history.length() >= goal);
  }

  /** Waits until the wanted nodes are the members, are ready, and have applied new entries. */
  public void awaitRecovery() {
    awaitRecovery(() -> {});
  }

  /** The same, while an operator looks at the site every millisecond. */
  void awaitRecovery(Runnable operator) {
    int goal = history.length() + 5;
    awaitMillis(
        "every member recovers",
        () -> {
          operator.run();
          return leader() != ReplicatedLog.NOBODY
              && log(leader()).progress().members().equals(wanted)
              && wanted.stream().allMatch(node -> ready(node) && tally(node).count >= goal);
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
            machine.disk(), () -> onWrite.accept(node), id -> history.synced(node % TWIN, id)));
    return machine;
  }

  private void boot(int node, Host machine, WatchedDisk disk) {
    var network = new TwinNetwork(machine.network(), twins.keySet());
    var host =
        new Host(new NodeId(0, node % TWIN), machine.loop(), disk, machine.bootMemory(), network);
    History own = otherHistories.getOrDefault(node, history);
    Tally tally = new Tally(host, founders, settings, own, stateBytes, bulk);
    tallies.put(node, tally);
    tally.log.wantMembers(wanted, listed, returned);
    confirmTo(node);
    tally.log.start();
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
      if (loaded && machine(node).isUp() && log(node).leads()) {
        Tally tally = tally(node);
        machine(node).execute(() -> tally.offer(entryBytes));
      }
    }
  }
}
