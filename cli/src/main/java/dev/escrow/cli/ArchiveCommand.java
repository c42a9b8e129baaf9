package dev.escrow.cli;

import dev.escrow.archive.Archiver;
import dev.escrow.archive.TokenCheck;
import dev.escrow.client.EscrowClient;
import dev.escrow.server.config.Address;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "archive",
    description = "Copy every site's events into a folder and serve statements, until interrupted.",
    footer = {
      "",
      "Example: ./escrow archive --config prod/cluster.json --ca prod/tls/ca.pem \\",
      "    --to /var/lib/escrow-archive --listen 127.0.0.1:8400"
    })
@SuppressWarnings("NullAway.Init") // picocli fills in the required options.
final class ArchiveCommand implements Callable<Void>, Archiver.Directory {
  @Option(
      names = "--to",
      required = true,
      paramLabel = "DIR",
      description = "The archive's folder. It is made if need be, and otherwise resumed.")
  Path folder;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where to serve statements. Beyond loopback, it takes --certificate and --key.")
  String listen;

  @Option(
      names = "--certificate",
      paramLabel = "PEM",
      description = "Serve HTTPS with this certificate.")
  @Nullable Path certificate;

  @Option(
      names = "--key",
      paramLabel = "PEM",
      description = "That certificate's private key, in PKCS #8.")
  @Nullable Path key;

  // Lets statements be read while no site answers, and saves a call to a node for each; that was
  // not
  // measured. It is off because the file may hold secrets that sign tokens. Turn it on with a file
  // of
  // public keys. See journal/archive.md.
  @Option(
      names = "--token-keys",
      paramLabel = "FILE",
      description = "Check readers' tokens with these keys (default: ask a node about each).")
  @Nullable Path tokenKeys;

  // Makes purchases expire; that is no measured gain. It is off because the archiver's token then
  // needs
  // the role withdraw. Turn it on at one archiver if any purchase has expires_at. See
  // journal/expiry-and-alerts.md.
  @Option(
      names = "--expire",
      description =
          "Withdraw what is left of expired purchases. The token also needs the role withdraw.")
  boolean expire;

  @Option(
      names = "--webhook",
      paramLabel = "URL",
      description =
          "POST each low-balance alert there, signed with the secret in DIR/webhook-secret.")
  @Nullable URI webhook;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Take the token from this file, in which it can be renewed while this runs.")
  @Nullable Path tokenFile;

  // Lets an archive go on whose cluster cannot be proven; that is no measured gain. It is off
  // because a mistake would spoil the archive. Turn it on for one start, when the archiver asks for
  // it. See journal/bug-archive-of-another-cluster.md.
  @Option(
      names = "--same-cluster",
      description = "Vouch that this is the archive's cluster, if the archiver can find no proof.")
  boolean sameCluster;

  // Bounds the disk, which grows by 1.3 TB a day at the peak. It is off because deleted events are
  // gone for good. Turn it on if old days' totals are enough. See journal/archive-in-parquet.md.
  @Option(
      names = "--keep-events",
      paramLabel = "DAYS",
      description =
          "Delete events after so many whole days, at least 3, and keep their totals (default: never).")
  @Nullable Integer keptDays;

  @Mixin ClusterOptions cluster = new ClusterOptions();

  /** The sites that are asked about readers' tokens, at their latest addresses. */
  private volatile Map<String, EscrowClient.Builder> judges = Map.of();

  @Override
  public Void call() throws IOException {
    Address address = Address.parse(listen);
    if (tokenFile != null) {
      if (!Files.isReadable(tokenFile) || Files.isDirectory(tokenFile)) {
        throw new IllegalArgumentException("cannot read " + tokenFile);
      }
      cluster.token = Files.readString(tokenFile);
    }
    var settings =
        new Archiver.Settings(
            folder, address, tlsFor(address), tokenCheck(), expire, webhook, sameCluster, keptDays);
    var archiver = new Archiver(this, settings);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(archiver)));
    System.out.printf(
        "Archiving %s into %s. Statements are at %s.%n",
        String.join(", ", cluster.chosenSites()), folder, archiver.uri());
    Throwable failure = archiver.failure().join();
    throw failure instanceof RuntimeException known ? known : new IllegalStateException(failure);
  }

  @Override
  public Map<String, List<String>> sites() {
    String chosen = cluster.site;
    return chosen == null ? cluster.sites() : Map.of(chosen, cluster.nodes(chosen));
  }

  @Override
  public boolean wantsEverySite() {
    return cluster.site == null;
  }

  @Override
  public EscrowClient connect(String site, List<String> addresses) throws IOException {
    EscrowClient.Builder client = cluster.settingsFor(site);
    if (!cluster.nodes(site).equals(addresses)) {
      throw new IOException("the cluster file changed while it was being read");
    }
    var latest = new LinkedHashMap<>(judges);
    latest.put(site, cluster.settingsFor(site));
    judges = latest;
    return (tokenFile == null ? client : client.tokenFile(tokenFile)).build();
  }

  private @Nullable SSLContext tlsFor(Address address) throws IOException {
    if (certificate != null && key != null) {
      var context =
          SslContextBuilder.forServer(certificate.toFile(), key.toFile())
              .sslProvider(SslProvider.JDK)
              .build();
      return ((JdkSslContext) context).context();
    }
    if (certificate != null || key != null) {
      throw new IllegalArgumentException("give both --certificate and --key");
    }
    InetAddress host = address.resolve().getAddress();
    if (host != null && !host.isLoopbackAddress() && !cluster.clearText.allowed) {
      throw new IllegalArgumentException(
          "readers' tokens would reach "
              + address
              + " in the clear; give --certificate and --key, or accept that with --insecure");
    }
    return null;
  }

  private TokenCheck tokenCheck() {
    return tokenKeys == null ? TokenCheck.byAsking(() -> judges) : TokenCheck.withKeys(tokenKeys);
  }

  private static void stop(Archiver archiver) {
    try {
      archiver.close();
    } catch (IOException e) {
      System.err.println("escrow archive: " + e.getMessage());
    }
  }
}
