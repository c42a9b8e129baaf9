package dev.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.Node;
import dev.escrow.simulator.RetryingCallers.Tally;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.world.Hardware;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * For a few seconds the Java library is given far more than the sites can decide, and every call is
 * retried until it is decided. The first site is the steward, and far from the last.
 */
@Tag("long")
class RetriedOverloadTest {
  private static final int ACCOUNTS = 16;
  private static final int USUAL_PER_MILLI = 6;

  /** Machines so slow that few simulated calls are too much for them. */
  private static final Hardware TWO_CORES = Hardware.PLAIN_TWO_CORE.withoutStalls().slowedBy(8);

  private static final Hardware ONE_CORE = Hardware.PLAIN_ONE_CORE.withoutStalls().slowedBy(8);

  enum Sites {
    USUAL,
    ONE_CORE,
    SLOW_DISKS,
    OF_TWENTY,
    DIVIDED
  }

  private record Span(Tally usual, Tally refusals, Tally excess) {}

  /** A flood's third second: its calls, the attempts that the nodes read, and its good answers. */
  private record Flood(int calls, long read, int inTime) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private List<String> names = List.of("fra", "iad", "sjc");
  private Story story = new Story(1, "iad");
  private RetryingCallers callers = new RetryingCallers(story, List.of());

  /** The flood is about eight times what its steward decides. */
  @ParameterizedTest
  @EnumSource
  void aFloodOfEmptyAccountsWaitsInItsCallers(Sites sites) {
    start(sites);
    Flood flood = floodAndRecover(5_000);

    assertThat(flood.read).isLessThan(flood.calls / 2);
  }

  /** The stewards of twenty nodes decide over a quarter of this one in time. */
  @ParameterizedTest
  @EnumSource(names = {"SLOW_DISKS", "OF_TWENTY"})
  void aFloodThatIsTheFirstToBeTimedDoesNotPassForALongRoute(Sites sites) {
    startIdle(sites);
    story.pass(500);
    assertIsServed(floodAndRecover(2_000));
  }

  @Test
  void norDoesOneThatComesWhenTheRoutesTimeIsOutdated() {
    start(Sites.SLOW_DISKS);
    story.pass(17_000);
    assertIsServed(floodAndRecover(2_000));
  }

  private static void assertIsServed(Flood flood) {
    assertThat(flood.inTime).isGreaterThan(flood.calls / 10);
    assertThat(flood.read - flood.inTime).isLessThan(flood.calls * 3 / 8);
  }

  private Flood floodAndRecover(int accounts) {
    IntFunction<Call> flood =
        _ -> Call.redeem("flooded-" + random.nextInt(accounts), story.ownId(), 1);
    var _ = play(2_000, 40, flood);
    var _ = callsRead();
    Span during = play(1_000, 40, flood);
    long read = callsRead();
    var _ = play(1_500, 0, flood);
    Span after = play(1_000, 0, flood);
    story.pass(500);

    assertThat(during.usual.shareInTime()).isGreaterThan(0.99);
    assertThat(after.usual.shareInTime()).isGreaterThan(0.99);
    assertThat(after.refusals.shareInTime()).isGreaterThan(0.9);
    return new Flood(during.excess.calls, read - during.usual.calls, during.excess.inTime);
  }

  @ParameterizedTest
  @EnumSource(names = {"ONE_CORE", "SLOW_DISKS", "DIVIDED"})
  void aSurgeIsServedNewestFirstAndItsRetriesDelayNobody(Sites sites) {
    start(sites);
    var _ = play(1_000, 100, this::usualCall);
    Span during = play(1_000, 100, this::usualCall);
    var _ = play(1_000, 0, this::usualCall);
    Span after = play(1_000, 0, this::usualCall);
    story.pass(500);

    assertThat(during.excess.shareInTime()).isGreaterThan(0.3);
    assertThat(after.usual.shareInTime()).isGreaterThan(0.99);
    assertThat(after.refusals.shareInTime()).isGreaterThan(0.9);
  }

  /** Since it was last asked. */
  private long callsRead() {
    return IntStream.range(0, names.size())
        .mapToObj(story.cluster::site)
        .flatMap(List::stream)
        .mapToLong(SimulatedNode::takeCallCount)
        .sum();
  }

  private Span play(int millis, int excessPerMilli, IntFunction<Call> excessAt) {
    var span = new Span(new Tally(), new Tally(), new Tally());
    for (int milli = 0; milli < millis; milli++) {
      for (int i = 0; i < USUAL_PER_MILLI; i++) {
        callers.call(i % names.size(), usualCall(i % names.size()), span.usual);
      }
      for (int i = 0; i < excessPerMilli; i++) {
        int site = random.nextInt(names.size());
        callers.call(site, excessAt.apply(site), span.excess);
      }
      if (milli % 10 == 0) {
        Call refused = Call.redeem("empty-" + random.nextInt(1_000), story.ownId(), 1);
        callers.call(milli / 10 % names.size(), refused, span.refusals);
      }
      story.pass(1);
    }
    return span;
  }

  private Call usualCall(int site) {
    return Call.redeem(names.get(site) + random.nextInt(ACCOUNTS), story.ownId(), 1);
  }

  private void start(Sites sites) {
    startIdle(sites);
    var _ = play(1_000, 0, this::usualCall);
  }

  private void startIdle(Sites sites) {
    int nodes = sites == Sites.OF_TWENTY ? 20 : 3;
    names = sites == Sites.OF_TWENTY || sites == Sites.SLOW_DISKS ? names.subList(0, 2) : names;
    story =
        new Story(
            world -> world.setHardware(sites == Sites.ONE_CORE ? ONE_CORE : TWO_CORES),
            Node.Settings.DEFAULT,
            Topology.DEFAULT_RETENTION_SECONDS,
            sites == Sites.DIVIDED ? 2 : 1,
            Collections.nCopies(names.size(), nodes),
            names.toArray(String[]::new));
    callers = new RetryingCallers(story, names);
    for (int site = 0; site < names.size(); site++) {
      String name = names.get(site);
      for (int account = 0; account < ACCOUNTS; account++) {
        callers.call(
            site, Call.purchase(name + account, story.mintedId(name), 1L << 40), new Tally());
      }
      for (int node = 0; sites == Sites.SLOW_DISKS && node < nodes; node++) {
        story.cluster.setSyncDelay(new NodeRef(site, node), 20_000_000);
      }
    }
    story.pass(1_500);
  }
}
