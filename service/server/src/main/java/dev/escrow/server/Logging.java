package dev.escrow.server;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/**
 * Sends the log to standard error through a bounded queue, which drops lines when it is full. A
 * stalled log collector blocks whoever writes to it, and that must never be a node's loop.
 *
 * <p>Logback finds this class as a service.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  /** The system property that sets the least level that is logged. */
  public static final String LEVEL_PROPERTY = "escrow.logLevel";

  private static final String PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %level %logger{0} - %msg%n";
  private static final int QUEUED_LINES = 4_096;
  private static final int FLUSH_MILLIS = 1_000;

  private static final Thread FLUSH_AT_EXIT = new Thread(Logging::close);
  private static final ScopedValue<Boolean> SILENCED = ScopedValue.newInstance();

  @Override
  public ExecutionStatus configure(LoggerContext logs) {
    var encoder = new PatternLayoutEncoder();
    encoder.setContext(logs);
    encoder.setPattern(PATTERN);
    encoder.start();

    var console = new ConsoleAppender<ILoggingEvent>();
    console.setContext(logs);
    console.setTarget("System.err");
    console.setEncoder(encoder);
    console.start();

    var queue = new DroppingQueue(root(logs));
    queue.setContext(logs);
    queue.setQueueSize(QUEUED_LINES);
    queue.setNeverBlock(true);
    queue.setDiscardingThreshold(0);
    queue.setMaxFlushTime(FLUSH_MILLIS);
    queue.addAppender(console);
    queue.start();

    Level level = Level.toLevel(System.getProperty(LEVEL_PROPERTY), Level.INFO);
    root(logs).setLevel(level);
    root(logs).addAppender(queue);
    // These warn of what is routine: each election, and a container that has no MAC address.
    for (String noisy :
        List.of(
            "io.microraft",
            "io.netty.util.internal.MacAddressUtil",
            "io.grpc.netty.shaded.io.netty.util.internal.MacAddressUtil")) {
      logs.getLogger(noisy).setLevel(level.isGreaterOrEqual(Level.ERROR) ? level : Level.ERROR);
    }
    // gRPC logs through java.util.logging, whose own handler writes to the console directly.
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    Runtime.getRuntime().addShutdownHook(FLUSH_AT_EXIT);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Runs the task, and discards whatever it logs on this thread. */
  public static void silently(Runnable task) {
    ScopedValue.where(SILENCED, true).run(task);
  }

  /** For a process that still logs while it shuts down, and then calls {@link #close} itself. */
  public static void keepOpenAtExit() {
    var _ = context();
    Runtime.getRuntime().removeShutdownHook(FLUSH_AT_EXIT);
  }

  /** Writes out the lines that are queued, and gives up on them after a second. */
  public static synchronized void close() {
    context().stop();
  }

  private static LoggerContext context() {
    return (LoggerContext) LoggerFactory.getILoggerFactory();
  }

  private static Logger root(LoggerContext logs) {
    return logs.getLogger(Logger.ROOT_LOGGER_NAME);
  }

  /** Says how many lines it has dropped, once there is room again. */
  private static final class DroppingQueue extends AsyncAppender {
    private final AtomicLong dropped = new AtomicLong();
    private final Logger reporter;

    DroppingQueue(Logger reporter) {
      this.reporter = reporter;
    }

    @Override
    protected void append(ILoggingEvent line) {
      if (SILENCED.isBound()) {
        return;
      }
      if (getRemainingCapacity() < 2) {
        dropped.incrementAndGet();
        return;
      }
      long count = dropped.getAndSet(0);
      if (count > 0) {
        String notice = "Dropped " + count + " lines, because the log was not being read";
        super.append(new LoggingEvent(Logger.FQCN, reporter, Level.WARN, notice, null, null));
      }
      super.append(line);
    }
  }
}
