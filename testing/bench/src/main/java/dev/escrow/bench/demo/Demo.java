package dev.escrow.bench.demo;

import dev.escrow.archive.Archiver;
import dev.escrow.archive.TokenCheck;
import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.client.EscrowClient;
import dev.escrow.local.DemoFile;
import dev.escrow.local.Endpoint;
import dev.escrow.local.Layout;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.JsonFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A local cluster that other commands can find through {@code demo.json}, and give orders to. */
public final class Demo implements AutoCloseable {
  private final Path folder;
  private final LocalCluster cluster;
  private final ControlPort control;
  private final @Nullable Archiver archiver;

  /** Returns once every node is ready, and the sites reach each other. */
  public Demo(Path folder, Layout layout, LocalCluster.Extra... extras)
      throws IOException, InterruptedException {
    this.folder = folder;
    cluster = LocalCluster.start(folder, layout, extras);
    control = new ControlPort(new Saboteur(cluster), cluster.credentials().token());
    archiver =
        List.of(extras).contains(LocalCluster.Extra.ARCHIVER)
            ? startArchiver(folder, cluster)
            : null;
    JsonFiles.write(DemoFile.in(folder), file());
  }

  private static Archiver startArchiver(Path folder, LocalCluster cluster) throws IOException {
    var settings =
        new Archiver.Settings(
            folder.resolve("archive"),
            Address.loopback(0),
            null,
            TokenCheck.withKeys(folder.resolve(LocalCluster.TOKEN_KEYS)),
            true,
            null,
            false,
            null);
    var sites =
        new Archiver.Directory() {
          @Override
          public Map<String, List<String>> sites() {
            Map<String, List<String>> all = new LinkedHashMap<>();
            for (var site : cluster.file().sites()) {
              all.put(site.name(), site.nodes().stream().map(n -> n.grpc().toString()).toList());
            }
            return all;
          }

          @Override
          public EscrowClient connect(String site, List<String> addresses) {
            return cluster.credentials().applyTo(EscrowClient.builder(site, addresses)).build();
          }
        };
    var archiver = new Archiver(sites, settings);
    var _ =
        archiver
            .failure()
            .thenAccept(why -> System.err.println("The archiver has stopped: " + why));
    return archiver;
  }

  public LocalCluster cluster() {
    return cluster;
  }

  public DemoFile file() {
    Path authority = cluster.credentials().authority();
    return new DemoFile(
        cluster.credentials().token(),
        authority == null ? null : authority.toString(),
        bySite(Endpoint::http),
        bySite(Endpoint::grpc),
        control.address(),
        archiver == null ? null : archiver.uri());
  }

  /** The console, with its buttons. A browser sends the fragment, and so the token, to no one. */
  public URI console() {
    String fragment =
        "token=%s&demo=%d".formatted(cluster.credentials().token(), control.address().getPort());
    return cluster.nodes().getFirst().endpoint().http().resolve("/console/#" + fragment);
  }

  private <T> Map<String, List<T>> bySite(Function<Endpoint, T> address) {
    Map<String, List<T>> sites = new LinkedHashMap<>();
    for (String site : cluster.layout().sites()) {
      sites.put(site, cluster.nodes(site).stream().map(n -> address.apply(n.endpoint())).toList());
    }
    return sites;
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(DemoFile.in(folder));
    control.close();
    try (cluster) {
      if (archiver != null) {
        archiver.close();
      }
    }
  }
}
