package dev.escrow.ledger.holder;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.holder.LateRefusals.Refusal;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Lease;
import dev.escrow.ledger.model.Message.Renew;
import dev.escrow.ledger.model.Message.Renewed;
import dev.escrow.ledger.model.Message.Revoke;
import dev.escrow.ledger.model.Message.Watch;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.GivenLeasesState;
import dev.escrow.ledger.state.Component;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The refusals of this site's minted IDs that far sites may repeat, since in a partition they could
 * not fetch one within 200 ms. See {@link HeldLeases} for their side.
 *
 * <p>While an ID is leased, this site does not charge it, and acknowledges no purchase that would
 * cover it. It first revokes the lease, and waits until each holder has confirmed that, or until
 * the holder's <em>term</em> has run out. One term covers all of a holder's leases, so it can be
 * short (Yin et al., "Volume leases", 1999). A later term is granted behind any earlier revocation
 * in the stream, so it revives none.
 */
public final class GivenLeases implements Component {
  /** Longer than a holder takes it to be, in case the clocks' rates differ. */
  private static final long TERM_MILLIS = HeldLeases.TERM_MILLIS + 100;

  /** How long a watch waits for its call to be refused. */
  private static final long WATCH_MILLIS = 3_000;

  /** How long a lease waits for the next retry. */
  private static final long KEEP_MILLIS = 10_000;

  private static final int MAX_KEPT = 100_000;

  /** Each top-up has all of its account's leases examined. */
  private static final int MAX_PER_ACCOUNT = 1_000;

  private static final int MAX_WAITING_PER_ID = 100;

  /** The latest watch of each site for one ID. */
  private record Watches(long millis, Map<Integer, Watch> bySite) {
    static Watches of(GivenLeasesState.Watches saved) {
      var all = new Watches(saved.getId().getMillis(), new TreeMap<>());
      Key id = Key.of(saved.getId().getKey());
      for (GivenLeasesState.Watch each : saved.getWatchesList()) {
        all.bySite.put(
            each.getSite(),
            new Watch(
                Key.of(each.getAccount()),
                id,
                each.getUnits(),
                each.getMillis(),
                each.getToppedUp()));
      }
      return all;
    }

    GivenLeasesState.Watches toProto(Key id) {
      var saved = GivenLeasesState.Watches.newBuilder().setId(TimedKeys.of(id, millis));
      bySite.forEach(
          (site, watch) ->
              saved
                  .addWatchesBuilder()
                  .setSite(site)
                  .setAccount(watch.account().toProto())
                  .setUnits(watch.units())
                  .setMillis(watch.millis())
                  .setToppedUp(watch.toppedUp()));
      return saved.build();
    }
  }

  private static final class Leased {
    final Key account;
    final Key id;
    final Refusal refusal;

    /** The tickets of the attempts that wait for its end. */
    final List<Long> waiting = new ArrayList<>();

    long leastUnits = Long.MAX_VALUE;
    int holders;

    /** When it was last watched, or else when it was revoked. */
    long sinceMillis;

    /** The number of its revocation, or 0. */
    long revocation;

    Leased(Key account, Key id, Refusal refusal) {
      this.account = account;
      this.id = id;
      this.refusal = refusal;
    }
  }

  private final LedgerContext site;
  private final LateRefusals lateRefusals;
  private final RecentRefusals recentRefusals;
  private final SequencedMap<Key, Watches> watches = new LinkedHashMap<>();

  /** The least lately watched is first. */
  private final SequencedMap<Key, Leased> live = new LinkedHashMap<>();

  private final Map<Key, SequencedMap<Key, Leased>> liveByAccount = new HashMap<>();
  private final Map<Key, Leased> revoked = new LinkedHashMap<>();
  private final Map<Key, NavigableSet<Long>> revokedByAccount = new HashMap<>();
  private final long[] termEndMillis = new long[Topology.MAX_SITES];

  /** The last revocation that each site is known to heed. */
  private final long[] heeded = new long[Topology.MAX_SITES];

  private long revocations;

  public GivenLeases(LedgerContext site, LateRefusals lateRefusals, RecentRefusals recentRefusals) {
    this.site = site;
    this.lateRefusals = lateRefusals;
    this.recentRefusals = recentRefusals;
  }

  public void onWatch(int from, Watch watch) {
    Leased lease = live.get(watch.id());
    if (lease != null && isOutdated(lease)) {
      revoke(lease);
      lease = null;
    }
    if (lease != null && lateRefusals.holds(lease.refusal, watch.account(), watch.units())) {
      grant(lease, from, watch);
    } else if (site.partitioned() && watches.size() < MAX_KEPT) {
      Watches earlier = watches.get(watch.id());
      Map<Integer, Watch> bySite = earlier == null ? new TreeMap<>() : earlier.bySite;
      bySite.put(from, watch);
      watches.putLast(watch.id(), new Watches(site.nowMillis, bySite));
    }
  }

  /** Rights also come in reach with no top-up, as when a duplicate's units return. */
  private boolean isOutdated(Leased lease) {
    return site.nowMillis - lease.refusal.sinceMillis() > LateRefusals.KEEP_MILLIS
        || !lateRefusals.holds(lease.refusal, lease.account, lease.leastUnits);
  }

  /** The request has just been refused. Its ID must be neither charged nor parked. */
  void offer(Redeem request) {
    Key account = request.account();
    Key id = request.id().key();
    Refusal refusal = watches.containsKey(id) ? lateRefusals.kept(id) : null;
    if (refusal == null
        || refusal.reason() != No.CUT_OFF
        || covers(id)
        || live.size() + revoked.size() >= MAX_KEPT
        || leasesOf(account).size() >= MAX_PER_ACCOUNT) {
      return;
    }
    var lease = new Leased(account, id, refusal);
    requireNonNull(watches.remove(id))
        .bySite
        .forEach(
            (holder, watch) -> {
              if (lateRefusals.holds(refusal, account, watch.units())) {
                grant(lease, holder, watch);
              }
            });
  }

  private void grant(Leased lease, int holder, Watch watch) {
    lease.holders |= 1 << holder;
    lease.leastUnits = Math.min(lease.leastUnits, watch.units());
    lease.sinceMillis = site.nowMillis;
    file(lease);
    site.send(holder, new Lease(watch, lateRefusals.reachableNow(lease.refusal, lease.account)));
  }

  private void file(Leased lease) {
    if (lease.revocation > 0) {
      revoked.put(lease.id, lease);
      revokedByAccount.computeIfAbsent(lease.account, _ -> new TreeSet<>()).add(lease.revocation);
    } else {
      live.putLast(lease.id, lease);
      liveByAccount
          .computeIfAbsent(lease.account, _ -> new LinkedHashMap<>())
          .putLast(lease.id, lease);
    }
  }

  private Map<Key, Leased> leasesOf(Key account) {
    Map<Key, Leased> leases = liveByAccount.get(account);
    return leases == null ? Map.of() : leases;
  }

  /** Whether another site may be repeating a refusal of the ID. */
  boolean covers(Key id) {
    return (!live.isEmpty() && live.containsKey(id))
        || (!revoked.isEmpty() && revoked.containsKey(id));
  }

  /**
   * Decides an attempt at an ID that is {@linkplain #covers covered}. Unless the refusal holds for
   * it too, it waits for the lease's end, and is then turned back to enter the log again.
   */
  void decide(long ticket, Redeem request) {
    Key id = request.id().key();
    Leased lease = live.get(id);
    if (lease != null && site.maySayCutOff() && lateRefusals.repeat(lease.refusal, request)) {
      site.answer(ticket, No.CUT_OFF);
      return;
    }
    if (lease != null) {
      revoke(lease);
    }
    List<Long> waiting = requireNonNull(revoked.get(id)).waiting;
    if (waiting.size() < MAX_WAITING_PER_ID) {
      waiting.add(ticket);
    } else {
      site.answer(ticket, No.UNDECIDED);
    }
  }

  /** Revokes those of the account's leases that a top-up may have made untrue. */
  public void review(Key account) {
    for (Leased lease : List.copyOf(leasesOf(account).values())) {
      if (isOutdated(lease)) {
        revoke(lease);
      }
    }
  }

  public long lastRevocation() {
    return revocations;
  }

  /** Whether a revocation of the account's, up to that one, has yet to take effect. */
  public boolean isRevoking(Key account, long last) {
    NavigableSet<Long> numbers = revokedByAccount.get(account);
    return numbers != null && numbers.first() <= last;
  }

  public void revokeAll() {
    List.copyOf(live.values()).forEach(this::revoke);
  }

  void revokeIfLive(Key id) {
    Leased lease = live.get(id);
    if (lease != null) {
      revoke(lease);
    }
  }

  private void revoke(Leased lease) {
    live.remove(lease.id);
    leasesOf(lease.account).remove(lease.id);
    liveByAccount.remove(lease.account, Map.of());
    lease.revocation = ++revocations;
    lease.sinceMillis = site.nowMillis;
    file(lease);
    site.sendToAll(lease.holders, new Revoke(lease.id, lease.revocation));
  }

  public void onRenew(int from, Renew renewal) {
    heeded[from] = Math.max(heededBy(from), renewal.revocation());
    termEndMillis[from] = site.nowMillis + TERM_MILLIS;
    site.send(from, new Renewed(renewal.millis()));
  }

  private long heededBy(int holder) {
    return site.nowMillis > termEndMillis[holder] ? revocations : heeded[holder];
  }

  /** Ends the leases that it can, and tells whether there were any. */
  public boolean flush() {
    while (!watches.isEmpty()
        && site.nowMillis - watches.firstEntry().getValue().millis > WATCH_MILLIS) {
      watches.pollFirstEntry();
    }
    while (!live.isEmpty()
        && site.nowMillis - live.firstEntry().getValue().sinceMillis > KEEP_MILLIS) {
      revoke(live.firstEntry().getValue());
    }
    return !revoked.isEmpty() && revoked.values().removeIf(this::endIfHeeded);
  }

  private boolean endIfHeeded(Leased lease) {
    // A holder that the revocation does not reach may go on asking for terms, but gets none.
    int unsure = site.nowMillis - lease.sinceMillis > TERM_MILLIS ? 0 : lease.holders;
    for (int rest = unsure; rest != 0; rest &= rest - 1) {
      if (heededBy(Integer.numberOfTrailingZeros(rest)) < lease.revocation) {
        return false;
      }
    }
    requireNonNull(revokedByAccount.get(lease.account)).remove(lease.revocation);
    revokedByAccount.remove(lease.account, Set.of());
    // The refusal may have been repeated until now, and is final for any attempt before that.
    recentRefusals.addLookup(lease.account, lease.id, site.nowMillis);
    lease.waiting.forEach(ticket -> site.answer(ticket, No.STALE));
    return true;
  }

  @Override
  public boolean wantsTicks() {
    return !live.isEmpty() || !revoked.isEmpty();
  }

  @Override
  public GivenLeasesState save() {
    var state = GivenLeasesState.newBuilder();
    state.setRevocations(revocations);
    for (int holder = 0; holder < site.topology.size(); holder++) {
      state.addTermEndMillis(termEndMillis[holder]).addHeeded(heeded[holder]);
    }
    watches.forEach((id, watched) -> state.addWatched(watched.toProto(id)));
    live.values().forEach(lease -> state.addLeases(toProto(lease)));
    revoked.values().forEach(lease -> state.addLeases(toProto(lease)));
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    var state = GivenLeasesState.parseFrom(saved);
    revocations = state.getRevocations();
    for (int holder = 0; holder < state.getHeededCount(); holder++) {
      termEndMillis[holder] = state.getTermEndMillis(holder);
      heeded[holder] = state.getHeeded(holder);
    }
    state
        .getWatchedList()
        .forEach(each -> watches.put(Key.of(each.getId().getKey()), Watches.of(each)));
    for (GivenLeasesState.Lease each : state.getLeasesList()) {
      var lease =
          new Leased(
              Key.of(each.getAccount()),
              Key.of(each.getRefusal().getId()),
              Refusal.of(each.getRefusal()));
      lease.leastUnits = each.getLeastUnits();
      lease.sinceMillis = each.getSinceMillis();
      lease.holders = each.getHolders();
      lease.revocation = each.getRevocation();
      lease.waiting.addAll(each.getWaitingList());
      file(lease);
    }
  }

  private static GivenLeasesState.Lease toProto(Leased lease) {
    return GivenLeasesState.Lease.newBuilder()
        .setAccount(lease.account.toProto())
        .setRefusal(lease.refusal.toProto(lease.id))
        .setLeastUnits(lease.leastUnits)
        .setSinceMillis(lease.sinceMillis)
        .setHolders(lease.holders)
        .setRevocation(lease.revocation)
        .addAllWaiting(lease.waiting)
        .build();
  }
}
