package dev.escrow.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.host.Host;
import dev.escrow.host.NodeId;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.NodeList;
import dev.escrow.server.grpc.GrpcListener;
import dev.escrow.server.grpc.ListenerRehearsal;
import dev.escrow.server.http.HttpListener;
import dev.escrow.server.ingress.Engine;
import dev.escrow.server.ingress.Ingress;
import dev.escrow.server.ingress.Metrics;
import dev.escrow.server.ingress.View;
import dev.escrow.server.machine.DataFolder;
import dev.escrow.server.machine.DescriptorBudget;
import dev.escrow.server.machine.FileDisk;
import dev.escrow.server.machine.NativeLibraries;
import dev.escrow.server.machine.NettyLoop;
import dev.escrow.server.machine.RuntimeFile;
import dev.escrow.server.machine.Sockets;
import dev.escrow.server.peer.IncompatiblePeers;
import dev.escrow.server.peer.PeerNetwork;
import dev.escrow.server.peer.SiteSize;
import dev.escrow.server.security.Guard;
import dev.escrow.server.security.Tls;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node on a real machine. On one core it has two busy threads: the loop, which also carries the
 * peers' sockets, and one for the two <em>doors</em>, which are the HTTP and gRPC listeners. Others
 * sleep in syncs or do offloaded work. With more cores, a divided cluster's parts have loops of
 * their own.
 */
public final class Server {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);
  private static final long GUESSED_CALLS_PER_ENTRY = 16;
  private static final Duration NAME_PATIENCE = Duration.ofMinutes(5);
  private static final long HAND_OVER_RETRY_NANOS = 5_000_000_000L;
  private static final long HAND_OVER_MILLIS = 2_000;
  private static final long LAST_CALLS_MILLIS = 3_000;

  /**
   * Time for callers to hear that this node is stopping, and for the farthest site to hear of its
   * successor. Until then their last calls and packets still come here, and are passed on.
   */
  private static final long NOTICE_MILLIS = 400;

  private static final long KEEP_RUNTIME_FILE_NANOS = SECONDS.toNanos(1);
  private static final long KEY_RELOAD_NANOS = SECONDS.toNanos(1);

  private final Settings settings;
  private final @Nullable Tls tls;
  private final Guard guard;
  private final DataFolder folder;
  private final NettyLoop loop;
  private final PeerNetwork network;
  private final Engine node;
  private final Watch watch;
  private final Ingress ingress;
  private final EventLoopGroup doorThreads;
  private final GrpcListener grpc;
  private final Channel httpPort;
  private final List<String> libraryAlarms;
  private final Instant started = Instant.now();
  private final StaleFileCheck fileCheck = new StaleFileCheck();
  private ClusterFile file;
  private ClusterFile newestFile;
  private volatile Optional<String> fileAlarm = Optional.empty();

  /**
   * Starts a node and opens its ports. A mistake in the settings is found before anything changes.
   *
   * @param onFailure told when a task has thrown or a sync has failed; it should halt the process
   */
  public Server(Settings settings, Function<Host, Engine> newNode, Consumer<Throwable> onFailure) {
    this.settings = settings;
    file = newestFile = settings.file();
    settings.awaitOwnNames(NAME_PATIENCE);
    settings.checkExposure();
    var descriptors = DescriptorBudget.ofThisProcess(file);
    tls =
        settings.tls() == null ? null : Tls.load(settings.tls(), settings.file(), settings.self());
    if (tls == null) {
      DataFolder.checkPositionsIfUnrecorded(settings.data(), file);
    }
    libraryAlarms = NativeLibraries.alarms(tls != null);
    guard = new Guard(settings.tokenKeys(), InstantSource.system());
    settings.addresses().forEach(Sockets::checkFree);
    folder = DataFolder.claim(settings.data(), settings.file(), settings.self());

    loop = new NettyLoop(onFailure);
    network = new PeerNetwork(settings.file(), settings.self(), tls, loop);
    String owner = file.identityUpTo(0) + " " + settings.member().name();
    var bootMemory = new RuntimeFile(settings.runtime(), folder.state(), owner);
    var host =
        new Host(settings.self(), loop, new FileDisk(folder.state(), loop), bootMemory, network);
    node = loop.call(() -> newNode.apply(host));
    watch = new Watch(loop, this::look);
    loop.call(this::begin);

    ingress = new Ingress(loop, node, guard, new Metrics(), watch::view);
    watchProcess(host);
    int cores = Runtime.getRuntime().availableProcessors();
    doorThreads = Sockets.threads("door", Math.clamp(cores - 1L, 1, 4)); // The loop keeps one.
    if (!ListenerRehearsal.run(
        new Ingress(loop, node, guard, new Metrics(), watch::view), doorThreads)) {
      LOG.warn("Could not call this node on loopback, so its first callers may be slow");
    }
    network.open(settings.listening().peer());
    loop.execute(this::checkFile);
    loop.execute(() -> keep(bootMemory));
    grpc = new GrpcListener(settings.listening().grpc(), ingress, tls, doorThreads);
    watch.onNews(grpc::announce);
    httpPort = HttpListener.open(settings.listening().http(), ingress, tls, doorThreads);
    LOG.info(
        "With its limit on open files, this node takes {} HTTP and {} gRPC connections",
        descriptors.connections(DescriptorBudget.Port.HTTP),
        descriptors.connections(DescriptorBudget.Port.GRPC));
  }

  /** For tests, which hold them up. */
  EventLoopGroup doorThreads() {
    return doorThreads;
  }

  /** For any thread. */
  public boolean isReady() {
    return watch.view().ready();
  }

  /** The share of the machine's time that has lately been idle, or 0 unless the node is ready. */
  public double spareShare() {
    return isReady()
        ? loop.call(loop::idleProcessors) / Runtime.getRuntime().availableProcessors()
        : 0;
  }

  /**
   * See {@link NodeStatus#APPLIED_CALLS}. A node that runs no part sees only entries, and estimates
   * by those. For any thread.
   */
  public long appliedCalls() {
    View view = watch.view();
    return view.runs().isEmpty()
        ? GUESSED_CALLS_PER_ENTRY * view.status().progress().appliedIndex()
        : view.counters().getOrDefault(NodeStatus.APPLIED_CALLS, 0L);
  }

  /**
   * Refuses an edit that passes a position on too soon. A node without a leader cannot tell, and
   * may need the edit to find one. Its log then guards the position, as it does after a restart.
   */
  public void checkUsable(ClusterFile edited) {
    View view = watch.view();
    if (view.ready() || view.status().leader() >= 0) {
      PassedPositions.check(
          edited,
          settings.self().site(),
          loop.call(folder::version),
          view.status().progress(),
          Math.max(loop.call(node::highestMember), view.ownSite().nodes().size() - 1));
    }
  }

  /** Takes up a file that has passed {@link ClusterFile#checkSuccessor}. */
  public void reconfigure(ClusterFile edited) {
    loop.execute(
        () -> {
          boolean isWaiting = newestFile.sites().size() > file.sites().size();
          newestFile = edited;
          if (!isWaiting) {
            takeUpNewestFile();
          }
        });
  }

  /** Says why an edit of the cluster file has been ignored, if one has. For any thread. */
  public void setFileAlarm(Optional<String> alarm) {
    fileAlarm = alarm;
  }

  /** A leader's links are fixed for its term, so it hands over before it takes up a new site. */
  private void takeUpNewestFile() {
    boolean addsSite = newestFile.sites().size() > file.sites().size();
    if (addsSite && leadsAnything()) {
      if (node.report().status().progress().members().size() == 1) {
        LOG.warn(
            "The cluster file adds a site, and this node has no other to hand over to; restart it");
      } else {
        node.handOver(
            () ->
                loop.schedule(leadsAnything() ? HAND_OVER_RETRY_NANOS : 0, this::takeUpNewestFile));
      }
      return;
    }
    file = newestFile;
    synchronized (this) {
      folder.takeUp(file, settings.self());
    }
    network.reconfigure(file);
    node.reconfigure(file.cluster());
  }

  private boolean leadsAnything() {
    return node.report().parts().stream()
        .anyMatch(part -> part.leader() == settings.self().number());
  }

  /**
   * Says that this node is not ready and hands over the lead, but serves on for the given time.
   * That lets load balancers notice before {@link #stop} turns calls away.
   */
  public void drain(Duration time) throws InterruptedException {
    if (time.isPositive()) {
      LOG.info("Stopping in {} s, so that load balancers can take this node out", time.toSeconds());
      watch.markStopping();
      ingress.drain();
      loop.execute(() -> node.handOver(() -> {}));
      Thread.sleep(time);
    }
  }

  /** Hands over the lead, answers the calls that are open, and closes everything. */
  public void stop() throws InterruptedException {
    watch.markStopping();
    ingress.drain();
    var handedOver = new CountDownLatch(1);
    loop.execute(() -> node.handOver(handedOver::countDown));
    handedOver.await(HAND_OVER_MILLIS, MILLISECONDS);
    // A refused connection can safely be tried at another node, so the ports close first.
    httpPort.close().await();
    grpc.stopListening();
    Thread.sleep(NOTICE_MILLIS);
    ingress.close();
    for (long waited = 0; ingress.openCalls() > 0 && waited < LAST_CALLS_MILLIS; waited += 10) {
      Thread.sleep(10);
    }
    grpc.close();
    node.close();
    loop.close();
    doorThreads.shutdownGracefully(0, 0, SECONDS).await();
    folder.close();
  }

  private View begin() {
    node.restrict(fileCheck.restriction());
    network.setVersion(folder.version());
    node.start(watch::refresh, this::takeUpVersion);
    watch.start();
    if (settings.tokenKeys() != null) {
      reloadKeys();
    }
    if (tls != null) {
      reloadCertificates(tls);
    }
    return watch.view();
  }

  /** A replay of the log may pass through versions that the folder has left behind. */
  private synchronized void takeUpVersion(int version) {
    if (version > folder.version()) {
      folder.raiseVersion(version);
      network.setVersion(version);
      LOG.info("This node now follows version {} of the protocol", version);
    }
  }

  private void checkFile() {
    loop.schedule(StaleFileCheck.TICK_NANOS, this::checkFile);
    View view = watch.view();
    ReplicatedLog.Progress progress = view.status().progress();
    NodeList listed = file.sites().get(settings.self().site()).nodeList();
    int highest = node.highestMember();
    if (!progress.isBlank()) {
      Set<Integer> voters = progress.voters();
      network.reportJoined(
          Math.max(Collections.max(voters), listed.lastPlaceAmong(voters, highest)) + 1);
    }
    fileCheck.noteDispute(network::disputedPosition);
    fileCheck.tick(new SiteSize(listed.size(), highest + 1), network.reportedSize(), view.ready());
    node.restrict(fileCheck.restriction());
  }

  private void keep(RuntimeFile file) {
    loop.schedule(KEEP_RUNTIME_FILE_NANOS, () -> keep(file));
    file.keep();
  }

  private void reloadKeys() {
    loop.schedule(KEY_RELOAD_NANOS, () -> loop.offload(guard::reload, this::reloadKeys));
  }

  private void reloadCertificates(Tls tls) {
    network.closeRevoked();
    ClusterFile current = file;
    loop.schedule(
        KEY_RELOAD_NANOS,
        () -> loop.offload(() -> tls.reload(current), () -> reloadCertificates(tls)));
  }

  private View look() {
    Engine.Report report = node.report();
    NodeStatus status = report.status();
    network.noteFenced(report.fenced());
    var counters = new TreeMap<>(status.counters());
    counters.putAll(network.counters());
    List<String> alarms = new ArrayList<>(status.alarms());
    ClusterFile.Site site = file.sites().get(settings.self().site());
    Instant newestEntry = report.newestEntry();
    IncompatiblePeers incompatible = network.incompatiblePeers();
    alarms.addAll(incompatible.alarms());
    Predicate<Integer> runsAnotherRelease =
        number -> incompatible.contains(new NodeId(settings.self().site(), number));
    status
        .obstacle()
        .map(new ObstacleAlarms(file, site, newestEntry, started, runsAnotherRelease)::explain)
        .ifPresent(alarms::add);
    alarms.addAll(libraryAlarms);
    fileCheck.alarm(status.ready()).ifPresent(alarms::add);
    fileAlarm.ifPresent(alarms::add);
    guard.alarm().ifPresent(alarms::add);
    if (tls != null) {
      tls.alarm().ifPresent(alarms::add);
    }
    return new View(
        file,
        site.name(),
        settings.member().name(),
        settings.self().number(),
        Watch.stateAfter(report.stalledNanos()),
        report.leads(),
        status,
        report.parts(),
        report.runs(),
        report.unheard(),
        alarms,
        counters,
        newestEntry,
        report.lookupHorizonSeconds());
  }

  private void watchProcess(Host host) {
    Metrics metrics = ingress.metrics();
    metrics.watch("escrow_open_requests", "Calls that await their reply.", ingress::openCalls);
    metrics.watch(
        "escrow_disk_free_bytes", "Room left for the data folder.", host.disk()::freeBytes);
    metrics.watch(
        "escrow_heap_used_bytes",
        "Java heap in use, garbage included.",
        () -> (double) (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()));
    metrics.watch(
        "escrow_heap_limit_bytes",
        "The most that it may grow to.",
        Runtime.getRuntime()::maxMemory);
    metrics.watch(
        "process_start_time_seconds",
        "When this process started.",
        () -> ManagementFactory.getRuntimeMXBean().getStartTime() / 1e3);
    var system = DescriptorBudget.system();
    metrics.watch(
        "process_max_fds", "The most files that it may open.", system::getMaxFileDescriptorCount);
    metrics.watchTotal("process_cpu_seconds_total", () -> system.getProcessCpuTime() / 1e9);
    metrics.watch(
        "escrow_token_expiry_timestamp_seconds",
        "When the first token runs out, of those that were used here in the last day.",
        () -> guard.soonestExpiry().orElse(Instant.MAX).getEpochSecond());
    metrics.watchTotal("escrow_expired_token_refusals_total", guard::expiredRefusals);
    if (tls != null) {
      metrics.watch(
          "escrow_certificate_expiry_timestamp_seconds",
          "When this node's certificate runs out.",
          () -> tls.expiry().getEpochSecond());
    }
  }
}
