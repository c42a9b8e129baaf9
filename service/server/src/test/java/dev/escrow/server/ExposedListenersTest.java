package dev.escrow.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.api.BearerToken;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.api.v1.RedeemRequest;
import dev.escrow.host.NodeId;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.Editions;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Guard;
import dev.escrow.server.security.Keyring;
import dev.escrow.server.security.Role;
import dev.escrow.server.security.Tls;
import io.grpc.StatusRuntimeException;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the doors and the reloaded files promise when they are deployed as in installing.md. */
class ExposedListenersTest {
  @TempDir Path folder;

  @Test
  void compressionDoesNotGetALongHealthRequestPastItsLimit() throws IOException {
    try (var server = TestServer.secured(folder)) {
      var stranger = HealthGrpc.newBlockingStub(server.grpc("")).withCompression("gzip");
      var request = HealthCheckRequest.newBuilder().setService("a".repeat(900_000)).build();
      assertThatThrownBy(() -> stranger.watch(request).next())
          .as("a Watch whose name of 900 kB the node would keep")
          .isInstanceOf(StatusRuntimeException.class);
    }
  }

  @Test
  void everyPipelinedRequestIsAnsweredOverTls() throws IOException {
    try (var server = TestServer.secured(folder);
        var http = server.http()) {
      http.token = "";
      http.socket.setSoTimeout(5_000);
      http.send(http.getting("/livez").repeat(300));
      for (int answered = 0; answered < 300; answered++) {
        assertThat(http.read().status()).isEqualTo(200);
      }
    }
  }

  /** The body is more than the sockets hold, so its caller sends it only if the node reads on. */
  @Test
  void aCallerThatSendsAllOfItsBodyGetsAnEarlyRefusalOverTls() throws IOException {
    try (var server = TestServer.secured(folder)) {
      for (String token : List.of("", server.admin)) {
        try (var http = server.http()) {
          http.token = token;
          http.socket.setSendBufferSize(64 << 10);
          http.send(http.start("POST", "/v1/batch") + "Content-Length: 3000000\r\n\r\n");
          assertThat(http.read().status()).isEqualTo(token.isEmpty() ? 401 : 413);

          assertThatCode(() -> http.send(" ".repeat(3_000_000))).doesNotThrowAnyException();
        }
      }
    }
  }

  @Test
  void anAddressThatShowsNoTokenGetsOnlySoManyHandshakes() throws IOException {
    try (var server = TestServer.secured(folder)) {
      long startNanos = System.nanoTime();

      int answered = abandonHandshakes(server, 1_500);

      long seconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() + 1;
      assertThat(answered).isLessThan((int) (300 + 200 * seconds));
    }
  }

  @Test
  void anAddressThatHasShownOneGetsThemAll() throws IOException {
    try (var server = TestServer.secured(folder);
        var http = server.http()) {
      http.send(http.getting("/v1/accounts/acme"));
      assertThat(http.read().status()).isEqualTo(200);

      assertThat(abandonHandshakes(server, 1_500)).isEqualTo(1_500);
    }
  }

  /** Sends one recorded first message again and again, and returns how often it was answered. */
  private int abandonHandshakes(TestServer server, int times) throws IOException {
    SSLEngine client = Tls.trusting(folder.resolve("tls/ca.pem")).createSSLEngine();
    client.setUseClientMode(true);
    var hello = ByteBuffer.allocate(client.getSession().getPacketBufferSize());
    client.wrap(ByteBuffer.allocate(0), hello);
    int answered = 0;
    for (int i = 0; i < times; i++) {
      try (var socket = new Socket(server.member.http().host(), server.member.http().port())) {
        socket.getOutputStream().write(hello.array(), 0, hello.position());
        answered += socket.getInputStream().read() < 0 ? 0 : 1;
      } catch (SocketException reset) {
        // It was closed unread.
      }
    }
    return answered;
  }

  @Test
  void revokingATokenEndsItsIdleStreams() throws IOException {
    try (var server = TestServer.secured(folder)) {
      String token = server.token(Role.READ);
      var stream = new TestStream(server.grpc(token));
      Clusters.await("the node speaks", () -> !stream.batches.isEmpty());
      server.keyring.revoking(token).write(server.keys);
      assertThat(stream.end).succeedsWithin(Duration.ofSeconds(10));
    }
  }

  @Test
  void aCallThatWaitsIsAnsweredThoughItsTokenLapsesMeanwhile() throws Exception {
    try (var server = TestServer.plain(folder);
        var http = server.http()) {
      http.token = server.token(Role.REDEEM);
      http.send(
          http.posting("/v1/accounts/held/redemptions", "job", "{\"units\":1}")
              .replace("Host:", "Prefer: wait=60\r\nHost:"));
      var request = RedeemRequest.newBuilder().setAccount("held").setId("job").setUnits(1);
      var receipt =
          EscrowGrpc.newFutureStub(server.grpc(http.token))
              .redeem(request.setWaitSeconds(60).build());
      try (var idle = server.http()) {
        idle.token = http.token;
        assertThat(idle.get("/livez").status()).isEqualTo(200);
        Clusters.await("both calls are in", () -> server.node.seen.size() == 2);

        server.keyring.revoking(http.token).write(server.keys);
        assertThat(idle.rest()).as("what comes before an idle connection is closed").isEmpty();
      }
      Thread.sleep(1_500); // Each connection is reviewed once a second.
      server.node.release();

      assertThat(receipt).succeedsWithin(Duration.ofSeconds(20));
      assertThat(http.read().status()).isEqualTo(200);
    }
  }

  /** Otherwise the node could charge it a minute later. See journal/bug-waiting-past-a-token.md. */
  @Test
  void theNodeStopsTryingAWaitingCallWhoseTokenHasLapsed() throws Exception {
    try (var server = TestServer.plain(folder);
        var http = server.http()) {
      String waiting = "Prefer: wait=60\r\nHost:";
      String path = "/v1/accounts/held/redemptions";
      http.token = server.token(Role.REDEEM);
      http.send(http.posting(path, "job", "{\"units\":1}").replace("Host:", waiting));
      var request = RedeemRequest.newBuilder().setAccount("held").setId("job").setUnits(1);
      var receipt =
          EscrowGrpc.newFutureStub(server.grpc(http.token))
              .redeem(request.setWaitSeconds(60).build());
      Clusters.await("both calls are in", () -> server.node.seen.size() == 2);
      assertThat(server.node.seen).allMatch(call -> call.caller().isWaiting());

      server.keyring.revoking(http.token).write(server.keys);
      Clusters.await(
          "both are given up",
          () -> server.node.seen.stream().noneMatch(call -> call.caller().isWaiting()));
      server.node.release();
      assertThat(receipt).succeedsWithin(Duration.ofSeconds(20));
      assertThat(http.read().status()).isEqualTo(200);

      server.node.seen.clear();
      http.token = server.token(Role.REDEEM);
      http.send(http.posting(path, "next", "{\"units\":1}").replace("Host:", waiting));
      Clusters.await("a call with a good token is in", () -> server.node.seen.size() == 1);
      assertThat(server.node.seen).allMatch(call -> call.caller().isWaiting());
      server.node.release();
    }
  }

  /** Any valid token can read the alarms, and the key would let its bearer mint an admin's. */
  @Test
  void theAlarmForABrokenKeyFileDoesNotQuoteTheKey() throws IOException {
    String secret = "fac459f150f16aae72fa691aced1d11f7f7f241d1b5eb52aba1d58eaf5fb2851";
    Path keys = folder.resolve("keys.json");
    new Keyring(List.of(new Keyring.Key("one", secret)), new TreeSet<>(), null).write(keys);
    var guard = new Guard(keys, InstantSource.system());
    Files.writeString(keys, Files.readString(keys).replace('"' + secret + '"', secret));
    guard.reload();
    assertThat(guard.alarm().orElseThrow()).doesNotContain(secret.substring(0, 16));
  }

  @Test
  void theAlarmDoesNotQuoteAKeyThatStandsInPlaceOfAName() throws IOException {
    Path keys = folder.resolve("keys.json");
    Keyring keyring = Keyring.fresh();
    keyring.write(keys);
    var guard = new Guard(keys, InstantSource.system());
    String secret = keyring.keys().getFirst().secret();
    Files.writeString(keys, Files.readString(keys).replace("revoked", secret));
    guard.reload();
    assertThat(guard.alarm().orElseThrow()).doesNotContain(secret.substring(0, 16));
  }

  @Test
  void theLongestTokenThatIsIssuedPassesBothDoors() throws IOException {
    try (var server = TestServer.secured(folder);
        var http = server.http()) {
      var accounts = new HashSet<>(Set.of("acme"));
      Instant expiry = Instant.now().plusSeconds(600);
      do {
        accounts.add("account-" + accounts.size());
        http.token = server.keyring.issue(new Access.Granted(Set.of(Role.ADMIN), accounts, expiry));
      } while (http.token.length() < BearerToken.SAFE_LENGTH);
      var redemption = RedeemRequest.newBuilder().setAccount("acme").setId("job").setUnits(1);

      assertThat(http.get("/v1/accounts/acme").status()).isEqualTo(200);
      var _ = EscrowGrpc.newBlockingStub(server.grpc(http.token)).redeem(redemption.build());
      assertThat(server.node.seen).hasSize(2);
    }
  }

  @Test
  void theMetricsTellWhenATokenInUseRunsOutAndCountThoseThatHave() throws IOException {
    try (var server = TestServer.plain(folder);
        var http = server.http()) {
      Instant expiry = Instant.now().plusSeconds(600).truncatedTo(ChronoUnit.SECONDS);
      http.token = server.keyring.issue(new Access.Granted(Set.of(Role.READ), null, expiry));
      assertThat(http.get("/metrics").body())
          .contains("escrow_token_expiry_timestamp_seconds " + (double) expiry.getEpochSecond());

      String old = server.keyring.issue(new Access.Granted(Set.of(Role.READ), null, Instant.EPOCH));
      assertThat(new TestStream(server.grpc(old)).end).succeedsWithin(Duration.ofSeconds(20));
      assertThat(http.get("/metrics").body()).contains("escrow_expired_token_refusals_total 1.0");
    }
  }

  /** A chown or chmod mends a file that could not be read, and leaves its time as it was. */
  @Test
  void aClusterFileThatIsMendedWithoutANewTimeIsTakenUp() throws IOException {
    Path path = folder.resolve("cluster.json");
    ClusterFile file = Clusters.of(1);
    var editions = new Editions(path, file, new NodeId(0, 0), _ -> {});
    Files.writeString(path, "");
    FileTime time = Files.getLastModifiedTime(path);
    assertThat(editions.next()).isEmpty();
    new ClusterFile(file.secret(), 7_200L, null, null, file.sites()).write(path);
    Files.setLastModifiedTime(path, time);
    assertThat(editions.next()).isPresent();
  }
}
