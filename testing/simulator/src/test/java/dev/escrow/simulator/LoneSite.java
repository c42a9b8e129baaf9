package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.AdminApi;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Caller;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.raft.RaftLog;
import dev.escrow.store.Store;
import dev.escrow.world.Machine;
import dev.escrow.world.MemoryDisk;
import dev.escrow.world.NodeFailedException;
import dev.escrow.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One site of whole nodes with small files, whose cluster file can be edited. */
final class LoneSite {
  static final String ACCOUNT = "acme";
  static final String NAME = "lab";

  static final RaftLog.Settings SMALL_LOG =
      new RaftLog.Settings(32 << 10, 4 << 10, 16 << 10, 1 << 20);

  private record Running(Node node, Loop loop) {}

  final World world;

  /** What becomes of a node that stops by itself while time passes. */
  Consumer<NodeFailedException> supervisor =
      failure -> {
        throw failure;
      };

  private final Node.Settings settings;
  private final List<Machine> machines = new ArrayList<>();
  private final Map<Integer, Running> running = new TreeMap<>();
  private final Map<Integer, Long> retentionByNode = new TreeMap<>();
  private Cluster file;

  /** What the cluster file says from the next start or hand-out. */
  long feedBytes = Cluster.DEFAULT_FEED_BYTES;

  LoneSite(long seed, int size, Store.Settings store) {
    this(seed, size, store, Topology.DEFAULT_RETENTION_SECONDS);
  }

  LoneSite(long seed, int size, Store.Settings store, long retentionSeconds) {
    this(seed, store, Collections.nCopies(size, retentionSeconds));
  }

  /** A site with a node for each figure, which that node's copy of the cluster file gives. */
  LoneSite(long seed, Store.Settings store, List<Long> retentionSeconds) {
    int size = retentionSeconds.size();
    range(0, size).forEach(number -> retentionByNode.put(number, retentionSeconds.get(number)));
    world = new World(seed);
    world.wires().setDelays((_, _) -> 200_000);
    settings = new Node.Settings(Node.Settings.DEFAULT.placement(), SMALL_LOG, store);
    file = Cluster.of(topology(retentionSeconds.getFirst()), "secret", List.of(size));
    start(range(0, size));
    pass(3000);
  }

  private static Topology topology(long retentionSeconds) {
    return new Topology(List.of(NAME), List.of(0), new int[1][1], retentionSeconds);
  }

  static List<Integer> range(int from, int until) {
    return IntStream.range(from, until).boxed().toList();
  }

  Machine machine(int number) {
    while (machines.size() <= number) {
      machines.add(world.addMachine(new NodeId(0, machines.size()), this::boot));
    }
    return machines.get(number);
  }

  MemoryDisk disk(int number) {
    return machine(number).disk();
  }

  boolean serves(int number) {
    return machine(number).isUp() && run(number).node().serving();
  }

  boolean isReady(int number) {
    return run(number).node().status().ready();
  }

  List<String> alarms(int number) {
    return run(number).node().status().alarms();
  }

  int leader() {
    return running.keySet().stream()
        .filter(number -> machine(number).isUp() && run(number).node().leads())
        .findFirst()
        .orElseThrow();
  }

  void start(List<Integer> numbers) {
    numbers.forEach(number -> machine(number).start());
  }

  void losePower(List<Integer> numbers) {
    numbers.forEach(number -> machine(number).losePower());
  }

  void wipe(List<Integer> numbers) {
    losePower(numbers);
    numbers.forEach(number -> disk(number).wipe());
  }

  /** Retired nodes included. */
  List<Integer> listed() {
    return range(0, file.listedCounts().getFirst());
  }

  List<Integer> members() {
    return file.members().getFirst();
  }

  /**
   * Appends any new nodes, records any returns, and retires all others. Only a node that starts
   * reads this so far.
   */
  void editFile(List<Integer> members) {
    int listed = Math.max(listed().size(), members.getLast() + 1);
    List<Integer> returned = new ArrayList<>(file.returned().getFirst());
    members.stream()
        .filter(node -> listed().contains(node) && !members().contains(node))
        .forEach(returned::add);
    file =
        new Cluster(
            file.topology(), file.secret(), List.of(listed), List.of(members), List.of(returned));
  }

  /** Edits one node's copy of the file. It reads that when it starts, or at the next hand-out. */
  void editRetention(int number, long seconds) {
    retentionByNode.put(number, seconds);
  }

  private Cluster fileOf(int number) {
    long seconds = retentionByNode.getOrDefault(number, file.topology().retentionSeconds());
    return new Cluster(
        topology(seconds),
        file.secret(),
        file.listedCounts(),
        file.members(),
        file.returned(),
        feedBytes);
  }

  /** A node that is paused reads the file when it wakes, as it then stands. */
  void handOutFile() {
    running.forEach(
        (number, run) ->
            run.loop()
                .execute(
                    () -> {
                      run.node().reconfigure(fileOf(number));
                      confirmNodes(run.node());
                    }));
  }

  /** Has the lead passed on until this node has it. */
  void makeLeader(int number) {
    for (int tries = 0; leader() != number; tries++) {
      assertThat(tries).as("changes of leader").isLessThan(50);
      List<Integer> old = List.of(leader());
      losePower(old);
      pass(2000);
      start(old);
      pass(3000);
    }
  }

  Ledger ledger(int number) {
    return run(number).node().ledger();
  }

  void pass(long millis) {
    long endNanos = world.nanos() + Duration.ofMillis(millis).toNanos();
    while (world.nanos() < endNanos) {
      try {
        world.runTo(endNanos);
      } catch (NodeFailedException failure) {
        supervisor.accept(failure);
      }
    }
  }

  CompletableFuture<Reply> send(int at, Call call) {
    var reply = new CompletableFuture<Reply>();
    Caller caller =
        new Caller() {
          @Override
          public void reply(long tag, Reply given) {
            reply.complete(given);
          }

          @Override
          public void flush() {}
        };
    Node node = run(at).node();
    long deadlineNanos = run(at).loop().nanos() + Duration.ofSeconds(2).toNanos();
    machine(at).execute(() -> node.submit(node.prepare(call), deadlineNanos, caller, 0));
    return reply;
  }

  Reply ask(int at, Call call) {
    CompletableFuture<Reply> reply = send(at, call);
    assertThat(world.runUntil(reply::isDone, Duration.ofSeconds(5))).as("an answer").isTrue();
    return reply.join();
  }

  FeedReply events(int at, EventQuery query) {
    var reply = new CompletableFuture<FeedReply>();
    machine(at).execute(() -> run(at).node().orders().events(query, reply::complete));
    assertThat(world.runUntil(reply::isDone, Duration.ofSeconds(5))).as("an answer").isTrue();
    return reply.join();
  }

  NodeStatus status(int number) {
    return run(number).node().status();
  }

  Reply order(int at, BiConsumer<AdminApi, Consumer<Reply>> order) {
    var reply = new CompletableFuture<Reply>();
    machine(at).execute(() -> order.accept(run(at).node().orders(), reply::complete));
    assertThat(world.runUntil(reply::isDone, Duration.ofSeconds(5))).as("an answer").isTrue();
    return reply.join();
  }

  void buy(long units) {
    assertThat(ask(leader(), Call.purchase(ACCOUNT, "order", units))).isInstanceOf(Reply.Yes.class);
  }

  /** Each job costs one unit. */
  static Call job(int number) {
    return Call.redeem(ACCOUNT, "job-" + number, 1);
  }

  /** Sends the first so many jobs to the leader, at a pace that it can take. */
  List<Reply> redeem(int jobs) {
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int job = 0; job < jobs; job++) {
      replies.add(send(leader(), job(job)));
      if (job % 100 == 0) {
        pass(10);
      }
    }
    pass(2500);
    assertThat(replies).allMatch(CompletableFuture::isDone);
    return replies.stream().map(CompletableFuture::join).toList();
  }

  private Running run(int number) {
    return requireNonNull(running.get(number));
  }

  private void boot(Host host) {
    var node = new Node(fileOf(host.self().number()), host, settings);
    running.put(host.self().number(), new Running(node, host.loop()));
    host.loop().execute(node::start);
    // No other site can vouch for this one after a loss of power, so an operator does.
    host.loop().execute(() -> keepConfirming(node, host.loop()));
  }

  /** The command repeats its word while it waits. */
  private void keepConfirming(Node node, Loop loop) {
    if (!node.serving()) {
      confirmNodes(node);
      loop.schedule(1_000_000_000, () -> keepConfirming(node, loop));
    }
  }

  private void confirmNodes(Node node) {
    var _ = node.orders().confirmMembers(Set.copyOf(members()));
  }
}
