package dev.escrow.server.security;

import dev.escrow.server.config.SetupException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Trusts the authorities that a PEM file has at each handshake. Thread-safe. */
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
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    current().checkServerTrusted(chain, authType, socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    current().checkServerTrusted(chain, authType, engine);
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
