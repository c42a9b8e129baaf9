package dev.escrow.server.security;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.escrow.server.config.SecretFiles;
import dev.escrow.server.config.SetupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;

/** Certificates and keys in their usual text form. */
final class Pem {
  static final String CERTIFICATE = "CERTIFICATE";
  static final String PRIVATE_KEY = "PRIVATE KEY";

  private Pem() {}

  static X509Certificate[] certificates(Path path) {
    try (var in = Files.newInputStream(path)) {
      var found = CertificateFactory.getInstance("X.509").generateCertificates(in);
      if (found.isEmpty()) {
        throw new SetupException(path + " holds no certificate");
      }
      return found.stream().map(X509Certificate.class::cast).toArray(X509Certificate[]::new);
    } catch (IOException | GeneralSecurityException e) {
      throw new SetupException("cannot read " + path, e);
    }
  }

  static PrivateKey privateKey(Path path) {
    try {
      String base64 = Files.readString(path).replaceAll("-----[A-Z ]+-----", "");
      var encoded = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64));
      return KeyFactory.getInstance("EC").generatePrivate(encoded);
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new SetupException("cannot read an EC key in PKCS #8 form from " + path, e);
    }
  }

  static void write(Path path, String label, byte[] der) {
    SecretFiles.write(path, text(label, der));
  }

  static String text(String label, byte[] der) {
    String base64 = Base64.getMimeEncoder(64, "\n".getBytes(US_ASCII)).encodeToString(der);
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n".formatted(label, base64);
  }
}
