package dev.escrow.ledger.holder;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.proto.KeptRefusal;
import dev.escrow.ledger.proto.LateRefusalsState;
import dev.escrow.ledger.state.Component;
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
public final class LateRefusals implements Component {
  /** Several retries in a row may go to a site that is down, and each ends in a long pause. */
  public static final long KEEP_MILLIS = 60_000;

  private static final int MAX_KEPT = 100_000;
  private static final int MAX_REPEATED = 20_000;

  /**
   * @param reachable at most how many units were in reach
   * @param sinceMillis when the refused attempt began to wait
   * @param toppedUp the account's {@link #toppedUp} at that time
   */
  record Refusal(No reason, long units, long reachable, long sinceMillis, long toppedUp) {
    static Refusal of(KeptRefusal saved) {
      return new Refusal(
          saved.getIdReused() ? No.ID_REUSED : No.CUT_OFF,
          saved.getUnits(),
          saved.getReachable(),
          saved.getSinceMillis(),
          saved.getToppedUp());
    }

    KeptRefusal toProto(Key id) {
      return KeptRefusal.newBuilder()
          .setId(id.toProto())
          .setIdReused(reason == No.ID_REUSED)
          .setUnits(units)
          .setReachable(reachable)
          .setSinceMillis(sinceMillis)
          .setToppedUp(toppedUp)
          .build();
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

  public LateRefusals(ToLongFunction<Key> localRights) {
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

  public boolean wasRepeated(Redeem retry) {
    return repeated.containsKey(retry.id().key());
  }

  public boolean stillHolds(Redeem retry) {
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
  public void endThoseBefore(long millis) {
    topUpsKnownSinceMillis = Math.max(topUpsKnownSinceMillis, millis);
  }

  /** The account had a top-up by that time, which is in no running sum. */
  public void endThoseBy(Key account, long millis) {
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

  @Override
  public LateRefusalsState save() {
    var state = LateRefusalsState.newBuilder();
    state
        .setTopUpsKnownSinceMillis(topUpsKnownSinceMillis)
        .addAllMissed(TimedKeys.save(missedMillis));
    byAccount.forEach(
        (account, topUps) ->
            state
                .addTopUpsBuilder()
                .setAccount(account.toProto())
                .setUnits(topUps.units)
                .setFirstMillis(topUps.firstMillis)
                .setLastMillis(topUps.lastMillis));
    byId.forEach((id, refusal) -> state.addRefusals(refusal.toProto(id)));
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = LateRefusalsState.parseFrom(saved);
    topUpsKnownSinceMillis = state.getTopUpsKnownSinceMillis();
    TimedKeys.load(state.getMissedList(), missedMillis);
    for (LateRefusalsState.TopUps each : state.getTopUpsList()) {
      byAccount.put(
          Key.of(each.getAccount()),
          new TopUps(each.getUnits(), each.getFirstMillis(), each.getLastMillis()));
    }
    state.getRefusalsList().forEach(each -> byId.put(Key.of(each.getId()), Refusal.of(each)));
  }
}
