package dev.escrow.ledger.billing;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.FrozenAccounts;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.StandingFreezesState;
import dev.escrow.ledger.state.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Walks this site's freezes, and names them to the sites that have joined since their calls.
 *
 * <p>A new site charges nothing before it has one member's whole list, and one is enough. A reply's
 * header names the sites that its sender knows of. So a call that was complete without the new site
 * was applied by every member before that member began its list, and any other call is complete
 * only once the new site has applied it too.
 *
 * <p>A site's first walk under version 13 is for every site that has ever joined, since earlier
 * versions told them nothing. It also shows each freeze in the feed, which version 11 did not.
 * Version 14 shows them once more, for the accounts that had no names then.
 */
public final class StandingFreezes {
  private static final int ROWS_PER_LAP = 2_000;

  private final LedgerContext site;
  private final Table table;
  private final Predicate<Key> isFrozen;
  private final Consumer<Key> show;

  /** Whether a member's whole list has come. */
  private boolean isTold;

  /** When it came, if version 14 was active by then, and otherwise 0. */
  private long toldMillis;

  /** Whether this site's join was still open under version 13. An earlier one serves meanwhile. */
  private boolean isNew;

  private boolean hasBegun;
  private boolean hasBegunUnderFourth;

  // The walk that is under way: whether it is for the feed, its sites, and its next row.
  private boolean shows;
  private int listeners;
  private int position;

  StandingFreezes(LedgerContext site, Table table, Predicate<Key> isFrozen, Consumer<Key> show) {
    this.site = site;
    this.table = table;
    this.isFrozen = isFrozen;
    this.show = show;
  }

  /** Whether this site may charge the accounts that are not frozen here. */
  public boolean areKnown() {
    // A new site hears of its cluster's version before its own log takes that up.
    return hasWholeList()
        || !(isNew || (site.upgrade.target() >= ProtocolVersion.THIRD && isJoining()));
  }

  private boolean isJoining() {
    return site.self >= site.topology.founders() && !site.reconfiguration.hasCompletedAny();
  }

  /** The oldest member has nobody to wait for. */
  private boolean hasWholeList() {
    return site.self < site.topology.founders()
        || isTold
        || Integer.numberOfTrailingZeros(site.topology.roster().members()) == site.self;
  }

  /** Comes before the entry's frames, which may complete the join ahead of a long list's end. */
  public void beginEntry() {
    isNew |= site.upgrade.accepted() >= ProtocolVersion.THIRD && isJoining();
  }

  void onWholeList() {
    if (!isTold && site.upgrade.active() >= ProtocolVersion.FOURTH) {
      toldMillis = site.nowMillis;
    }
    isTold = true;
  }

  /** The list stands for all earlier calls, so any of them may have been as late as this. */
  long toldMillis() {
    return toldMillis;
  }

  /** The list's start shares the first record that a new site is sent. */
  void onReconfigured(Topology before) {
    int newcomers = site.others() & ~before.roster().members();
    if (hasBegun && newcomers != 0) {
      listeners |= newcomers;
      position = 0;
      walk();
    }
  }

  void advance() {
    boolean isFourth = site.upgrade.active() >= ProtocolVersion.FOURTH;
    boolean isDue =
        isFourth
            ? !hasBegunUnderFourth
            : !hasBegun && site.upgrade.active() >= ProtocolVersion.THIRD;
    if (isDue && hasWholeList()) {
      listeners |= hasBegun ? 0 : site.others() & -(1 << site.topology.founders());
      hasBegun = true;
      hasBegunUnderFourth = isFourth;
      shows = true;
      position = 0;
      walk();
    } else if (isWalking() && site.congestion.lapIsOver()) {
      walk();
    }
  }

  boolean isWalking() {
    return shows || listeners != 0;
  }

  private void walk() {
    List<Key> frozen = new ArrayList<>();
    for (int end = Math.min(table.size(), position + ROWS_PER_LAP); position < end; position++) {
      if (isFrozen.test(table.key(position))) {
        frozen.add(table.key(position));
      }
    }
    if (shows) {
      frozen.forEach(show);
    }
    boolean isLast = position == table.size();
    site.sendToAll(listeners & site.others(), new FrozenAccounts(frozen, isLast));
    if (isLast) {
      shows = false;
      listeners = 0;
    }
  }

  StandingFreezesState save() {
    return StandingFreezesState.newBuilder()
        .setIsTold(isTold)
        .setToldMillis(toldMillis)
        .setIsNew(isNew)
        .setHasBegun(hasBegun)
        .setHasBegunUnderFourth(hasBegunUnderFourth)
        .setShows(shows)
        .setListeners(listeners)
        .setPosition(position)
        .build();
  }

  void load(StandingFreezesState saved) {
    isTold = saved.getIsTold();
    toldMillis = saved.getToldMillis();
    isNew = saved.getIsNew();
    hasBegun = saved.getHasBegun();
    hasBegunUnderFourth = saved.getHasBegunUnderFourth();
    shows = saved.getShows();
    listeners = saved.getListeners();
    position = saved.getPosition();
  }
}
