package dev.escrow.server.security;

import dev.escrow.server.config.SetupException;
import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A node's certificate and the authorities that it trusts, as they last stood in its folder in a
 * form that peers would accept. Its key stays the same for the life of the process.
 */
final class OwnCertificate {
  /** What the two files held at one time, and the TLS contexts that were made from that. */
  record Edition(
      List<X509Certificate> chain,
      List<X509Certificate> authorities,
      X509TrustManager trust,
      Instant expiry,
      SslContext toPeers,
      SslContext fromPeers,
      SslContext http,
      SslContext grpc) {}

  /**
   * A handshake between peers proves only who holds which key, and {@link Tls} then judges the
   * certificate. A site that is fenced could not be told so if the handshake failed.
   */
  private static final TrustManagerFactory JUDGED_AFTERWARDS = InsecureTrustManagerFactory.INSTANCE;

  private final Path chainFile;
  private final Path keyFile;
  private final Path authoritiesFile;
  private final String uri;
  private final PrivateKey key;
  private final NodeKeys nodes;
  private volatile Edition current;
  private volatile @Nullable String trouble;

  OwnCertificate(Path folder, String name, String uri, PrivateKey key, NodeKeys nodes) {
    chainFile = folder.resolve(name + ".pem");
    keyFile = folder.resolve(name + ".key");
    authoritiesFile = folder.resolve(Authority.CERTIFICATE_FILE);
    this.uri = uri;
    this.key = key;
    this.nodes = nodes;
    current = accept(read(chainFile), read(authoritiesFile));
  }

  Edition current() {
    return current;
  }

  /** Reads the files again. If they cannot be used, the last edition stays. */
  void reload() {
    try {
      List<X509Certificate> chain = read(chainFile);
      List<X509Certificate> authorities = read(authoritiesFile);
      if (!chain.equals(current.chain) || !authorities.equals(current.authorities)) {
        current = accept(chain, authorities);
        LoggerFactory.getLogger(OwnCertificate.class)
            .info("Reloaded the certificates. This node's lasts until {}", current.expiry());
      }
      trouble = null;
    } catch (SetupException e) {
      trouble =
          "this node keeps to its last good certificate; mend the files, or restart it if it has a new key: "
              + e.getMessage();
    }
  }

  Optional<String> alarm() {
    if (current.expiry().isBefore(Instant.now())) {
      return Optional.of("this node's certificate, or its authority's, has run out; renew it");
    }
    return nodes.lists(uri, current.chain.getFirst().getPublicKey())
        ? Optional.ofNullable(trouble)
        : Optional.of("this node's certificate is revoked; restart it with its new one");
  }

  private static List<X509Certificate> read(Path file) {
    return List.of(Pem.certificates(file));
  }

  private Edition accept(List<X509Certificate> chain, List<X509Certificate> authorities) {
    try {
      check(chain.getFirst());
      X509TrustManager trust = Tls.trustManager(authorities);
      checkPeersWouldTrust(chain.toArray(X509Certificate[]::new), trust);
      return new Edition(
          chain,
          authorities,
          trust,
          ChainExpiry.of(chain, authorities),
          SslContextBuilder.forClient()
              .keyManager(key, chain)
              .trustManager(JUDGED_AFTERWARDS)
              .endpointIdentificationAlgorithm(null)
              .protocols("TLSv1.3")
              .build(),
          SslContextBuilder.forServer(key, chain)
              .trustManager(JUDGED_AFTERWARDS)
              .clientAuth(ClientAuth.REQUIRE)
              .protocols("TLSv1.3")
              .build(),
          SslContextBuilder.forServer(key, chain).protocols("TLSv1.3", "TLSv1.2").build(),
          GrpcSslContexts.configure(SslContextBuilder.forServer(key, chain)).build());
    } catch (IOException | GeneralSecurityException e) {
      throw new SetupException("cannot use " + chainFile, e);
    }
  }

  private void check(X509Certificate certificate) throws CertificateException {
    certificate.checkValidity();
    if (!Tls.uriIn(certificate).equals(Optional.of(uri))) {
      throw new SetupException(chainFile + " does not name " + uri);
    }
    if (!nodes.lists(uri, certificate.getPublicKey())) {
      throw new SetupException(chainFile + " is revoked, or newer than " + Authority.NODES_FILE);
    }
    Pem.checkPair(key, keyFile, certificate);
  }

  /** A node is both a server and a client to its peers, so its certificate must serve for both. */
  static void checkAsPeer(X509Certificate[] chain, X509TrustManager trust)
      throws CertificateException {
    String algorithm = chain[0].getPublicKey().getAlgorithm();
    trust.checkServerTrusted(chain, algorithm.equals("RSA") ? "ECDHE_RSA" : "ECDHE_ECDSA");
    trust.checkClientTrusted(chain, algorithm);
  }

  private void checkPeersWouldTrust(X509Certificate[] chain, X509TrustManager trust) {
    try {
      checkAsPeer(chain, trust);
    } catch (CertificateException e) {
      throw new SetupException(
          "peers would refuse this node's certificate, which must be signed by "
              + authoritiesFile
              + " for server auth and client auth",
          e);
    }
  }
}
