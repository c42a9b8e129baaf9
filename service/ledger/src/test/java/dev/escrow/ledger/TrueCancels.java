package dev.escrow.ledger;

import static dev.escrow.ledger.Oracle.check;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Topology;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Judges cancels: within a retention period, no site says both yes and cancelled to one ID. */
final class TrueCancels {
  private static final long PERIOD_MILLIS = 1000 * Topology.DEFAULT_RETENTION_SECONDS;

  private record IdAt(Key id, int site) {}

  private final Consumer<String> count;
  private final IntPredicate isFenced;
  private final LongSupplier wallMillis;
  private final Map<IdAt, Long> chargedMillis = new HashMap<>();

  private final Set<IdAt> heldBeforeACancel = new HashSet<>();

  /** Only the first cancel is sure to have begun a retention period. */
  private final Map<IdAt, Long> cancelledMillis = new HashMap<>();

  private final Set<IdAt> asked = new HashSet<>();

  TrueCancels(Consumer<String> count, IntPredicate isFenced, LongSupplier wallMillis) {
    this.count = count;
    this.isFenced = isFenced;
    this.wallMillis = wallMillis;
  }

  void onCall(int site, Request request) {
    if (request instanceof Request.Cancel cancel) {
      asked.add(new IdAt(cancel.id().key(), site));
    } else if (request instanceof Request.Redeem hold && hold.isHold()) {
      var here = new IdAt(hold.id().ofRedemption().key(), site);
      if (!isPromised(site, cancelledMillis.get(here))) {
        heldBeforeACancel.add(here);
      }
    }
  }

  void onCharge(int site, Key id) {
    var here = new IdAt(id, site);
    check(
        !isPromised(site, cancelledMillis.remove(here)),
        "wrong answer: a cancelled ID was charged");
    chargedMillis.put(here, wallMillis.getAsLong());
  }

  void judge(int site, Request request, Answer answer) {
    RequestId id = request instanceof Request.HoldCall call ? call.redemption() : request.id();
    if (id == null) {
      return;
    }
    boolean isHold = request instanceof Request.Redeem redeem && redeem.isHold();
    var here = new IdAt((isHold ? id.ofRedemption() : id).key(), site);
    if (answer == Answer.No.CANCELLED) {
      check(asked.contains(here), "wrong refusal: nobody has cancelled the ID here");
      String kind = request instanceof Request.Redeem ? "attempts" : "captures";
      count.accept((isHold ? "holds" : kind) + " cancelled");
    } else if (answer instanceof Answer.Yes yes && isHold) {
      boolean isOlderThanTheCancel = yes.replayed() && heldBeforeACancel.contains(here);
      check(
          isOlderThanTheCancel || !isPromised(site, cancelledMillis.get(here)),
          "wrong answer: a cancelled ID made a new hold");
    } else if (answer instanceof Answer.Yes && request instanceof Request.Redeem) {
      check(!isPromised(site, cancelledMillis.get(here)), "wrong answer: a cancelled ID had a yes");
    } else if (answer instanceof Answer.Cancellation outcome && outcome.chargedUnits() == 0) {
      check(!isPromised(site, chargedMillis.get(here)), "lost: an ID that had a yes was cancelled");
      cancelledMillis.putIfAbsent(here, wallMillis.getAsLong());
    } else if (answer instanceof Answer.Cancellation outcome) {
      check(
          chargedMillis.containsKey(new IdAt(id.key(), outcome.site())),
          "wrong answer: a cancel has met a charge that was never made");
      count.accept("cancels that met a yes");
    }
  }

  /** The members advance their generations without a fenced site, so that may forget early. */
  private boolean isPromised(int site, @Nullable Long millis) {
    return !isFenced.test(site)
        && millis != null
        && wallMillis.getAsLong() - millis < PERIOD_MILLIS;
  }
}
