package dev.escrow.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Window;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.api.v1.RedeemRequest;
import dev.escrow.server.ScriptedNode.Seen;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A call that has waited unread is dated no later than it arrived. That is why a refusal that its
 * caller got meanwhile is final.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
@Tag("alone")
class PausedListenersTest {
  private static final long PAUSE_MILLIS = 200;

  private final boolean tls;
  @AutoClose private final TestServer server;

  PausedListenersTest(boolean tls, @TempDir Path folder) {
    this.tls = tls;
    server = tls ? TestServer.secured(folder) : TestServer.plain(folder);
  }

  @Test
  void callsInALongQueueOfConnectionsAreDatedBeforeThePause() throws Exception {
    assumeFalse(tls, "no call can be sent before the node has shaken hands");
    List<RawHttp> callers = new ArrayList<>();
    Runnable resume = server.pauseDoors();
    long pausedNanos = System.nanoTime();
    for (int i = 0; i < 100; i++) {
      callers.add(server.http());
      callers.getLast().send(redemption(callers.getLast()));
    }
    Thread.sleep(PAUSE_MILLIS);
    resume.run();

    assertThat(awaitCalls(100))
        .map(seen -> seen.earliestNanos() - pausedNanos)
        .allMatch(nanos -> nanos < 0);
    for (RawHttp caller : callers) {
      caller.close();
    }
  }

  /** A proxy holds a call while it shakes hands, and may not see its caller go meanwhile. */
  @Test
  void aCallThatWaitedForAHandshakeIsDatedEarlyInThePauseAndTheNextCallIsNot() throws Exception {
    Runnable resume = server.pauseDoors();
    long middleNanos = System.nanoTime() + SECONDS.toNanos(2);
    CompletableFuture.delayedExecutor(4, SECONDS).execute(resume);
    try (RawHttp http = server.http()) {
      http.post("/v1/accounts/acme/redemptions", "job", "{\"units\": 1}");
      Thread.sleep(PAUSE_MILLIS);
      http.post("/v1/accounts/acme/redemptions", "job", "{\"units\": 1}");
    }

    assertThat(awaitCalls(2))
        .map(seen -> seen.earliestNanos() - middleNanos < 0)
        .containsExactly(true, false);
  }

  @Test
  void callsThatAFullPipelineLeftUnreadKeepTheirDate() throws Exception {
    try (RawHttp http = server.http()) {
      http.send(redemption(http).repeat(256));
      awaitCalls(256);
      http.send(redemption(http));
      Thread.sleep(PAUSE_MILLIS);
      long sentNanos = System.nanoTime() - MILLISECONDS.toNanos(PAUSE_MILLIS / 2);
      server.node.release();

      assertThat(awaitCalls(257).getLast().earliestNanos() - sentNanos).isNegative();
    }
  }

  @Test
  void aCallOnAnIdleConnectionIsNotDatedByTheLastOne() throws Exception {
    try (RawHttp http = server.http()) {
      http.post("/v1/accounts/acme/redemptions", "job", "{\"units\": 1}");
      long firstNanos = System.nanoTime();
      Clusters.await(
          "a later date",
          () -> {
            http.post("/v1/accounts/acme/redemptions", "job", "{\"units\": 1}");
            return List.copyOf(server.node.seen).getLast().earliestNanos() - firstNanos > 0;
          });
    }
  }

  /** If its date stood still, every call would soon be stale, and none could be confirmed. */
  @Test
  void aPipelineThatIsAlwaysFullIsDatedByItsBuffers() throws Exception {
    try (RawHttp http = server.http()) {
      String request =
          http.posting(
              "/v1/accounts/held/redemptions", "job", "{\"units\": 1}" + " ".repeat(2_000));
      int rounds = 5;
      Thread.startVirtualThread(() -> http.send(request.repeat(256 * rounds)));
      awaitCalls(256);
      Thread.sleep(PAUSE_MILLIS);
      long releasedNanos = System.nanoTime();
      for (int round = 2; round <= rounds; round++) {
        server.node.release();
        IntStream.range(0, 256).forEach(_ -> http.read());
        awaitCalls(256 * round);
      }

      List<Seen> seen = awaitCalls(256 * rounds);
      assertThat(seen.get(256 + 50).earliestNanos() - releasedNanos).isNegative();
      assertThat(seen.getLast().earliestNanos() - releasedNanos).isPositive();
    }
  }

  @Test
  void aGrpcCallWhoseDeadlinePassedInAPauseIsNotWaitedFor() throws Exception {
    var stub = EscrowGrpc.newBlockingStub(server.grpc(server.admin));
    var request = RedeemRequest.newBuilder().setId("job").setUnits(1);
    stub.redeem(request.setAccount("acme").build());
    Runnable resume = server.pauseDoors();
    long pausedNanos = System.nanoTime();
    assertThatThrownBy(
            () -> stub.withDeadlineAfter(1, SECONDS).redeem(request.setAccount("held").build()))
        .hasMessageContaining("DEADLINE_EXCEEDED");
    Thread.sleep(PAUSE_MILLIS);
    resume.run();

    Seen call = awaitCalls(2).getLast();
    assertThat(call.earliestNanos() - pausedNanos).isNegative();
    assertThat(server.node.confirmWaiting(call).get(10, SECONDS)).isFalse();
  }

  @Test
  void aCallInAnUndatedBatchIsDatedBeforeThePause() throws Exception {
    var stream = new TestStream(server.grpc(server.admin));
    stream.send(List.of(Call.redeem("held", "patient", 1)));
    awaitCalls(1);
    Runnable resume = server.pauseDoors();
    long pausedNanos = System.nanoTime();
    var call = CallBatches.toMessage(7, Call.redeem("held", "job", 1), SECONDS.toNanos(1));
    stream.out.onNext(CallBatch.newBuilder().addCalls(call).build());
    Thread.sleep(1_000);
    resume.run();

    Seen timedOut = awaitCalls(2).getLast();
    assertThat(timedOut.earliestNanos() - pausedNanos).isNegative();
    assertThat(server.node.confirmWaiting(timedOut).get(10, SECONDS)).isFalse();
  }

  /** If its date stood still, every call would soon be stale, and would seem to be given up. */
  @Test
  void anUndatedStreamThatIsAlwaysHeldBackIsDatedByItsWindow() throws Exception {
    var stream = new TestStream(server.grpc(server.admin));
    int open = Window.WIDEST;
    stream.send(Collections.nCopies(open, Call.redeem("held", "job", 1)));
    awaitCalls(open);
    // Each batch has over a tenth of a window, and is taken once as many calls are answered.
    int calls = 400;
    int batches = 30;
    for (int i = 0; i < 2 * batches; i++) {
      stream.send(Collections.nCopies(calls, Call.redeem("held", "j".repeat(255), 1)));
    }
    Thread.sleep(PAUSE_MILLIS);
    long releasedNanos = System.nanoTime();
    for (int i = 1; i <= batches; i++) {
      server.node.release(calls);
      awaitCalls(open + i * calls);
    }

    List<Seen> seen = awaitCalls(open + batches * calls);
    assertThat(seen.get(open + calls).earliestNanos() - releasedNanos).isNegative();
    assertThat(seen.getLast().earliestNanos() - releasedNanos).isPositive();
  }

  private static String redemption(RawHttp http) {
    return http.posting("/v1/accounts/held/redemptions", "job", "{\"units\": 1}");
  }

  private List<Seen> awaitCalls(int count) {
    Clusters.await("the calls", () -> server.node.seen.size() == count);
    return List.copyOf(server.node.seen);
  }
}
