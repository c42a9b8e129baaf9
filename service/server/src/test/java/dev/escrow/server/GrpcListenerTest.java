package dev.escrow.server;

import static dev.escrow.server.Clusters.await;
import static java.util.Collections.nCopies;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Code;
import dev.escrow.api.HoldState;
import dev.escrow.api.Messages;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.BalanceRequest;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.CaptureRequest;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.api.v1.ExtendRequest;
import dev.escrow.api.v1.GetHoldRequest;
import dev.escrow.api.v1.HoldRequest;
import dev.escrow.api.v1.RedeemRequest;
import dev.escrow.api.v1.ReleaseRequest;
import dev.escrow.api.v1.StatusRequest;
import dev.escrow.api.v1.TaggedCall;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GrpcListenerTest {
  private static final Call HELD = Call.redeem("held", "job", 1);

  @AutoClose private final TestServer server;
  private final EscrowGrpc.EscrowBlockingStub stub;

  GrpcListenerTest(@TempDir Path folder) throws Exception {
    server = TestServer.plain(folder);
    stub = EscrowGrpc.newBlockingStub(server.grpc(server.admin));
  }

  @Test
  void answersSingleCalls() {
    var acme = BalanceRequest.newBuilder().setAccount("acme").build();

    assertThat(stub.redeem(redemption("acme")).getUnits()).isEqualTo(3);
    assertThat(stub.getBalance(acme).getRemaining()).isEqualTo(70);
    assertThat(stub.getLocalBalance(acme).getHeld()).isEqualTo(70);
    assertThat(stub.status(StatusRequest.getDefaultInstance()).getName()).isEqualTo("iad-0");
    assertThat(Messages.toProblem(catchThrowable(() -> stub.redeem(redemption("cut_off")))).code())
        .isEqualTo(Code.CUT_OFF);
  }

  @Test
  void eachSingleCallAboutAHoldReachesTheNode() {
    var hold = HoldRequest.newBuilder().setAccount("acme").setId("job").setUnits(50);
    var capture = CaptureRequest.newBuilder().setAccount("acme").setSite("fra").setId("job");

    assertThat(stub.hold(hold.build()).getState()).isEqualTo("open");
    assertThat(stub.capture(capture.setUnits(30).build()).getCaptured()).isEqualTo(30);
    stub.release(
        ReleaseRequest.newBuilder().setAccount("acme").setSite("fra").setId("job").build());
    stub.extend(
        ExtendRequest.newBuilder()
            .setAccount("acme")
            .setSite("fra")
            .setId("job")
            .setHoldSeconds(9)
            .build());
    stub.getHold(
        GetHoldRequest.newBuilder().setAccount("acme").setSite("fra").setId("job").build());

    assertThat(server.node.calls())
        .containsExactly(
            Call.hold("acme", "job", 50, Call.DEFAULT_HOLD_SECONDS),
            Call.capture("acme", "fra", "job", 30),
            Call.release("acme", "fra", "job"),
            Call.extend("acme", "fra", "job", 9),
            Call.getHold("acme", "fra", "job"));
    assertThat(
            Messages.toProblem(
                    catchThrowable(() -> stub.capture(capture.setAccount("closed").build())))
                .state())
        .isEqualTo(HoldState.TIMED_OUT);
  }

  @Test
  void givesASingleCallItsCallersDeadlineOrTwoSeconds() {
    stub.redeem(redemption("acme"));
    stub.withDeadlineAfter(30, SECONDS).redeem(redemption("acme"));

    assertThat(Duration.ofNanos(server.node.seen.remove().timeLeftNanos()))
        .isBetween(Duration.ZERO, Duration.ofSeconds(2));
    assertThat(Duration.ofNanos(server.node.seen.remove().timeLeftNanos()))
        .isBetween(Duration.ofSeconds(20), Duration.ofSeconds(30));
  }

  @Test
  void aSingleCallOrOneOnAStreamMayAwaitADecision() throws Exception {
    stub.redeem(redemption("acme").toBuilder().setWaitSeconds(30).build());
    new TestStream(server.grpc(server.admin)).ask(Call.redeem("acme", "job", 1).awaitingDecision());

    assertThat(server.node.seen)
        .hasSize(2)
        .allMatch(seen -> seen.call().awaitsDecision())
        .allMatch(seen -> seen.timeLeftNanos() > SECONDS.toNanos(20));
  }

  @Test
  void aStreamSpeaksFirstAnswersPingsAndTellsWhoLeads() throws Exception {
    var stream = new TestStream(server.grpc(server.admin));
    await("its greeting", () -> stream.batches.size() == 1);
    stream.send(List.of());
    stream.send(List.of());
    await("both pings are answered", () -> stream.batches.size() >= 3);

    server.node.leader = 2;

    await("the news", () -> stream.batches.getLast().getLeader() == 2);
  }

  @Test
  void callsThatKeepComingStaleAreTurnedAwayAndFreshOnesThenServed() throws Exception {
    var stream = new TestStream(server.grpc(server.admin));
    Call call = Call.redeem("acme", "job", 1);
    await("its greeting", () -> stream.batches.size() == 1);
    assertThat(stream.askAsOf(Duration.ZERO, call)).isInstanceOf(Reply.Yes.class);

    await(
        "one is turned away",
        () ->
            stream.askAsOf(Duration.ofSeconds(10), call) instanceof Reply.Problem no
                && no.code() == Code.OVERLOADED);

    assertThat(server.node.calls()).hasSize(stream.replies.size() - 1);
    await("one is served", () -> stream.askAsOf(Duration.ZERO, call) instanceof Reply.Yes);
  }

  @Test
  void aStreamEndsOnlyOnceEveryCallIsAnswered() throws Exception {
    var stream = new TestStream(server.grpc(server.admin));
    stream.send(List.of(HELD));
    assertThat(stream.ask(Call.redeem("acme", "job", 5))).isEqualTo(new Reply.Yes(5, "iad", false));
    stream.out.onCompleted();

    server.node.release();

    assertThat(stream.end.get(20, SECONDS)).isEqualTo("ok");
    assertThat(stream.replies).containsOnlyKeys(0L, 1L);
  }

  @Test
  void aStreamWithManyOpenCallsIsHeldBack() throws Exception {
    var stream = new TestStream(server.grpc(server.admin));
    for (int batch = 0; batch < 40; batch++) {
      stream.send(nCopies(1_024, HELD));
    }
    await("the window is full", () -> server.node.seen.size() >= 32_768);
    stub.redeem(redemption("acme"));
    assertThat(server.node.seen.size()).isEqualTo(32_768 + 1);

    server.node.release();
    await("the rest is taken", () -> server.node.seen.size() == 40 * 1_024 + 1);
    server.node.release();

    await("all are answered", () -> stream.replies.size() == 40 * 1_024);
  }

  @Test
  void aStreamWhoseCallerDoesNotReadIsHeldBack() throws Exception {
    var call =
        server.grpc(server.admin).newCall(EscrowGrpc.getExchangeMethod(), CallOptions.DEFAULT);
    call.start(new ClientCall.Listener<>() {}, new Metadata());
    var invalid = CallBatches.toMessage(1, Call.balance("?"), 0);
    var batch = CallBatch.newBuilder().addAllCalls(nCopies(1_000, invalid)).build();
    for (int n = 0; n < 300; n++) {
      call.sendMessage(batch);
    }

    await("some were served", () -> !server.node.seen.isEmpty());
    int served;
    do {
      served = server.node.seen.size();
      Thread.sleep(300);
    } while (server.node.seen.size() > served);
    assertThat(served).isLessThan(300_000);
  }

  @Test
  void aCallerWithManyStreamsThatItDoesNotReadIsHungUpOn() throws Exception {
    // A fixed window, or the caller's own buffers might grow to take everything.
    var deaf =
        NettyChannelBuilder.forAddress(server.member.grpc().resolve())
            .usePlaintext()
            .flowControlWindow(16_384)
            .build();
    var invalid = TaggedCall.newBuilder().setKindValue(99).build();
    var batch = CallBatch.newBuilder().addAllCalls(nCopies(32_768, invalid)).build();
    await("it is connected", () -> deaf.getState(true) == ConnectivityState.READY);
    var hungUp = new AtomicBoolean();
    deaf.notifyWhenStateChanged(ConnectivityState.READY, () -> hungUp.set(true));
    for (int streams = 0; streams < 200 && !hungUp.get(); streams++) {
      var headers = new Metadata();
      headers.put(Messages.AUTHORIZATION, "Bearer " + server.admin);
      var call = deaf.newCall(EscrowGrpc.getExchangeMethod(), CallOptions.DEFAULT);
      call.start(new ClientCall.Listener<>() {}, headers);
      call.sendMessage(batch);
    }

    await("it is hung up on", hungUp::get);
    deaf.shutdownNow();
    assertThat(stub.redeem(redemption("acme")).getUnits()).isEqualTo(3);
  }

  @Test
  void healthFollowsReadinessAndNeedsNoToken() throws Exception {
    var health = HealthGrpc.newBlockingStub(server.grpc(""));
    var request = HealthCheckRequest.getDefaultInstance();
    assertThat(health.check(request).getStatus()).isEqualTo(ServingStatus.SERVING);

    server.node.ready = false;

    await("it says so", () -> health.check(request).getStatus() == ServingStatus.NOT_SERVING);
  }

  @Test
  void aStrangerCannotParkBytesOrCallsInTheHealthService() throws Exception {
    var health = HealthGrpc.newBlockingStub(server.grpc(""));
    var request = HealthCheckRequest.newBuilder().setService("x".repeat(100_000)).build();

    assertThat(catchThrowable(() -> health.check(request))).hasMessageNotContaining("NOT_FOUND");
    for (int call = 0; call < 4_200; call++) { // Those that end make room again.
      health.check(HealthCheckRequest.getDefaultInstance());
    }
  }

  @Test
  void strangersWhoKeepHealthCallsOpenDoNotKeepOthersOut() throws Exception {
    var request = HealthCheckRequest.getDefaultInstance();
    List<ManagedChannel> strangers = new ArrayList<>();
    try {
      for (int connection = 0; connection < 5; connection++) {
        strangers.add(
            NettyChannelBuilder.forAddress(server.member.grpc().resolve()).usePlaintext().build());
        for (int call = 0; call < 1_000; call++) {
          var watch = HealthGrpc.newBlockingStub(strangers.getLast()).watch(request);
          var _ = catchThrowable(watch::next); // Whether it is admitted or not, the server has it.
        }
      }

      var health = HealthGrpc.newBlockingStub(server.grpc(""));
      assertThat(health.check(request).getStatus()).isEqualTo(ServingStatus.SERVING);
      assertThat(
              catchThrowable(() -> HealthGrpc.newBlockingStub(strangers.getFirst()).check(request)))
          .hasMessageContaining("too many health calls");
    } finally {
      strangers.forEach(ManagedChannel::shutdownNow);
    }
  }

  @Test
  void anOutsizeBatchEndsItsStream() throws Exception {
    var stream = new TestStream(server.grpc(server.admin));

    stream.send(nCopies(32_769, Call.balance("a")));

    assertThat(stream.end.get(20, SECONDS)).isEqualTo("too_large");
    assertThat(server.node.seen).isEmpty();
  }

  /** The code that ends a stream says "not charged", which may be false of its open calls. */
  @Test
  void theOpenCallsOfAStreamThatIsEndedAreFirstToldThatTheyMayCount() throws Exception {
    var stream = new TestStream(server.grpc(server.admin));
    stream.send(List.of(HELD, HELD));
    Reply answered = stream.ask(Call.redeem("acme", "job", 5));

    stream.send(nCopies(32_769, Call.balance("a")));

    assertThat(stream.end.get(20, SECONDS)).isEqualTo("too_large");
    assertThat(stream.replies).containsOnlyKeys(0L, 1L, 2L).containsEntry(2L, answered);
    assertThat(stream.replies)
        .extractingByKeys(0L, 1L)
        .extracting("code")
        .containsOnly(Code.UNAVAILABLE);
  }

  @Test
  void theOpenCallsOfAStreamWhoseTokenIsRevokedAreToldThatTheyMayCount() throws Exception {
    var stream = new TestStream(server.grpc(server.admin));
    stream.send(nCopies(5_000, HELD));
    await("they are open", () -> server.node.seen.size() == 5_000);

    server.keyring.revoking(server.admin).write(server.keys);

    assertThat(stream.end.get(20, SECONDS)).isEqualTo("unauthenticated");
    assertThat(stream.replies.values())
        .hasSize(5_000)
        .extracting("code")
        .containsOnly(Code.UNAVAILABLE);
    assertThat(server.node.seen.element().caller().isWaiting()).isFalse();
  }

  @Test
  void reflectionListsTheService() throws Exception {
    var call =
        ServerReflectionGrpc.newBlockingV2Stub(server.grpc(server.admin)).serverReflectionInfo();
    call.write(ServerReflectionRequest.newBuilder().setListServices("").build());

    assertThat(String.valueOf(call.read())).contains(EscrowGrpc.SERVICE_NAME);
  }

  @Test
  void reflectionRefusesALongRequestHoweverWellItIsCompressed() throws Exception {
    var call =
        ServerReflectionGrpc.newBlockingV2Stub(server.grpc(server.admin))
            .withCompression("gzip")
            .serverReflectionInfo();
    call.write(
        ServerReflectionRequest.newBuilder()
            .setHost("a".repeat(900_000))
            .setListServices("")
            .build());

    assertThatThrownBy(call::read).hasMessageContaining("too long");
  }

  private static RedeemRequest redemption(String account) {
    return RedeemRequest.newBuilder().setAccount(account).setId("job").setUnits(3).build();
  }
}
