package dev.escrow.bench.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.escrow.bench.wan.Injector;
import dev.escrow.host.NodeId;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.ClusterFile.Member;
import dev.escrow.server.config.SetupException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * A whole cluster on this machine: a JVM for each node, with the injector between the sites. A
 * folder that has held the same layout before resumes its data.
 *
 * {@snippet :
 * try (var cluster = LocalCluster.start(folder, Layout.of(List.of("iad", "fra"), 3))) {
 *   cluster.leader("iad").orElseThrow().kill();
 * }
 * }
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_LIMIT = Duration.ofMinutes(3);
  private static final Duration POLL = Duration.ofMillis(50);

  /** What costs something, and so is there only when asked for. */
  public enum Extra {
    /** The optimising compiler, which starts slower and then runs faster. */
    LOAD,
    /** Traffic inside a site passes the injector too, so that single nodes can be unplugged. */
    UNPLUGGING,
    /** Wrong clocks, slow disks and loss of power, if {@link #hasDeepFaults} confirms it. */
    DEEP_FAULTS
  }

  private final Layout layout;
  private final Set<Extra> extras;
  private final FileChannel lock;
  private final Ports ports;
  private final ClusterFile file;
  private final Optional<Path> shimLibrary;
  private final Injector injector;
  private final Reaper reaper;
  private final List<NodeProcess> nodes = new ArrayList<>();

  /** Returns once every node is ready. */
  public static LocalCluster start(Path folder, Layout layout, Extra... extras)
      throws IOException, InterruptedException {
    var cluster = new LocalCluster(folder.toAbsolutePath(), layout, Set.of(extras));
    try {
      cluster.nodes.forEach(NodeProcess::restart);
      cluster.awaitReady();
      return cluster;
    } catch (RuntimeException | InterruptedException e) {
      cluster.close();
      throw e;
    }
  }

  private LocalCluster(Path folder, Layout layout, Set<Extra> extras)
      throws IOException, InterruptedException {
    this.layout = layout;
    this.extras = extras;
    lock = FileChannel.open(Files.createDirectories(folder).resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      throw new SetupException("a cluster is already running in " + folder);
    }
    // One left by a demo that was killed would tell scripts that this cluster is ready already.
    Files.deleteIfExists(folder.resolve("demo.json"));
    String secret = resumeOrMakeSecret(folder.resolve("cluster.json"), layout);
    List<NodeId> ids = layout.nodes();
    ports = new Ports(ids.size());
    file = describe(secret, id -> ports.member(layout.name(id), ids.indexOf(id)));
    file.write(folder.resolve("cluster.json"));
    shimLibrary = extras.contains(Extra.DEEP_FAULTS) ? Shim.compile(folder) : Optional.empty();
    injector = new Injector(layout.rttMillis());
    reaper = new Reaper();
    var launcher = new Launcher(ids.size(), extras.contains(Extra.LOAD));
    for (NodeId id : ids) {
      Path home = Files.createDirectories(folder.resolve(layout.name(id)));
      Shim shim = hasDeepFaults() ? new Shim(shimLibrary.get(), home.resolve("dials")) : null;
      var node =
          new NodeProcess(id, Endpoint.of(file.member(id), token()), home, launcher, reaper, shim);
      describe(secret, other -> asSeenFrom(id, other)).write(node.config());
      nodes.add(node);
    }
  }

  private static String resumeOrMakeSecret(Path clusterFile, Layout layout) {
    if (!Files.exists(clusterFile)) {
      byte[] secret = new byte[16];
      new SecureRandom().nextBytes(secret);
      return HexFormat.of().formatHex(secret);
    }
    ClusterFile earlier = ClusterFile.read(clusterFile);
    List<String> sites = earlier.topology().sites();
    if (!sites.equals(layout.sites()) || !earlier.nodeIds().equals(layout.nodes())) {
      throw new SetupException(
          "%s holds the data of sites %s with %s nodes; ask for those, or use another folder"
              .formatted(clusterFile.getParent(), sites, earlier.cluster().nodeCounts()));
    }
    return earlier.secret();
  }

  private ClusterFile describe(String secret, Function<NodeId, Member> member) {
    List<ClusterFile.Site> sites = new ArrayList<>();
    for (String name : layout.sites()) {
      int site = layout.site(name);
      var members = layout.nodes().stream().filter(id -> id.site() == site).map(member);
      sites.add(new ClusterFile.Site(name, members.toList()));
    }
    return new ClusterFile(secret, null, null, layout.rttMillis(), sites);
  }

  private Member asSeenFrom(NodeId viewer, NodeId other) {
    Member real = file.member(other);
    boolean direct =
        extras.contains(Extra.UNPLUGGING) ? viewer.equals(other) : viewer.site() == other.site();
    return direct
        ? real
        : new Member(
            real.name(), injector.route(viewer, other, real.peer()), real.http(), real.grpc());
  }

  public Layout layout() {
    return layout;
  }

  /** The cluster with its real addresses, as callers see it. */
  public ClusterFile file() {
    return file;
  }

  public String token() {
    return file.secret();
  }

  public Injector injector() {
    return injector;
  }

  public boolean hasDeepFaults() {
    return shimLibrary.isPresent();
  }

  public List<NodeProcess> nodes() {
    return List.copyOf(nodes);
  }

  public List<NodeProcess> nodes(String site) {
    int position = layout.site(site);
    return nodes.stream().filter(node -> node.id().site() == position).toList();
  }

  public NodeProcess node(NodeId id) {
    return nodes(layout.sites().get(id.site())).get(id.number());
  }

  /** A running node that believes it leads the site. There is none during an election. */
  public Optional<NodeProcess> leader(String site) {
    return nodes(site).stream()
        .filter(node -> node.isRunning() && node.endpoint().leads())
        .findFirst();
  }

  /** Waits until every node that has not been killed or paused says that it is ready. */
  public void awaitReady() throws InterruptedException {
    long limitNanos = System.nanoTime() + START_LIMIT.toNanos();
    for (NodeProcess node : nodes) {
      while (node.isRunning() && !node.endpoint().isReady()) {
        nodes.forEach(LocalCluster::requireAlive);
        if (System.nanoTime() - limitNanos > 0) {
          throw new SetupException(node.endpoint().name() + " is not ready; see " + node.log());
        }
        Thread.sleep(POLL);
      }
      requireAlive(node);
    }
  }

  private static void requireAlive(NodeProcess node) {
    if (node.hasCrashed()) {
      throw new SetupException(node.endpoint().name() + " has stopped; see " + node.log());
    }
  }

  /** Kills every node, which loses nothing that was acknowledged. */
  @Override
  public void close() throws IOException {
    reaper.close();
    nodes.forEach(NodeProcess::kill);
    injector.close();
    ports.close();
    lock.close();
  }
}
