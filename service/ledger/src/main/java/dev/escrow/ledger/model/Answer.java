package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.purchase.Suspensions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the ledger tells a caller. */
public sealed interface Answer {
  /**
   * @param hold where the hold stands, if the request made one or was about one
   */
  record Yes(long units, int site, boolean replayed, @Nullable HoldStatus hold) implements Answer {
    public Yes(long units, int site, boolean replayed) {
      this(units, site, replayed, null);
    }

    public Yes withReplayed(boolean wasReplayed) {
      return new Yes(units, site, wasReplayed, hold);
    }
  }

  /** Everything short of a yes. */
  enum No implements Answer {
    INSUFFICIENT,
    CUT_OFF,
    ID_REUSED,
    EXPIRED,
    MINTED_IN_THE_FUTURE,
    ACCOUNT_FULL,
    NOT_CHARGED,
    OVERLOADED,
    /** The site has no disk space for the request, and has not acted on it. */
    DISKS_FULL,
    /** The ID was minted for a site that is fenced, so its fate will never be known. */
    MINTED_FOR_FENCED,
    /** Only a site that is cut off can be fenced. */
    NOT_CUT_OFF,
    /** The other side of the cut could fence this one in turn. */
    NO_MAJORITY,
    NOT_WRITTEN_OFF,
    /** A lost steward may have credited this ID: see {@link Suspensions}. */
    SUSPENDED,
    /** An operator has ruled that this ID is not to be credited, for the same reason. */
    BLOCKED,
    NOT_SUSPENDED,
    /**
     * The request changed nothing, because a call whose answer it would make untrue overtook it on
     * its way to the log. The leader enters it again if its caller is still waiting.
     */
    STALE,
    /** Nothing is known yet, and the caller should ask again. */
    UNDECIDED,
    NO_SUCH_HOLD,
    /** A capture is for more units than its hold has. */
    EXCEEDS_HOLD,
    // The hold was closed in this way, and cannot be changed.
    HOLD_CAPTURED,
    HOLD_RELEASED,
    HOLD_TIMED_OUT,
    /** The site or the account is at its limit of holds, and the request has not been acted on. */
    TOO_MANY_HOLDS,
    /** The site that a call about a hold names is fenced. */
    HOLD_AT_FENCED,
    FROZEN,
    /** A refund is for more units than its ID was charged. */
    EXCEEDS_CHARGE,
    /** No member can refund the charge, since its payer is fenced or it is too old. */
    NOT_REFUNDABLE,
    /**
     * This site knows of no charge that covers the refund, so its leader forwards it to the
     * steward.
     */
    FOR_THE_STEWARD,
    NO_SUCH_PURCHASE,
    /** The deciding site has a tombstone for the ID. */
    CANCELLED,
    /** This site takes no new request. Another site may. */
    RETIRING,
    MINTED_FOR_RETIRING,
    /** A member is out of reach, or the last change of the configuration is still under way. */
    UNSETTLED,
    /** The target of a move is not another member that stays. */
    CANNOT_STEWARD,
    /** This steward has suspended accounts or blocked IDs, which no other site would know of. */
    GUARDS_PURCHASES,
    /** No other member would be left to serve. */
    LAST_SITE,
    /** The site's retirement has yet to reach the stage at which it may leave. */
    NOT_CLOSED,
    /** An archiver has acknowledged an event that this site has not had. */
    BEYOND_THE_FEED,
    TOO_MANY_ARCHIVERS,
    NO_SUCH_ARCHIVER,
    /** Another copy of the archive has acknowledged events under the same name. */
    ARCHIVER_CLONED,
    /** From version 13: the leader has no room for another call that needs this steward. */
    STEWARD_BUSY;

    static final No[] ALL = values();
  }

  /**
   * What was bought and is not held has been redeemed. Unless the balance {@link #hasTotals},
   * {@code purchased} is only what this site has heard of, and a site's rights may be {@link
   * #UNKNOWN}.
   *
   * @param unchecked at most how many of the redeemed units may yet come back as duplicates
   * @param reserved how many of the held units are in open holds
   * @param refunded how many of the purchased units were added by refunds
   * @param withdrawn how many of the redeemed units were taken by withdrawals
   */
  record Balance(
      long purchased,
      List<Long> heldBySite,
      boolean complete,
      long unchecked,
      long reserved,
      long refunded,
      long withdrawn)
      implements Answer {
    public static final long UNKNOWN = -1;

    public Balance(long purchased, List<Long> heldBySite, boolean complete) {
      this(purchased, heldBySite, complete, 0);
    }

    public Balance(long purchased, List<Long> heldBySite, boolean complete, long unchecked) {
      this(purchased, heldBySite, complete, unchecked, 0, 0, 0);
    }

    /** Whether every site has replied, even if some of their IDs have yet to be compared. */
    public boolean hasTotals() {
      return complete || unchecked > 0;
    }
  }

  /** The rights at one site, and how many of those are in open holds. */
  record Held(long units, long reserved, boolean frozen) implements Answer {}

  /**
   * @param totalUnits the highest total of the ID's refunds that is known
   * @param complete whether every member has applied the refund
   */
  record Refunded(long totalUnits, boolean complete, boolean replayed) implements Answer {}

  /**
   * The sites that have applied a freeze or its end, a bit each, and whether those are all members.
   */
  record Applied(int sites, boolean complete) implements Answer {}

  /**
   * The answer to a {@link Request.Cancel}.
   *
   * @param chargedUnits the units of the yes that stands, or 0 if the ID is cancelled
   * @param site the site that charged the ID, or that has cancelled it
   */
  record Cancellation(long chargedUnits, int site) implements Answer {}

  /** The answer to a second attempt at a request that has been charged or cancelled. */
  static Answer replay(Charge charge, long units) {
    if (charge.isTombstone()) {
      return No.CANCELLED;
    }
    return charge.units() == units ? new Yes(units, charge.site(), true) : No.ID_REUSED;
  }

  default void encode(Encoder out) {
    switch (this) {
      case Yes yes -> {
        out.tag(yes.hold == null ? 0 : 4).count(yes.units).count(yes.site).flag(yes.replayed);
        if (yes.hold != null) {
          yes.hold.encode(out);
        }
      }
      case No no -> out.tag(1).count(no.ordinal());
      case Balance b ->
          out.tag(2)
              .count(b.purchased)
              .all(b.heldBySite, out::signed)
              .flag(b.complete)
              .count(b.unchecked)
              .count(b.reserved)
              .count(b.refunded)
              .count(b.withdrawn);
      case Held held -> out.tag(3).count(held.units).count(held.reserved).flag(held.frozen);
      case Refunded r -> out.tag(5).count(r.totalUnits).flag(r.complete).flag(r.replayed);
      case Cancellation c -> out.tag(7).count(c.chargedUnits).count(c.site);
      case Applied a -> out.tag(6).count(a.sites).flag(a.complete);
    }
  }

  static Answer decode(Decoder in) {
    return switch (in.tag()) {
      case 0 -> new Yes(in.count(), in.below(Topology.MAX_SITES), in.flag());
      case 1 -> in.oneOf(No.ALL);
      case 2 ->
          new Balance(
              in.count(),
              in.all(in::signed),
              in.flag(),
              in.count(),
              in.count(),
              in.count(),
              in.count());
      case 3 -> new Held(in.count(), in.count(), in.flag());
      case 4 -> new Yes(in.count(), in.below(Topology.MAX_SITES), in.flag(), HoldStatus.decode(in));
      case 5 -> new Refunded(in.count(), in.flag(), in.flag());
      case 6 -> new Applied(in.below(1 << Topology.MAX_SITES), in.flag());
      case 7 -> new Cancellation(in.count(), in.below(Topology.MAX_SITES));
      default -> throw new MalformedException("unknown kind of answer");
    };
  }
}
