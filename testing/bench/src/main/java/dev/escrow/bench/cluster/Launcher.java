package dev.escrow.bench.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Starts {@code ./escrow node} with JVM flags that give each node its share of one machine. Flags
 * in {@code ESCROW_NODE_OPTS} win over them.
 */
final class Launcher {
  /** The checkout or the unpacked package that this process runs from. */
  static final Path HOME =
      Path.of(System.getenv().getOrDefault("ESCROW_HOME", ".")).toAbsolutePath();

  private static final long MIN_HEAP_MIB = 256;
  private static final long MAX_HEAP_MIB = 8192;
  private static final long MAX_TOUCHED_MIB = 2048;

  /** Left alone, it shrinks to a few MiB on a crowded machine, to keep its pauses short. */
  private static final String ROOMY_NURSERY = "-XX:NewSize=160m";

  private static final boolean LINUX = System.getProperty("os.name").equals("Linux");

  private final String flags;
  private final String firstFlags;
  private final List<String> security;

  /**
   * @param forLoad whether speed under load matters more than a quick and cheap start
   * @param security the options that tell a node whom to trust
   */
  Launcher(int nodes, boolean forLoad, List<String> security) {
    this.security = security;
    var machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    int cores = machine.getAvailableProcessors();
    long heapMib =
        Math.clamp((machine.getTotalMemorySize() >> 20) / 2 / nodes, MIN_HEAP_MIB, MAX_HEAP_MIB);
    // Left alone, every JVM would size its pools of threads for the whole machine.
    int processors = Math.min(cores, Math.clamp(2L * cores / nodes, 2, 8));
    // With fewer cores, the optimising compilers would take the time that the nodes need.
    boolean optimise = forLoad && 2 * cores >= nodes;
    boolean crowded = forLoad && nodes > cores;
    flags =
        "-Xmx%dm -Xms%dm -XX:ActiveProcessorCount=%d %s %s"
            .formatted(
                heapMib,
                crowded ? MIN_HEAP_MIB : MIN_HEAP_MIB / 2,
                processors,
                optimise ? "" : "-XX:TieredStopAtLevel=1",
                crowded ? ROOMY_NURSERY : "");
    long touchedMib = optimise ? Math.min(heapMib, MAX_TOUCHED_MIB) : MIN_HEAP_MIB;
    firstFlags = forLoad && LINUX ? touching(touchedMib) : "";
  }

  /** A heap that grows under load is collected often, and each new page is a fault in a pause. */
  private static String touching(long heapMib) {
    return "-Xms"
        + heapMib
        + "m -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -Xlog:pagesize=off";
  }

  /** Only a node's {@code first} life touches its heap, which under load would stall the others. */
  ProcessBuilder node(Path home, Path config, String name, Path data, Path runtime, boolean first) {
    var command = new ProcessBuilder();
    Path packaged = home.resolve("bin/escrow");
    command.command().add((Files.exists(packaged) ? packaged : home.resolve("escrow")).toString());
    command
        .command()
        .addAll(
            List.of(
                "node",
                "--found",
                "--drain=0",
                "--config=" + config,
                "--name=" + name,
                "--data=" + data,
                "--runtime=" + runtime));
    command.command().addAll(security);
    String options =
        String.join(
            " ",
            flags,
            first ? firstFlags : "",
            System.getenv().getOrDefault("ESCROW_NODE_OPTS", ""));
    command
        .environment()
        .putAll(Map.of("JAVA_HOME", System.getProperty("java.home"), "ESCROW_JAVA_OPTS", options));
    return command;
  }
}
