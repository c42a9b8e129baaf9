package dev.escrow.core;

import dev.escrow.core.Answer.No;
import dev.escrow.core.Request.Redeem;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Refusals that came after their caller had been told to retry, kept for that retry. Without them,
 * a partitioned site could never say no within 200 ms to a request that needs a far site.
 *
 * <p>A {@code cut_off} is not repeated once this site has heard of top-ups that could make up for
 * what was lacking. Forgetting an account's top-ups ends every refusal from before the last.
 */
final class LateRefusals {
  /** Several retries in a row may go to a site that is down, and each ends in a long pause. */
  static final long KEEP_MILLIS = 60_000;

  private static final int MAX_KEPT = 100_000;
  private static final int MAX_REPEATED = 20_000;

  /**
   * @param reachable at most how many units were in reach
   * @param sinceMillis when the refused attempt began to wait
   * @param toppedUp the account's {@link #toppedUp} at that time
   */
  record Refusal(No reason, long units, long reachable, long sinceMillis, long toppedUp) {
    void encode(Encoder out) {
      out.count(reason.ordinal()).count(units).count(reachable).count(sinceMillis).word(toppedUp);
    }

    static Refusal decode(Decoder in) {
      return new Refusal(in.oneOf(No.ALL), in.count(), in.count(), in.count(), in.word());
    }
  }

  private record TopUps(long units, long firstMillis, long lastMillis) {}

  private final SequencedMap<Key, Refusal> byId = new LinkedHashMap<>();
  private final SequencedMap<Key, TopUps> byAccount = new LinkedHashMap<>();

  /**
   * The last few that were given to retries. The leader asks about those until it has passed them
   * on. No decision depends on them, so they are not saved.
   */
  private final SequencedMap<Key, Refusal> repeated = new LinkedHashMap<>();

  /** When each account last had a top-up that this site heard of only on subscribing. */
  private final SequencedMap<Key, Long> missedMillis = new LinkedHashMap<>();

  private final ToLongFunction<Key> localRights;
  private long topUpsKnownSinceMillis;

  LateRefusals(ToLongFunction<Key> localRights) {
    this.localRights = localRights;
  }

  void keep(Key id, Refusal refusal) {
    byId.putLast(id, refusal);
  }

  void noteTopUp(Key account, long units, long nowMillis) {
    TopUps earlier = byAccount.getOrDefault(account, new TopUps(0, nowMillis, nowMillis));
    byAccount.putLast(account, new TopUps(earlier.units + units, earlier.firstMillis, nowMillis));
  }

  /** A running sum of the top-ups that this site has heard of. It restarts once it is forgotten. */
  long toppedUp(Key account) {
    TopUps topUps = byAccount.isEmpty() ? null : byAccount.get(account);
    return topUps == null ? 0 : topUps.units;
  }

  /** The refusal kept for this retry, if it is still true. */
  @Nullable No take(Redeem retry) {
    // A forwarded retry may hear of it too late in its turn, so then it stays for the next.
    Refusal kept = retry.forwarded() ? byId.get(retry.id().key()) : byId.remove(retry.id().key());
    return kept != null && repeat(kept, retry) ? kept.reason : null;
  }

  @Nullable Refusal kept(Key id) {
    return byId.get(id);
  }

  /** Whether the refusal {@link #holds} for the retry, which the caller must then give it. */
  boolean repeat(Refusal refusal, Redeem retry) {
    boolean holds = holds(refusal, retry.account(), retry.units());
    if (holds) {
      repeated.putLast(retry.id().key(), refusal);
    }
    return holds;
  }

  boolean wasRepeated(Redeem retry) {
    return repeated.containsKey(retry.id().key());
  }

  boolean stillHolds(Redeem retry) {
    Refusal refusal = repeated.get(retry.id().key());
    return refusal != null && holds(refusal, retry.account(), retry.units());
  }

  /**
   * Whether the refusal may be given to a retry for these units. It holds for other units than its
   * own if those are out of reach too, since a fresh fetch would be as late as the last.
   */
  boolean holds(Refusal refusal, Key account, long units) {
    if (refusal.reason == No.ID_REUSED) {
      return units == refusal.units;
    }
    long added = addedSince(refusal, account);
    return added >= 0
        && (added < units - refusal.reachable || (added == 0 && units >= refusal.units))
        && refusal.sinceMillis >= topUpsKnownSinceMillis
        && refusal.sinceMillis > missedMillis.getOrDefault(account, -1L)
        && units > localRights.applyAsLong(account);
  }

  /** At most how many units are in reach now, if the refusal holds. */
  long reachableNow(Refusal refusal, Key account) {
    return refusal.reachable + addedSince(refusal, account);
  }

  private long addedSince(Refusal refusal, Key account) {
    TopUps topUps = byAccount.get(account);
    boolean sameSum = topUps != null && topUps.firstMillis < refusal.sinceMillis;
    return toppedUp(account) - (sameSum ? refusal.toppedUp : 0);
  }

  /** Units may have come in reach before that time without this site's hearing of them. */
  void endThoseBefore(long millis) {
    topUpsKnownSinceMillis = Math.max(topUpsKnownSinceMillis, millis);
  }

  /** The account had a top-up by that time, which is in no running sum. */
  void endThoseBy(Key account, long millis) {
    missedMillis.putLast(account, Math.max(millis, missedMillis.getOrDefault(account, -1L)));
  }

  void forget(Key id) {
    byId.remove(id);
    repeated.remove(id);
  }

  void expire(long nowMillis) {
    while (repeated.size() > MAX_REPEATED) {
      repeated.pollFirstEntry();
    }
    while (byId.size() > MAX_KEPT
        || (!byId.isEmpty()
            && nowMillis - byId.firstEntry().getValue().sinceMillis > KEEP_MILLIS)) {
      byId.pollFirstEntry();
    }
    while (byAccount.size() > MAX_KEPT
        || (!byAccount.isEmpty()
            && nowMillis - byAccount.firstEntry().getValue().lastMillis > KEEP_MILLIS)) {
      endThoseBefore(byAccount.pollFirstEntry().getValue().lastMillis + 1);
    }
    while (missedMillis.size() > MAX_KEPT
        || (!missedMillis.isEmpty()
            && nowMillis - missedMillis.firstEntry().getValue() > KEEP_MILLIS)) {
      endThoseBefore(missedMillis.pollFirstEntry().getValue() + 1);
    }
  }

  void save(Encoder out) {
    out.count(topUpsKnownSinceMillis);
    out.all(missedMillis.entrySet(), entry -> entry.getKey().encode(out.signed(entry.getValue())));
    out.all(
        byAccount.entrySet(),
        entry -> {
          entry.getKey().encode(out);
          TopUps topUps = entry.getValue();
          out.word(topUps.units).count(topUps.firstMillis).count(topUps.lastMillis);
        });
    out.all(
        byId.entrySet(),
        entry -> {
          entry.getKey().encode(out);
          entry.getValue().encode(out);
        });
  }

  void load(Decoder in) {
    topUpsKnownSinceMillis = in.count();
    in.repeat(
        () -> {
          long millis = in.signed();
          missedMillis.put(Key.decode(in), millis);
        });
    in.repeat(() -> byAccount.put(Key.decode(in), new TopUps(in.word(), in.count(), in.count())));
    in.repeat(() -> byId.put(Key.decode(in), Refusal.decode(in)));
  }
}
