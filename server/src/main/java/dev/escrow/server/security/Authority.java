package dev.escrow.server.security;

import dev.escrow.host.NodeId;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.SecretFiles;
import dev.escrow.server.config.SetupException;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's own certificate authority, kept in a folder with the certificates that it signs. */
public final class Authority {
  /** What nodes and callers trust. */
  public static final String CERTIFICATE_FILE = "ca.pem";

  /** What no node needs, and none should have. */
  public static final String KEY_FILE = "ca.key";

  private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);
  private static final Duration NODE_LIFE = Duration.ofDays(2 * 365);
  private static final Duration CLOCK_ERROR = Duration.ofDays(1);

  private Authority() {}

  /** Gives a certificate to each node that has none, making the authority first if need be. */
  public static void certify(Path folder, ClusterFile file) {
    try {
      if (!Files.exists(folder.resolve(CERTIFICATE_FILE))) {
        found(folder);
      }
      for (NodeId node : file.nodeIds()) {
        if (!Files.exists(folder.resolve(file.member(node).name() + ".pem"))) {
          certify(folder, file, node);
        }
      }
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new SetupException("cannot make certificates in " + folder, e);
    }
  }

  private static void found(Path folder)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = newKeys();
    var name = new X500Principal("CN=escrow authority " + SecretFiles.randomHex(4));
    X509v3CertificateBuilder certificate =
        draft(name, name, keys, AUTHORITY_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    Pem.write(folder.resolve(KEY_FILE), Pem.PRIVATE_KEY, keys.getPrivate().getEncoded());
    sign(certificate, keys.getPrivate(), folder.resolve(CERTIFICATE_FILE));
  }

  private static void certify(Path folder, ClusterFile file, NodeId node)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    X509Certificate authority = Pem.certificates(folder.resolve(CERTIFICATE_FILE))[0];
    PrivateKey authorityKey = Pem.privateKey(folder.resolve(KEY_FILE));
    ClusterFile.Member member = file.member(node);
    GeneralName[] names =
        Stream.concat(
                Stream.of(
                    new GeneralName(GeneralName.uniformResourceIdentifier, Tls.uri(file, node))),
                Stream.of(member.http().host(), member.grpc().host())
                    .distinct()
                    .map(Authority::hostName))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    KeyPair keys = newKeys();
    var subject = new X500Principal("CN=" + member.name());
    X509v3CertificateBuilder certificate =
        draft(authority.getSubjectX500Principal(), subject, keys, NODE_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority.getPublicKey()));
    Path key = folder.resolve(member.name() + ".key");
    Pem.write(key, Pem.PRIVATE_KEY, keys.getPrivate().getEncoded());
    sign(certificate, authorityKey, folder.resolve(member.name() + ".pem"));
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, KeyPair keys, Duration life)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SecretFiles.randomHex(16), 16),
            Date.from(now.minus(CLOCK_ERROR)),
            Date.from(now.plus(life)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static void sign(X509v3CertificateBuilder draft, PrivateKey key, Path path)
      throws IOException, OperatorCreationException {
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(key);
    Pem.write(path, Pem.CERTIFICATE, draft.build(signer).getEncoded());
  }

  private static GeneralName hostName(String host) {
    boolean numeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }
}
