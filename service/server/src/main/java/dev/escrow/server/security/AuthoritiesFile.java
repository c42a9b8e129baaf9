package dev.escrow.server.security;

import dev.escrow.server.config.SetupException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trusts the authorities that a PEM file has at each handshake. They still vouch for a dismissed
 * machine, so if a list of the nodes lies beside the file, a node must also have the key that is
 * listed for it. Thread-safe.
 */
public final class AuthoritiesFile extends X509ExtendedTrustManager {
  private static final Logger LOG = LoggerFactory.getLogger(AuthoritiesFile.class);

  private final Path file;
  private final boolean isPipe;
  private X509ExtendedTrustManager lastGood;

  public AuthoritiesFile(Path file) {
    this.file = file;
    isPipe = !Files.isRegularFile(file);
    lastGood = read(file);
  }

  private static X509ExtendedTrustManager read(Path file) {
    return (X509ExtendedTrustManager) Tls.trustIn(List.of(file));
  }

  /** A proxy's certificate names no node. */
  private void checkListed(X509Certificate certificate) throws CertificateException {
    Path nodes = file.resolveSibling(Authority.NODES_FILE);
    Optional<String> uri = Tls.uriIn(certificate).filter(name -> name.startsWith(Tls.URI_PREFIX));
    if (uri.isPresent()
        && Files.exists(nodes)
        && !certificate.getPublicKey().equals(NodeKeys.in(nodes).get(uri.get()))) {
      throw new CertificateException("its key is not in " + nodes);
    }
  }

  /** A pipe can be read only once. */
  private synchronized X509ExtendedTrustManager current() {
    try {
      lastGood = isPipe ? lastGood : read(file);
    } catch (SetupException e) {
      LOG.warn("Keeping the authorities as they were: {}", e.getMessage());
    }
    return lastGood;
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    current().checkServerTrusted(chain, authType);
    checkListed(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    current().checkServerTrusted(chain, authType, socket);
    checkListed(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    current().checkServerTrusted(chain, authType, engine);
    checkListed(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    current().checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    current().checkClientTrusted(chain, authType, socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    current().checkClientTrusted(chain, authType, engine);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return current().getAcceptedIssuers();
  }
}
