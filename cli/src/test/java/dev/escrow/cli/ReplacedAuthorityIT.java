package dev.escrow.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import dev.escrow.host.NodeId;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.security.Tls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/security.md after which callers refuse a revoked node. */
final class ReplacedAuthorityIT {
  @AutoClose private final Installation cluster;
  private final Path tls;
  private final byte[] stolen;

  ReplacedAuthorityIT(@TempDir Path dir) throws IOException {
    cluster = new Installation(dir, "iad-0");
    tls = dir.resolve("tls");
    stolen = Files.readAllBytes(tls.resolve("iad-0.pem"));
    cluster.init("--revoke", "iad-0");
  }

  /** The node runs on with its revoked key, as a stolen one would. */
  @Test
  void aRevocationAloneMakesCallersRefuseTheOldCertificate() throws Exception {
    cluster.startAndAwait("iad-0");
    assertThat(buyInJava(Duration.ofSeconds(30))).isInstanceOf(Reply.Yes.class);
    assertThat(buyInPython(30)).startsWith("Yes(");

    cluster.init("--revoke", "iad-0");

    assertThat(buyInJava(Duration.ofSeconds(3))).isInstanceOf(Reply.Problem.class);
    assertThat(buyInPython(3)).startsWith("Problem(");
    Files.delete(tls.resolve("nodes.pem"));
    assertThat(buyInJava(Duration.ofSeconds(30))).isInstanceOf(Reply.Yes.class);
    assertThat(buyInPython(30)).startsWith("Yes(");
  }

  @Test
  void aFeedReaderChecksTheNodeAgainOnItsNextConnection() throws Exception {
    cluster.startAndAwait("iad-0");
    try (var relay = new Relay(node().grpc().host(), node().grpc().port());
        EscrowClient client =
            EscrowClient.builder("iad", List.of("127.0.0.1:" + relay.port()))
                .tls(tls.resolve("ca.pem"))
                .token(cluster.token)
                .build()) {
      assertThat(client.events(EventQuery.fromOldest())).isInstanceOf(FeedReply.Events.class);
      relay.dropConnections();
      assertThat(client.events(EventQuery.fromOldest())).isInstanceOf(FeedReply.Events.class);

      cluster.init("--revoke", "iad-0");
      relay.dropConnections();
      Thread.sleep(1_000); // A read that meets the old connection's end would change channels.

      assertThat(client.events(EventQuery.fromOldest())).isInstanceOf(FeedReply.Failure.class);
    }
  }

  private ClusterFile.Member node() {
    return ClusterFile.read(cluster.dir.resolve("cluster.json")).member(new NodeId(0, 0));
  }

  private Reply buyInJava(Duration timeout) throws IOException {
    try (EscrowClient client =
        EscrowClient.builder("iad", List.of(node().grpc().toString()))
            .tls(tls.resolve("ca.pem"))
            .token(cluster.token)
            .timeout(timeout)
            .build()) {
      return client.purchase("acme", "in-java", 1);
    }
  }

  private String buyInPython(int timeoutSeconds) throws Exception {
    String script =
        """
        import sys
        from escrow_client import Client
        url, token, ca_file, timeout = sys.argv[1:]
        escrow = Client({"iad": [url]}, token=token, ca_file=ca_file, timeout_s=int(timeout))
        print(escrow.purchase("acme", "in-python", 1))
        """;
    var python =
        new ProcessBuilder(
            "python3",
            "-B",
            "-c",
            script,
            "https://" + node().http(),
            cluster.token,
            tls.resolve("ca.pem").toString(),
            String.valueOf(timeoutSeconds));
    Run run = Run.of(python.directory(Run.HOME.resolve("clients/python").toFile()));
    return run.out() + run.err();
  }

  @Test
  void aNewAuthorityShutsItOutWithNoRestart(@TempDir Path prod) throws Exception {
    cluster.startAndAwait("iad-0");
    Files.createDirectory(prod.resolve("tls"));
    for (String kept : List.of("cluster.json", "tls/iad-0.key")) {
      Files.copy(cluster.dir.resolve(kept), prod.resolve(kept));
    }
    assertThat(Main.lineOf(Main.COMMANDS).execute("init", prod.toString(), "--trial")).isZero();
    String fresh = Files.readString(prod.resolve("tls/ca.pem"));

    Files.writeString(tls.resolve("ca.pem"), Files.readString(tls.resolve("ca.pem")) + fresh);
    assertThat(cluster.escrow("buy", "acme", "5").exit()).isZero();
    for (String file : List.of("nodes.pem", "iad-0.pem")) {
      Files.copy(prod.resolve("tls").resolve(file), tls.resolve(file), REPLACE_EXISTING);
    }
    assertThat(cluster.escrow("buy", "acme", "5").exit()).isZero();
    Files.writeString(tls.resolve("ca.pem"), fresh);

    SharedDemo.await("it is trusted", () -> cluster.escrow("balance", "acme").exit() == 0);
    assertThat(callersTrustTheStolenOne()).isFalse();
  }

  @Test
  void noCommandSendsItsTokenToARevokedNode() throws Exception {
    cluster.startAndAwait("iad-0");
    assertThat(cluster.escrow("buy", "acme", "5").exit()).isZero();

    cluster.init("--revoke", "iad-0");

    assertThat(cluster.escrow("buy", "acme", "5", "--timeout=5").exit()).isNotZero();
    assertThat(
            cluster
                .get(cluster.port("iad-0"), "/v1/accounts/acme")
                .json()
                .path("purchased")
                .asLong())
        .isEqualTo(5);
  }

  private boolean callersTrustTheStolenOne() throws CertificateException {
    var factory = CertificateFactory.getInstance("X.509");
    var certificate =
        (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(stolen));
    try {
      Tls.trustIn(List.of(tls.resolve("ca.pem")))
          .checkServerTrusted(new X509Certificate[] {certificate}, "ECDHE_ECDSA");
      return true;
    } catch (CertificateException e) {
      return false;
    }
  }
}
