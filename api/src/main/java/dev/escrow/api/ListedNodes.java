package dev.escrow.api;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Whom a caller trusts. The authorities still vouch for a revoked node, so if a {@code nodes.pem}
 * lies beside their file, a node must also have the key that is listed for it. That list is read at
 * each handshake. A certificate that names no node, such as a proxy's, needs no listing.
 */
public abstract class ListedNodes extends X509ExtendedTrustManager {
  private static final Pattern CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----");

  private final Path list;

  protected ListedNodes(Path authoritiesFile) {
    list = authoritiesFile.resolveSibling("nodes.pem");
  }

  /** Checks a chain's signatures and its host name. */
  protected abstract X509ExtendedTrustManager authorities();

  private void checkListed(X509Certificate certificate) throws CertificateException {
    List<String> names = nodeNamesIn(certificate);
    if (names.isEmpty() || !Files.exists(list)) {
      return;
    }
    var factory = CertificateFactory.getInstance("X.509");
    for (Matcher pem = CERTIFICATE.matcher(readList()); pem.find(); ) {
      byte[] bytes = pem.group().getBytes(StandardCharsets.US_ASCII);
      Certificate listed = factory.generateCertificate(new ByteArrayInputStream(bytes));
      if (listed.getPublicKey().equals(certificate.getPublicKey())
          && nodeNamesIn((X509Certificate) listed).equals(names)) {
        return;
      }
    }
    throw new CertificateException("its key is not in " + list);
  }

  private String readList() throws CertificateException {
    try {
      return Files.readString(list, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw new CertificateException("cannot read " + list, e);
    }
  }

  private static List<String> nodeNamesIn(X509Certificate certificate) throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    return names == null
        ? List.of()
        : names.stream()
            .map(name -> String.valueOf(name.get(1)))
            .filter(name -> name.startsWith("spiffe://escrow/"))
            .toList();
  }

  @Override
  public final void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    authorities().checkServerTrusted(chain, authType);
    checkListed(chain[0]);
  }

  @Override
  public final void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    authorities().checkServerTrusted(chain, authType, socket);
    checkListed(chain[0]);
  }

  @Override
  public final void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    authorities().checkServerTrusted(chain, authType, engine);
    checkListed(chain[0]);
  }

  @Override
  public final void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    authorities().checkClientTrusted(chain, authType);
    checkListed(chain[0]);
  }

  @Override
  public final void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    authorities().checkClientTrusted(chain, authType, socket);
    checkListed(chain[0]);
  }

  @Override
  public final void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    authorities().checkClientTrusted(chain, authType, engine);
    checkListed(chain[0]);
  }

  @Override
  public final X509Certificate[] getAcceptedIssuers() {
    return authorities().getAcceptedIssuers();
  }
}
