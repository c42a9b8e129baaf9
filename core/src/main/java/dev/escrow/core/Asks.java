package dev.escrow.core;

import static java.util.Objects.requireNonNull;

import dev.escrow.core.Message.Ask;
import dev.escrow.core.Message.Bound;
import dev.escrow.core.Message.Help;
import dev.escrow.core.Message.Withdraw;
import dev.escrow.core.Request.Redeem;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * What this site has asked stewards to pay for, until it hears their verdicts.
 *
 * <p>If a steward is cut off, the site withdraws its asks and decides them itself. But the loser of
 * a race may be refused only if the winner is sure to be charged, and the winner's confirmation can
 * come too late for it. So a site that learns of a race <em>binds</em> its asks for that account:
 * it promises never to give them up unpaid. A cut can then leave those few undecided until it
 * heals.
 */
final class Asks {
  /** An account that has had only refusals for this long is taken to be empty. */
  private static final long HOPE_MILLIS = 1_000;

  /** Far longer than a grant takes to cross its withdrawal, over any link that works. */
  private static final long CROSSING_MILLIS = 3_000;

  private record Withdrawal(Key account, long millis) {}

  /** One account's open asks. */
  private static final class Open {
    // Those that are not bound yet.
    final Set<Long> hopeful = new LinkedHashSet<>();
    final Set<Long> hopeless = new LinkedHashSet<>();

    long count;

    /** The least that has been refused since the last grant. */
    long refusedUnits = Long.MAX_VALUE;

    /** When that grant came, or else the first of these asks. */
    long hopefulMillis;

    /** Those up to this one were open when a grant for the account was declined. */
    long doubtedTicket;
  }

  private final Site site;
  private final Holdings holdings;
  private final Map<Key, Open> byAccount = new LinkedHashMap<>();
  private final Set<Long> bound = new LinkedHashSet<>();

  /** When other sites last raced for each account, oldest first. */
  private final SequencedMap<Key, Long> raced = new LinkedHashMap<>();

  /** The asks that were lately withdrawn, by ticket and oldest first. */
  private final SequencedMap<Long, Withdrawal> withdrawn = new LinkedHashMap<>();

  private long newestTicket;
  private long doubtedTicket;

  /** This lasts only until the end of an entry. */
  private final Map<Key, Long> helpWanted = new LinkedHashMap<>();

  Asks(Site site, Holdings holdings) {
    this.site = site;
    this.holdings = holdings;
  }

  /** A {@code stale} ask may have to decline its grant, so it is not bound. */
  void ask(long ticket, Redeem request, boolean stale) {
    Key account = request.account();
    Open open = byAccount.computeIfAbsent(account, _ -> new Open());
    if (open.count++ == 0) {
      open.hopefulMillis = site.nowMillis;
    }
    boolean hopeful =
        request.units() < open.refusedUnits || site.nowMillis - open.hopefulMillis < HOPE_MILLIS;
    if (!stale) {
      (hopeful ? open.hopeful : open.hopeless).add(ticket);
    }
    newestTicket = ticket;
    holdings.report(account);
    RequestId id = request.id();
    tellSteward(account, new Ask(account, ticket, id.key(), id.minted(), request.units()));
    helpWanted.merge(account, request.units(), Units::addWants);
  }

  /** The ask is stale no longer. It may have missed the news of a race. */
  void renew(long ticket, Key account) {
    requireNonNull(byAccount.get(account)).hopeful.add(ticket);
    if (raced.containsKey(account)) {
      bindOpenAsks(account, /* evenHopeless= */ false);
    }
  }

  /** The steward is gathering the account's units for another site. */
  void onRace(Key account) {
    race(account, true);
  }

  /** The steward is gathering them in order to refuse a request, which no ask here can beat. */
  void onDrain(Key account) {
    raced.putLast(account, site.nowMillis);
  }

  /**
   * Another site has asked too. An empty account may have thousands of hopeless asks, which binding
   * would strand in a cut. So they are bound only if a confirmation could not reach a loser in
   * time.
   */
  void onHelp(int asker, Key account) {
    if (asker != site.self) {
      int steward = site.topology.stewardOf(account);
      race(account, site.topology.tooFarToConfirm(asker, steward, site.self));
    }
  }

  private void race(Key account, boolean evenHopeless) {
    raced.putLast(account, site.nowMillis);
    bindOpenAsks(account, evenHopeless);
  }

  private void bindOpenAsks(Key account, boolean evenHopeless) {
    Open open = byAccount.get(account);
    // In a partition no balance is called too small, so there is no loser to vouch for.
    if (open != null && !site.partitioned() && site.stewardReach(account) == Reach.UP) {
      bind(account, open.hopeful);
      if (evenHopeless) {
        bind(account, open.hopeless);
      }
    }
  }

  private void bind(Key account, Set<Long> tickets) {
    for (long ticket : tickets) {
      bound.add(ticket);
      tellSteward(account, new Bound(ticket));
    }
    tickets.clear();
  }

  /** Whether the account's steward is likely to have a request waiting for units. */
  boolean isWanted(Key account) {
    return raced.containsKey(account) || byAccount.containsKey(account);
  }

  boolean isBound(long ticket) {
    return bound.contains(ticket);
  }

  void granted(long ticket, Redeem request) {
    Open open = close(ticket, request);
    open.refusedUnits = Long.MAX_VALUE;
    open.hopefulMillis = site.nowMillis;
  }

  void refused(long ticket, Redeem request, Answer.No reason) {
    Open open = close(ticket, request);
    if (reason == Answer.No.INSUFFICIENT) {
      open.refusedUnits = Math.min(open.refusedUnits, request.units());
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

  private Open close(long ticket, Redeem request) {
    Open open = requireNonNull(byAccount.get(request.account()));
    open.hopeful.remove(ticket);
    open.hopeless.remove(ticket);
    bound.remove(ticket);
    if (--open.count == 0) {
      byAccount.remove(request.account());
    }
    return open;
  }

  private void tellSteward(Key account, Message message) {
    site.send(site.topology.stewardOf(account), message);
  }

  void beginEntry() {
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
          && (uncounted || site.topology.tooFarToRecall(site.self, steward, holder))) {
        site.send(holder, new Help(account, units));
        site.rushIfFar(holder, site.topology.helpMillis(site.self, steward, holder));
      }
    }
  }

  void save(Encoder out) {
    out.count(newestTicket).count(doubtedTicket).all(bound, out::count);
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
          out.count(open.count).count(open.refusedUnits).count(open.hopefulMillis);
          out.count(open.doubtedTicket);
          out.all(open.hopeful, out::count).all(open.hopeless, out::count);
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
    in.repeat(() -> raced.put(Key.decode(in), in.count()));
    in.repeat(
        () -> {
          Open open = new Open();
          byAccount.put(Key.decode(in), open);
          open.count = in.count();
          open.refusedUnits = in.count();
          open.hopefulMillis = in.count();
          open.doubtedTicket = in.count();
          open.hopeful.addAll(in.all(in::count));
          open.hopeless.addAll(in.all(in::count));
        });
    in.repeat(() -> withdrawn.put(in.count(), new Withdrawal(Key.decode(in), in.count())));
  }
}
