package dev.escrow.server.machine;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.slf4j.LoggerFactory;

/**
 * Makes threads that no caller waits for give way to the others, on a machine with one processor.
 * Java's own priorities have no effect on Linux. See journal/one-core-machines.md.
 */
final class BackgroundPriority {
  /** Such a thread still gets a seventh of a core that the loop fills, which writing IDs needs. */
  private static final int NICENESS = 8;

  private static final int PRIO_PROCESS = 0;

  /** Only Linux takes this for one thread. Elsewhere it would lower the whole process. */
  private static final int CALLING_THREAD = 0;

  private BackgroundPriority() {}

  /** Wraps all that a thread will run. */
  static Runnable of(Runnable threadsWork) {
    return () -> {
      if (Runtime.getRuntime().availableProcessors() == 1
          && "Linux".equals(System.getProperty("os.name"))) {
        lowerThisThread();
      }
      threadsWork.run();
    };
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  static void lowerThisThread() {
    try {
      Linker linker = Linker.nativeLinker();
      MethodHandle setPriority =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("setpriority"),
              FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));
      setPriority.invokeExact(PRIO_PROCESS, CALLING_THREAD, NICENESS);
    } catch (Throwable failure) {
      LoggerFactory.getLogger(BackgroundPriority.class)
          .info("Background work keeps its usual priority", failure);
    }
  }
}
