package dev.escrow.ledger.holder;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.proto.RecentRefusalsState;
import dev.escrow.ledger.state.Component;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The IDs that this site has lately refused, or that a lookup has asked about, and the thresholds
 * that have lately been set. {@link Staleness} judges attempts by them.
 *
 * <p>The memory is bounded in time and in size, and forgetting never permits a charge: a forgotten
 * refusal counts against every ID instead. One that is forgotten early, for lack of room, counts
 * only against a group of accounts, so that one tenant's flood of refusals delays few others.
 *
 * <p>An attempt that was turned back comes again if its caller still waits. Until then its ID is
 * <em>expected</em>, and a lookup is undecided, or frequent lookups could turn it back for ever.
 */
public final class RecentRefusals implements Component {
  /**
   * The longest wait for a decision, and a fifth more for slewed clocks. An older attempt is stale.
   */
  public static final long KEEP_MILLIS = 75_000;

  public static final int MAX_KEPT = 65_536;
  private static final int ACCOUNT_GROUPS = 1 << 16;
  private static final long ANY_UNITS = 0;

  /** How long an attempt has to come again, if its caller is at this site or at another. */
  private static final long NEAR_RETURN_MILLIS = 100;

  private static final long FAR_RETURN_MILLIS = 1_000;

  /**
   * The refused call was sent no later than {@code millis}.
   *
   * @param copy the {@link Redeem#copy} that was refused, if only one was, and otherwise 0
   */
  private record Refusal(int group, long units, long millis, long copy) {}

  private final SequencedMap<Key, Refusal> byId = new LinkedHashMap<>();

  /** Until when each ID is expected. */
  private final SequencedMap<Key, Long> expected = new LinkedHashMap<>();

  /** Every refusal that was forgotten for its age was of a call sent before this time. */
  private long expiredBeforeMillis;

  /** The same for those that were forgotten for lack of room, by group of accounts. */
  private final Map<Integer, Long> evictedBeforeMillis = new LinkedHashMap<>();

  /** No refusal is later than this. Most redemptions are, and so need no search. */
  private long latestMillis = Long.MIN_VALUE;

  /** This site last became the steward of more accounts before this time. */
  private long stewardBeforeMillis;

  private boolean news;

  /** Notes the refusal of a redemption that entered the log at that time. */
  void addRefusal(Redeem request, long enteredMillis) {
    Key id = request.id().key();
    byId.computeIfPresent(id, (_, earlier) -> request.replaces(earlier.copy) ? null : earlier);
    add(
        id,
        new Refusal(groupOf(request.account()), request.units(), enteredMillis, request.copy()));
    expected.remove(id);
  }

  /** Notes a lookup. Its "not charged" covers any number of units. */
  void addLookup(Key account, Key id, long nowMillis) {
    add(id, new Refusal(groupOf(account), ANY_UNITS, nowMillis, 0));
  }

  /** Notes that a setting was given a value, which may be 0. */
  void addValue(Key account, Key setting, long value, long nowMillis) {
    add(setting, new Refusal(groupOf(account), value + 1, nowMillis, 0));
  }

  void addStewardship(long nowMillis) {
    news = true;
    stewardBeforeMillis = nowMillis + 1;
  }

  boolean anyStewardshipSince(long millis) {
    return Math.max(0, millis) < stewardBeforeMillis;
  }

  /** Notes that an attempt under the ID has been turned back as stale. */
  void expect(Key id, boolean forwarded, long nowMillis) {
    expected.putLast(id, nowMillis + (forwarded ? FAR_RETURN_MILLIS : NEAR_RETURN_MILLIS));
  }

  boolean expects(Key id, long nowMillis) {
    return nowMillis < expected.getOrDefault(id, 0L);
  }

  /** For an answer that overtakes calls as a refusal does, but is noted elsewhere. */
  void addNews() {
    news = true;
  }

  public boolean takeNews() {
    boolean any = news;
    news = false;
    return any;
  }

  private void add(Key id, Refusal refusal) {
    news = true;
    latestMillis = Math.max(latestMillis, refusal.millis);
    Refusal earlier = byId.get(id);
    byId.putLast(id, earlier == null ? refusal : covering(earlier, refusal));
  }

  private static Refusal covering(Refusal one, Refusal other) {
    long units = one.units == other.units ? one.units : ANY_UNITS;
    return new Refusal(
        one.group,
        units,
        Math.max(one.millis, other.millis),
        one.copy == other.copy ? one.copy : 0);
  }

  /** Whether a call that covers this redemption may have been sent since then, and refused. */
  boolean anySince(Redeem request, long millis) {
    if (hasForgottenSince(request.account(), millis)) {
      return true;
    }
    Refusal refusal = millis > latestMillis ? null : byId.get(request.id().key());
    return refusal != null
        && refusal.millis >= millis
        && !request.replaces(refusal.copy)
        && (refusal.units == ANY_UNITS || refusal.units == request.units());
  }

  /** Whether anything may have been noted under the key since then. */
  boolean anySince(Key account, Key key, long millis) {
    Refusal refusal = millis > latestMillis ? null : byId.get(key);
    return hasForgottenSince(account, millis) || (refusal != null && refusal.millis >= millis);
  }

  /** Whether the setting may have been given another value than this since then. */
  boolean anyOtherValueSince(Key account, Key setting, long value, long millis) {
    Refusal noted = byId.get(setting);
    return hasForgottenSince(account, millis)
        || (noted != null && noted.millis >= millis && noted.units != value + 1);
  }

  private boolean hasForgottenSince(Key account, long millis) {
    long evictedMillis =
        evictedBeforeMillis.isEmpty() ? 0 : evictedBeforeMillis.getOrDefault(groupOf(account), 0L);
    return Math.max(0, millis) < Math.max(expiredBeforeMillis, evictedMillis);
  }

  void expire(long nowMillis) {
    while (!byId.isEmpty() && nowMillis - byId.firstEntry().getValue().millis > KEEP_MILLIS) {
      Refusal oldest = byId.pollFirstEntry().getValue();
      expiredBeforeMillis = Math.max(expiredBeforeMillis, oldest.millis + 1);
    }
    while (byId.size() > MAX_KEPT) {
      Refusal oldest = byId.pollFirstEntry().getValue();
      evictedBeforeMillis.merge(oldest.group, oldest.millis + 1, Math::max);
    }
    while (!expected.isEmpty()
        && (expected.firstEntry().getValue() <= nowMillis || expected.size() > MAX_KEPT)) {
      expected.pollFirstEntry();
    }
  }

  private static int groupOf(Key account) {
    return Math.floorMod(account.low(), ACCOUNT_GROUPS);
  }

  @Override
  public RecentRefusalsState save() {
    var state = RecentRefusalsState.newBuilder();
    state.setExpiredBeforeMillis(expiredBeforeMillis).addAllExpected(TimedKeys.save(expected));
    state.setStewardBeforeMillis(stewardBeforeMillis);
    evictedBeforeMillis.forEach(
        (group, millis) -> state.addEvictionsBuilder().setGroup(group).setBeforeMillis(millis));
    byId.forEach(
        (id, refusal) ->
            state
                .addRefusalsBuilder()
                .setId(id.toProto())
                .setGroup(refusal.group)
                .setUnits(refusal.units)
                .setMillis(refusal.millis)
                .setCopy(refusal.copy));
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = RecentRefusalsState.parseFrom(saved);
    expiredBeforeMillis = state.getExpiredBeforeMillis();
    stewardBeforeMillis = state.getStewardBeforeMillis();
    TimedKeys.load(state.getExpectedList(), expected);
    for (RecentRefusalsState.Eviction each : state.getEvictionsList()) {
      evictedBeforeMillis.put(each.getGroup(), each.getBeforeMillis());
    }
    for (RecentRefusalsState.Refusal each : state.getRefusalsList()) {
      latestMillis = Math.max(latestMillis, each.getMillis());
      byId.put(
          Key.of(each.getId()),
          new Refusal(each.getGroup(), each.getUnits(), each.getMillis(), each.getCopy()));
    }
  }
}
