package dev.escrow.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.server.ScriptedNode.Seen;
import dev.escrow.server.machine.Sockets;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A caller that may have given up is not said to wait, even if its socket is open as far as the
 * node knows. It may have been refused elsewhere, and a yes would get its ID charged after that.
 */
class VanishedCallersTest {
  /** Linux drops a socket's incoming packets if their time to live is below this. */
  private static final IntegerUnixChannelOption IP_MINTTL =
      new IntegerUnixChannelOption("IP_MINTTL", 0, 21);

  /** The bytes that every response begins with. */
  private static final int PROBES = "HTTP/1.1 ".length();

  private final EventLoopGroup threads = Sockets.threads("caller", 1);
  @TempDir private Path folder;

  @AfterEach
  void stopThreads() {
    var _ = threads.shutdownGracefully(0, 0, SECONDS);
  }

  @Test
  void aCloseNotifyOnAnOpenSocketIsAHangUp() throws Exception {
    assumeTrue(Sockets.seesAcknowledgements());
    try (var server = TestServer.secured(folder);
        var staysOpen =
            new Socket(server.member.http().host(), server.member.http().port()) {
              @Override
              public void shutdownOutput() {}
            }) {
      RawHttp http = server.http(staysOpen);
      http.send(redemption(http, 60));
      Seen call = awaitCall(server);
      assertThat(confirm(server, call)).isTrue();
      http.socket.shutdownOutput();

      assertThat(confirm(server, call)).isFalse();
    }
  }

  @Test
  void anHttpCallerThatIsOutOfReachIsNotSaidToWait() throws Exception {
    try (var server = TestServer.plain(folder)) {
      Channel caller = callOverHttp(server, 0);
      Seen call = awaitCall(server);
      caller.config().setOption(IP_MINTTL, 255);

      assertThat(confirm(server, call)).isFalse();
    }
  }

  @Test
  void anHttpCallerThatComesBackInReachIsSaidToWait() throws Exception {
    try (var server = TestServer.plain(folder)) {
      Channel caller = callOverHttp(server, 60);
      Seen call = awaitCall(server);
      caller.config().setOption(IP_MINTTL, 255);
      CompletableFuture<Boolean> waiting = server.node.confirmWaiting(call);
      Thread.sleep(300);
      assertThat(waiting).isNotDone();
      caller.config().setOption(IP_MINTTL, 0);

      assertThat(waiting.get(10, SECONDS)).isTrue();
    }
  }

  @Test
  void anHttpCallerThatGoesOutOfReachLateInALongWaitIsNotSaidToWait() throws Exception {
    try (var server = TestServer.plain(folder)) {
      Channel caller = callOverHttp(server, 8);
      Seen call = awaitCall(server);
      for (int i = 0; i < PROBES; i++) {
        assertThat(confirm(server, call)).isTrue();
      }
      caller.config().setOption(IP_MINTTL, 255);

      assertThat(confirm(server, call)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void probesLeaveTheResponsesAsTheyWere(boolean tls) throws Exception {
    assumeTrue(Sockets.seesAcknowledgements());
    try (var server = tls ? TestServer.secured(folder) : TestServer.plain(folder);
        RawHttp http = server.http()) {
      for (int probes : new int[] {1, 0, PROBES}) {
        server.node.seen.clear();
        http.send(redemption(http, 60));
        Seen call = awaitCall(server);
        for (int i = 0; i < probes; i++) {
          assertThat(confirm(server, call)).isTrue();
        }
        server.node.release();

        assertThat(http.read().outcome()).isEqualTo("200");
      }
    }
  }

  @Test
  void aGrpcCallerThatIsOutOfReachIsNotSaidToWait() throws Exception {
    try (var server = TestServer.plain(folder);
        var grpc = new RawGrpc(server.member.grpc())) {
      Seen call = callOverGrpc(server, grpc, 2);

      assertThat(confirm(server, call)).isFalse();
    }
  }

  /** By then it may have ended on the caller's clock, if either clock is being slewed. */
  @Test
  void aCallOnAStreamIsNotWaitedForInTheLastFifthOfItsTimeout() throws Exception {
    try (var server = TestServer.plain(folder)) {
      var stream = new TestStream(server.grpc(server.admin));
      stream.out.onNext(batch(3).setSentNodeNanos(System.nanoTime()).build());
      Seen call = awaitCall(server);
      Thread.sleep(2_400);

      assertThat(confirm(server, call)).isFalse();
    }
  }

  private Channel callOverHttp(TestServer server, int waitSeconds) throws Exception {
    assumeTrue(Epoll.isAvailable(), "only Linux has the option that makes a socket deaf");
    Channel caller = Sockets.connecting();
    threads.register(caller).sync();
    caller.connect(server.member.http().resolve()).sync();
    try (RawHttp http = server.http()) {
      caller.writeAndFlush(Unpooled.copiedBuffer(redemption(http, waitSeconds), US_ASCII)).sync();
    }
    return caller;
  }

  private static Seen callOverGrpc(TestServer server, RawGrpc grpc, int timeoutSeconds) {
    int stream = grpc.open(EscrowGrpc.getExchangeMethod().getFullMethodName(), server.admin);
    grpc.send(stream, batch(timeoutSeconds).build().toByteArray());
    grpc.flush();
    return awaitCall(server);
  }

  private static CallBatch.Builder batch(int timeoutSeconds) {
    Call call = Call.redeem("held", "job", 1);
    return CallBatch.newBuilder()
        .addCalls(CallBatches.toMessage(7, call, SECONDS.toNanos(timeoutSeconds)));
  }

  private static String redemption(RawHttp http, int waitSeconds) {
    String request = http.posting("/v1/accounts/held/redemptions", "job", "{\"units\": 1}");
    return waitSeconds == 0
        ? request
        : request.replace("Host:", "Prefer: wait=" + waitSeconds + "\r\nHost:");
  }

  private static Seen awaitCall(TestServer server) {
    Clusters.await("the call", () -> server.node.seen.size() == 1);
    return server.node.seen.iterator().next();
  }

  private static boolean confirm(TestServer server, Seen call) throws Exception {
    return server.node.confirmWaiting(call).get(10, SECONDS);
  }
}
