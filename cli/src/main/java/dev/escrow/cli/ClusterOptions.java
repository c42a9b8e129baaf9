package dev.escrow.cli;

import dev.escrow.client.EscrowClient;
import dev.escrow.local.DemoFile;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.security.AuthoritiesFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Where the cluster is: the running demo, unless addresses or a cluster file are given. */
final class ClusterOptions {
  @Option(names = "--dir", paramLabel = "DIR", description = "The demo's folder (default: .demo).")
  Path dir = DemoFile.DEFAULT_FOLDER;

  @Option(
      names = "--site",
      paramLabel = "SITE",
      description = "The site to ask (default: the first that has not left).")
  @Nullable String site;

  @Option(
      names = "--at",
      paramLabel = "SITE=HOST:PORT,...",
      description = "A site's gRPC addresses, in place of the demo. Repeat it for more sites.")
  Map<String, String> addresses = new LinkedHashMap<>();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The cluster file, in place of the demo or of --at.")
  @Nullable Path config;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      description =
          "The bearer token (default: the demo's, or with --at or --config, $ESCROW_TOKEN).")
  @Nullable String token;

  // Hides the token and the calls, and checks who answers. The gain was not measured. It is off
  // because a node without TLS could not answer. Turn it on when the nodes' authority is one that
  // the JVM trusts, and use --ca for the one that init makes. See journal/security.md.
  @Option(names = "--tls", description = "Use TLS, trusting the authorities that the JVM does.")
  boolean tls;

  @Option(names = "--ca", paramLabel = "PEM", description = "Use TLS, trusting only this file.")
  @Nullable Path authorities;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to keep trying (default: 10).")
  double timeoutSeconds = 10;

  @Mixin ClearText clearText = new ClearText();

  private @Nullable TrustManager trust;
  private @Nullable String defaultSite;

  /** The authorities of --ca. All clients share them, since the file may be a pipe. */
  synchronized TrustManager trust() {
    if (trust == null) {
      trust = new AuthoritiesFile(Objects.requireNonNull(authorities));
    }
    return trust;
  }

  Duration timeout() {
    if (!(timeoutSeconds > 0 && timeoutSeconds <= 86_400)) {
      throw new IllegalArgumentException("--timeout must be above 0 and at most 86400");
    }
    return Duration.ofNanos(Math.round(timeoutSeconds * 1e9));
  }

  /** Each site's addresses, in the order given. */
  Map<String, List<String>> sites() {
    if (isDemo()) {
      return DemoFile.read(dir).grpc();
    }
    Map<String, List<String>> sites = new LinkedHashMap<>();
    if (config != null) {
      for (ClusterFile.Site listed : ClusterFile.read(config).sites()) {
        sites.put(
            listed.name(),
            listed.members().stream()
                .map(node -> listed.nodeList().holderOf(node).grpc().toString())
                .toList());
      }
    }
    addresses.forEach((name, list) -> sites.put(name, List.of(list.split(","))));
    return sites;
  }

  /** The site that was named, or else the first that has not left. */
  String site() {
    if (site != null || config == null) {
      return namedOrFirstSite();
    }
    try {
      defaultSite = defaultSite == null ? DefaultSite.of(this) : defaultSite;
      return defaultSite;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For a command whose other options, such as a place in a feed, hold only at one site. */
  String namedOrFirstSite() {
    return site == null ? sites().keySet().iterator().next() : site;
  }

  /** The site that was named, or else all. */
  Set<String> chosenSites() {
    return site == null ? sites().keySet() : Set.of(site);
  }

  List<String> nodes(String siteName) {
    Map<String, List<String>> sites = sites();
    List<String> nodes = sites.get(siteName);
    if (nodes == null) {
      throw new IllegalArgumentException(
          "unknown site '" + siteName + "'; the sites are " + String.join(", ", sites.keySet()));
    }
    return nodes;
  }

  EscrowClient connect(String siteName) throws IOException {
    return settingsFor(siteName).build();
  }

  EscrowClient.Builder settingsFor(String siteName) throws IOException {
    var client = EscrowClient.builder(siteName, nodes(siteName)).token(token()).timeout(timeout());
    String demoAuthority = isDemo() ? DemoFile.read(dir).ca() : null;
    if (authorities != null) {
      client.tls(trust());
    } else if (demoAuthority != null) {
      client.tls(Path.of(demoAuthority));
    } else if (tls) {
      client.tls();
    } else {
      clearText.check(nodes(siteName).stream().map(Address::parse).toList());
    }
    return client;
  }

  boolean isDemo() {
    return addresses.isEmpty() && config == null;
  }

  String token() {
    if (token != null) {
      return token;
    }
    String found = isDemo() ? DemoFile.read(dir).token() : System.getenv("ESCROW_TOKEN");
    if (found == null) {
      throw new IllegalArgumentException(
          (config == null ? "--at" : "--config")
              + " needs a token: set ESCROW_TOKEN or give --token");
    }
    return found;
  }
}
