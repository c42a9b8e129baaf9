package dev.escrow.cli;

import static dev.escrow.cli.Http.json;
import static dev.escrow.cli.SharedDemo.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.HoldState;
import dev.escrow.api.Reply;
import dev.escrow.bench.cluster.NodeProcess;
import dev.escrow.client.EscrowClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Holds on real processes: over HTTP, through the Java library, and from the command line. */
@ExtendWith(SharedDemo.Provider.class)
class HoldsIT {
  private static final Duration HOUR = Duration.ofHours(1);

  private final SharedDemo demo;
  private final Http fra;
  private final Http sin;

  HoldsIT(SharedDemo demo) {
    this.demo = demo;
    fra = demo.http("fra", 1);
    sin = demo.http("sin", 2);
  }

  private static String holds(String account) {
    return "/v1/accounts/" + account + "/holds";
  }

  /** The header is required only of a new hold. */
  private static Http.Response post(Http node, String path, String body) throws Exception {
    return node.post(path, "ignored", body.replace('\'', '"'));
  }

  @Test
  void aHoldIsMadeExtendedAndCapturedOverHttpAtAnySite() throws Exception {
    String account = demo.accountWith(100);
    String hold = holds(account) + "/fra/queue%2Fjob-1";

    assertThat(fra.post(holds(account), "queue/job-1", "{\"units\": 50}").json())
        .isEqualTo(
            json(
                "{'site': 'fra', 'units': 50, 'state': 'open', 'captured': 0, 'replayed': false}"));
    JsonNode balance = sin.get("/v1/accounts/" + account).json();
    assertThat(
            Stream.of("remaining", "reserved", "available").map(name -> balance.path(name).asInt()))
        .containsExactly(100, 50, 50);
    assertThat(fra.get("/v1/accounts/" + account + "?view=local").json().path("reserved").asInt())
        .isEqualTo(50);
    assertThat(sin.redeem(account, "job-2", 51).outcome()).isEqualTo("402 insufficient");
    assertThat(post(sin, hold + "/extend", "{'timeout_s': 7200}").json())
        .isEqualTo(json("{'site': 'fra', 'units': 50, 'state': 'open', 'captured': 0}"));
    assertThat(post(fra, hold + "/capture", "{'units': 51}").outcome()).isEqualTo("422 exceeds");

    assertThat(post(sin, hold + "/capture", "{'units': 30}").json())
        .isEqualTo(
            json(
                "{'site': 'fra', 'units': 50, 'state': 'captured', 'captured': 30, 'replayed': false}"));

    assertThat(sin.redeem(account, "job-2", 70).outcome()).isEqualTo("200");
    assertThat(post(fra, hold + "/capture", "{'units': 30}").json().path("replayed").asBoolean())
        .isTrue();
    assertThat(sin.get(hold).json())
        .isEqualTo(json("{'site': 'fra', 'units': 50, 'state': 'captured', 'captured': 30}"));
    Http.Response release = post(fra, hold + "/release", "");
    assertThat(release.outcome()).isEqualTo("409 closed");
    assertThat(release.json().path("state").asText()).isEqualTo("captured");
    assertThat(demo.client("iad").lookup(account, "queue/job-1"))
        .isEqualTo(new Reply.Yes(30, "fra", true));
  }

  @Test
  void aBadCallAboutAHoldIsExplainedAndChangesNothing() throws Exception {
    String account = demo.accountWith(100);
    String hold = holds(account) + "/fra/job-1";
    fra.post(holds(account), "job-1", "{\"units\": 50}");

    assertInvalid(post(fra, holds(account), "{'units': 5, 'timeout_s': 0}"), "timeout_s");
    assertInvalid(post(fra, holds(account), "{'units': 5, 'timeout_s': 604801}"), "604800");
    assertInvalid(post(fra, holds(account), "{'timeout_s': 5}"), "lacks units");
    assertInvalid(post(fra, hold + "/capture", "{'units': 0}"), "units");
    assertInvalid(post(fra, hold + "/capture?dry_run=true", "{'units': 5}"), "query");
    assertInvalid(post(fra, hold + "/release", "{'units': 5}"), "unknown member");
    assertInvalid(post(fra, hold + "/extend", "{}"), "lacks timeout_s");
    assertInvalid(post(fra, hold + "/cancel", ""), "/release");
    assertInvalid(post(fra, holds(account) + "/mars/job-1/release", ""), "mars");
    assertThat(fra.get(hold + "/release").status()).isEqualTo(405);
    Http.Response elsewhere = fra.get(holds(account) + "/sin/job-1");
    assertThat(elsewhere.outcome()).isEqualTo("404 not_found");
    assertThat(elsewhere.json().path("detail").asText()).contains("no hold");

    assertThat(demo.balance(account))
        .returns(50L, Reply.Balance::reserved)
        .returns(0L, Reply.Balance::redeemed);
  }

  private static void assertInvalid(Http.Response response, String mention) throws Exception {
    assertThat(response.outcome()).isEqualTo("400 invalid");
    assertThat(response.json().path("detail").asText()).contains(mention);
  }

  @Test
  void aHoldTimesOutAtAnIdleSiteAndItsJobIsThenRedeemedUnderTheSameId() throws Exception {
    String account = demo.accountWith(100);
    EscrowClient client = demo.client("sin");
    client.hold(account, "job-1", 100, Duration.ofMillis(500));

    await(
        "it has timed out",
        () ->
            ((Reply.Hold) client.getHold(account, "sin", "job-1")).state() == HoldState.TIMED_OUT);

    assertThat(client.capture(account, "sin", "job-1", 40))
        .isInstanceOfSatisfying(
            Reply.Problem.class, no -> assertThat(no.state()).isEqualTo(HoldState.TIMED_OUT));
    assertThat(demo.client("fra").redeem(account, "job-1", 100)).isInstanceOf(Reply.Yes.class);
  }

  @Test
  void aMintedIdMakesOneHoldWhereverItIsSent() {
    String account = demo.accountWith(100);
    String id = demo.client("sin").newId();

    assertThat(demo.client("fra").hold(account, id, 60, HOUR))
        .isInstanceOfSatisfying(Reply.Hold.class, hold -> assertThat(hold.site()).isEqualTo("sin"));
    assertThat(demo.client("iad").hold(account, id, 60, HOUR))
        .isEqualTo(new Reply.Hold("sin", 60, HoldState.OPEN, 0, true));
    assertThat(demo.balance(account).available()).isEqualTo(40);
  }

  @Test
  void holdsCountOnceThroughACutAndAKilledLeaderAndARestartOfTheirWholeSite() throws Exception {
    int jobs = 600;
    String account = demo.accountSpreadWith(3_000_000);
    EscrowClient client = demo.client("sin");
    List<String> ids =
        IntStream.range(0, jobs)
            .mapToObj(job -> job % 2 == 0 ? "job-" + job : client.newId())
            .toList();
    demo.cutOff("sin");

    assertAll(
        callWhileTheLeaderIsKilled(ids, id -> Call.hold(account, id, 10, 3_600)), HoldState.OPEN);
    Reply across =
        demo.client("fra").call(Call.release(account, "sin", "job-0"), Duration.ofMillis(500));
    assertThat(code(across)).isEqualTo(Code.UNAVAILABLE);
    assertThat(demo.client("fra").redeem(account, "job-0", 4)).isInstanceOf(Reply.Yes.class);
    for (NodeProcess node : demo.cluster().nodes("sin")) {
      node.restart();
    }
    demo.cluster().awaitReady();
    assertAll(
        callWhileTheLeaderIsKilled(ids.subList(0, 300), id -> Call.capture(account, "sin", id, 4)),
        HoldState.CAPTURED);
    assertAll(
        send(ids.subList(300, 500), id -> Call.release(account, "sin", id)), HoldState.RELEASED);
    demo.mend();

    long available = 3_000_000 - 300 * 4 - 100 * 10;
    EscrowClient iad = demo.client("iad");
    assertThat(code(iad.redeem(account, "the-rest", available + 1))).isEqualTo(Code.INSUFFICIENT);
    assertThat(iad.redeem(account, "the-rest", available)).isInstanceOf(Reply.Yes.class);
    assertThat(demo.balance(account))
        .returns(1_000L, Reply.Balance::reserved)
        .returns(0L, Reply.Balance::available);
    assertAll(
        send(ids.subList(500, jobs), id -> Call.capture(account, "sin", id, 10)),
        HoldState.CAPTURED);
    assertThat(demo.balance(account).remaining()).isZero();
  }

  private List<CompletableFuture<Reply>> send(List<String> ids, Function<String, Call> call) {
    return ids.stream().map(call).map(demo.client("sin")::callAsync).toList();
  }

  /** The first half of the calls are on their way as it dies. */
  private List<CompletableFuture<Reply>> callWhileTheLeaderIsKilled(
      List<String> ids, Function<String, Call> call) throws Exception {
    await("sin has a leader", () -> demo.cluster().leader("sin").isPresent());
    NodeProcess leader = demo.cluster().leader("sin").orElseThrow();
    var replies = new ArrayList<>(send(ids.subList(0, ids.size() / 2), call));
    leader.kill();
    replies.addAll(send(ids.subList(ids.size() / 2, ids.size()), call));
    return replies;
  }

  private static void assertAll(List<CompletableFuture<Reply>> replies, HoldState state) {
    assertThat(replies)
        .map(CompletableFuture::join)
        .allSatisfy(
            reply ->
                assertThat(reply)
                    .isInstanceOfSatisfying(
                        Reply.Hold.class, hold -> assertThat(hold.state()).isEqualTo(state)));
  }

  private static Code code(Reply reply) {
    assertThat(reply).isInstanceOf(Reply.Problem.class);
    return ((Reply.Problem) reply).code();
  }

  @Test
  void theCommandsHoldExtendCaptureAndRelease() throws Exception {
    String account = demo.accountWith(100);
    String job = account + " job-1 ";

    assertThat(demo.command(Exit.YES, "hold " + account + " 50 --id job-1 --site fra").out())
        .contains("holding 50 for " + account + " at fra");
    assertThat(demo.command(Exit.YES, "balance " + account).out())
        .contains("50 reserved by holds, 50 available");
    demo.command(Exit.YES, "extend " + job + "--for 7200 --site fra");
    assertThat(demo.command(Exit.YES, "capture " + job + "30 --site fra").out())
        .contains("captured 30 of 50");
    assertThat(
            demo.command(Exit.NO, "release " + job + "--site fra --json")
                .json()
                .path("state")
                .asText())
        .isEqualTo("captured");
    assertThat(demo.command(Exit.BAD_INPUT, "hold " + account + " 5 --for 0").err())
        .contains("timeout");

    String minted =
        demo.command(Exit.YES, "hold " + account + " 70 --site sin --json")
            .json()
            .path("id")
            .asText();
    demo.command(Exit.YES, "release " + account + " " + minted);
    assertThat(
            demo.command(Exit.YES, "show-hold " + account + " " + minted + " --json")
                .json()
                .path("state")
                .asText())
        .isEqualTo("released");
  }
}
