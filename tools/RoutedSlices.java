import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.core.Topology;
import dev.escrow.host.NodeId;
import dev.escrow.log.RaftLog;
import dev.escrow.node.Caller;
import dev.escrow.node.Cluster;
import dev.escrow.node.Node;
import dev.escrow.store.Store;
import dev.escrow.world.Machine;
import dev.escrow.world.World;
import org.HdrHistogram.Histogram;

/*
 * Measures the lookup of request IDs at one simulated site. Calls go straight to the leader, and one
 * in a hundred repeats an ID, which must replay. A round trip takes 1 ms, a packet 65 µs at each
 * end, and a read 100 µs. Other work takes no time. The last phase has lost one follower.
 *
 *   java -cp 'cli/target/lib/*' tools/RoutedSlices.java NODES SLICES FILTER_BYTES IDS_PER_SECOND
 */

static final long MILLISECOND = 1_000_000;
static final int RETENTION_SECONDS = 4;

final World world = new World(1);
final List<Machine> machines = new ArrayList<>();
final Map<Integer, Node> nodes = new TreeMap<>();
final Map<Integer, dev.escrow.host.Loop> loops = new TreeMap<>();
final SplittableRandom random = new SplittableRandom(1);
final Histogram waitMicros = new Histogram(3);
int leader = -1;
int idsPerSecond;
long sent;
long messages;
long bytes;
long replays;
long failures;

void main(String[] args) {
  int size = Integer.parseInt(args[0]);
  System.setProperty("escrow.slices", args[1]);
  idsPerSecond = Integer.parseInt(args[3]);
  var store = new Store.Settings(1 << 17, Long.parseLong(args[2]), 4 << 20, 0);
  var settings = new Node.Settings(Node.Settings.DEFAULT.placement(), RaftLog.Settings.DEFAULT, store);
  var topology = new Topology(List.of("lab"), List.of(0), new int[1][1], RETENTION_SECONDS);
  Cluster cluster = Cluster.of(topology, "secret", List.of(size));
  world.chargeForPackets(65_000);
  world.wires().setDelays((_, _) -> MILLISECOND / 2);
  world.wires().filter((from, to, _, message) -> {
    if (from.number() == leader || (to.number() == leader)) {
      messages++;
      bytes += message.length;
    }
    return false;
  });
  for (int number = 0; number < size; number++) {
    machines.add(world.addMachine(new NodeId(0, number), host -> {
      var node = new Node(cluster, host, settings);
      nodes.put(host.self().number(), node);
      loops.put(host.self().number(), host.loop());
      host.loop().execute(node::start);
    }));
    machines.getLast().disk().delayReads(100_000);
    machines.getLast().start();
  }
  world.runFor(Duration.ofSeconds(4));
  leader = nodes.keySet().stream().filter(number -> nodes.get(number).leads()).findFirst().orElseThrow();
  send(Call.purchase("acme", "opening", 1L << 40), false);
  world.runFor(Duration.ofSeconds(1));
  load(10);
  measure("all up", 4);
  machines.get((leader + 1) % size).kill();
  measure("one down", 1);
}

void load(int seconds) {
  for (int step = 0; step < seconds * 1000; step++) {
    for (int i = 0; i < idsPerSecond / 1000; i++) {
      send(Call.redeem("acme", "job-" + sent++, 1), false);
      if (sent > 3L * idsPerSecond && random.nextInt(100) == 0) {
        send(Call.redeem("acme", "job-" + (sent - random.nextLong(idsPerSecond, 3L * idsPerSecond)), 1), true);
      }
    }
    world.runTo(world.nanos() + MILLISECOND);
  }
}

void send(Call call, boolean repeat) {
  long sentNanos = world.nanos();
  long deadlineNanos = loops.get(leader).nanos() + 1000 * MILLISECOND;
  Caller caller = new Caller() {
    @Override
    public void reply(long tag, Reply reply) {
      waitMicros.recordValue((world.nanos() - sentNanos) / 1000);
      if (!(reply instanceof Reply.Yes yes)) {
        failures++;
      } else if (yes.replayed() != repeat) {
        throw new AssertionError(call + " got " + reply);
      } else if (repeat) {
        replays++;
      }
    }

    @Override
    public void flush() {}
  };
  Node node = nodes.get(leader);
  machines.get(leader).execute(() -> node.submit(node.prepare(call), deadlineNanos, caller, 0));
}

void measure(String phase, int seconds) {
  Map<String, Long> before = totals();
  waitMicros.reset();
  load(seconds);
  var line = new StringBuilder("%s: leads=%b ids=%d most_filter_bytes=%d p50_ms=%.1f p99.9_ms=%.1f; a second:".formatted(
      phase, nodes.get(leader).leads(), nodes.get(leader).status().store().ids(),
      nodes.values().stream().mapToLong(node -> node.status().store().filterBytes()).max().orElseThrow(),
      waitMicros.getValueAtPercentile(50) / 1e3, waitMicros.getValueAtPercentile(99.9) / 1e3));
  totals().forEach((name, total) -> line.append(" %s=%d".formatted(name, (total - before.get(name)) / seconds)));
  IO.println(line);
}

Map<String, Long> totals() {
  var status = nodes.get(leader).status();
  Map<String, Long> totals = new TreeMap<>(Map.of(
      "leader_messages", messages, "leader_bytes", bytes, "replays", replays, "failures", failures,
      "entries", status.progress().appliedIndex(), "leader_reads", status.store().reads(),
      "site_reads", nodes.values().stream().mapToLong(node -> node.status().store().reads()).sum(),
      "site_blocking_reads", nodes.values().stream().mapToLong(node -> node.status().store().readsOnLoop()).sum()));
  status.counters().forEach((name, total) -> {
    if (name.startsWith("escrow_id_")) {
      totals.put(name.replaceAll("escrow_id_|_total", ""), total);
    }
  });
  return totals;
}
