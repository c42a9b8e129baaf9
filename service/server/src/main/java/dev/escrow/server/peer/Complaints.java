package dev.escrow.server.peer;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.io.IOException;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts connections that were refused for cause, and logs one a minute: they come ten a second.
 */
final class Complaints {
  private static final Logger LOG = LoggerFactory.getLogger(PeerNetwork.class);

  private long count;
  private long quietUntilNanos = System.nanoTime();

  long count() {
    return count;
  }

  /** Resets and timeouts are passed over: they are what a cut or a restart looks like. */
  void about(String connection, Throwable failure) {
    Throwable cause =
        failure instanceof DecoderException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    boolean refusal = cause instanceof SSLException || !(cause instanceof IOException);
    if (refusal && !(cause instanceof SslHandshakeTimeoutException)) {
      about(connection, String.valueOf(cause.getMessage()));
    }
  }

  void about(String connection, String reason) {
    count++;
    if (System.nanoTime() - quietUntilNanos >= 0) {
      quietUntilNanos = System.nanoTime() + MINUTES.toNanos(1);
      LOG.warn(
          "Closed a connection {}: {}. Compare the two ends' releases, cluster files and certificates.",
          connection,
          reason);
    }
  }
}
