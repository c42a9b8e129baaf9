package dev.escrow.local;

import dev.escrow.api.BearerToken;
import dev.escrow.client.EscrowClient;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Keyring;
import dev.escrow.server.security.Role;
import dev.escrow.server.security.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a caller needs to get into a cluster, and the clients that use it. */
public final class Credentials {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration TOKEN_LIFE = Duration.ofDays(365);

  private final String token;
  private final @Nullable Path authority;
  private final HttpClient http;

  /**
   * @param authority the PEM file to trust, or null for a cluster without TLS
   */
  public Credentials(String token, @Nullable Path authority) {
    this.token = token;
    this.authority = authority;
    var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (authority != null) {
      client.sslContext(Tls.trusting(authority));
    }
    http = client.connectTimeout(PATIENCE).build();
  }

  /** Credentials that allow every call, signed with the keys in a file that is made if need be. */
  public static Credentials issue(Path keys, @Nullable Path authority) {
    if (!Files.exists(keys)) {
      Keyring.fresh().write(keys);
    }
    var grant = new Access.Granted(Set.of(Role.ADMIN), null, Instant.now().plus(TOKEN_LIFE));
    return new Credentials(Keyring.read(keys).issue(grant), authority);
  }

  public String token() {
    return token;
  }

  public @Nullable Path authority() {
    return authority;
  }

  public EscrowClient.Builder clientOf(ClusterFile.Site site) {
    var addresses = site.nodes().stream().map(node -> node.grpc().toString()).toList();
    return applyTo(EscrowClient.builder(site.name(), addresses));
  }

  public EscrowClient.Builder applyTo(EscrowClient.Builder client) {
    try {
      return authority == null ? client.token(token) : client.token(token).tls(authority);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String scheme() {
    return authority == null ? "http" : "https";
  }

  HttpResponse<String> get(URI uri) throws IOException, InterruptedException {
    return send(HttpRequest.newBuilder(uri));
  }

  HttpResponse<String> send(HttpRequest.Builder request) throws IOException, InterruptedException {
    request.header("Authorization", BearerToken.header(token));
    return http.send(request.timeout(PATIENCE).build(), BodyHandlers.ofString());
  }
}
