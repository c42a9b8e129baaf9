package dev.escrow.archive;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
  record Registrant(ArchiverName name, boolean everySite) {}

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

  /**
   * Registers with those feeds. Any other might be the only one to know that this archive is a
   * disk's snapshot, whose original has given out further alerts.
   */
  static void registerAll(List<? extends Feed> feeds, Archive archive, Registrant registrant) {
    Set<String> heard = new HashSet<>();
    for (Feed feed : feeds) {
      var acknowledger = new Acknowledger(feed, archive, registrant);
      acknowledger.register();
      if (acknowledger.isHeard) {
        heard.add(feed.name());
      }
    }
    boolean mayBeACopy =
        archive.call(
            tables ->
                tables.events().lastPosition() > 0
                    && !heard.containsAll(tables.coverage().copiedFeeds()));
    if (mayBeACopy) {
      skipAlertsNumbers(archive);
    }
  }

  /**
   * The original may have given out further numbers, and a poller asks for those after its last.
   */
  static void skipAlertsNumbers(Archive archive) {
    archive.change(tables -> tables.alerts().numberFrom(System.currentTimeMillis()));
    archive.commit();
  }

  /** The first acknowledgement, which ends an archiver whose token lacks the role. */
  void register() {
    Reply.Problem problem = acknowledge().orElse(null);
    if (problem != null && problem.code() == Code.FORBIDDEN) {
      throw new IllegalArgumentException(
          feed.name() + " refuses the archiver's token: " + problem.detail());
    }
    isHeard = problem == null;
  }

  @Override
  public Duration step() {
    Reply.Problem problem = acknowledge().orElse(null);
    if (problem != null && problem.code() != lastFailure) {
      LOG.warn(
          "Cannot acknowledge the events of {}, and will keep trying: {}",
          feed.name(),
          problem.detail());
    }
    lastFailure = problem == null ? null : problem.code();
    isHeard = lastFailure == null;
    return PAUSE;
  }

  private Optional<Reply.Problem> acknowledge() {
    Acknowledgement word;
    try (Tables committed = archive.snapshot()) {
      if (committed.coverage().isFenced(feed.name())) {
        return Optional.empty();
      }
      word = wordBy(committed);
    }
    Optional<Reply.Problem> problem = feed.acknowledge(word);
    if (problem.isEmpty()) {
      archive.change(tables -> tables.identity().beginRound(feed.name(), word.proof().round() + 1));
    } else if (problem.get().code() == Code.ID_REUSED) {
      skipAlertsNumbers(archive); // Once the name is new, nothing tells of the clone.
      registrant.name.giveUp(word.archiver());
    }
    return problem;
  }

  private Acknowledgement wordBy(Tables committed) {
    Coverage.Cursor cursor = committed.coverage().cursorOf(feed.name());
    return new Acknowledgement(
        registrant.name.current(),
        committed.identity().cluster(),
        feed.site(),
        cursor.seq(),
        registrant.everySite,
        committed.identity().proofFor(feed.name(), cursor.seqMillis()));
  }
}
