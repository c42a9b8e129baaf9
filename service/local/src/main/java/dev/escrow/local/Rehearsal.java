package dev.escrow.local;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.node.Node;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A few seconds in the life of an {@link InMemoryCluster}. A JVM loads and links code on first use,
 * and a request that is the first to gather rights, or to meet a cut, would pay for that at every
 * hop. So training runs this to put that code into the start-up cache, and a node that has no
 * cache, or no log to replay, runs it before it serves.
 */
public final class Rehearsal {
  private static final List<Integer> NODE_COUNTS = List.of(2, 1, 1);
  private static final int[][] RTT_MILLIS = {{0, 220, 220}, {220, 0, 220}, {220, 220, 0}};
  private static final int ACCOUNTS = 6;
  private static final int CALLS_PER_ACT = 120;
  private static final Duration BETWEEN_CALLS = Duration.ofMillis(10);

  private final List<Reply> replies = new ArrayList<>();
  private final InMemoryCluster cluster;
  private final RandomGenerator random;

  private Rehearsal(int parts) {
    cluster =
        new InMemoryCluster(NODE_COUNTS, parts, RTT_MILLIS, Node.Settings.DEFAULT, replies::add);
    random = cluster.random();
  }

  /** Plays a cluster of so many parts, and returns what its callers heard. */
  public static List<Reply> run(int parts) {
    var rehearsal = new Rehearsal(parts);
    rehearsal.play();
    return rehearsal.replies;
  }

  private void play() {
    act();
    Wires.Fault cut = cluster.cutOff(1);
    act();
    cut.heal();
    act();
  }

  private void act() {
    for (int i = 0; i < CALLS_PER_ACT; i++) {
      cluster.send(anySite(), List.of(anyCall()));
      cluster.runFor(BETWEEN_CALLS);
    }
  }

  private int anySite() {
    return random.nextInt(NODE_COUNTS.size());
  }

  private Call anyCall() {
    String account = "account-" + random.nextInt(ACCOUNTS);
    String id = random.nextBoolean() ? "job-" + random.nextInt(20) : cluster.mintId(anySite());
    return switch (random.nextInt(10)) {
      case 0 -> Call.purchase(account, id, 100);
      case 1 -> Call.balance(account);
      case 2 -> Call.lookup(account, id);
      case 3, 4 -> Call.redeem(account, id, 100);
      default -> Call.redeem(account, id, 1);
    };
  }
}
