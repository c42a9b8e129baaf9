package dev.escrow.core;

import static java.util.Objects.requireNonNull;

import dev.escrow.core.Message.Ask;
import dev.escrow.core.Message.Bound;
import dev.escrow.core.Message.Help;
import dev.escrow.core.Message.Stale;
import dev.escrow.core.Message.Withdraw;
import dev.escrow.core.Request.Redeem;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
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
final class Asks {
  /** Far longer than a grant takes to cross its withdrawal, over any link that works. */
  private static final long CROSSING_MILLIS = 3_000;

  /** The most asks of one entry that send a {@link Message.Probe}. */
  private static final int MAX_PROBED = 64;

  /** A verdict may take this much longer than the steward's receipt, for a round of recalls. */
  private static final long DECIDING_MILLIS = 150;

  /** So many of an account's asks must be overdue before it may make no more. */
  private static final int MOST_OVERDUE = 256;

  private record Withdrawal(Key account, long millis) {}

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
  }

  private final Site site;
  private final Holdings holdings;
  private final Map<Key, Open> byAccount = new LinkedHashMap<>();
  private final Set<Long> bound = new LinkedHashSet<>();

  /** The bound asks for whose grants a copy has come. */
  private final Set<Long> copied = new LinkedHashSet<>();

  /** The bound asks that have outlived their stewards, with those. A copy may be on its way. */
  private final Map<Long, Integer> orphans = new LinkedHashMap<>();

  /** When other sites last raced for each account, oldest first. */
  private final SequencedMap<Key, Long> raced = new LinkedHashMap<>();

  /** The asks that were lately withdrawn, by ticket and oldest first. */
  private final SequencedMap<Long, Withdrawal> withdrawn = new LinkedHashMap<>();

  private long newestTicket;
  private long doubtedTicket;

  /** This lasts only until the end of an entry. */
  private final Map<Key, Long> helpWanted = new LinkedHashMap<>();

  /** So does this count of the asks that could send probes. */
  private int probed;

  Asks(Site site, Holdings holdings) {
    this.site = site;
    this.holdings = holdings;
  }

  /** A {@code stale} ask may have to decline its grant, so it is not bound. */
  void ask(long ticket, Redeem request, boolean stale) {
    Key account = request.account();
    Open open = byAccount.computeIfAbsent(account, _ -> new Open());
    open.count++;
    open.recent.add(site.nowMillis, site.nowMillis - Backpressure.STUCK_MILLIS - DECIDING_MILLIS);
    if (!stale) {
      open.unbound.add(ticket);
    }
    newestTicket = Math.max(newestTicket, ticket);
    holdings.report(account);
    RequestId id = request.id();
    tellSteward(account, new Ask(account, ticket, id.key(), id.minted(), request.units()));
    if (stale && request.forwarded()) {
      // Its age is about the round trip to its caller, which is what its renewal takes.
      tellSteward(account, new Stale(ticket, request.ageMillis()));
    }
    helpWanted.merge(account, request.units(), Units::addWants);
    if (!id.minted() && site.inheritedLately(account)) {
      probeFarSites(account, id.key());
    }
  }

  /**
   * Whether the steward is so far behind with the account's verdicts that another would come after
   * its caller had gone. {@link Backpressure} cannot see that, since a steward may take asks at
   * once and yet be unable to decide them. More asks would only delay the replies that it waits
   * for.
   */
  boolean areOverdue(Key account) {
    Open open = byAccount.get(account);
    if (open == null || open.count < MOST_OVERDUE) {
      return false;
    }
    // The steward's round of recalls may cross any link.
    long allowedMillis =
        Math.min(
            site.backpressure.allowedMillis(site.topology.stewardOf(account))
                + site.view.slow().addedMillis(),
            Backpressure.STUCK_MILLIS);
    return open.count - open.recent.since(site.nowMillis - allowedMillis - DECIDING_MILLIS)
        >= MOST_OVERDUE;
  }

  /** It only saves time, so it gives way to a queue, and to a flood of asks. */
  private void probeFarSites(Key account, Key id) {
    int heir = site.topology.stewardOf(account);
    if (!site.view.up(heir) || site.congestion.queued() || probed++ >= MAX_PROBED) {
      return;
    }
    for (int rest = site.upSites() & ~(1 << heir); rest != 0; rest &= rest - 1) {
      int member = Integer.numberOfTrailingZeros(rest);
      if (site.topology.tooFarToRecall(site.self, heir, member)) {
        site.send(member, new Message.Probe(account, id, site.missingSites()));
      }
    }
  }

  /** The ask is stale no longer. It may have missed the news of a race. */
  void renew(long ticket, Key account) {
    Open open = requireNonNull(byAccount.get(account));
    if (ticket <= open.racedTicket && mayBind(account)) {
      bind(account, ticket);
    } else {
      open.unbound.add(ticket);
    }
  }

  /** The steward is gathering the account's units, and could not wait for a confirmation. */
  void onRace(Key account) {
    noteWanted(account);
    Open open = byAccount.get(account);
    if (open != null && mayBind(account)) {
      open.racedTicket = newestTicket;
      open.unbound.forEach(ticket -> bind(account, ticket));
      open.unbound.clear();
    }
  }

  /** The steward is gathering the account's units for another site. */
  void noteWanted(Key account) {
    raced.putLast(account, site.nowMillis);
  }

  void onHelp(int asker, Key account) {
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

  void onCopy(long ticket) {
    if (bound.contains(ticket)) {
      copied.add(ticket);
    }
  }

  List<Long> copied() {
    return List.copyOf(copied);
  }

  void orphan(long ticket, int steward) {
    orphans.putIfAbsent(ticket, steward);
  }

  List<Long> orphans() {
    return List.copyOf(orphans.keySet());
  }

  /** The fenced site that was asked, or {@link Topology#NOBODY}. */
  int lostSteward(long ticket) {
    return orphans.getOrDefault(ticket, Topology.NOBODY);
  }

  /** Whether the account's steward is likely to have a request waiting for units. */
  boolean isWanted(Key account) {
    return raced.containsKey(account) || byAccount.containsKey(account);
  }

  boolean areAnyBound() {
    return !bound.isEmpty();
  }

  boolean isBound(long ticket) {
    return bound.contains(ticket);
  }

  void granted(long ticket, Redeem request) {
    close(ticket, request);
    if (raced.containsKey(request.account())) {
      site.streams.rush(site.topology.stewardOf(request.account()), 0); // A loser may be waiting.
    }
  }

  void withdraw(long ticket, Redeem request) {
    close(ticket, request);
    withdrawn.put(ticket, new Withdrawal(request.account(), site.nowMillis));
    tellSteward(request.account(), new Withdraw(ticket));
  }

  /**
   * An open grant has crossed its withdrawal. A steward takes a site's own grants for spent when it
   * judges that site's other asks, so it may wrongly refuse those of the account that are open now.
   * Any caller can bring this about by hanging up, so other accounts are spared if they can be.
   */
  void declineGrant(long ticket) {
    Withdrawal withdrawal = withdrawn.get(ticket);
    Open open = withdrawal == null ? null : byAccount.get(withdrawal.account);
    if (withdrawal == null) {
      doubtedTicket = newestTicket;
    } else if (open != null) {
      open.doubtedTicket = newestTicket;
    }
  }

  /** Only for an ask that is still open. */
  boolean mayRestOnDeclinedGrant(long ticket, Key account) {
    return ticket <= Math.max(doubtedTicket, requireNonNull(byAccount.get(account)).doubtedTicket);
  }

  void close(long ticket, Redeem request) {
    Open open = requireNonNull(byAccount.get(request.account()));
    open.unbound.remove(ticket);
    if (bound.remove(ticket)) {
      copied.remove(ticket);
      orphans.remove(ticket);
    }
    if (--open.count == 0) {
      byAccount.remove(request.account());
    }
  }

  private void tellSteward(Key account, Message message) {
    site.send(site.topology.stewardOf(account), message);
  }

  void beginEntry() {
    probed = 0;
    while (!raced.isEmpty()
        && site.nowMillis - raced.firstEntry().getValue() > Topology.TRAVEL_BUDGET_MILLIS) {
      raced.pollFirstEntry();
    }
    while (!withdrawn.isEmpty()
        && site.nowMillis - withdrawn.firstEntry().getValue().millis > CROSSING_MILLIS) {
      withdrawn.pollFirstEntry();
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
    // An heir recalls only from the holders that the census has come to.
    boolean uncounted = site.counting && site.topology.isInherited(account);
    for (int holder = 0; holder < site.topology.size(); holder++) {
      if (site.view.up(holder)
          && (uncounted || site.topology.callsOn(site.self, steward, holder))) {
        site.send(holder, new Help(account, units));
        site.rushIfFar(holder, site.topology.helpMillis(site.self, steward, holder));
      }
    }
  }

  void save(Encoder out) {
    out.count(newestTicket).count(doubtedTicket).all(bound, out::count).all(copied, out::count);
    out.all(orphans.entrySet(), entry -> out.count(entry.getKey()).count(entry.getValue()));
    out.all(
        raced.entrySet(),
        entry -> {
          entry.getKey().encode(out);
          out.count(entry.getValue());
        });
    out.all(
        byAccount.entrySet(),
        entry -> {
          Open open = entry.getValue();
          entry.getKey().encode(out);
          out.count(open.count).count(open.racedTicket).count(open.doubtedTicket);
          open.recent.save(out.all(open.unbound, out::count));
        });
    out.all(
        withdrawn.entrySet(),
        entry -> {
          entry.getValue().account.encode(out.count(entry.getKey()));
          out.count(entry.getValue().millis);
        });
  }

  void load(Decoder in) {
    newestTicket = in.count();
    doubtedTicket = in.count();
    bound.addAll(in.all(in::count));
    copied.addAll(in.all(in::count));
    in.repeat(() -> orphans.put(in.count(), in.below(Topology.MAX_SITES)));
    in.repeat(() -> raced.put(Key.decode(in), in.count()));
    in.repeat(
        () -> {
          Open open = new Open();
          byAccount.put(Key.decode(in), open);
          open.count = in.count();
          open.racedTicket = in.count();
          open.doubtedTicket = in.count();
          open.unbound.addAll(in.all(in::count));
          open.recent.load(in);
        });
    in.repeat(() -> withdrawn.put(in.count(), new Withdrawal(Key.decode(in), in.count())));
  }
}
