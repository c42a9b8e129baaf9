package dev.escrow.node;

import dev.escrow.core.View;
import dev.escrow.core.bytes.Encoder;

/**
 * What a leader has seen of the links that its log has yet to hold.
 *
 * <p>A site that takes the steward for cut off acknowledges minted purchases without it. So before
 * the steward calls a balance too small again it must catch up with that site, however briefly they
 * were apart. Where the views in the log would not show that, an entry says that it <em>was
 * away</em>.
 */
final class Sightings {
  private View proposed;
  private int seenNotUp;

  /** An earlier leader may have seen a cut that never reached the log, unless it says not. */
  private boolean away = true;

  Sightings(View logged) {
    proposed = logged;
  }

  View proposed() {
    return proposed;
  }

  void saw(View view) {
    seenNotUp |= view.notUp();
  }

  /** The others may have taken this site for cut off, even though it heard them. */
  void fellSilent() {
    away = true;
  }

  boolean needAnEntry(View view) {
    return away || !view.equals(proposed);
  }

  /** Returns whether the entry that carries this view must say that the site was away. */
  boolean propose(View view) {
    // A link may have failed and come back between two entries.
    boolean wasAway = away || (seenNotUp & ~proposed.notUp() & ~view.notUp()) != 0;
    proposed = view;
    seenNotUp = 0;
    away = false;
    return wasAway;
  }

  void brief(Encoder out, View view) {
    out.flag(away || ((seenNotUp | view.notUp()) & ~proposed.notUp()) != 0);
  }

  void takeBriefing(Briefing briefing) {
    away = briefing.in().flag();
  }
}
