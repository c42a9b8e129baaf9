package dev.escrow.cli;

import static dev.escrow.cli.SharedDemo.SITES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.bench.cluster.NodeProcess;
import dev.escrow.bench.demo.Order;
import dev.escrow.client.EscrowClient;
import dev.escrow.client.core.AttemptListener;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The promises, through the Java client, while real processes are killed, paused and cut off. */
@ExtendWith(SharedDemo.Provider.class)
class FaultsIT {
  private static final long PLENTY = 30_000_000;

  private final SharedDemo demo;

  FaultsIT(SharedDemo demo) {
    this.demo = demo;
  }

  @Test
  void killingLeadersUnderLoadFailsNoCallAndLosesNoYes() throws Exception {
    try (var load = new Load(demo.accountSpreadWith(PLENTY))) {
      for (String site : SITES) {
        demo.fault(new Order.Kill(site, "leader"));
      }
      load.awaitMoreAnswers();
      load.stopAndCheck();
    }
  }

  @Test
  void pausingLeadersUnderLoadFailsNoCallAndLosesNoYes() throws Exception {
    try (var load = new Load(demo.accountSpreadWith(PLENTY))) {
      for (String site : SITES) {
        demo.fault(new Order.Pause(site, "leader"));
      }
      load.awaitMoreAnswers();
      demo.mend();
      load.awaitMoreAnswers();
      load.stopAndCheck();
    }
  }

  @Test
  void killingEveryProcessUnderLoadLosesNoYes() throws Exception {
    try (var load = new Load(demo.accountSpreadWith(PLENTY))) {
      demo.cluster().nodes().forEach(NodeProcess::kill);
      load.stop();
      demo.mend();
      load.stopAndCheck();
    }
  }

  @Test
  void restartingNodesOneByOneFailsNoCall() throws Exception {
    try (var load = new Load(demo.accountSpreadWith(PLENTY))) {
      for (NodeProcess node : demo.cluster().nodes("fra")) {
        node.restart();
        demo.cluster().awaitReady();
      }
      load.stopAndCheck();
    }
  }

  @Test
  void stoppingAndStartingNodesOneByOneFailsNoCall() throws Exception {
    try (var load = new Load(demo.accountSpreadWith(PLENTY))) {
      NodeProcess leader = demo.cluster().leader("fra").orElseThrow();
      for (int turn = 0; turn < 3; turn++) {
        NodeProcess node = demo.cluster().nodes("fra").get((leader.id().number() + turn) % 3);
        boolean led = node.endpoint().leads();
        node.stop();
        if (led) {
          assertThat(demo.cluster().leader("fra")).as("its successor").isPresent();
        }
        node.restart();
        demo.cluster().awaitReady();
      }
      load.stopAndCheck();
    }
  }

  @Test
  void aCutOffSiteServesItsRightsAndAfterTheHealRedeemsAllThatRemains() throws Exception {
    String account = demo.accountSpreadWith(900);
    EscrowClient sin = demo.client("sin");
    EscrowClient iad = demo.client("iad");
    demo.cutOff("sin");

    long held = demo.held("sin", account);
    assertThat(sin.redeem(account, "all-it-holds", held)).isInstanceOf(Reply.Yes.class);
    assertThat(code(sin.redeem(account, "one-more", 1))).isEqualTo(Code.CUT_OFF);
    Call topUp = Call.purchase(account, sin.newId(), 50);
    assertThat(code(sin.call(topUp, Duration.ofMillis(500)))).isEqualTo(Code.UNAVAILABLE);
    assertThat(code(sin.redeem(account, "one-more", 1))).isEqualTo(Code.CUT_OFF);
    assertThat(iad.redeem(account, iad.newId(), 5)).isInstanceOf(Reply.Yes.class);

    demo.mend();
    assertThat(sin.call(topUp, SharedDemo.PATIENCE)).isInstanceOf(Reply.Yes.class);
    assertThat(sin.redeem(account, "one-more", 1)).isInstanceOf(Reply.Yes.class);
    long remaining = 950 - held - 1 - 5;
    assertThat(code(sin.redeem(account, "the-rest", remaining + 1))).isEqualTo(Code.INSUFFICIENT);
    assertThat(sin.redeem(account, "the-rest", remaining)).isInstanceOf(Reply.Yes.class);
    assertThat(code(iad.redeem(account, "too-late", 1))).isEqualTo(Code.INSUFFICIENT);
  }

  @Test
  void anIdSentToBothSidesOfACutIsPaidForOnce() throws Exception {
    String account = demo.accountSpreadWith(900);
    EscrowClient sin = demo.client("sin");
    EscrowClient fra = demo.client("fra");
    String minted = sin.newId();
    demo.cutOff("sin");

    assertThat(sin.redeem(account, "own", 5)).isInstanceOf(Reply.Yes.class);
    assertThat(fra.redeem(account, "own", 5)).isInstanceOf(Reply.Yes.class);
    assertThat(sin.redeem(account, minted, 7)).isInstanceOf(Reply.Yes.class);
    Reply elsewhere = fra.call(Call.redeem(account, minted, 7), Duration.ofMillis(500));
    assertThat(code(elsewhere)).isEqualTo(Code.UNAVAILABLE);

    demo.mend();
    assertThat(fra.redeem(account, minted, 7)).isEqualTo(new Reply.Yes(7, "sin", true));
    assertThat(fra.redeem(account, "the-rest", 900 - 5 - 7)).isInstanceOf(Reply.Yes.class);
    assertThat(demo.balance(account).remaining()).isZero();
  }

  @Test
  void aNodeThatWakesAfterAnAttemptsDeadlineDoesNotAdmitIt() throws Exception {
    String account = demo.accountSpreadWith(900);
    EscrowClient fra = demo.client("fra");
    for (int node = 0; node < 3; node++) {
      Call warmUp = Call.localBalance(account);
      assertThat(attempt(fra, warmUp, node, SharedDemo.PATIENCE).join()).isInstanceOf(Reply.class);
      demo.cluster().nodes("fra").get(node).pause();
      Call late = Call.redeem(account, "late-" + node, 1);
      assertThat(attempt(fra, late, node, Duration.ofMillis(300)).join())
          .isEqualTo(AttemptListener.Silence.TIMED_OUT);
      demo.mend();

      // This follows it down the same stream, so it has been read by the time of the answer.
      assertThat(attempt(fra, warmUp, node, SharedDemo.PATIENCE).join()).isInstanceOf(Reply.class);
      assertThat(code(fra.lookup(account, late.id()))).isEqualTo(Code.NOT_FOUND);
    }
    assertThat(demo.balance(account).redeemed()).isZero();
  }

  private static CompletableFuture<Object> attempt(
      EscrowClient client, Call call, int node, Duration timeout) {
    var outcome = new CompletableFuture<Object>();
    client.attempt(
        call,
        node,
        timeout.toNanos(),
        new AttemptListener() {
          @Override
          public void answered(int used, Reply reply) {
            outcome.complete(reply);
          }

          @Override
          public void unanswered(int used, Silence why) {
            outcome.complete(why);
          }
        });
    return outcome;
  }

  private static Code code(Reply reply) {
    assertThat(reply).isInstanceOf(Reply.Problem.class);
    return ((Reply.Problem) reply).code();
  }

  /** Steady purchases and redemptions of one account, at every site, under both forms of ID. */
  private final class Load implements AutoCloseable {
    private record Sent(String site, Call call, CompletableFuture<Reply> reply) {}

    private final String account;
    private final List<Sent> sent = new ArrayList<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    Load(String account) throws InterruptedException {
      this.account = account;
      var _ = timer.scheduleWithFixedDelay(this::sendRound, 0, 20, TimeUnit.MILLISECONDS);
      awaitMoreAnswers();
    }

    /** Returns once every site has answered calls that were sent from now on. */
    void awaitMoreAnswers() throws InterruptedException {
      Thread.sleep(200);
      sendRound().forEach(one -> one.reply().join());
    }

    void stop() {
      timer.close();
    }

    /** Every call got a yes, each replays, and the account paid for each once. */
    void stopAndCheck() {
      stop();
      assertThat(sent)
          .allSatisfy(one -> assertThat(one.reply().join()).isInstanceOf(Reply.Yes.class));
      List<Sent> replays = sent.stream().map(one -> send(one.site(), one.call())).toList();
      assertThat(replays)
          .allSatisfy(
              one ->
                  assertThat(one.reply().join())
                      .isInstanceOfSatisfying(
                          Reply.Yes.class, yes -> assertThat(yes.replayed()).isTrue()));

      long remaining = PLENTY + units(Call.Kind.PURCHASE) - units(Call.Kind.REDEEM);
      assertThat(demo.client("sin").redeem(account, "the-rest", remaining))
          .isInstanceOf(Reply.Yes.class);
      assertThat(code(demo.client("iad").redeem(account, "one-more", 1)))
          .isEqualTo(Code.INSUFFICIENT);
    }

    private synchronized List<Sent> sendRound() {
      List<Sent> round = new ArrayList<>();
      for (String site : SITES) {
        String own = site + "-" + sent.size();
        for (String id : List.of(own, demo.client(site).newId())) {
          round.add(send(site, Call.redeem(account, id, 3)));
          round.add(send(site, Call.purchase(account, id, 2)));
        }
      }
      sent.addAll(round);
      return round;
    }

    private Sent send(String site, Call call) {
      return new Sent(site, call, demo.client(site).callAsync(call));
    }

    private long units(Call.Kind kind) {
      return sent.stream()
          .map(Sent::call)
          .filter(c -> c.kind() == kind)
          .mapToLong(Call::units)
          .sum();
    }

    @Override
    public void close() {
      stop();
    }
  }
}
