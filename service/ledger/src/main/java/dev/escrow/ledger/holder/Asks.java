package dev.escrow.ledger.holder;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.Backpressure;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Message.Ask;
import dev.escrow.ledger.model.Message.Bound;
import dev.escrow.ledger.model.Message.Help;
import dev.escrow.ledger.model.Message.Stale;
import dev.escrow.ledger.model.Message.Withdraw;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.proto.AsksProto;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.steward.RemainderHints;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * What this site has asked stewards to pay for, until it hears their verdicts.
 *
 * <p>If a steward is cut off, the site withdraws its asks and decides them itself. But the loser of
 * a race may be refused only if the winner is sure to be charged. Mostly the steward waits for the
 * winner's confirmation. Only where that could come too late does a site <em>bind</em> its asks for
 * the account: it promises never to give them up unpaid. A cut can then leave those few undecided
 * until it heals, unless a copy of the grant comes by way of the loser.
 */
public final class Asks implements Component {
  /** A verdict may take this much longer than the steward's receipt, for a round of recalls. */
  private static final long DECIDING_MILLIS = 150;

  /** So many of an account's asks must be overdue before it may make no more. */
  private static final int MOST_OVERDUE = 256;

  /** One account's open asks. */
  private static final class Open {
    /** Those that are neither bound nor stale. */
    final Set<Long> unbound = new LinkedHashSet<>();

    final RecentAsks recent = new RecentAsks();
    long count;

    /** Those up to this one were open when the site last had to bind them. */
    long racedTicket;

    /** Those up to this one were open when a grant for the account was declined. */
    long doubtedTicket;

    /** When an ask last found a third site out of reach. */
    long excusedMillis;
  }

  public final RemainderHints hints;

  private final LedgerContext site;
  private final Barriers barriers;
  private final Holdings holdings;
  private final Map<Key, Open> byAccount = new LinkedHashMap<>();
  private final Set<Long> bound = new LinkedHashSet<>();

  /** The bound asks whose accounts have a new steward, with the site that each was sent to. */
  private final Map<Long, Integer> orphans = new LinkedHashMap<>();

  /** When other sites last raced for each account, oldest first. */
  private final SequencedMap<Key, Long> raced = new LinkedHashMap<>();

  private long newestTicket;

  /** This lasts only until the end of an entry. */
  private final Map<Key, Long> helpWanted = new LinkedHashMap<>();

  public Asks(LedgerContext site, Holdings holdings, Barriers barriers, RemainderHints hints) {
    this.site = site;
    this.holdings = holdings;
    this.barriers = barriers;
    this.hints = hints;
  }

  /** A stale ask may have to decline its grant, so it is not bound. */
  void ask(Attempt attempt) {
    long ticket = attempt.ticket();
    Redeem request = attempt.request();
    Key account = request.account();
    Open open = byAccount.computeIfAbsent(account, _ -> new Open());
    open.count++;
    open.recent.add(site.nowMillis, site.nowMillis - Backpressure.STUCK_MILLIS - DECIDING_MILLIS);
    if (!attempt.stale()) {
      open.unbound.add(ticket);
    }
    newestTicket = Math.max(newestTicket, ticket);
    holdings.reportAwaited(account);
    int steward = site.topology.stewardOf(account);
    int members = barrierSites(steward);
    long barrier = barriers.request(account, members);

    site.send(
        steward,
        new Ask(
            account,
            ticket,
            attempt.id(),
            request.hasOneSite(),
            request.units(),
            barrier,
            members));
    if (attempt.stale() && request.forwarded()) {
      // Its age is about the round trip to its caller, which is what its renewal takes.
      tellSteward(account, new Stale(ticket, request.ageMillis()));
    }
    if (!hints.ruleOut(account, request.units())) {
      helpWanted.merge(account, request.units(), Units::addWants);
    }
  }

  /**
   * The sites that this one sends a barrier to. The steward sends its own too, so this only saves a
   * hop. In a partition some member could not pass it.
   */
  private int barrierSites(int steward) {
    return steward == site.self || site.partitioned() ? 0 : site.others() & ~(1 << steward);
  }

  /**
   * Whether the steward is so far behind with the account's verdicts that another would come after
   * its caller had gone. {@link Backpressure} cannot see that, since a steward may take asks at
   * once and yet be unable to decide them. More asks would only delay the replies that it waits
   * for.
   *
   * <p>A steward can refuse nothing while a third site is silent. That is no lack of capacity, and
   * the verdicts all come once that site is back or is known to be cut off.
   */
  boolean areOverdue(Key account) {
    Open open = byAccount.get(account);
    if (open == null || open.count < MOST_OVERDUE) {
      return false;
    }
    if ((site.view.notUp() & ~(1 << site.topology.stewardOf(account))) != 0) {
      open.excusedMillis = site.nowMillis;
    }
    // The steward's round of recalls may cross any link.
    long allowedMillis =
        Math.min(
            site.backpressure.allowedMillis(site.topology.stewardOf(account))
                + site.view.addedMillis(),
            Backpressure.STUCK_MILLIS);
    long dueMillis = site.nowMillis - allowedMillis - DECIDING_MILLIS;
    return open.excusedMillis <= dueMillis
        && open.count - open.recent.since(dueMillis) >= MOST_OVERDUE;
  }

  /** The ask is stale no longer. It may have missed the news of a race. */
  void renew(Attempt attempt) {
    long ticket = attempt.ticket();
    Key account = attempt.account();
    Open open = requireNonNull(byAccount.get(account));
    if (ticket <= open.racedTicket && mayBind(account)) {
      bind(account, ticket);
    } else {
      open.unbound.add(ticket);
    }
  }

  /** The steward is gathering the account's units, and could not wait for a confirmation. */
  public void onRace(Key account) {
    noteWanted(account);
    Open open = byAccount.get(account);
    if (open != null && mayBind(account)) {
      open.racedTicket = newestTicket;
      open.unbound.forEach(ticket -> bind(account, ticket));
      open.unbound.clear();
    }
  }

  /** Another site has asked the steward for the account's units. */
  public void noteWanted(Key account) {
    raced.putLast(account, site.nowMillis);
  }

  public void onHelp(int asker, Key account) {
    if (asker == site.self) {
      return;
    }
    if (site.topology.bindsOnHelp(asker, site.topology.stewardOf(account), site.self)) {
      onRace(account);
    } else {
      noteWanted(account);
    }
  }

  /** In a partition no balance is called too small, so there is no loser to vouch for. */
  private boolean mayBind(Key account) {
    return !site.partitioned() && site.stewardReach(account) == Reach.UP;
  }

  private void bind(Key account, long ticket) {
    bound.add(ticket);
    tellSteward(account, new Bound(ticket));
    site.streams.rush(site.topology.stewardOf(account), 0);
  }

  void orphan(long ticket, int steward) {
    orphans.putIfAbsent(ticket, steward);
  }

  /** The tickets of the open asks that went to sites which have been fenced since. */
  List<Long> atFencedStewards() {
    return orphans.entrySet().stream()
        .filter(ask -> site.topology.roster().isFenced(ask.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The site that the attempt's open ask went to. */
  int stewardOf(Attempt attempt) {
    return orphans.getOrDefault(attempt.ticket(), site.topology.stewardOf(attempt.account()));
  }

  /** Whether the attempt is bound, and a retry could not reach the steward that it asked. */
  boolean isInDoubt(Attempt attempt) {
    return isBound(attempt.ticket())
        && (orphans.containsKey(attempt.ticket())
            || site.stewardReach(attempt.account()) == Reach.CUT);
  }

  /** Whether the account's steward is likely to have a request waiting for units. */
  public boolean isWanted(Key account) {
    return raced.containsKey(account) || byAccount.containsKey(account);
  }

  boolean areAnyBound() {
    return !bound.isEmpty();
  }

  boolean isBound(long ticket) {
    return bound.contains(ticket);
  }

  /** A loser may be waiting for the confirmation, and for the index to see its charge. */
  void onConfirmed(Key account) {
    if (raced.containsKey(account)) {
      holdings.reportAwaited(account);
      site.streams.rush(site.topology.stewardOf(account), 0);
    }
  }

  void withdraw(Attempt attempt) {
    site.send(stewardOf(attempt), new Withdraw(attempt.ticket()));
    close(attempt);
  }

  /**
   * A grant has been declined. A steward takes a site's own grants for spent when it judges that
   * site's other asks, so it may wrongly refuse those of the account that are open now.
   */
  void doubtRefusals(Key account) {
    Open open = byAccount.get(account);
    if (open != null) {
      open.doubtedTicket = newestTicket;
    }
  }

  /** Only for an ask that is still open. */
  boolean isRefusalDoubted(Attempt attempt) {
    return attempt.ticket() <= requireNonNull(byAccount.get(attempt.account())).doubtedTicket;
  }

  void close(Attempt attempt) {
    Long ticket = attempt.ticket();
    Open open = requireNonNull(byAccount.get(attempt.account()));
    open.unbound.remove(ticket);
    bound.remove(ticket);
    orphans.remove(ticket);
    if (--open.count == 0) {
      byAccount.remove(attempt.account());
    }
  }

  private void tellSteward(Key account, Message message) {
    site.send(site.topology.stewardOf(account), message);
  }

  public void beginEntry() {
    while (!raced.isEmpty()
        && site.nowMillis - raced.firstEntry().getValue() > Topology.TRAVEL_BUDGET_MILLIS) {
      raced.pollFirstEntry();
    }
  }

  /** Calls for help once for each account of the entry, instead of once for each ask. */
  void flush() {
    helpWanted.forEach(this::callForHelp);
    helpWanted.clear();
  }

  private void callForHelp(Key account, long units) {
    int steward = site.topology.stewardOf(account);
    if (!site.view.up(steward)) {
      return; // Rights sent now could be stranded in an outbox for the whole of a cut.
    }
    // A new steward recalls only from the holders that have restated the account.
    boolean uncounted =
        steward != site.topology.firstStewardOf(account)
            && !site.reconfiguration.isComplete(site.topology.slotOf(account));
    for (int holder = 0; holder < site.topology.size(); holder++) {
      if (site.view.up(holder)
          && (uncounted || site.topology.callsOn(site.self, steward, holder))) {
        site.send(holder, new Help(account, units));
        site.rushIfFar(holder, site.topology.helpMillis(site.self, steward, holder));
      }
    }
  }

  @Override
  public AsksProto save() {
    var saved = AsksProto.newBuilder().setNewestTicket(newestTicket).addAllBound(bound);
    orphans.forEach(
        (ticket, steward) -> saved.addOrphansBuilder().setTicket(ticket).setSteward(steward));
    raced.forEach(
        (account, millis) ->
            saved.addRacedBuilder().setAccount(account.toProto()).setMillis(millis));
    byAccount.forEach(
        (account, open) ->
            saved
                .addAccountsBuilder()
                .setAccount(account.toProto())
                .setCount(open.count)
                .setExcusedMillis(open.excusedMillis)
                .setRacedTicket(open.racedTicket)
                .setDoubtedTicket(open.doubtedTicket)
                .addAllUnbound(open.unbound)
                .addAllRecent(open.recent.toProto()));
    return saved.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    AsksProto saved = AsksProto.parseFrom(bytes);
    newestTicket = saved.getNewestTicket();
    bound.addAll(saved.getBoundList());
    saved.getOrphansList().forEach(each -> orphans.put(each.getTicket(), each.getSteward()));
    saved.getRacedList().forEach(each -> raced.put(Key.of(each.getAccount()), each.getMillis()));
    for (AsksProto.Open each : saved.getAccountsList()) {
      Open open = new Open();
      byAccount.put(Key.of(each.getAccount()), open);
      open.count = each.getCount();
      open.excusedMillis = each.getExcusedMillis();
      open.racedTicket = each.getRacedTicket();
      open.doubtedTicket = each.getDoubtedTicket();
      open.unbound.addAll(each.getUnboundList());
      open.recent.load(each.getRecentList());
    }
  }
}
