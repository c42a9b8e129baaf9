package dev.escrow.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Window;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.api.v1.RedeemRequest;
import dev.escrow.server.ScriptedNode.Seen;
import dev.escrow.server.machine.Sockets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A call that has waited unread is dated no later than it arrived, and its caller is said to wait
 * only if it does. A refusal that the caller got meanwhile is final because of those two.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class PausedDoorsTest {
  private static final long PAUSE_MILLIS = 200;

  private final boolean tls;
  @AutoClose private final TestServer server;

  PausedDoorsTest(boolean tls, @TempDir Path folder) {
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

  @Test
  void aHangUpThatIsStillUnreadCounts() throws Exception {
    assumeTrue(Sockets.seesAcknowledgements());
    RawHttp http = server.http();
    http.send(redemption(http));
    Seen call = awaitCalls(1).getFirst();
    assertThat(server.node.confirmWaiting(call).get(10, SECONDS)).isTrue();

    Runnable resume = server.pauseDoors();
    http.socket.setSoTimeout(1); // TLS would wait for the node's farewell.
    http.close();
    var waiting = server.node.confirmWaiting(call);
    Thread.sleep(PAUSE_MILLIS);
    resume.run();

    assertThat(waiting.get(10, SECONDS)).isFalse();
  }

  @Test
  void aHangUpBehindAFullPipelineCounts() throws Exception {
    assumeTrue(Sockets.seesAcknowledgements());
    RawHttp http = server.http();
    http.send(redemption(http).repeat(300));
    Seen call = awaitCalls(256).getFirst();
    assertThat(server.node.confirmWaiting(call).get(10, SECONDS)).isTrue();
    http.send(redemption(http).repeat(100));
    http.close();

    assertThat(server.node.confirmWaiting(call).get(10, SECONDS)).isFalse();
  }

  /** The node's window is closed, so the end of the connection waits in the caller's machine. */
  @Test
  void aHangUpBehindMoreThanTheNodeWillReadCounts() throws Exception {
    assumeTrue(Sockets.seesAcknowledgements());
    RawHttp http = server.http();
    http.socket.setSendBufferSize(4 << 20);
    http.send(patientRedemption(http).repeat(256));
    Seen call = awaitCalls(256).getFirst();
    assertThat(server.node.confirmWaiting(call).get(10, SECONDS)).isTrue();
    http.send("x".repeat(1_500_000));
    http.socket.setSoTimeout(1);
    http.socket.shutdownOutput();

    assertThat(server.node.confirmWaiting(call).get(10, SECONDS)).isFalse();
    http.close();
  }

  @Test
  void aCancellationBehindMoreThanOneTripReadsCounts() throws Exception {
    assumeFalse(tls, "this caller has no TLS");
    try (var grpc = new RawGrpc(server.member.grpc())) {
      int stream = grpc.open(EscrowGrpc.getExchangeMethod().getFullMethodName(), server.admin);
      var patient = CallBatches.toMessage(7, Call.redeem("held", "job", 1), SECONDS.toNanos(60));
      grpc.send(stream, CallBatch.newBuilder().addCalls(patient).build().toByteArray());
      grpc.flush();
      Seen call = awaitCalls(1).getFirst();
      var atFirst = server.node.confirmWaiting(call);
      grpc.answerPing();
      assertThat(atFirst.get(10, SECONDS)).isTrue();

      Runnable resume = server.pauseDoors();
      grpc.pad(16 << 20);
      grpc.reset(stream);
      // It answers any ping, so that only the cancellation can show that it has gone.
      Thread.startVirtualThread(
          new FutureTask<>(
              () -> {
                grpc.flush();
                grpc.answerPing();
                return null;
              }));
      var waiting = server.node.confirmWaiting(call);
      Thread.sleep(PAUSE_MILLIS);
      resume.run();

      assertThat(waiting.get(10, SECONDS)).isFalse();
    }
  }

  @Test
  void aCallerThatStillWaitsBehindABacklogIsConfirmedOnceThatIsRead() throws Exception {
    assumeTrue(Sockets.seesAcknowledgements());
    try (RawHttp http = server.http()) {
      http.send(patientRedemption(http));
      Seen call = awaitCalls(1).getFirst();
      Runnable resume = server.pauseDoors();
      String padded = http.start("GET", "/livez") + "Padding: " + "x".repeat(4_000) + "\r\n\r\n";
      http.send(padded.repeat(20));
      var waiting = server.node.confirmWaiting(call);
      Thread.sleep(PAUSE_MILLIS);
      resume.run();

      assertThat(waiting.get(10, SECONDS)).isTrue();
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
  void aCallInAnUndatedBatchIsNotWaitedForAfterItsOwnTimeout() throws Exception {
    var stream = new TestStream(server.grpc(server.admin));
    stream.send(List.of(Call.redeem("held", "patient", 1)));
    Seen patient = awaitCalls(1).getFirst();
    Runnable resume = server.pauseDoors();
    long pausedNanos = System.nanoTime();
    var call = CallBatches.toMessage(7, Call.redeem("held", "job", 1), SECONDS.toNanos(1));
    stream.out.onNext(CallBatch.newBuilder().addCalls(call).build());
    Thread.sleep(1_000);
    resume.run();

    Seen timedOut = awaitCalls(2).getLast();
    assertThat(timedOut.earliestNanos() - pausedNanos).isNegative();
    assertThat(server.node.confirmWaiting(timedOut).get(10, SECONDS)).isFalse();
    assertThat(server.node.confirmWaiting(patient).get(10, SECONDS)).isTrue();
  }

  /**
   * A date that is ahead of the node's clock is what a caller sends after the node's suspension.
   */
  @Test
  void norIsOneWhoseCallersDateShowsItsTimeoutToBeOver() throws Exception {
    var stream = new TestStream(server.grpc(server.admin));
    long sentNanos = System.nanoTime();
    var call = CallBatches.toMessage(7, Call.redeem("held", "job", 1), SECONDS.toNanos(50));
    stream.out.onNext(CallBatch.newBuilder().setSentNodeNanos(sentNanos).addCalls(call).build());
    Seen seen = awaitCalls(1).getFirst();
    assertThat(server.node.confirmWaiting(seen).get(10, SECONDS)).isTrue();

    Runnable resume = server.pauseDoors();
    for (int seconds = 0; seconds <= 40; seconds++) {
      long nanos = sentNanos + SECONDS.toNanos(seconds);
      stream.out.onNext(CallBatch.newBuilder().setSentNodeNanos(nanos).build());
    }
    var waiting = server.node.confirmWaiting(seen);
    Thread.sleep(PAUSE_MILLIS);
    resume.run();

    assertThat(waiting.get(10, SECONDS)).isFalse();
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

  private static String patientRedemption(RawHttp http) {
    return redemption(http).replace("Host:", "Prefer: wait=60\r\nHost:");
  }

  private List<Seen> awaitCalls(int count) {
    Clusters.await("the calls", () -> server.node.seen.size() == count);
    return List.copyOf(server.node.seen);
  }
}
