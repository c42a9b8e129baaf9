package dev.escrow.bench.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Starts {@code ./escrow node} with JVM flags that give each node its share of one machine. Flags
 * in {@code ESCROW_NODE_OPTS} win over them.
 */
final class Launcher {
  private static final long MIN_HEAP_MIB = 256;
  private static final long MAX_HEAP_MIB = 8192;

  private final Path script;
  private final String flags;
  private final List<String> security;

  /**
   * @param forLoad whether speed under load matters more than a quick and cheap start
   * @param security the options that tell a node whom to trust
   */
  Launcher(int nodes, boolean forLoad, List<String> security) {
    this.security = security;
    script = Path.of(System.getenv().getOrDefault("ESCROW_HOME", "."), "escrow").toAbsolutePath();
    var machine = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long heapMib =
        Math.clamp((machine.getTotalMemorySize() >> 20) / 2 / nodes, MIN_HEAP_MIB, MAX_HEAP_MIB);
    // Left alone, every JVM would size its pools of threads for the whole machine.
    int processors = Math.clamp(2L * machine.getAvailableProcessors() / nodes, 2, 8);
    // With fewer cores, the optimising compilers would take the time that the nodes need.
    boolean optimise = forLoad && 2 * machine.getAvailableProcessors() >= nodes;
    flags =
        String.join(
            " ",
            "-Xmx" + heapMib + "m -Xms128m -XX:ActiveProcessorCount=" + processors,
            optimise ? "" : "-XX:TieredStopAtLevel=1",
            System.getenv().getOrDefault("ESCROW_NODE_OPTS", ""));
  }

  ProcessBuilder node(Path config, String name, Path data) {
    var command =
        new ProcessBuilder(
            script.toString(), "node", "--config=" + config, "--name=" + name, "--data=" + data);
    command.command().addAll(security);
    command
        .environment()
        .putAll(Map.of("JAVA_HOME", System.getProperty("java.home"), "ESCROW_JAVA_OPTS", flags));
    return command;
  }
}
