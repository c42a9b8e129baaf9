package dev.escrow.workload.check;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import org.jspecify.annotations.Nullable;

/** One call to the service: what a client sent, where and when, and what it got back. */
public class Attempt {
  /** The node of an attempt that leaves the choice to the client library. */
  public static final int ANY_NODE = -1;

  static final long PENDING = Long.MAX_VALUE;

  final Request request;
  private final Call call;
  private final int site;
  private int node;
  private boolean waitedOnWan;
  private int steward;
  private boolean neededNoRights;

  @Nullable Attempt previous;
  long sentNanos;
  long endedNanos = PENDING;

  /** Null while pending, and after a timeout. */
  @Nullable Reply reply;

  /**
   * The account's acknowledged purchases when this was sent, and what its holds and refunds had
   * freed.
   */
  long boughtWhenSent;

  /** Whether its {@code unavailable} was put down to rights being fetched. */
  boolean fetching;

  /** Whether it ended undecided, in a race with another site: see {@link Races}. */
  boolean raced;

  public Attempt(Request request, Call call, int site, int node) {
    this.request = request;
    this.call = call;
    this.site = site;
    this.node = node;
    steward = site;
  }

  public final Call call() {
    return call;
  }

  public final int site() {
    return site;
  }

  /** The node's number in its site, or {@link #ANY_NODE} until one is picked. */
  public final int node() {
    return node;
  }

  /** The account's number in the workload, and its group, are the request's. */
  public final Request request() {
    return request;
  }

  /** Names the node that got the attempt. If that stays unknown, no node's fault excuses it. */
  public final void sentTo(int node) {
    this.node = node;
  }

  /**
   * Names the site that decides a purchase with an own ID. If that stays unknown, no other site's
   * being out of reach excuses it.
   */
  public final void stewardedBy(int steward) {
    this.steward = steward;
  }

  /**
   * For runners that can tell that a redemption never waited for another site's rights. No fault
   * then excuses it but those of its own site, the deciding site and the route between them.
   */
  public final void markNeededNoRights() {
    neededNoRights = true;
  }

  /** For runners that can tell, before they deliver the answer. No check reads it. */
  public final void markWaitedOnWan() {
    waitedOnWan = true;
  }

  public final boolean waitedOnWan() {
    return waitedOnWan;
  }

  public final @Nullable Reply reply() {
    return reply;
  }

  public final boolean isYes() {
    return reply instanceof Reply.Yes
        || reply instanceof Reply.Hold
        || reply instanceof Reply.Refund
        || (reply instanceof Reply.Freeze freeze && freeze.complete());
  }

  public final boolean isLookup() {
    return call.kind() == Call.Kind.LOOKUP || call.kind() == Call.Kind.LOOKUP_WITHDRAWAL;
  }

  public final boolean got(Code code) {
    return reply instanceof Reply.Problem problem && problem.code() == code;
  }

  public final boolean isRefusal() {
    return got(Code.INSUFFICIENT)
        || got(Code.CUT_OFF)
        || got(Code.ID_REUSED)
        || got(Code.CLOSED)
        || got(Code.FROZEN)
        || got(Code.CANCELLED);
  }

  /** Whether it ended in a yes or a refusal. */
  public final boolean isFinal() {
    return isYes() || isRefusal();
  }

  /** A yes that says that no earlier attempt had counted. */
  final boolean isFreshYes() {
    return reply instanceof Reply.Yes yes && !yes.replayed();
  }

  /** Whether it is a purchase or a redemption, as opposed to a read. */
  final boolean isWrite() {
    return call.units() > 0;
  }

  /** Whether, for all that its answer says, it may have changed the account. */
  final boolean mayCount() {
    return isWrite() && !isRefusal() && !got(Code.OVERLOADED);
  }

  /** Whether it is a lookup that found no charge. */
  final boolean foundNoCharge() {
    return isLookup() && got(Code.NOT_FOUND);
  }

  /**
   * Whether it was told {@code unavailable} or timed out, and a call sent after that has ruled out
   * its charge. A lookup's 404 does so for every earlier attempt. A refusal does so for those that
   * asked for the same units and, if the ID is the caller's own, asked at the same site. A cancel
   * covers every attempt that its site decides, whenever that was sent.
   */
  final boolean isRuledOut() {
    return isCancelled()
        || ((reply == null || got(Code.UNAVAILABLE))
            && request.earliest(later -> endedBefore(later) && later.rulesOut(this)) != null);
  }

  /** Whether the site that decides it has said that its ID is cancelled. */
  final boolean isCancelled() {
    return request.earliest(
            other ->
                other.reply instanceof Reply.Cancellation outcome
                    && outcome.cancelled()
                    && sharesDecider(other))
        != null;
  }

  private boolean rulesOut(Attempt earlier) {
    boolean refused = got(Code.INSUFFICIENT) || got(Code.CUT_OFF);
    return foundNoCharge()
        || (refused && call.units() == earlier.call.units() && sharesDecider(earlier));
  }

  /** The site that a redemption is decided by. */
  final int decidingSite() {
    return request.isMinted() ? request.mintedAt : site;
  }

  /** The same, but for a purchase with an own ID it is the account's steward. */
  final int answeringSite() {
    return (request.isPurchase() && !request.isMinted()) ? steward : decidingSite();
  }

  /** Whether it may have needed a third site. It may share the wait of another with its ID. */
  final boolean mayNeedOthers() {
    return !neededNoRights || hasSiblings();
  }

  /** Whether one site decides both attempts, and so must remember one when it gets the other. */
  final boolean sharesDecider(Attempt other) {
    return request.hasOneDecider() || site == other.site;
  }

  /** Whether any other attempt has been made with this ID. */
  final boolean hasSiblings() {
    return previous != null || !equals(request.latest);
  }

  final boolean endedBefore(Attempt other) {
    return endedNanos < other.sentNanos;
  }
}
