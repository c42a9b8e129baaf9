package dev.escrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Code;
import dev.escrow.api.EventQuery;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Keyring;
import dev.escrow.server.security.Role;
import dev.escrow.server.security.Signer;
import dev.escrow.server.security.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bugs of tokens and of waiting reads, against a secured node. */
final class AccessBugsIT {
  /** Twice as many as a node keeps open for one token. */
  private static final int READS = 512;

  @AutoClose private final Installation cluster;
  private final Path keys;
  private final int port;

  AccessBugsIT(@TempDir Path folder) throws IOException {
    cluster = new Installation(folder, "iad-0");
    keys = folder.resolve("token-keys.json");
    port = cluster.port("iad-0");
  }

  @BeforeEach
  void start() throws Exception {
    cluster.startAndAwait("iad-0");
    cluster.buy("iad-0", "acme", 900);
  }

  @Test
  void aWaitingReadGetsNoEventThatIsMadeAfterItsTokenWasRevoked() throws Exception {
    String token = issue(Role.READ);
    try (Socket read = beginWaitingRead(token)) {
      cluster.buy("iad-0", "globex", 7); // A commit takes longer than the read takes to begin.
      Keyring.read(keys).revoking(token).write(keys);
      var status =
          cluster.request(port, "/v1/status").setHeader("Authorization", "Bearer " + token);
      SharedDemo.await("the token is refused", () -> cluster.send(status).status() == 401);
      cluster.buy("iad-0", "quiet", 7);

      String response = new String(read.getInputStream().readAllBytes(), UTF_8);
      assertThat(response).doesNotContain("\"opening\"").contains("HTTP/1.1 401");
    }
  }

  @Test
  void oneTokensWaitingReadsLeaveRoomForOthersAndEndWithTheirClient() throws Exception {
    String token = issue(Role.READ);
    var wait = EventQuery.fromOldest().withAccount("quiet").withPatience(Duration.ofSeconds(60));
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        EscrowClient greedy =
            EscrowClient.builder("iad", List.of(cluster.member("iad-0").grpc().toString()))
                .tls(cluster.dir.resolve("tls/ca.pem"))
                .token(token)
                .build()) {
      for (int read = 0; read < READS / 2; read++) {
        threads.execute(() -> greedy.events(wait));
      }
      SharedDemo.await("the token has no place left", () -> readWith(token).status() == 429);

      assertThat(readWith(issue(Role.ARCHIVE)).status()).isEqualTo(200);
    }
    Instant closed = Instant.now();
    SharedDemo.await("its places are free", () -> readWith(token).status() == 200);
    assertThat(Instant.now()).isBefore(closed.plusSeconds(30));
  }

  private Http.Response readWith(String token) throws InterruptedException {
    return cluster.send(
        cluster.request(port, "/v1/events").setHeader("Authorization", "Bearer " + token));
  }

  @Test
  void waitingReadsWhoseCallerHasGoneShutNoOtherReaderOut() throws Exception {
    String token = issue(Role.READ);
    for (int read = 0; read < READS; read++) {
      Socket abandoned = beginWaitingRead(token);
      Http.Response response = readWith(token);
      abandoned.close();

      assertThat(response.status()).isEqualTo(200);
    }
  }

  @Test
  void theJavaLibraryTakesANewTokenAfterForbidden() throws Exception {
    Path file = Files.writeString(cluster.dir.resolve("token"), issue(Role.READ));
    try (EscrowClient client =
        EscrowClient.builder("iad", List.of(cluster.member("iad-0").grpc().toString()))
            .tls(cluster.dir.resolve("tls/ca.pem"))
            .tokenFile(file)
            .timeout(SharedDemo.PATIENCE)
            .build()) {
      assertThat(isForbidden(client.redeem("acme", "job", 1))).isTrue();
      Files.writeString(file, issue(Role.REDEEM));

      assertThat(client.redeem("acme", "job", 1)).isInstanceOf(Reply.Yes.class);
    }
  }

  private static boolean isForbidden(Reply reply) {
    return reply instanceof Reply.Problem problem && problem.code() == Code.FORBIDDEN;
  }

  private String issue(Role role) {
    return Signer.issue(
        keys, new Access.Granted(Set.of(role), null, Instant.now().plusSeconds(3600)));
  }

  /**
   * It sends another request first in the same packet, whose answer shows that both have arrived.
   */
  private Socket beginWaitingRead(String token) throws IOException {
    Socket socket =
        Tls.trusting(cluster.dir.resolve("tls/ca.pem"))
            .getSocketFactory()
            .createSocket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    String headers = " HTTP/1.1\r\nHost: escrow\r\nAuthorization: Bearer " + token + "\r\n";
    String requests =
        ("GET /v1/status" + headers + "\r\n")
            + ("GET /v1/events?account=quiet" + headers)
            + "Prefer: wait=60\r\nConnection: close\r\n\r\n";
    socket.getOutputStream().write(requests.getBytes(UTF_8));
    assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
    return socket;
  }
}
