package dev.escrow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Messages;
import dev.escrow.api.Reply;
import dev.escrow.client.core.AttemptListener;
import io.grpc.InsecureServerCredentials;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerCredentials;
import io.grpc.ServerInterceptor;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import javax.net.ssl.KeyManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The threads and sockets round the core. */
class EscrowClientTest {
  private static final Call REDEEM = Call.redeem("acme", "job-1", 3);
  private static final List<String> NOBODY = List.of("127.0.0.1:1");

  @SuppressWarnings("NullAway") // Callers have no such check.
  private static final List<Call> MALFORMED =
      List.of(
          Call.redeem("acme", null, 1),
          Call.redeem(null, "job-1", 1),
          new Call(null, "acme", "job-1", 1),
          new Call(Call.Kind.BALANCE, "acme", null, 0),
          new Call(Call.Kind.BALANCE, "acme", "x".repeat(2 << 20), 0));

  private final List<Server> servers = new ArrayList<>();
  private final List<String> authorizations = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(Server::shutdownNow);
  }

  @Test
  void eachOfManyCallsFromManyThreadsGetsItsOwnReply() throws IOException {
    try (var client = clientOf(InsecureServerCredentials.create()).build()) {
      List<CompletableFuture<Reply>> replies =
          LongStream.rangeClosed(1, 50_000)
              .parallel()
              .mapToObj(units -> client.callAsync(Call.redeem("acme", client.newId(), units)))
              .toList();
      for (int i = 0; i < replies.size(); i++) {
        assertThat(replies.get(i).join()).isEqualTo(new Reply.Yes(i + 1, "iad", false));
      }
    }
  }

  @Test
  void noTimeoutIsTooLongOrTooShort() throws IOException {
    try (var client = clientOf(InsecureServerCredentials.create()).build()) {
      for (Duration huge :
          List.of(Duration.ofMillis(Long.MAX_VALUE), Duration.ofNanos(Long.MAX_VALUE))) {
        assertThat(client.call(REDEEM, huge)).isInstanceOf(Reply.Yes.class);
        assertThat(code(client.call(REDEEM, huge.negated()))).isEqualTo(Code.UNAVAILABLE);
      }
    }
  }

  @Test
  void speaksTlsOnlyToANodeThatItTrusts(@TempDir Path folder) throws Exception {
    KeyStore keys = selfSigned(folder.resolve("keys.p12"));
    var managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    managers.init(keys, "password".toCharArray());
    String certificate =
        Base64.getMimeEncoder().encodeToString(keys.getCertificate("node").getEncoded());
    Path authority =
        Files.writeString(
            folder.resolve("ca.pem"),
            "-----BEGIN CERTIFICATE-----\n" + certificate + "\n-----END CERTIFICATE-----\n");
    EscrowClient.Builder settings =
        clientOf(TlsServerCredentials.newBuilder().keyManager(managers.getKeyManagers()).build());

    try (var trusting = settings.tls(authority).build();
        var wary = settings.tls().build()) {
      assertThat(trusting.call(REDEEM)).isInstanceOf(Reply.Yes.class);
      assertThat(code(wary.call(REDEEM, Duration.ofMillis(500)))).isEqualTo(Code.UNAVAILABLE);
    }
  }

  @Test
  void boundsItsOpenCallsAndEndsThemOnClosing() {
    var client = EscrowClient.builder("iad", NOBODY).maxOpenCalls(1).build();
    CompletableFuture<Reply> open = client.callAsync(REDEEM);
    assertThat(code(client.call(REDEEM))).isEqualTo(Code.OVERLOADED);

    client.close();
    assertThat(open).isCompletedWithValueMatching(reply -> code(reply) == Code.UNAVAILABLE);
    assertThat(code(client.call(REDEEM))).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void refusesAnInvalidCallWithoutAskingANode() {
    try (var client = EscrowClient.builder("iad", NOBODY).build()) {
      assertThat(code(client.redeem("acme", "job-1", 0))).isEqualTo(Code.INVALID);
    }
  }

  @Test
  void aNullIsInvalidToo() {
    try (var client = EscrowClient.builder("iad", NOBODY).build()) {
      assertThat(MALFORMED).allMatch(call -> code(client.call(call)) == Code.INVALID);
    }
  }

  /** Such a call used to spoil its whole batch, with the calls of other threads in it. */
  @Test
  void aSingleAttemptAtAnInvalidCallIsInvalid() throws IOException {
    try (var client = clientOf(InsecureServerCredentials.create()).build()) {
      for (Call call : MALFORMED) {
        var outcome = new CompletableFuture<Object>();
        client.attempt(call, EscrowClient.ANY_NODE, 1_000_000_000, new Completing(outcome));

        assertThat(client.callAsync(REDEEM))
            .succeedsWithin(Duration.ofSeconds(10))
            .isInstanceOf(Reply.Yes.class);
        assertThat(outcome)
            .succeedsWithin(Duration.ofSeconds(5))
            .hasFieldOrPropertyWithValue("code", Code.INVALID);
      }
    }
  }

  private record Completing(CompletableFuture<Object> outcome) implements AttemptListener {
    @Override
    public void answered(int node, Reply reply) {
      outcome.complete(reply);
    }

    @Override
    public void unanswered(int node, Silence why) {
      outcome.complete(why);
    }
  }

  @Test
  void sendsATokenWithoutTheNewlineOfItsFile() throws IOException {
    try (var client = clientOf(InsecureServerCredentials.create()).token("a.b.c\n").build()) {
      assertThat(client.call(REDEEM)).isInstanceOf(Reply.Yes.class);
    }
    assertThat(authorizations).containsOnly("Bearer a.b.c");
  }

  @Test
  void refusesATokenThatNoHeaderCanCarryAndDoesNotRepeatIt() {
    assertThatThrownBy(() -> EscrowClient.builder("iad", NOBODY).token("secret\nsecret"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageNotContaining("secret");
  }

  @Test
  void refusesToBlockItsOwnThread() {
    var client = EscrowClient.builder("iad", NOBODY).build();
    CompletableFuture<Reply> nested =
        client.callAsync(REDEEM).thenApply(first -> client.call(REDEEM));
    client.close();
    assertThatThrownBy(nested::join).hasMessageContaining("must not block");
  }

  private EscrowClient.Builder clientOf(ServerCredentials credentials) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var recorder =
        new ServerInterceptor() {
          @Override
          public <Q, R> ServerCall.Listener<Q> interceptCall(
              ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            authorizations.add(String.valueOf(headers.get(Messages.AUTHORIZATION)));
            return next.startCall(call, headers);
          }
        };
    Server server =
        NettyServerBuilder.forAddress(address, credentials)
            .addService(new AgreeableNode())
            .intercept(recorder)
            .build();
    servers.add(server.start());
    return EscrowClient.builder("iad", List.of("localhost:" + server.getPort()))
        .timeout(Duration.ofSeconds(30));
  }

  private static KeyStore selfSigned(Path file) throws Exception {
    String options = "-genkeypair -alias node -keyalg EC -dname CN=localhost -storepass password";
    var command = new ArrayList<>(List.of(options.split(" ")));
    command.add(0, Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-keystore", file.toString()));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    var keys = KeyStore.getInstance("PKCS12");
    try (InputStream in = Files.newInputStream(file)) {
      keys.load(in, "password".toCharArray());
    }
    return keys;
  }

  private static Code code(Reply reply) {
    return ((Reply.Problem) reply).code();
  }
}
