package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Translator;
import dev.escrow.workload.model.Wan;
import dev.escrow.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What placement sends of its own accord stops when it is done, and never makes a caller late. */
@Tag("long")
class BackgroundTrafficTest implements Caller {
  private static final int STEWARD = 0;
  private static final int FAR = 1;
  private static final int ACCOUNTS = 20_000;

  private final World world = new World(1);
  private final List<String> names = List.of("near", "far");
  private final Cluster layout =
      Cluster.of(
          new Topology(names, List.of(STEWARD), new int[][] {{2, 100}, {100, 2}}, 86_400),
          "secret",
          List.of(1, 1));
  private final Histories histories = new Histories(2);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          world,
          new Wan(names, new double[][] {{2, 100}, {100, 2}}),
          layout,
          Node.Settings.DEFAULT,
          histories);
  private final Map<Long, Reply> replies = new HashMap<>();
  private int accounts;
  private long nextTag;
  private long entries;

  @BeforeEach
  void start() {
    histories.addReader(_ -> entries++);
    cluster.start();
    world.runFor(Duration.ofSeconds(5));
  }

  @Test
  void twoMillionIdleAccountsCostNoEntriesAndOnlyHeartbeats() {
    long heartbeatBytes = bytesInAMinute();
    while (accounts < 2_000_000) {
      openAccounts();
      world.runFor(Duration.ofMillis(200));
      replies.clear();
    }
    world.runFor(Duration.ofSeconds(10));
    assertThat(accountsSpread()).isEqualTo(2_000_000);

    entries = 0;
    assertThat(bytesInAMinute()).isLessThan(heartbeatBytes * 21 / 20);
    assertThat(entries).isZero();
  }

  @Test
  void onASlowLinkAWaitingRequestGoesBeforeTheSpreadingOfPurchases() {
    slowTheLink();
    openAccounts();
    askTheStewardEvery100MillisFor30Seconds();
    assertThat(accountsSpread()).isEqualTo(ACCOUNTS);
  }

  @Test
  void onASlowLinkAWaitingRequestGoesBeforeABacklogOfIds() {
    slowTheLink();
    chargeMoreIdsThanASlowLinkCarriesFor30Seconds();
    askTheStewardEvery100MillisFor30Seconds();
  }

  @Test
  void onALinkThatSlowsDownAWaitingRequestGoesBeforeABacklogOfIds() {
    chargeMoreIdsThanASlowLinkCarriesFor30Seconds();
    world.schedule(5_000_000_000L, this::slowTheLink);
    askTheStewardEvery100MillisFor30Seconds();
  }

  private void chargeMoreIdsThanASlowLinkCarriesFor30Seconds() {
    submit(FAR, Call.purchase("busy", "order", 10_000_000));
    world.runFor(Duration.ofSeconds(3));
    for (int i = 0; i < 300; i++) {
      String job = "job-" + i + "-";
      world.schedule(
          i * 100_000_000L,
          () -> IntStream.range(0, 400).forEach(j -> submit(FAR, Call.redeem("busy", job + j, 1))));
    }
  }

  private void slowTheLink() {
    world.wires().throttle((from, to) -> from.site() < to.site(), 50_000);
    world.wires().throttle((from, to) -> from.site() > to.site(), 50_000);
  }

  private void askTheStewardEvery100MillisFor30Seconds() {
    for (int i = 0; i < 300; i++) {
      long tag = submit(FAR, Call.redeem("empty", "job-" + i, 1));
      world.schedule(500_000_000, () -> assertThat(codeOf(tag)).isEqualTo(Code.INSUFFICIENT));
      world.runFor(Duration.ofMillis(100));
    }
    world.runFor(Duration.ofMillis(500)); // The last few are judged too.
  }

  private @Nullable Code codeOf(long tag) {
    return replies.get(tag) instanceof Reply.Problem problem ? problem.code() : null;
  }

  private void openAccounts() {
    for (int i = 0; i < ACCOUNTS; i++) {
      submit(STEWARD, Call.purchase("a" + accounts++, "order", 1_000));
    }
  }

  private long accountsSpread() {
    Translator translator = new Translator(layout);
    return IntStream.range(0, accounts)
        .filter(account -> histories.held(translator.account("a" + account), 1 << FAR) > 0)
        .count();
  }

  private long bytesInAMinute() {
    long before = world.wires().wideAreaBytesSent();
    world.runFor(Duration.ofMinutes(1));
    return world.wires().wideAreaBytesSent() - before;
  }

  private long submit(int site, Call call) {
    var running = requireNonNull(cluster.site(site).getFirst().running());
    Node node = running.node();
    long tag = nextTag++;
    running
        .loop()
        .execute(
            () ->
                node.submit(
                    node.prepare(call), running.loop().nanos() + 10_000_000_000L, this, tag));
    return tag;
  }

  @Override
  public void reply(long tag, Reply reply) {
    replies.put(tag, reply);
  }

  @Override
  public void flush() {}
}
