package dev.escrow.local;

import dev.escrow.api.Call;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Caller;
import dev.escrow.world.Wires;
import dev.escrow.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A few seconds in the life of a small cluster, in memory and in virtual time. A JVM loads and
 * links code on first use, and a request that is the first to gather rights, or to meet a cut,
 * would pay for that at every hop. So training runs this to put that code into the start-up cache,
 * and a node that has no cache, or no log to replay, runs it before it serves.
 */
public final class Rehearsal implements Caller {
  private static final List<String> SITES = List.of("a", "b", "c");
  private static final List<Integer> NODE_COUNTS = List.of(2, 1, 1);
  private static final int RTT_MILLIS = 220;
  private static final int ACCOUNTS = 6;
  private static final int CALLS_PER_ACT = 120;
  private static final Duration BETWEEN_CALLS = Duration.ofMillis(10);

  private record Actor(Node node, Loop loop) {}

  private final World world = new World(1);
  private final RandomGenerator random = world.splitRandom();
  private final List<Actor> actors = new ArrayList<>();
  private final List<Reply> replies = new ArrayList<>();

  private Rehearsal() {}

  /** Returns what its callers heard. */
  public static List<Reply> run() {
    var rehearsal = new Rehearsal();
    rehearsal.play();
    return rehearsal.replies;
  }

  private void play() {
    int[][] rtt = {
      {0, RTT_MILLIS, RTT_MILLIS}, {RTT_MILLIS, 0, RTT_MILLIS}, {RTT_MILLIS, RTT_MILLIS, 0}
    };
    var topology = new Topology(SITES, List.of(0, 1), rtt, Topology.DEFAULT_RETENTION_SECONDS);
    var cluster = Cluster.of(topology, "rehearsal", NODE_COUNTS);
    long oneWayNanos = Duration.ofMillis(RTT_MILLIS / 2).toNanos();
    world.wires().setDelays((from, to) -> from.site() == to.site() ? 0 : oneWayNanos);
    for (int site = 0; site < SITES.size(); site++) {
      for (int number : cluster.members().get(site)) {
        world.addMachine(new NodeId(site, number), host -> boot(cluster, host)).start();
      }
    }
    world.runFor(Duration.ofSeconds(1));
    act();
    Wires.Fault cut = world.wires().unplug(node -> node.site() == 1);
    act();
    cut.heal();
    act();
  }

  private void boot(Cluster cluster, Host host) {
    var node = new Node(cluster, host, Node.Settings.DEFAULT);
    node.allowFounding();
    actors.add(new Actor(node, host.loop()));
    host.loop().execute(node::start);
  }

  private void act() {
    for (int i = 0; i < CALLS_PER_ACT; i++) {
      Actor actor = actors.get(random.nextInt(actors.size()));
      var submission = actor.node.prepare(anyCall());
      long deadlineNanos = actor.loop.nanos() + Duration.ofSeconds(1).toNanos();
      actor.loop.execute(() -> actor.node.submit(submission, deadlineNanos, this, 0));
      world.runFor(BETWEEN_CALLS);
    }
  }

  private Call anyCall() {
    String account = "account-" + random.nextInt(ACCOUNTS);
    String id =
        random.nextBoolean()
            ? "job-" + random.nextInt(20)
            : MintedId.mint(SITES.get(random.nextInt(SITES.size())), world.wallMillis(), random);
    return switch (random.nextInt(10)) {
      case 0 -> Call.purchase(account, id, 100);
      case 1 -> Call.balance(account);
      case 2 -> Call.lookup(account, id);
      case 3, 4 -> Call.redeem(account, id, 100);
      default -> Call.redeem(account, id, 1);
    };
  }

  @Override
  public void reply(long tag, Reply reply) {
    replies.add(reply);
  }

  @Override
  public void flush() {}
}
