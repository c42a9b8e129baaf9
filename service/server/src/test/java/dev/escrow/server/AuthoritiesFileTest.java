package dev.escrow.server;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.server.security.AuthoritiesFile;
import dev.escrow.server.security.Tls;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whom a command that runs for long, such as the archiver, trusts. */
class AuthoritiesFileTest {
  private static X509Certificate[] certifyANodeIn(Path folder) throws Exception {
    TestServer.secured(folder).close();
    return new X509Certificate[] {
      Tls.trustIn(List.of(folder.resolve("tls/nodes.pem"))).getAcceptedIssuers()[0]
    };
  }

  @Test
  void itFollowsItsFileUnlessThatIsDamaged(@TempDir Path old, @TempDir Path next) throws Exception {
    X509Certificate[] oldNode = certifyANodeIn(old);
    X509Certificate[] newNode = certifyANodeIn(next);
    Path file = Files.copy(old.resolve("tls/ca.pem"), old.resolve("ca.pem"));
    var trust = new AuthoritiesFile(file);
    trust.checkServerTrusted(oldNode, "UNKNOWN");

    Files.copy(next.resolve("tls/ca.pem"), file, REPLACE_EXISTING);

    trust.checkServerTrusted(newNode, "UNKNOWN");
    assertThatThrownBy(() -> trust.checkServerTrusted(oldNode, "UNKNOWN"))
        .isInstanceOf(CertificateException.class);
    Files.writeString(file, "");
    trust.checkServerTrusted(newNode, "UNKNOWN");
  }
}
