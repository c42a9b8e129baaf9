package dev.escrow.client.core;

import static dev.escrow.client.core.Dispatcher.ANY_NODE;
import static dev.escrow.client.core.FakeSite.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two clients that retry as the workloads do, at a node for which a refusal costs what a yes does.
 */
class RetryStormTest {
  private static final int CAPACITY_PER_MILLI = 10;

  private final FakeSite site = new FakeSite(3);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Dispatcher> clients =
      Stream.generate(() -> new Dispatcher("iad", 3, site, site, random)).limit(2).toList();
  private int started;
  private int served;
  private int inTime;
  private boolean ownIds;

  RetryStormTest() {
    site.callNanos = MS / CAPACITY_PER_MILLI;
    site.runMillis(100);
  }

  @Test
  void aSiteWorksOffTheRetriesOfALongOutage() {
    site.nodes.forEach(FakeSite.FakeNode::kill);
    offer(CAPACITY_PER_MILLI / 2, 15_000);
    site.nodes.forEach(FakeSite.FakeNode::restart);

    offer(CAPACITY_PER_MILLI / 2, 25_000);
    assertThat(started - served).isLessThan(100);
  }

  /** Both kinds wait in one queue here, as they do at a node whose door or only core is full. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void freshCallsAreInTimeWhileABacklogFillsTheNode(boolean backlogIsAnotherClients) {
    ownIds = true;
    offer(4 * CAPACITY_PER_MILLI, 5_000, backlogIsAnotherClients ? clients.subList(0, 1) : clients);
    List<Dispatcher> senders = backlogIsAnotherClients ? clients.subList(1, 2) : clients;
    offer(7, 2_000, senders);
    int startedBefore = started;
    inTime = 0;
    offer(7, 5_000, senders);
    assertThat(inTime).isGreaterThan((started - startedBefore) * 99 / 100);
    assertThat(served)
        .isGreaterThan(12_000 * CAPACITY_PER_MILLI * 9 / 10)
        .isLessThan(started - 50_000);
  }

  @Test
  void everySecondAtTwiceTheCapacityIsWellUsed() {
    offer(2 * CAPACITY_PER_MILLI, 2000);
    for (int second = 0; second < 8; second++) {
      int before = served;
      offer(2 * CAPACITY_PER_MILLI, 1000);
      assertThat(served - before).isGreaterThan(900 * CAPACITY_PER_MILLI);
    }
  }

  @Test
  void callsThatAreSlowButInNobodysWayAreNotHeldBack() {
    site.decisionMillis = 400;
    offer(CAPACITY_PER_MILLI / 2, 2000);
    site.runMillis(410);
    assertThat(served).isEqualTo(started);
  }

  /** The node refuses at once, so no window fills. */
  @Test
  void retriesThatANodeTurnsAwayWaitInTheClientUntilItDecidesAgain() {
    site.decide = call -> new Reply.Problem(Code.OVERLOADED, "");
    ownIds = true;
    offer(2, 3000);
    site.admitted.clear();
    offer(2, 1000);
    assertThat(site.admitted.size()).isBetween(2000, 2500);

    site.decide = call -> FakeSite.YES;
    site.runMillis(6000);
    assertThat(served).isEqualTo(started);
  }

  private void offer(int perMilli, int millis) {
    offer(perMilli, millis, clients);
  }

  private void offer(int perMilli, int millis, List<Dispatcher> senders) {
    for (int milli = 0; milli < millis; milli++) {
      for (int i = 0; i < perMilli; i++) {
        new Job(senders.get(started++ % senders.size())).attempt();
      }
      site.runMillis(1);
    }
  }

  private final class Job implements AttemptListener {
    private final Dispatcher client;
    private final String id = ownIds ? "job-" + started : "job";
    private final long dueNanos = site.nanos();
    private long backoffNanos = 100 * MS;

    Job(Dispatcher client) {
      this.client = client;
    }

    void attempt() {
      client.attempt(Call.redeem("acme", id, 1), ANY_NODE, site.nanos() + 1000 * MS, this);
    }

    @Override
    public void answered(int node, Reply reply) {
      if (reply instanceof Reply.Yes) {
        served++;
        inTime += site.nanos() - dueNanos <= 500 * MS ? 1 : 0;
      } else {
        retry();
      }
    }

    @Override
    public void unanswered(int node, Silence why) {
      retry();
    }

    private void retry() {
      site.schedule(random.nextLong(backoffNanos / 2, backoffNanos), this::attempt);
      backoffNanos = Math.min(2 * backoffNanos, 4000 * MS);
    }
  }
}
