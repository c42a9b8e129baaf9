package dev.escrow.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.escrow.server.config.SecretFiles;
import dev.escrow.server.config.SetupException;
import dev.escrow.server.config.TextFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.EdECKey;
import java.util.Base64;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMEncryptedKeyPair;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;
import org.bouncycastle.util.encoders.DecoderException;

/** Certificates and keys in their usual text form. */
final class Pem {
  static final String CERTIFICATE = "CERTIFICATE";
  static final String PRIVATE_KEY = "PRIVATE KEY";

  private static final Pattern OTHER_BLOCK =
      Pattern.compile(
          "-----BEGIN ([A-Z ]*(?:KEY|PARAMETERS)|X509 CRL)-----.*?-----END \\1-----",
          Pattern.DOTALL);

  private static final Pattern BEGINNING = Pattern.compile("(?m)^-----BEGIN");

  private Pem() {}

  static X509Certificate[] certificates(Path path) {
    try {
      // The JDK's parser passes over text, but not over a key or a CRL that shares the file.
      String text = OTHER_BLOCK.matcher(read(path)).replaceAll("");
      var in = new ByteArrayInputStream(text.getBytes(ISO_8859_1));
      var found = CertificateFactory.getInstance("X.509").generateCertificates(in);
      if (found.isEmpty()) {
        throw new SetupException(path + " holds no certificate");
      }
      // It also drops an unfinished or damaged certificate, if a whole one comes before it.
      if (BEGINNING.matcher(text).results().count() > found.size()) {
        throw new SetupException(path + " has a certificate that is cut short or damaged");
      }
      return found.stream().map(X509Certificate.class::cast).toArray(X509Certificate[]::new);
    } catch (GeneralSecurityException e) {
      throw new SetupException("cannot read " + path, e);
    }
  }

  private static String read(Path path) {
    return new String(TextFiles.bytesOf(path), ISO_8859_1);
  }

  /** Reads the first key in a file, in PKCS #8, PKCS #1 or SEC 1 form, whatever else it holds. */
  static PrivateKey privateKey(Path path) {
    try (var parser = new PEMParser(new StringReader(read(path)))) {
      for (Object item = parser.readObject(); item != null; item = parser.readObject()) {
        if (item instanceof PEMKeyPair pair) {
          return new JcaPEMKeyConverter().getPrivateKey(pair.getPrivateKeyInfo());
        } else if (item instanceof PrivateKeyInfo key) {
          return new JcaPEMKeyConverter().getPrivateKey(key);
        } else if (item instanceof PEMEncryptedKeyPair
            || item instanceof PKCS8EncryptedPrivateKeyInfo) {
          throw new SetupException(
              path + " is encrypted; remove its passphrase with: openssl pkey");
        }
      }
    } catch (IOException | DecoderException e) {
      throw new SetupException("cannot read a key from " + path, e);
    }
    throw new SetupException(path + " holds no private key in PEM form");
  }

  static void checkPair(PrivateKey key, Path keyFile, X509Certificate certificate) {
    if (!arePair(key, certificate.getPublicKey())) {
      throw new SetupException(
          keyFile + " is not the key of its certificate; copy the two files together");
    }
  }

  static String signatureAlgorithm(PrivateKey key) {
    return switch (key.getAlgorithm()) {
      case "EC" -> "SHA256withECDSA";
      case "RSA" -> "SHA256withRSA";
      default ->
          key instanceof EdECKey edwards ? edwards.getParams().getName() : key.getAlgorithm();
    };
  }

  private static boolean arePair(PrivateKey key, PublicKey publicKey) {
    try {
      var signature = Signature.getInstance(signatureAlgorithm(key));
      signature.initSign(key);
      signature.update(publicKey.getEncoded());
      byte[] signed = signature.sign();
      signature.initVerify(publicKey);
      signature.update(publicKey.getEncoded());
      return signature.verify(signed);
    } catch (GeneralSecurityException ofDifferentKinds) {
      return false;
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
