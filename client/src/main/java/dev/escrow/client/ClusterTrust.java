package dev.escrow.client;

import dev.escrow.api.ListedNodes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** The authorities in a PEM file, which is read once. */
final class ClusterTrust extends ListedNodes {
  private final X509ExtendedTrustManager authorities;

  ClusterTrust(Path file) throws IOException {
    super(file);
    try (InputStream in = Files.newInputStream(file)) {
      var anchors = KeyStore.getInstance(KeyStore.getDefaultType());
      anchors.load(null, null);
      for (Certificate anchor : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
        anchors.setCertificateEntry("authority-" + anchors.size(), anchor);
      }
      if (anchors.size() == 0) {
        throw new IOException(file + " has no certificate");
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(anchors);
      authorities = (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot trust " + file + ": " + e.getMessage(), e);
    }
  }

  @Override
  protected X509ExtendedTrustManager authorities() {
    return authorities;
  }
}
