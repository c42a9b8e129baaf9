package dev.escrow.server;

import static dev.escrow.server.Clusters.await;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.TaggedCall;
import dev.escrow.server.security.Role;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whatever strangers or one token do, the node holds only so much for them, and serves others. */
class GreedyCallersTest {
  private static final String BALANCE = "escrow.v1.Escrow/GetBalance";
  private static final String EXCHANGE = "escrow.v1.Escrow/Exchange";

  private final TestServer server;
  private final String greedy;
  private final TestStream bystander;
  private final List<AutoCloseable> connections = new ArrayList<>();

  GreedyCallersTest(@TempDir Path folder) throws IOException {
    server = TestServer.plain(folder);
    greedy = server.token(Role.READ);
    bystander = new TestStream(server.grpc(server.admin));
    await("its greeting", () -> !bystander.batches.isEmpty());
  }

  @AfterEach
  void othersAreStillServed() throws Exception {
    try (server;
        var http = server.http()) {
      assertThat(bystander.ask(Call.balance("acme"))).isInstanceOf(Reply.Balance.class);
      assertThat(new TestStream(server.grpc(server.admin)).ask(Call.balance("acme")))
          .isInstanceOf(Reply.Balance.class);
      assertThat(http.get("/v1/accounts/acme").status()).isEqualTo(200);
    } finally {
      for (AutoCloseable connection : connections) {
        connection.close();
      }
    }
  }

  @Test
  void aStrangerWhoResetsCallsAndNeverReadsIsHungUpOn() throws Exception {
    RawGrpc stranger = connect();
    List<Integer> refused = new ArrayList<>();
    await(
        "it is hung up on",
        () -> {
          refused.forEach(stranger::reset);
          refused.clear();
          // The refusal names the method, and each differs so that HPACK cannot shorten it.
          for (int call = 0; call < 200; call++) {
            refused.add(stranger.open("no/" + System.nanoTime() + "~".repeat(2_000), ""));
          }
          return !stranger.flush();
        });
  }

  @Test
  void aStrangersForgedTokensAreCheckedOnlySoFast() throws Exception {
    RawHttp stranger = server.http();
    connections.add(stranger);
    String forged =
        "GET /v1/accounts/acme HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer "
            + greedy
            + "%s\r\n\r\n";
    String fifty = (forged.formatted("A") + forged.formatted("B")).repeat(25);

    int checked = 0;
    for (long start = System.nanoTime(); System.nanoTime() - start < 4_000_000_000L; checked++) {
      if (checked % 50 == 0) {
        stranger.send(fifty);
      }
      assertThat(stranger.read().status()).isEqualTo(401);
    }

    assertThat(checked).isLessThan(12_000);
  }

  @Test
  void onlyATokenWithFewCallsOpenIsModest() throws Exception {
    RawHttp flooder = server.http();
    connections.add(flooder);
    flooder.send(flooder.getting("/v1/accounts/held").repeat(100));
    await(
        "they are open",
        () ->
            server.node.calls().stream().filter(call -> call.account().equals("held")).count()
                == 100);

    bystander.ask(Call.balance("same-token"));
    new TestStream(server.grpc(greedy)).ask(Call.balance("other-token"));
    server.node.release();

    assertThat(server.node.modestAccounts).contains("other-token").doesNotContain("same-token");
  }

  @Test
  void strangersCannotKeepRefusedCallsOpen() throws Exception {
    List<RawGrpc> strangers = new ArrayList<>();
    for (int connection = 0; connection < 8; connection++) {
      RawGrpc stranger = connect();
      strangers.add(stranger);
      for (int call = 0; call < 1_000; call++) {
        stranger.open(BALANCE, "");
      }
      stranger.flush();
    }
    await("half are hung up on", () -> strangers.stream().filter(RawGrpc::isClosed).count() >= 4);
  }

  @Test
  void strangersCannotKeepManyUnfinishedHttpRequests() throws Exception {
    List<RawHttp> strangers = new ArrayList<>();
    for (int connection = 0; connection < 100; connection++) {
      RawHttp stranger = server.http();
      connections.add(stranger);
      strangers.add(stranger);
      stranger.send("GET /livez HTTP/1.1\r\n" + "a:b\r\n".repeat(2_000));
    }
    await("some are hung up on", () -> strangers.stream().anyMatch(GreedyCallersTest::isClosed));
  }

  @Test
  void aTokenThatLeavesMessagesUnfinishedIsHungUpOn() throws Exception {
    RawGrpc caller = connect();
    for (int call = 0; call < 1_000 && caller.flush(); call++) {
      caller.begin(caller.open(BALANCE, greedy), 400_000);
    }
    await("it is hung up on", caller::isClosed);
  }

  /** gRPC copies each thousand small pieces to the heap, and frees their buffers. */
  @ParameterizedTest
  @CsvSource({EXCHANGE + ", false", BALANCE + ", true"})
  void aTokenWhoseUnfinishedMessagesComeInSmallPiecesIsHungUpOn(String method, boolean whole)
      throws Exception {
    RawGrpc caller = connect();
    for (int call = 0; call < 300 && caller.flush(); call++) {
      caller.trickle(caller.open(method, greedy), 1_000, 500, whole);
    }
    await("it is hung up on", caller::isClosed);
  }

  @Test
  void aTokenWhoseSmallPiecesWaitBehindUnreadRepliesIsHungUpOn() throws Exception {
    var forbidden =
        CallBatch.newBuilder().addAllCalls(nCopies(2_000, TaggedCall.getDefaultInstance()));
    List<RawGrpc> callers = new ArrayList<>();
    for (int connection = 0; connection < 200; connection++) {
      RawGrpc caller = connect();
      callers.add(caller);
      caller.acknowledgeSettings();
      int stream = caller.open(EXCHANGE, greedy);
      caller.send(stream, forbidden.build().toByteArray());
      caller.trickle(stream, 1_000, 900, false);
      caller.flush();
    }
    await("some are hung up on", () -> callers.stream().anyMatch(RawGrpc::isClosed));
  }

  @Test
  void strangersCannotKeepManyPiecesOfOneByte() throws Exception {
    List<RawGrpc> strangers = new ArrayList<>();
    for (int connection = 0; connection < 50; connection++) {
      RawGrpc stranger = connect();
      strangers.add(stranger);
      for (int call = 0; call < 4; call++) {
        stranger.trickle(stranger.open("grpc.health.v1.Health/Watch", ""), 990, 1, false);
      }
      stranger.flush();
    }
    await("some are hung up on", () -> strangers.stream().anyMatch(RawGrpc::isClosed));
  }

  @Test
  void oneTokenCannotTakeEveryStream() throws Exception {
    for (int connection = 0; connection < 17; connection++) {
      RawGrpc caller = connect();
      for (int call = 0; call < 1_000; call++) {
        caller.open(EXCHANGE, greedy);
      }
      awaitAllRead(caller, "after-" + connection);
    }
    // An earlier probe could hold the token's last place, and then leave it free for every other.
    assertThat(endOfAStreamWith(greedy)).isEqualTo("overloaded");
  }

  @Test
  void oneTokenCannotTakeEveryOpenCall() throws Exception {
    List<TestStream> streams = new ArrayList<>();
    for (int stream = 0; stream < 7; stream++) {
      streams.add(new TestStream(server.grpc(greedy)));
      streams.getLast().send(nCopies(30_000, Call.balance("held")));
      int sent = 30_000 * streams.size();
      await("all are in", () -> server.node.seen.size() + streams.getLast().replies.size() == sent);
    }
    assertThat(streams.getLast().replies.values())
        .isNotEmpty()
        .allMatch(reply -> reply instanceof Reply.Problem no && no.code() == Code.OVERLOADED);
  }

  @Test
  void aRevokedTokenLosesItsConnections() throws Exception {
    RawGrpc grpc = connect();
    grpc.begin(grpc.open(BALANCE, greedy), 10);
    grpc.flush();
    RawHttp http = server.http();
    connections.add(http);
    http.token = greedy;
    assertThat(http.get("/v1/accounts/acme").status()).isEqualTo(200);

    server.keyring.revoking(greedy).write(server.keys);

    await("both are closed", () -> grpc.isClosed() && isClosed(http));
  }

  /** Repeats another token's call behind all that was sent, since a busy door may turn it away. */
  private void awaitAllRead(RawGrpc caller, String account) {
    int stream = caller.open(EXCHANGE, server.admin);
    Call call = Call.balance(account);
    var batch = CallBatch.newBuilder().addCalls(CallBatches.toMessage(0, call, 1)).build();
    await(
        "all has been read",
        () -> {
          caller.send(stream, batch.toByteArray());
          return caller.flush() && server.node.calls().contains(call);
        });
  }

  private String endOfAStreamWith(String token) {
    try {
      var stream = new TestStream(server.grpc(token));
      await("it opens or ends", () -> !stream.batches.isEmpty() || stream.end.isDone());
      stream.out.onCompleted();
      return stream.end.join();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private RawGrpc connect() throws IOException {
    var connection = new RawGrpc(server.member.grpc());
    connections.add(connection);
    return connection;
  }

  private static boolean isClosed(RawHttp http) {
    try {
      http.socket.setSoTimeout(1);
      var _ = http.rest();
      return true;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }
}
