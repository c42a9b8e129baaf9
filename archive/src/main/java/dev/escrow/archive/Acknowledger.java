package dev.escrow.archive;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells one site how much of its feed the archive has committed. It repeats that even if nothing is
 * new, since an operator may have released the archiver, or finalized an upgrade.
 */
final class Acknowledger implements Task {
  private static final Logger LOG = LoggerFactory.getLogger(Acknowledger.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** See {@link Acknowledgement}. */
  record Registrant(String name, boolean everySite) {}

  private final Feed feed;
  private final Archive archive;
  private final Registrant registrant;
  private @Nullable Code lastFailure;
  private volatile boolean isHeard;

  Acknowledger(Feed feed, Archive archive, Registrant registrant) {
    this.feed = feed;
    this.archive = archive;
    this.registrant = registrant;
  }

  /** Whether the site took the last acknowledgement, or needs no more. */
  boolean isHeard() {
    return isHeard;
  }

  /** The first acknowledgement, which ends an archiver whose token lacks the role. */
  void register() {
    Reply.Problem problem = acknowledge().orElse(null);
    if (problem != null && problem.code() == Code.FORBIDDEN) {
      throw new IllegalArgumentException(
          feed.site() + " refuses the archiver's token: " + problem.detail());
    }
  }

  @Override
  public Duration step() {
    Reply.Problem problem = acknowledge().orElse(null);
    if (problem != null && problem.code() != lastFailure) {
      LOG.warn(
          "Cannot acknowledge the events of {}, and will keep trying: {}",
          feed.site(),
          problem.detail());
    }
    lastFailure = problem == null ? null : problem.code();
    isHeard = lastFailure == null;
    return PAUSE;
  }

  private Optional<Reply.Problem> acknowledge() {
    Coverage.Cursor cursor;
    String cluster;
    try (Tables committed = archive.snapshot()) {
      cursor = committed.coverage().cursors().get(feed.site());
      cluster = committed.identity().cluster();
    }
    if (cursor != null && cursor.isFenced()) {
      return Optional.empty();
    }
    long seq = cursor == null ? 0 : cursor.seq();
    return feed.acknowledge(
        new Acknowledgement(registrant.name, cluster, feed.site(), seq, registrant.everySite));
  }
}
