package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.server.config.Address;
import dev.escrow.server.security.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates that operators bring or renew, on real nodes. */
final class CertificatesIT {
  @AutoClose private final Installation cluster;

  CertificatesIT(@TempDir Path dir) throws IOException {
    cluster = new Installation(dir, "iad-0", "fra-0");
  }

  /** A new site that reaches another is not ready until they have read each other's datagrams. */
  @Test
  void aNodeWithAnRsaKeyServesBesideOneWithAnEcdsaKey() throws Exception {
    String issue =
        Tools.program("openssl")
            + " req -x509 -newkey rsa:2048 -nodes -keyout fra-0.key -out fra-0.pem -subj /CN=fra-0"
            + " -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:false"
            + " -addext subjectAltName=URI:spiffe://escrow/fra/fra-0,IP:127.0.0.1";
    Run run = Run.of(new ProcessBuilder(issue.split(" ")).directory(tls("").toFile()));
    assertThat(run.exit()).as(run.err()).isZero();
    cluster.init();
    Path keptElsewhere = Files.move(tls("fra-0.key"), cluster.dir.resolve("fra-0.key"));
    cluster.init();
    Files.move(keptElsewhere, tls("fra-0.key"));

    cluster.startAndAwait("iad-0", "fra-0");
    cluster.buy("fra-0", "acme", 10);
    assertThat(cluster.escrow("redeem", "acme", "10", "--site=fra", "--timeout=60").exit())
        .isZero();
    for (String node : List.of("iad-0", "fra-0")) {
      assertThat(
              cluster.status(node).at("/counters/escrow_peer_refused_connections_total").asInt(-1))
          .isZero();
    }
  }

  @Test
  void aRunningNodeOutlastsABrokenCertificateAndShowsARenewedOneOnEveryPort() throws Exception {
    cluster.startAndAwait("iad-0", "fra-0");

    Files.writeString(tls("iad-0.pem"), "half a fi");
    SharedDemo.await("it raises an alarm", () -> alarms().contains("last good certificate"));
    cluster.buy("iad-0", "acme", 10);

    Files.delete(tls("iad-0.pem"));
    cluster.init("--shared-name=iad=renewed.example");
    SharedDemo.await("the alarm clears", () -> !alarms().contains("certificate"));
    var node = cluster.member("iad-0");
    for (Address port : List.of(node.http(), node.grpc(), node.peer())) {
      assertThat(certificateAt(port)).contains("renewed.example");
    }
    assertThat(cluster.escrow("redeem", "acme", "1", "--site=iad", "--timeout=60").exit()).isZero();
  }

  private Path tls(String file) {
    return cluster.dir.resolve("tls").resolve(file);
  }

  private String alarms() throws Exception {
    return cluster.status("iad-0").path("alarms").toString();
  }

  private String certificateAt(Address port) throws IOException {
    var sockets = Tls.trusting(tls("ca.pem")).getSocketFactory();
    try (var socket = (SSLSocket) sockets.createSocket(port.host(), port.port())) {
      SSLParameters offer = socket.getSSLParameters();
      offer.setApplicationProtocols(new String[] {"h2"});
      socket.setSSLParameters(offer);
      return socket.getSession().getPeerCertificates()[0].toString();
    }
  }
}
