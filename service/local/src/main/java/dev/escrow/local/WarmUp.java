package dev.escrow.local;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.node.Node;
import dev.escrow.raft.RaftLog;
import dev.escrow.store.Store;
import dev.escrow.world.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/**
 * Loads an {@link InMemoryCluster} until the JVM has optimised the hot code of every role.
 *
 * <p>The start-up cache holds profiles but no machine code, and the JVM optimises a method only
 * after about 2,000 calls. A node would otherwise compile just when it has no time to spare: as its
 * load begins, and as it becomes a leader, a front or a relay. See journal/warming-up.md.
 */
public final class WarmUp {
  private static final int SITES = InMemoryCluster.SITES.size();
  private static final int[][] RTT_MILLIS = {{0, 80, 240}, {80, 0, 300}, {240, 300, 0}};

  /** The smallest site that has fronts, relays and slices. */
  private static final int LARGE_SITE_NODES = 9;

  private static final int SMALL_SITE_NODES = 3;

  /** Small enough that checkpoints and merges happen, and the disks take little of the heap. */
  private static final Node.Settings CRAMPED =
      new Node.Settings(
          Node.Settings.DEFAULT.placement(),
          RaftLog.Settings.DEFAULT.checkpointingEvery(1 << 20),
          new Store.Settings(1 << 12, 4 << 20, 1 << 18, Store.Settings.DEFAULTS.scrubBytes()));

  private static final int CALLS_PER_BATCH = 8;
  private static final Duration BETWEEN_BATCHES = Duration.ofMillis(10);
  private static final int OPENING_BATCHES = 125;
  private static final int ACCOUNTS = OPENING_BATCHES * SITES * CALLS_PER_BATCH;

  /** Each makes about one entry, and most of a leader's code runs once for each entry. */
  private static final int SPENDING_BATCHES = 2_000;

  private static final int DRAINING_BATCHES = 400;
  private static final int CUT_BATCHES = 200;

  private final InMemoryCluster cluster;
  private final RandomGenerator random;
  private final Runnable pace;
  private final List<Call> repeatable = new ArrayList<>(List.of(open(0)));
  private int opened;

  private WarmUp(InMemoryCluster cluster, Runnable pace) {
    this.cluster = cluster;
    this.pace = pace;
    random = cluster.random();
  }

  /**
   * Plays the roles that a site of so many nodes and parts has, in a few seconds of processor time.
   *
   * @param pace runs before each step, and may block for any time
   */
  public static void run(int siteNodes, int parts, Runnable pace, Consumer<Reply> onReply) {
    pace.run();
    int nodes = siteNodes < LARGE_SITE_NODES ? SMALL_SITE_NODES : LARGE_SITE_NODES;
    new WarmUp(new InMemoryCluster(List.of(nodes, 1, 1), parts, RTT_MILLIS, CRAMPED, onReply), pace)
        .play();
  }

  private void play() {
    send(OPENING_BATCHES, _ -> open(opened++));
    send(SPENDING_BATCHES, this::spend);
    Wires.Fault cut = cluster.cutOff(1);
    send(CUT_BATCHES, this::spend);
    cut.heal();
    send(CUT_BATCHES, this::spend);
    send(DRAINING_BATCHES, this::drain);
  }

  private void send(int batches, IntFunction<Call> callAtSite) {
    for (int batch = 0; batch < batches; batch++) {
      pace.run();
      for (int site = 0; site < SITES; site++) {
        List<Call> calls = new ArrayList<>();
        while (calls.size() < CALLS_PER_BATCH) {
          calls.add(callAtSite.apply(site));
        }
        cluster.send(site, calls);
      }
      cluster.runFor(BETWEEN_BATCHES);
    }
  }

  private static Call open(int account) {
    return Call.purchase(name(account), "opening", allowance(account));
  }

  /** Nine calls in ten are for an account that has its home at the site. */
  private Call spend(int site) {
    int home = random.nextInt(10) == 0 ? random.nextInt(SITES) : site;
    String account = name(random.nextInt(1 + random.nextInt(ACCOUNTS / SITES)) * SITES + home);
    return switch (random.nextInt(200)) {
      case 0 -> remember(Call.redeem(account, newId(site), 1));
      case 1 -> repeatable.get(random.nextInt(repeatable.size()));
      case 2 -> Call.lookup(account, newId(site));
      case 3 -> Call.purchase(account, newId(site), 20);
      default -> Call.redeem(account, newId(site), random.nextInt(1, 4));
    };
  }

  private Call remember(Call call) {
    repeatable.add(call);
    return call;
  }

  /** Reads balances, and asks for so much that rights are gathered or the call is refused. */
  private Call drain(int site) {
    int account = random.nextInt(ACCOUNTS);
    return random.nextInt(3) == 0
        ? Call.balance(name(account))
        : Call.redeem(name(account), newId(site), allowance(account) * 9 / 10);
  }

  private String newId(int site) {
    return random.nextBoolean()
        ? cluster.mintId(site)
        : new UUID(random.nextLong(), random.nextLong()).toString();
  }

  private static String name(int account) {
    return "account-" + account;
  }

  /** A few accounts run dry. */
  private static long allowance(int account) {
    return account % 50 == 49 ? 20 : 100_000;
  }
}
