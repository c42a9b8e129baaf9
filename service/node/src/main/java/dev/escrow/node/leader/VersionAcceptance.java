package dev.escrow.node.leader;

import dev.escrow.api.MintedId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.context.Upgrade;
import dev.escrow.ledger.hold.OldHolds;
import dev.escrow.ledger.model.Label;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.raft.model.ReplicatedLog;
import java.util.Optional;

/**
 * Chooses the version that a leader's entries name, and so when its site accepts a newer one: see
 * {@link Upgrade}. That takes an operator's order or another site's acceptance. Every member must
 * also have said in this term that it knows the version, since any other would halt at the entry. A
 * new site takes up its cluster's version without that word, since the other sites would refuse
 * such a member anyway.
 *
 * <p>Any versions in between are skipped, so that an upgrade has no step at which it could stop.
 */
public final class VersionAcceptance {
  /** How the alarm begins by which the operator's command knows that it must not finalize. */
  public static final String OLD_HOLDS =
      "the upgrade cannot be finalized while holds are open whose minted IDs are older than the retention period";

  private static final int TICKS_BETWEEN_SEARCHES = 200;

  private final ReplicatedLog log;
  private final Ledger ledger;
  private final Upgrade upgrade;
  private int version;
  private int proposedVersion;
  private OldHolds search;
  private int restedTicks;
  private Optional<Label.Texts> oldHold = Optional.empty();

  VersionAcceptance(ReplicatedLog log, Ledger ledger) {
    this.log = log;
    this.ledger = ledger;
    upgrade = ledger.site.upgrade;
    version = ledger.hasEntries() ? upgrade.accepted() : upgrade.firstVersion();
    proposedVersion = version;
    search = ledger.searchForOldHolds(this::isOldMintedId);
  }

  /** Tells whether the site has accepted that version, or will with its next entry. */
  public boolean tryToAccept(int wanted) {
    if (wanted > version && ledger.hasEntries() && allMembersKnow(wanted)) {
      version = wanted;
    }
    return wanted <= version;
  }

  public boolean hasHeardFromEveryMember() {
    return allMembersKnow(ProtocolVersion.FIRST);
  }

  private boolean allMembersKnow(int wanted) {
    return log.versionKnownToSite() >= wanted
        && log.summaries().stream()
            .map(ReplicaSummary::decode)
            .allMatch(summary -> summary.isPresent() && summary.get().newestVersion() >= wanted);
  }

  void tick() {
    if (ProtocolVersion.isKnown(upgrade.activeElsewhere())) {
      version = Math.max(version, upgrade.activeElsewhere());
    }
    tryToAccept(upgrade.target());
    if (upgrade.target() > ProtocolVersion.FIRST) {
      oldHold = Optional.empty();
    } else if (search.step()) {
      oldHold = search.found();
      if (++restedTicks % TICKS_BETWEEN_SEARCHES == 0) {
        search = ledger.searchForOldHolds(this::isOldMintedId);
      }
    }
  }

  private boolean isOldMintedId(String id) {
    MintedId minted = MintedId.parse(id);
    long retentionMillis = 1000 * ledger.site.wallClock.retentionSeconds();
    return minted != null && minted.millis() < ledger.wallMillis() - retentionMillis;
  }

  boolean needsAnEntry() {
    return version > proposedVersion;
  }

  /** The version for the next entry. */
  int propose() {
    proposedVersion = version;
    return version;
  }

  public Optional<String> alarm() {
    return upgrade.target() > version && !allMembersKnow(upgrade.target())
        ? Optional.of(
            "the upgrade to version %d of the protocol is final, but waits for nodes of this site that are down or run an older release; to list them, run: escrow upgrade"
                .formatted(upgrade.target()))
        : oldHold.map(
            hold ->
                "%s, since their captures would be expired; close them, beginning with %s of account %s"
                    .formatted(OLD_HOLDS, hold.id(), hold.account()));
  }
}
