package dev.escrow.ledger.billing;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.context.Quota;
import dev.escrow.ledger.feed.EventType;
import dev.escrow.ledger.holder.Staleness;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.FreezeState;
import dev.escrow.ledger.model.Message.FrozenAccounts;
import dev.escrow.ledger.model.Message.SetFreeze;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.FreezesState;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.Table;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Which accounts are frozen at this site, and the calls that freeze or unfreeze one at every site
 * in reach.
 *
 * <p>A fault can hold a call up for hours, and it must not then undo a later one. So a call has two
 * rounds. The first reads each site's version of the freeze, and ends any opposite call that is
 * open there. The second sets the freeze wherever the version is unchanged.
 */
public final class Freezes implements Component {
  /** A site with full disks is up and yet takes nothing, perhaps for hours. */
  private static final long PATIENCE_MILLIS = 1_000;

  private static final int MAX_OPEN = 100_000;

  private static final int FROZEN = 0;

  /** How many orders have been applied. */
  private static final int VERSION = 1;

  /** When the last of them was, on the ledger's clock. */
  private static final int APPLIED_MILLIS = 2;

  /** It is 1 while the account has a freeze that this site's feed has not shown. */
  private static final int UNSHOWN = 3;

  /** Its sets of sites have a bit for each. */
  private static final class Call {
    final Request.Freeze request;
    final long sinceMillis;
    int awaitedSites;
    int appliedSites;
    boolean isSetting;
    final Map<Integer, Long> versions = new TreeMap<>();

    Call(Request.Freeze request, long sinceMillis, int awaitedSites) {
      this.request = request;
      this.sinceMillis = sinceMillis;
      this.awaitedSites = awaitedSites;
    }
  }

  public final StandingFreezes standing;

  private final LedgerContext site;
  private final Staleness staleness;
  private final BooleanSupplier isDrained;
  private final Table table = new Table();
  private final Map<Long, Call> byTicket = new LinkedHashMap<>();
  private final Map<Request.Freeze, Set<Long>> ticketsByRequest = new HashMap<>();

  /** The calls in their first round, oldest first. */
  private final SequencedMap<Long, Call> reading = new LinkedHashMap<>();

  private final Quota quota = Quota.forReads();

  public Freezes(LedgerContext site, Staleness staleness, BooleanSupplier isDrained) {
    this.isDrained = isDrained;
    this.site = site;
    this.staleness = staleness;
    standing = new StandingFreezes(site, table, this::isFrozen, account -> show(account, true));
    site.feed.names.onLearned(this::onNamed);
  }

  /** An event needs the account's name, which may first come with a purchase after the freeze. */
  private void onNamed(Key account) {
    if (site.upgrade.active() >= ProtocolVersion.FOURTH && isFrozen(account)) {
      show(account, true);
    }
  }

  public boolean isFrozen(Key account) {
    return table.size() > 0 && table.findOrBlank(account).get(FROZEN) != 0;
  }

  /** Whether the last order that this site has applied to the account was an unfreeze. */
  public boolean wasUnfrozen(Key account) {
    return !isFrozen(account) && table.findOrBlank(account).get(VERSION) > 0;
  }

  public void decide(long ticket, Request.Freeze request) {
    boolean isFourth = site.upgrade.active() >= ProtocolVersion.FOURTH;
    if (isFourth && !standing.areKnown()) {
      site.answer(ticket, Answer.No.UNDECIDED);
    } else if (mayUndoALaterCall(request)) {
      site.answer(ticket, Answer.No.STALE);
    } else if (site.disks == Entry.Disks.CRITICAL) {
      site.answer(ticket, Answer.No.DISKS_FULL);
    } else if (!quota.hasRoomFor(request.account()) || (isFourth && byTicket.size() >= MAX_OPEN)) {
      site.answer(ticket, Answer.No.OVERLOADED);
    } else {
      site.feed.learnName(request.account(), request.label());
      add(
          ticket,
          new Call(
              new Request.Freeze(request.account(), request.frozen()),
              isFourth ? site.nowMillis : 0,
              site.uncutSites()));
      site.sendToAll(
          site.uncutSites(),
          new SetFreeze(request.account(), ticket, request.frozen(), SetFreeze.NO_VERSION));
    }
  }

  private boolean mayUndoALaterCall(Request.Freeze request) {
    if (request.frozen() == isFrozen(request.account())) {
      return false;
    }
    Table.Row row = table.find(request.account());
    return (row != null && staleness.isStale(request, row.get(APPLIED_MILLIS)))
        || (standing.toldMillis() > 0 && staleness.isStale(request, standing.toldMillis()));
  }

  private void add(long ticket, Call call) {
    byTicket.put(ticket, call);
    ticketsByRequest.computeIfAbsent(call.request, _ -> new LinkedHashSet<>()).add(ticket);
    if (!call.isSetting) {
      reading.put(ticket, call);
    }
    quota.take(call.request.account());
  }

  public void onSetFreeze(int from, SetFreeze order) {
    long version = table.findOrBlank(order.account()).get(VERSION);
    if (order.version() == version) {
      Table.Row row = table.findOrAdd(order.account());
      show(order.account(), order.frozen());
      row.set(FROZEN, order.frozen() ? 1 : 0);
      row.set(VERSION, ++version);
      row.set(APPLIED_MILLIS, site.nowMillis);
    } else if (order.version() == SetFreeze.NO_VERSION) {
      var opposite = new Request.Freeze(order.account(), !order.frozen());
      for (long ticket : List.copyOf(ticketsByRequest.getOrDefault(opposite, Set.of()))) {
        end(ticket, requireNonNull(byTicket.get(ticket)), Answer.No.UNDECIDED);
      }
    }
    site.send(from, new FreezeState(order.ticket(), isFrozen(order.account()), version));
  }

  /**
   * A drained site leaves only once its feed has ended. So it leaves new freezes to the others'
   * feeds, and shows just the end of one that its own has shown.
   */
  private void show(Key account, boolean frozen) {
    if (site.upgrade.active() < ProtocolVersion.SECOND || !site.feed.names.knows(account)) {
      return;
    }
    Table.Row row = table.findOrAdd(account);
    boolean isShown = row.get(FROZEN) > row.get(UNSHOWN);
    if (!isDrained.getAsBoolean() || (isShown && !frozen)) {
      site.feed.add(EventType.FREEZE, account, null, frozen ? 1 : 0, 0);
      row.set(UNSHOWN, 0);
    } else if (!isShown) {
      row.set(UNSHOWN, frozen ? 1 : 0);
    }
  }

  /** A call that this site has applied itself is newer than another site's list. */
  public void onFrozenAccounts(FrozenAccounts news) {
    for (Key account : news.accounts()) {
      if (table.find(account) == null) {
        Table.Row row = table.findOrAdd(account);
        row.set(FROZEN, 1);
        row.set(UNSHOWN, 1);
        row.set(APPLIED_MILLIS, site.nowMillis);
      }
    }
    if (news.last()) {
      standing.onWholeList();
    }
  }

  public void onFreezeState(int from, FreezeState state) {
    Call call = byTicket.get(state.ticket());
    int sender = 1 << from;
    if (call == null || (call.awaitedSites & sender) == 0) {
      return;
    }
    if (!call.isSetting) {
      call.versions.put(from, state.version());
    } else if (state.frozen() == call.request.frozen()) {
      call.appliedSites |= sender;
    }
    stopAwaiting(state.ticket(), call, sender);
  }

  /** Goes on without the sites that have left a first round unanswered, as if they were cut off. */
  public void advance() {
    standing.advance();
    while (losesPatience()) {
      var oldest = reading.firstEntry();
      if (site.nowMillis - oldest.getValue().sinceMillis < patienceMillis()) {
        return;
      }
      stopAwaiting(oldest.getKey(), oldest.getValue(), ~0);
    }
  }

  /** A site that is only far away must be waited for, or no repeat could ever be complete. */
  private long patienceMillis() {
    int farthestMillis =
        IntStream.range(0, site.topology.size())
            .map(other -> site.topology.rttMillis(site.self, other))
            .max()
            .orElse(0);
    return PATIENCE_MILLIS + farthestMillis + site.view.addedMillis();
  }

  private boolean losesPatience() {
    return !reading.isEmpty() && site.upgrade.active() >= ProtocolVersion.FOURTH;
  }

  public void viewChanged() {
    new LinkedHashMap<>(byTicket)
        .forEach((ticket, call) -> stopAwaiting(ticket, call, site.missingSites()));
  }

  @Override
  public void onReconfigured(Topology before) {
    viewChanged();
    standing.onReconfigured(before);
  }

  @Override
  public boolean wantsTicks() {
    return standing.isWalking() || losesPatience();
  }

  private void stopAwaiting(long ticket, Call call, int sites) {
    call.awaitedSites &= ~sites;
    if (call.awaitedSites != 0) {
      return;
    }
    if (call.isSetting) {
      int members = site.topology.roster().members();
      end(
          ticket,
          call,
          new Answer.Applied(call.appliedSites & members, (members & ~call.appliedSites) == 0));
      return;
    }
    call.isSetting = true;
    reading.remove(ticket);
    call.versions.forEach(
        (to, version) -> {
          if ((site.uncutSites() >> to & 1) != 0) {
            call.awaitedSites |= 1 << to;
            site.send(
                to, new SetFreeze(call.request.account(), ticket, call.request.frozen(), version));
          }
        });
  }

  private void end(long ticket, Call call, Answer answer) {
    byTicket.remove(ticket);
    reading.remove(ticket);
    ticketsByRequest.computeIfPresent(
        call.request, (_, tickets) -> tickets.remove(ticket) && tickets.isEmpty() ? null : tickets);
    quota.release(call.request.account());
    site.answer(ticket, answer);
  }

  @Override
  public List<Table> tables() {
    return List.of(table);
  }

  @Override
  public FreezesState save() {
    var state = FreezesState.newBuilder();
    if (site.upgrade.accepted() >= ProtocolVersion.THIRD) {
      state.setStanding(standing.save());
    }
    byTicket.forEach(
        (ticket, call) ->
            state
                .addCallsBuilder()
                .setTicket(ticket)
                .setSinceMillis(call.sinceMillis)
                .setAccount(call.request.account().toProto())
                .setFrozen(call.request.frozen())
                .setAwaitedSites(call.awaitedSites)
                .setIsSetting(call.isSetting)
                .addAllReadSites(call.versions.keySet())
                .addAllVersions(call.versions.values())
                .setAppliedSites(call.appliedSites));
    return state.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    FreezesState state = FreezesState.parseFrom(bytes);
    standing.load(state.getStanding());
    for (FreezesState.Call saved : state.getCallsList()) {
      var call =
          new Call(
              new Request.Freeze(Key.of(saved.getAccount()), saved.getFrozen()),
              saved.getSinceMillis(),
              saved.getAwaitedSites());
      call.isSetting = saved.getIsSetting();
      for (int i = 0; i < saved.getVersionsCount(); i++) {
        call.versions.put(saved.getReadSites(i), saved.getVersions(i));
      }
      call.appliedSites = saved.getAppliedSites();
      add(saved.getTicket(), call);
    }
  }
}
