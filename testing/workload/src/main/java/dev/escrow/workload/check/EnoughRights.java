package dev.escrow.workload.check;

import dev.escrow.api.Reply;
import dev.escrow.workload.model.Client;
import dev.escrow.workload.model.Workload;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds {@code cut_off} from a site that had enough local rights.
 *
 * <p>A client cannot see rights, but a site that hears no other site gains none, except by a
 * purchase made there or the close of one of its holds. Until then, whatever it spends, reserves or
 * says that it has free after a refusal, it had when it refused.
 */
final class EnoughRights {
  /** One account at one site that hears no other. */
  private static final class Watch {
    @Nullable Attempt refusal;

    /** How much more the site must spend to show that it could have covered the refusal. */
    long unproven;

    long buyingUntilNanos = Stretch.NEVER;
  }

  private final int sites;
  private final Client client;
  private final Past past;
  private final Verdicts verdicts;
  private Long2ObjectMap<Watch> watches = new Long2ObjectOpenHashMap<>();

  /** A site gains rights unseen whenever a hold times out. */
  private final OpenHolds openHolds = new OpenHolds();

  private long shapeNanos = Stretch.NEVER;

  EnoughRights(Workload workload, Past past, Verdicts verdicts) {
    sites = workload.sites();
    client = workload.client();
    this.past = past;
    this.verdicts = verdicts;
  }

  /** A call that can add to the free rights is being sent, or has just ended. */
  void gaining(Attempt call, long nowNanos) {
    if (isAlone(call, nowNanos)) {
      Watch watch = watches.computeIfAbsent(key(call), key -> new Watch());
      watch.refusal = null;
      watch.buyingUntilNanos =
          Math.max(watch.buyingUntilNanos, call.sentNanos + client.timeoutNanos(call.call()));
    }
  }

  void sentAboutHold(Attempt attempt) {
    if (attempt.request.hold != null) {
      gaining(attempt, attempt.sentNanos);
    } else if (attempt.previous == null) {
      openHolds.add(placeOf(attempt.request), attempt.request, attempt.sentNanos);
    }
  }

  void endedAboutHold(Attempt attempt) {
    Request hold = attempt.request.hold;
    if (hold != null) {
      gaining(attempt, attempt.endedNanos);
      if (attempt.isFinal()) {
        openHolds.remove(placeOf(hold), hold);
      }
    } else if (attempt.isRefusal()) {
      openHolds.remove(placeOf(attempt.request), attempt.request);
    } else if (attempt.isYes()) {
      charged(attempt, attempt.call().units());
    }
  }

  private long placeOf(Request hold) {
    return (long) hold.account * sites + hold.mintedAt;
  }

  void refused(Attempt refusal) {
    // Rights that crossed just before the cut get a moment to be credited.
    if (isAlone(refusal, refusal.endedNanos)
        && refusal.decidingSite() == refusal.site()
        && refusal.sentNanos > shapeNanos + Limits.ADJUST_NANOS) {
      Watch watch = watches.computeIfAbsent(key(refusal), key -> new Watch());
      long units = refusal.call().units();
      if (refusal.sentNanos > watch.buyingUntilNanos
          && (watch.refusal == null || units < watch.unproven)) {
        watch.refusal = refusal;
        watch.unproven = units;
      }
    }
  }

  /** Whether reading the site's local balance now would put this refusal to the test. */
  boolean isWatching(Attempt refusal) {
    Watch watch = watches.get(key(refusal));
    return watch != null && watch.refusal != null && isAlone(refusal, refusal.endedNanos);
  }

  void charged(Attempt yes, long units) {
    // The charge of an ID that was tried before may be an old one, or be returned as a duplicate.
    if (!watches.isEmpty() && !yes.hasSiblings() && yes.decidingSite() == yes.site()) {
      reveal(yes, units, true);
    }
  }

  void read(Attempt read, Reply.LocalBalance balance) {
    reveal(read, balance.held() - balance.reserved(), false);
  }

  private void reveal(Attempt attempt, long units, boolean spent) {
    Watch watch = isAlone(attempt, attempt.endedNanos) ? watches.get(key(attempt)) : null;
    if (watch == null
        || openHolds.mayHaveTimedOut(key(attempt), attempt.endedNanos)
        || watch.refusal == null
        || !watch.refusal.endedBefore(attempt)) {
      return;
    }
    watch.unproven -= spent ? units : 0;
    if (watch.unproven <= 0 || units >= watch.refusal.call().units()) {
      String proof = spent ? "went on to spend as much" : "then held " + units;
      verdicts.violation(Check.WRONG_REFUSAL, watch.refusal, "cut_off, but the site " + proof);
      watch.refusal = null;
    }
  }

  private boolean isAlone(Attempt attempt, long nowNanos) {
    Stretch now = past.at(nowNanos);
    if (now.reshapedNanos > shapeNanos) {
      shapeNanos = now.reshapedNanos;
      watches = new Long2ObjectOpenHashMap<>();
    }
    return now.reshapedNanos == shapeNanos
        && now.era.hasCut()
        && Long.bitCount(now.era.audible(attempt.site())) == 1;
  }

  private long key(Attempt attempt) {
    return (long) attempt.request.account * sites + attempt.site();
  }
}
