package dev.escrow.node.request;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.HoldState;
import dev.escrow.api.IdsInPaths;
import dev.escrow.api.MintedId;
import dev.escrow.api.Reply;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.HoldStatus;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Label;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.HoldCall;
import dev.escrow.ledger.model.RequestCodec;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.config.Cluster;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns callers' names into the ledger's keys, and its answers into replies. Thread-safe. */
public final class Translator {
  /** The site whose callers it serves. */
  private final int home;

  private final Fingerprints fingerprints;
  private final Reply[] problems =
      Arrays.stream(No.values()).map(Translator::problem).toArray(Reply[]::new);

  /** Those in the cluster file, and then any later ones that the log names. It only grows. */
  private volatile List<String> sites;

  /** For tools that make keys and submit nothing. */
  public Translator(Cluster cluster) {
    this(cluster, 0);
  }

  public Translator(Cluster cluster, int home) {
    this.home = home;
    sites = cluster.topology().sites();
    fingerprints = new Fingerprints(cluster.secret());
  }

  /** Takes up the sites that were added after this node read its cluster file. On the loop. */
  public void learnSites(List<String> logged) {
    List<String> known = sites;
    if (logged.size() > known.size()) {
      sites = Stream.concat(known.stream(), logged.stream().skip(known.size())).toList();
    }
  }

  /** Whether it has a name for every site that the answer speaks of. */
  public boolean canName(Answer answer, Roster roster) {
    return switch (answer) {
      case Answer.Yes yes -> yes.site() < sites.size();
      case Answer.Cancellation outcome -> outcome.site() < sites.size();
      case Answer.Balance balance ->
          IntStream.range(sites.size(), balance.heldBySite().size())
              .noneMatch(site -> lists(balance, site, roster));
      default -> true;
    };
  }

  /**
   * {@code invalid} says that nothing was charged, so it takes a node that would know of a new
   * site.
   *
   * @param current whether this node is in step with its site's log
   */
  public Reply replyForUnknownSite(String site, boolean current, Ledger ledger) {
    return current && !sites.contains(site) && ledger.rulesOutSitesBeyond(sites.size())
        ? new Reply.Problem(
            Code.INVALID, "the call names site " + site + ", which is not among " + sites)
        : new Reply.Problem(
            Code.UNAVAILABLE,
            "this node is catching up, has no leader or has an old cluster file, and knows of no site "
                + site
                + "; retry with the same ID, at another node if you can");
  }

  public Key account(String name) {
    return fingerprints.account(name);
  }

  /** For the redemptions that an entry has without their keys. */
  public RequestCodec.Keys keys() {
    return fingerprints;
  }

  /** Whether it is a valid redemption that asks for nothing special. */
  public static boolean isPlainRedemption(Call call) {
    return call.kind() == Call.Kind.REDEEM
        && !call.awaitsDecision()
        && call.problem() == null
        && !IdsInPaths.isAmbiguous(call.id());
  }

  public boolean isHome(String site) {
    return sites.get(home).equals(site);
  }

  /**
   * The ID that {@link #prepare} would give a plain redemption, less its label.
   *
   * @param minted the ID, if it is minted, which must be for this site
   */
  public RequestId plainId(Key account, String id, @Nullable MintedId minted) {
    return new RequestId(
        fingerprints.redemption(account, id),
        minted == null ? RequestId.OWN : home,
        minted == null ? 0 : minted.millis());
  }

  public Submission prepare(Call call) {
    Submission plain = prepareAsItIs(call);
    if (!(plain instanceof Submission.Valid) || !IdsInPaths.isAmbiguous(call.id())) {
      return plain;
    }
    Key account = account(call.account());
    return switch (call.kind()) {
      case REDEEM -> replay(call, new Request.Lookup(account, id(account, call, null)));
      case PURCHASE -> replay(call, new Request.PurchaseLookup(account, id(account, call, null)));
      case HOLD, WITHDRAW, HOLD_FOR_WITHDRAWAL -> new Submission.Invalid(IdsInPaths.ADVICE);
      default -> plain;
    };
  }

  private static Submission replay(Call call, Request lookup) {
    return new Submission.Replay(
        new Submission.Valid(lookup, call.awaitsDecision(), call.retry()), call.units());
  }

  private Submission prepareAsItIs(Call call) {
    String problem = call.problem();
    if (problem != null) {
      return new Submission.Invalid(problem);
    }
    MintedId minted = MintedId.parse(call.id());
    if (minted != null && !sites.contains(minted.site())) {
      return new Submission.ForUnknownSite(minted.site());
    }
    if (call.namesSite() && !sites.contains(call.site())) {
      return new Submission.ForUnknownSite(call.site());
    }
    Key account = account(call.account());
    return new Submission.Valid(
        switch (call.kind()) {
          case REDEEM -> new Request.Redeem(account, id(account, call, minted), call.units());
          case PURCHASE ->
              new Request.Purchase(
                  account, call.account(), id(account, call, minted), call.units(), home);
          case LOOKUP, LOOKUP_WITHDRAWAL -> new Request.Lookup(account, id(account, call, minted));
          case BALANCE -> new Request.Balance(account);
          case LOCAL_BALANCE -> new Request.LocalBalance(account);
          case HOLD ->
              Request.Redeem.hold(
                  account, id(account, call, minted), call.units(), (int) call.timeoutSeconds());
          case CAPTURE -> holdCall(account, call, minted, HoldCall.Action.CAPTURE, call.units());
          case RELEASE -> holdCall(account, call, minted, HoldCall.Action.RELEASE, 0);
          case EXTEND ->
              holdCall(account, call, minted, HoldCall.Action.EXTEND, call.timeoutSeconds());
          case GET_HOLD -> holdCall(account, call, minted, HoldCall.Action.READ, 0);
          case CANCEL, CANCEL_WITHDRAWAL -> new Request.Cancel(account, id(account, call, minted));
          case REFUND -> new Request.Refund(account, id(account, call, minted), call.units());
          case WITHDRAW ->
              Request.Redeem.ofWithdrawal(account, id(account, call, minted), call.units());
          case HOLD_FOR_WITHDRAWAL ->
              Request.Redeem.holdForWithdrawal(
                  account, id(account, call, minted), call.units(), (int) call.timeoutSeconds());
          case WITHDRAW_HELD ->
              holdCall(
                  account,
                  call,
                  minted,
                  call.units() == 0 ? HoldCall.Action.RELEASE : HoldCall.Action.WITHDRAW,
                  call.units());
          case SET_THRESHOLD -> new Request.Threshold(account, labelOf(call), call.units());
          case FREEZE, UNFREEZE ->
              new Request.Freeze(account, call.kind() == Call.Kind.FREEZE, 0, labelOf(call));
          case LOOKUP_PURCHASE -> new Request.PurchaseLookup(account, id(account, call, minted));
        },
        call.awaitsDecision(),
        call.retry());
  }

  private Request holdCall(
      Key account, Call call, @Nullable MintedId minted, HoldCall.Action action, long amount) {
    return new HoldCall(account, id(account, call, minted), site(call.site()), action, amount);
  }

  /** The position of a site, or -1. */
  public int site(String name) {
    return sites.indexOf(name);
  }

  /** An operator may be shown a site that neither this node's file nor its log names yet. */
  public String name(int site) {
    return site < sites.size() ? sites.get(site) : "site-" + site;
  }

  /** An operator's order about a purchase under an own ID. */
  public Submission reconcile(String account, String id, boolean block) {
    Submission prepared = prepareAsItIs(Call.purchase(account, id, 1));
    if (!(prepared instanceof Submission.Valid(Request.Purchase purchase, _, _))) {
      return prepared;
    }
    return purchase.id().minted()
        ? new Submission.Invalid("a minted ID counts only at the site that it names")
        : new Submission.Valid(new Request.Reconcile(purchase.account(), purchase.id(), block));
  }

  /** The fingerprint of the ID of a call of that kind. */
  public Key requestKey(Call.Kind kind, Key account, String id) {
    return switch (kind) {
      case PURCHASE, LOOKUP_PURCHASE -> fingerprints.purchase(account, id);
      case WITHDRAW, LOOKUP_WITHDRAWAL, CANCEL_WITHDRAWAL, HOLD_FOR_WITHDRAWAL, WITHDRAW_HELD ->
          fingerprints.withdrawal(account, id);
      default -> fingerprints.redemption(account, id);
    };
  }

  /** An expiry is rounded up, so that nothing expires early. */
  private static Label labelOf(Call call) {
    long expiresMillis =
        call.expiresAt() == null ? 0 : call.expiresAt().plusNanos(999_999).toEpochMilli();
    return Label.of(call.account(), call.id(), expiresMillis);
  }

  private RequestId id(Key account, Call call, @Nullable MintedId minted) {
    Key key = requestKey(call.kind(), account, call.id());
    Label label = call.writes() ? labelOf(call) : Label.NONE;
    return minted == null
        ? new RequestId(key, RequestId.OWN, 0, label)
        : new RequestId(key, sites.indexOf(minted.site()), minted.millis(), label);
  }

  public Reply reply(Answer answer, int here, Roster roster) {
    return switch (answer) {
      case Answer.Yes yes -> yes(yes);
      case No no -> problems[no.ordinal()];
      case Answer.Held held ->
          new Reply.LocalBalance(sites.get(here), held.units(), held.reserved(), held.frozen());
      case Answer.Refunded refund ->
          new Reply.Refund(refund.totalUnits(), refund.complete(), refund.replayed());
      case Answer.Cancellation(long units, int site) ->
          new Reply.Cancellation(units == 0, units, name(site));
      case Answer.Applied applied -> new Reply.Freeze(names(applied.sites()), applied.complete());
      case Answer.Balance balance -> balance(balance, roster);
    };
  }

  private List<String> names(int siteBits) {
    return IntStream.range(0, Topology.MAX_SITES)
        .filter(site -> (siteBits >> site & 1) != 0)
        .mapToObj(this::name)
        .toList();
  }

  private Reply yes(Answer.Yes yes) {
    HoldStatus hold = yes.hold();
    if (hold == null) {
      return new Reply.Yes(yes.units(), name(yes.site()), yes.replayed());
    }
    HoldState state =
        switch (hold.state()) {
          case OPEN -> HoldState.OPEN;
          case CAPTURED -> HoldState.CAPTURED;
          case RELEASED -> HoldState.RELEASED;
          case TIMED_OUT -> HoldState.TIMED_OUT;
        };
    return new Reply.Hold(name(yes.site()), yes.units(), state, hold.captured(), yes.replayed());
  }

  private Reply balance(Answer.Balance balance, Roster roster) {
    Map<String, Long> held = new LinkedHashMap<>();
    for (int site = 0; site < balance.heldBySite().size(); site++) {
      if (lists(balance, site, roster)) {
        held.put(name(site), balance.heldBySite().get(site));
      }
    }
    if (!balance.hasTotals()) {
      return new Reply.PartialBalance(held);
    }
    long remaining = held.values().stream().mapToLong(Long::longValue).sum();
    long redeemed = Math.max(0, balance.purchased() - remaining);
    long withdrawn = Math.min(redeemed, balance.withdrawn());
    if (balance.complete()) {
      return new Reply.Balance(
          balance.purchased(), redeemed, held, balance.reserved(), balance.refunded(), withdrawn);
    }
    var totals =
        new Reply.UncheckedTotals(
            balance.purchased(),
            redeemed,
            Math.min(redeemed, balance.unchecked()),
            balance.reserved(),
            balance.refunded(),
            withdrawn);
    return new Reply.PartialBalance(held, Optional.of(totals));
  }

  private static boolean lists(Answer.Balance balance, int site, Roster roster) {
    long units = balance.heldBySite().get(site);
    return units != Answer.Balance.UNKNOWN && (units > 0 || !roster.isFenced(site));
  }

  private static Reply problem(No no) {
    return switch (no) {
      case INSUFFICIENT -> new Reply.Problem(Code.INSUFFICIENT, "the account has too few units");
      case CUT_OFF ->
          new Reply.Problem(Code.CUT_OFF, "too few units are within reach while a site is cut off");
      case ID_REUSED -> new Reply.Problem(Code.ID_REUSED, "this ID was used with other units");
      case EXPIRED ->
          new Reply.Problem(Code.EXPIRED, "this ID was minted before the retention period");
      case MINTED_IN_THE_FUTURE ->
          new Reply.Problem(Code.INVALID, "this ID was minted in the future; check the clocks");
      case ACCOUNT_FULL -> Reply.Problem.ACCOUNT_FULL;
      case NOT_CHARGED -> new Reply.Problem(Code.NOT_FOUND, "this ID was not charged");
      case OVERLOADED ->
          new Reply.Problem(
              Code.OVERLOADED, "the site is over its capacity, or this account is over its share");
      case STEWARD_BUSY -> Reply.Problem.STEWARD_BUSY;
      case DISKS_FULL ->
          new Reply.Problem(
              Code.OVERLOADED,
              "the deciding site's disks are nearly full; it recovers as old IDs expire and its events are archived, or when an operator adds space");
      case MINTED_FOR_FENCED ->
          new Reply.Problem(
              Code.EXPIRED,
              "this ID was minted for a site that is lost or retired; it may have counted there, and will count nowhere else");
      case NOT_CUT_OFF ->
          new Reply.Problem(
              Code.INVALID, "only a site that is cut off can be fenced; stop its nodes first");
      case SUSPENDED ->
          new Reply.Problem(
              Code.UNAVAILABLE,
              "a site that is lost may have credited this ID; retry with the same ID once an operator has run ./escrow reopen. A purchase that was never sent before can be made now under a minted ID");
      case BLOCKED ->
          new Reply.Problem(
              Code.EXPIRED,
              "a site that is lost may have credited this ID, so an operator has blocked it; ask the operator to settle the payment, and do not send it under another ID");
      case NOT_SUSPENDED ->
          new Reply.Problem(
              Code.INVALID,
              "these purchases are not suspended here; /v1/losses at each site lists those that are");
      case NO_MAJORITY ->
          new Reply.Problem(
              Code.INVALID,
              "most sites are out of reach, and could fence this one; if they are truly gone, fence as a minority");
      case NOT_WRITTEN_OFF ->
          new Reply.Problem(Code.INVALID, "fewer units than that were written off this account");
      case NO_SUCH_HOLD -> Reply.Problem.NO_SUCH_HOLD;
      case EXCEEDS_HOLD ->
          new Reply.Problem(
              Code.EXCEEDS,
              "the hold has fewer units; capture at most those, and redeem the rest under a new ID");
      case HOLD_CAPTURED ->
          new Reply.Problem(Code.CLOSED, "this hold has been captured", HoldState.CAPTURED);
      case HOLD_RELEASED ->
          new Reply.Problem(Code.CLOSED, "this hold has been released", HoldState.RELEASED);
      case HOLD_TIMED_OUT ->
          new Reply.Problem(
              Code.CLOSED,
              "this hold has timed out; to charge for its job, redeem under the same ID",
              HoldState.TIMED_OUT);
      case TOO_MANY_HOLDS ->
          new Reply.Problem(
              Code.OVERLOADED,
              "the site or this account has as many holds as it may; there is room again as they close");
      case HOLD_AT_FENCED ->
          new Reply.Problem(
              Code.EXPIRED,
              "this hold's site is lost or retired; any units that it still held have been written off");
      case FROZEN ->
          new Reply.Problem(Code.FROZEN, "the account takes no new redemptions or holds");
      case CANCELLED ->
          new Reply.Problem(Code.CANCELLED, "this ID has been cancelled; use a new one");
      case EXCEEDS_CHARGE ->
          new Reply.Problem(
              Code.EXCEEDS,
              "this ID was charged fewer units; a refund states the total to have been given back");
      case NOT_REFUNDABLE ->
          new Reply.Problem(
              Code.EXPIRED,
              "this charge is too old or was migrated; some or all of this refund may have been paid, which its events in the feed show");
      case RETIRING ->
          new Reply.Problem(
              Code.UNAVAILABLE,
              "this site is retiring, and takes no new request; send it to another site with the same ID");
      case MINTED_FOR_RETIRING ->
          new Reply.Problem(
              Code.EXPIRED,
              "this ID was minted for a site that is retiring, and has not counted; mint one for another site");
      case UNSETTLED ->
          new Reply.Problem(
              Code.UNAVAILABLE,
              "a site is out of reach, the last fence, join or move is still being settled, or the next steward is still fetching request IDs");
      case CANNOT_STEWARD ->
          new Reply.Problem(
              Code.INVALID, "accounts can move only to another member that is not retiring");
      case GUARDS_PURCHASES ->
          new Reply.Problem(
              Code.INVALID,
              "this site guards a lost steward's purchases; run ./escrow reopen, and wait until any IDs that it blocks have expired");
      case LAST_SITE -> new Reply.Problem(Code.INVALID, "no other site would be left to serve");
      case NOT_CLOSED ->
          new Reply.Problem(
              Code.INVALID, "this site has not finished retiring; see ./escrow retire");
      case BEYOND_THE_FEED ->
          new Reply.Problem(Code.INVALID, "this site's feed has no event with that number yet");
      case ARCHIVER_CLONED ->
          new Reply.Problem(Code.ID_REUSED, "another copy of this archive has used its name");
      case TOO_MANY_ARCHIVERS ->
          new Reply.Problem(
              Code.INVALID,
              "this site has as many archivers as it may; release those that are gone with ./escrow archivers");
      case NO_SUCH_ARCHIVER ->
          new Reply.Problem(
              Code.INVALID, "this site knows no such archiver; see ./escrow archivers");
      case NO_SUCH_PURCHASE -> Reply.Problem.NO_SUCH_PURCHASE;
      case STALE, UNDECIDED, FOR_THE_STEWARD ->
          new Reply.Problem(Code.UNAVAILABLE, "no decision yet; retry with the same ID");
    };
  }
}
