package dev.escrow.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.escrow.local.WarmUp;
import dev.escrow.server.Logging;
import dev.escrow.server.Server;
import dev.escrow.server.machine.SpareTime;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link WarmUp} once in a node's life, in time that the machine has to spare, and only
 * until real load begins. That load warms the node too, and its callers would wait for the rest.
 */
final class BackgroundWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);

  /** A few times what the warm-up keeps on the heap. */
  private static final long LEAST_FREE_HEAP_BYTES = 512 << 20;

  private static final String OPTIMISING_TIER = "4";

  /**
   * A restarted node's compilers are busy with the code that it really runs, its site has retries
   * and backlogs to work off, and more restarts often follow. See
   * journal/bug-restarts-burn-the-machine.md.
   */
  private static final Duration AFTER_A_RESTART = Duration.ofMinutes(5);

  private BackgroundWarmUp() {}

  static void start(Server server, int siteNodes, int parts, boolean isNew) {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (jvm.getVMOption("TieredStopAtLevel").getValue().equals(OPTIMISING_TIER)
        && Runtime.getRuntime().maxMemory() > LEAST_FREE_HEAP_BYTES) {
      Thread.ofPlatform()
          .name("warm-up")
          .daemon()
          .start(() -> run(server, siteNodes, parts, isNew));
    }
  }

  private static void run(Server server, int siteNodes, int parts, boolean isNew) {
    long startNanos = System.nanoTime();
    var spareTime =
        new SpareTime(
            () -> hasHeapToSpare() ? server.spareShare() : 0,
            server::appliedCalls,
            server::isReady);
    try {
      if (!isNew) {
        LOG.info(
            "This node has restarted, so its warm-up waits for {} s", AFTER_A_RESTART.toSeconds());
        spareTime.sitOut(AFTER_A_RESTART);
      }
      // Its imaginary elections would mislead a reader of the log.
      Logging.silently(() -> WarmUp.run(siteNodes, parts, spareTime::await, _ -> {}));
      long seconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
      LOG.info("Warmed up for every role, {} s after the start", seconds);
    } catch (SpareTime.LoadedException _) {
      LOG.info("Real load has begun, so the warm-up has ended");
    } catch (RuntimeException failure) {
      LOG.info("The warm-up ended early", failure);
    }
  }

  private static boolean hasHeapToSpare() {
    Runtime heap = Runtime.getRuntime();
    return heap.maxMemory() - heap.totalMemory() + heap.freeMemory() >= LEAST_FREE_HEAP_BYTES;
  }
}
