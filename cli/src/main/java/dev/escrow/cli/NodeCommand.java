package dev.escrow.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.escrow.api.Call;
import dev.escrow.host.Host;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.model.Digest;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.local.Rehearsal;
import dev.escrow.node.Node;
import dev.escrow.node.config.Ownership;
import dev.escrow.raft.RaftLog;
import dev.escrow.server.Logging;
import dev.escrow.server.RealEngine;
import dev.escrow.server.Server;
import dev.escrow.server.Settings;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.Editions;
import dev.escrow.server.config.ListenAddresses;
import dev.escrow.server.config.Release;
import dev.escrow.server.machine.ClassInitializer;
import dev.escrow.server.machine.DataFolder;
import dev.escrow.server.machine.HeapPrefault;
import dev.escrow.server.machine.RuntimeFile;
import dev.escrow.store.Sizing;
import dev.escrow.store.Store;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "Run one production node. SIGTERM hands over the lead and drains calls first.",
    footer = {
      "",
      "Example, with the files of escrow init:",
      "  ./escrow node --config prod/cluster.json --name iad-0 --data /var/lib/escrow \\",
      "      --tls prod/tls --token-keys prod/token-keys.json"
    })
@SuppressWarnings("NullAway.Init") // picocli fills in the required options.
final class NodeCommand implements Callable<Void> {
  private static final long LAST_WORDS_SECONDS = 5;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "Cluster file. Changes to its lists of nodes take effect within a second.")
  Path config;

  @Option(names = "--name", required = true, paramLabel = "NAME", description = "A node in it.")
  String name;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "This node's own folder, made if need be.")
  Path data;

  @Option(
      names = "--runtime",
      paramLabel = "DIR",
      description =
          "A folder in memory, such as a tmpfs, which no image of a disk holds. A small file there"
              + " tells a restart of the node from one of its machine (default: /dev/shm).")
  Path runtime = Path.of("/dev/shm");

  @Option(
      names = "--listen",
      paramLabel = "HOST|PEER,HTTP,GRPC",
      description =
          "Where to listen, if not on this node's addresses in the cluster file, as behind a NAT."
              + " Give a host such as 0.0.0.0 to keep the file's ports, or HOST:PORT three times.")
  @Nullable String listen;

  // Encrypts all traffic, and proves which node each peer is. That gain is not a measured one; it
  // cost a leader 8.6 microseconds a call against 8.1. It is off because it needs the files that
  // init makes. Turn it on for any node that listens beyond loopback. See journal/security.md.
  @Option(
      names = "--tls",
      paramLabel = "DIR",
      description = "Holds ca.pem, nodes.pem, NAME.pem and NAME.key, for callers and peers alike.")
  @Nullable Path tls;

  // Keeps each caller to the role and accounts of its token. That gain is not a measured one; a
  // check costs 5 microseconds, or 1 for a connection's last token. It is off because it needs the
  // keys that init makes. Turn it on for any node that listens beyond loopback. See
  // journal/security.md.
  @Option(
      names = "--token-keys",
      paramLabel = "FILE",
      description = "The keys that callers' tokens are checked with. Read again every second.")
  @Nullable Path tokenKeys;

  // Lets a trial span machines without keys, and saves what TLS costs: 0.5 of 8.6 microseconds a
  // call. It is off because anyone in reach could then spend and forge units. Turn it on only for
  // test data on a closed network. See journal/security.md.
  @Option(
      names = "--insecure",
      description =
          "Listen beyond loopback even without --tls and --token-keys, so that anyone who can"
              + " reach this node can spend and forge units.")
  boolean insecure;

  @Option(
      names = "--found",
      description =
          "Found this node's site if none of its nodes has any data, which otherwise takes escrow"
              + " confirm-nodes. It is for a first start. Never put it in a machine's start-up"
              + " scripts, where an image would found a second site.")
  boolean found;

  @Option(
      names = "--id-rate",
      paramLabel = "N",
      description =
          "The new IDs a second that this site must sustain (see escrow size). The node warns at its start if its machine is too small for that.")
  double idRate = 1;

  @Option(
      names = "--drain",
      paramLabel = "SECONDS",
      description =
          "How long to go on serving after SIGTERM while /readyz says 503. It must exceed the time that your load balancer takes to notice (default: 7).")
  long drainSeconds = 7;

  @Override
  public Void call() throws InterruptedException {
    Logging.keepOpenAtExit();
    try {
      return run();
    } catch (RuntimeException failure) {
      // The failure is printed next. A blocked console must not keep a half-started node alive.
      CompletableFuture.delayedExecutor(LAST_WORDS_SECONDS, SECONDS)
          .execute(() -> Runtime.getRuntime().halt(ExitCode.SOFTWARE));
      Logging.close();
      throw failure;
    }
  }

  private Void run() throws InterruptedException {
    // The node keeps its peers' addresses itself, and looks a name up again when it doubts one.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.stale.ttl", "60");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    // Netty keeps the node's key in a store in memory, where stretching its password only takes
    // time.
    Security.setProperty("keystore.pkcs12.keyPbeIterationCount", "1");
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> halt(failure));

    ClusterFile file = ClusterFile.read(config);
    RuntimeFile.checkIsInMemory(runtime);
    boolean cached = hasStartupCache();
    boolean isNew = DataFolder.isNew(data);
    initializeClasses();
    // A restart is urgent, and replaying the log warms the ledger's code anyway.
    if (!cached || isNew) {
      rehearse(file.cluster().parts());
    }
    var server =
        new Server(
            new Settings(
                file, file.find(name), listening(file), data, runtime, tls, tokenKeys, insecure),
            host -> newEngine(file, host),
            NodeCommand::halt);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(server)));
    HeapPrefault.start();
    LoggerFactory.getLogger(Server.class).info("Started {} on escrow {}", name, Release.VERSION);
    if (cached) {
      int siteNodes = file.cluster().members().get(file.find(name).site()).size();
      BackgroundWarmUp.start(server, siteNodes, file.cluster().parts(), isNew);
    } else {
      LoggerFactory.getLogger(Server.class)
          .info("This node has no start-up cache, so it starts slowly; run: escrow train");
    }
    reportCapacity(file, file.find(name).site());
    Editions.warnOfRisks(file);
    var editions = new Editions(config, file, file.find(name), server::checkUsable);
    while (true) {
      Thread.sleep(Duration.ofSeconds(1));
      editions.next().ifPresent(server::reconfigure);
      server.setFileAlarm(editions.alarm());
    }
  }

  private ClusterFile.Member listening(ClusterFile file) {
    ClusterFile.Member advertised = file.member(file.find(name));
    return listen == null ? advertised : ListenAddresses.parse(listen, advertised);
  }

  private RealEngine newEngine(ClusterFile file, Host host) {
    var node = new RealEngine(file.cluster(), host, Node.Settings.DEFAULT, NodeCommand::halt);
    if (found) {
      node.allowFounding();
    }
    return node;
  }

  private void reportCapacity(ClusterFile file, int site) {
    int slices = Ownership.sliceCount(file.cluster().members().get(site).size());
    long keptSeconds = IdKind.MINTED.keptSeconds(file.topology().retentionSeconds());
    long filterBytes = Store.Settings.DEFAULTS.filterBytes();
    long diskBytes = data.toFile().getTotalSpace();
    long byMemory =
        Sizing.highestRate(keptSeconds, sizing -> sizing.fitsMemory(filterBytes, slices));
    long byDisk = Sizing.highestRate(keptSeconds, sizing -> sizing.diskBytes() <= diskBytes);
    var log = LoggerFactory.getLogger(Server.class);
    log.info(
        "This node's memory sustains {} new request IDs a second, and its disk {}",
        byMemory,
        byDisk);
    if (Math.min(byMemory, byDisk) < idRate) {
      log.warn("This machine is too small for {} IDs a second; see escrow size", (long) idRate);
    }
  }

  /** The JVM runs on without a cache that it cannot use, and then shares no classes at all. */
  private static boolean hasStartupCache() {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return !jvm.getVMOption("AOTCache").getValue().isEmpty()
        && System.getProperty("java.vm.info", "").contains("sharing");
  }

  static void initializeClasses() {
    ClassInitializer.initializeJarsOf(
        Call.class, Ledger.class, RaftLog.class, Store.class, Node.class);
  }

  /** The rehearsal's log is discarded, since its imaginary elections would mislead a reader. */
  private static void rehearse(int parts) {
    Logging.silently(() -> Rehearsal.run(parts));
  }

  private void stop(Server server) {
    try {
      server.drain(Duration.ofSeconds(drainSeconds));
      server.stop();
      Logging.close();
      Runtime.getRuntime().halt(ExitCode.OK); // The JVM would report the signal as a failure.
    } catch (InterruptedException e) {
      halt(e);
    }
  }

  /** Nothing more may run on state that could be half changed, not even a graceful stop. */
  static void halt(Throwable failure) {
    try {
      var log = LoggerFactory.getLogger(Server.class);
      if (failure instanceof ProtocolVersion.UnknownException
          || failure instanceof Digest.MismatchException) {
        log.error("Halting: {}", failure.getMessage());
      } else {
        log.error(
            "Halting. Restart this node; unless its disk failed, report this as a bug.", failure);
      }
      Logging.close();
    } finally {
      Runtime.getRuntime().halt(ExitCode.SOFTWARE);
    }
  }
}
