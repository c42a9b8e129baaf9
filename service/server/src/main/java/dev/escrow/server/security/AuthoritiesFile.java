package dev.escrow.server.security;

import dev.escrow.api.ListedNodes;
import dev.escrow.server.config.SetupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.X509ExtendedTrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Trusts the authorities that a PEM file has at each handshake. Thread-safe. */
public final class AuthoritiesFile extends ListedNodes {
  private static final Logger LOG = LoggerFactory.getLogger(AuthoritiesFile.class);

  private final Path file;
  private final boolean isPipe;
  private X509ExtendedTrustManager lastGood;

  public AuthoritiesFile(Path file) {
    super(file);
    this.file = file;
    isPipe = !Files.isRegularFile(file);
    lastGood = read(file);
  }

  private static X509ExtendedTrustManager read(Path file) {
    return (X509ExtendedTrustManager) Tls.trustIn(List.of(file));
  }

  /** A pipe can be read only once. */
  @Override
  protected synchronized X509ExtendedTrustManager authorities() {
    try {
      lastGood = isPipe ? lastGood : read(file);
    } catch (SetupException e) {
      LOG.warn("Keeping the authorities as they were: {}", e.getMessage());
    }
    return lastGood;
  }
}
