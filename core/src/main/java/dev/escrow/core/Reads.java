package dev.escrow.core;

import static java.util.Objects.requireNonNull;

import dev.escrow.core.Answer.No;
import dev.escrow.core.Message.Poll;
import dev.escrow.core.Message.Polled;
import dev.escrow.core.Message.Polled.Cost;
import dev.escrow.core.Message.Polled.Exchange;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Balances and lookups. A steward hears of spending late, so it first polls every site: its answer
 * then reflects every yes that was given before the read began. A read is in no hurry, so it sits
 * out a silence, and does without a site only once that is cut off. It also waits a while for the
 * account's IDs that the site's answer has overtaken.
 *
 * <p>An own ID costs the largest amount that any site has charged it. So a lookup states a charge
 * only if every member has answered, and none has a larger one that is still on its way.
 */
final class Reads {
  private static final int MAX_POLLING = 100_000;

  /**
   * IDs that take longer are a backlog, and the read does without them. A balance that lacks only
   * them is undecided, since an incomplete one says that a site is out of reach. But full disks may
   * keep them out for hours, so then it says what it knows.
   */
  private static final long TRAIL_MILLIS = 1_000;

  /** A site has answered the read's poll, ahead of IDs that it had sent before. */
  private record Trail(long ticket, long bulkEnd, Cost charged, long sinceMillis) {
    void save(Encoder out) {
      charged.encode(out.count(ticket).count(bulkEnd));
      out.count(sinceMillis);
    }

    static Trail load(Decoder in) {
      return new Trail(in.count(), in.count(), Cost.decode(in), in.count());
    }
  }

  private static final class Read {
    final Request request;
    int awaitedSites;
    int heardSites;
    boolean complete;

    /** For a lookup, the ID's largest charge at the sites whose IDs this one may lack. */
    Cost untold = Cost.NONE;

    /** For a balance, what each site held at its poll, less its {@link Watch#sold} by then. */
    final Map<Integer, Long> held = new TreeMap<>();

    /** For a balance, each site's {@link Gifts} by its poll. */
    final Map<Integer, List<Exchange>> gifts = new TreeMap<>();

    Read(Request request, int awaitedSites, int heardSites, boolean complete) {
      this.request = request;
      this.awaitedSites = awaitedSites;
      this.heardSites = heardSites;
      this.complete = complete;
    }
  }

  /** An account that is being read. */
  private static final class Watch {
    int reads;

    /** A running sum of each site's minted sales. It may wrap round. */
    final long[] sold = new long[Topology.MAX_SITES];
  }

  private final Site site;
  private final Holdings holdings;
  private final Steward steward;
  private final Claims claims;
  private final RequestIds ids;
  private final Inquiries inquiries;
  private final Map<Long, Read> polling = new LinkedHashMap<>();
  private final Map<Key, Watch> watches = new LinkedHashMap<>();
  private final Quota quota = Quota.forReads();

  /** By site, oldest first. None is empty. */
  private final Map<Integer, ArrayDeque<Trail>> trails = new TreeMap<>();

  Reads(
      Site site,
      Holdings holdings,
      Steward steward,
      Claims claims,
      RequestIds ids,
      Inquiries inquiries) {
    this.site = site;
    this.holdings = holdings;
    this.steward = steward;
    this.claims = claims;
    this.ids = ids;
    this.inquiries = inquiries;
  }

  /** The rights at this site: its holding, and the pool if it is the steward. */
  long heldHere(Key account) {
    return holdings.held(account) + steward.read(account).pool();
  }

  /** A balance for when the steward is out of reach: only what this site can vouch for. */
  Answer partialBalance(Key account) {
    List<Long> held =
        new ArrayList<>(Collections.nCopies(site.topology.size(), Answer.Balance.UNKNOWN));
    held.set(site.self, heldHere(account));
    return new Answer.Balance(0, held, false);
  }

  void poll(long ticket, Request request) {
    if (polling.size() >= MAX_POLLING || !quota.hasRoomFor(request.account())) {
      site.answer(ticket, No.OVERLOADED);
      return;
    }
    // A new site takes calls before this one has heard from it, and cannot be polled until then.
    // It can spend only what a member gave it, which a balance hears of unless that one is lost.
    boolean missesASite =
        site.listings.expectsANewSite()
            && (request instanceof Request.Lookup || site.mayMissANewSitesRights());
    begin(ticket, new Read(request, site.uncutSites(), 0, !site.partitioned() && !missesASite));
    if (request instanceof Request.Lookup lookup) {
      inquiries.inquireForLookup(lookup.account(), lookup.id().key());
    }
    int others = site.uncutSites() & ~(1 << site.self);
    site.sendToAll(others == 0 ? 1 << site.self : others, pollFor(ticket, request));
  }

  private Poll pollFor(long ticket, Request request) {
    boolean inherited = site.inheritedLately(request.account());
    return new Poll(ticket, request, inherited ? site.topology.roster().fenced() : 0);
  }

  private void begin(long ticket, Read read) {
    polling.put(ticket, read);
    quota.take(read.request.account());
    watches.computeIfAbsent(read.request.account(), _ -> new Watch()).reads++;
  }

  /**
   * A member that has given rights to a new site says that it has joined before it answers a poll.
   * So the reads that still await some other site must ask the new ones too.
   */
  void onJoined(int sites) {
    polling.forEach(
        (ticket, read) -> {
          if (read.awaitedSites != 1 << site.self) {
            read.awaitedSites |= sites;
            site.sendToAll(sites, pollFor(ticket, read.request));
          }
        });
  }

  void onSold(int from, Key account, long units) {
    Watch watch = watches.get(account);
    if (watch != null) {
      watch.sold[from] += units;
    }
  }

  private Watch watchOf(Read read) {
    return requireNonNull(watches.get(read.request.account()));
  }

  void onPoll(int from, Poll poll, boolean undecided) {
    holdings.report(poll.account());
    site.send(
        from,
        new Polled(
            poll.ticket(),
            holdings.bulkEndFor(poll.account(), from),
            holdings.held(poll.account()),
            undecided,
            poll.id() == null ? Cost.NONE : largestCharge(poll.id(), poll.lost()),
            holdings.gifts.of(poll.account(), site.topology.size())));
  }

  private Cost largestCharge(Key id, int lost) {
    Charge own = ids.charge(RequestId.own(id));
    Cost largest = own == null ? Cost.NONE : new Cost(own.units(), own.site());
    for (RequestIds.Use copy : ids.copiesOf(id, lost)) {
      if (copy.made().latestSecond() >= site.clocks.lapsedFor(site.self, Lane.URGENT)) {
        largest = largest.orLarger(new Cost(copy.units(), copy.payer()));
      }
    }
    return largest;
  }

  void onPolled(int from, Polled polled) {
    Read read = polling.get(polled.ticket());
    if (read != null) {
      read.held.put(from, polled.held() - watchOf(read).sold[from]);
      read.gifts.put(from, polled.gifts());
      read.complete &= !polled.undecided();
    }
    var trail = new Trail(polled.ticket(), polled.bulkEnd(), polled.charged(), site.nowMillis);
    if (!end(from, trail, /* disksFull= */ false)) {
      trails.computeIfAbsent(from, _ -> new ArrayDeque<>()).add(trail);
    }
  }

  boolean wantsTicks() {
    return !trails.isEmpty();
  }

  /** Follows an entry's frames. */
  void followTrails(boolean disksFull) {
    if (!trails.isEmpty()) {
      trails.forEach(
          (from, waiting) -> {
            while (!waiting.isEmpty() && end(from, waiting.getFirst(), disksFull)) {
              waiting.removeFirst();
            }
          });
      trails.values().removeIf(ArrayDeque::isEmpty);
    }
  }

  /** Has the read stop waiting for the site, unless it is too soon for that. */
  private boolean end(int from, Trail trail, boolean disksFull) {
    boolean arrived = site.streams.cursor(from, Lane.BULK) >= trail.bulkEnd;
    if (!arrived && site.nowMillis - trail.sinceMillis < TRAIL_MILLIS) {
      return false;
    }
    Read read = polling.get(trail.ticket);
    boolean onTheirWay = !arrived && !disksFull;
    if (read != null && onTheirWay && read.complete && read.request instanceof Request.Balance) {
      finish(trail.ticket, read, No.UNDECIDED);
    } else if (read != null) {
      read.complete &= arrived;
      if (!arrived || site.inheritedLately(read.request.account())) {
        read.untold = read.untold.orLarger(trail.charged);
      }
      read.heardSites |= 1 << from;
      stopAwaiting(trail.ticket, read, 1 << from);
    }
    return true;
  }

  void viewChanged() {
    for (long ticket : List.copyOf(polling.keySet())) {
      Read read = requireNonNull(polling.get(ticket));
      read.complete &= (read.awaitedSites & site.view.cut()) == 0;
      stopAwaiting(ticket, read, site.view.cut());
    }
  }

  private void stopAwaiting(long ticket, Read read, int sites) {
    int before = read.awaitedSites;
    read.awaitedSites &= ~sites;
    if (read.awaitedSites == 1 << site.self && read.awaitedSites != before) {
      // This site comes last: until it reports, its charges hide those that they duplicate.
      site.send(site.self, pollFor(ticket, read.request));
    } else if (read.awaitedSites == 0) {
      finish(
          ticket,
          read,
          read.request instanceof Request.Lookup lookup
              ? lookUp(lookup.id().key(), read)
              : balance(read));
    }
  }

  private void finish(long ticket, Read read, Answer answer) {
    polling.remove(ticket);
    quota.release(read.request.account());
    site.answer(ticket, answer);
    if (--watchOf(read).reads == 0) {
      watches.remove(read.request.account());
    }
  }

  private Answer lookUp(Key id, Read read) {
    if (steward.postponements.holds(id)) {
      return No.UNDECIDED;
    }
    Charge charge = ids.anywhere(id);
    if (charge != null) {
      boolean heardAll =
          (site.topology.roster().members() & ~read.heardSites) == 0
              && !(site.listings.expectsANewSite() && site.mayMissANewSitesRights());
      if (heardAll && charge.units() >= read.untold.units()) {
        return Answer.replay(charge, charge.units());
      }
      // An heir is never sent the payments that its lost steward had settled.
      return heardAll && site.inheritedLately(read.request.account())
          ? new Answer.Yes(read.untold.units(), read.untold.site(), true)
          : No.UNDECIDED;
    }
    boolean complete = read.complete && !site.hasFencedLately();
    return complete && !claims.isOpen(id) ? No.NOT_CHARGED : No.UNDECIDED;
  }

  private Answer balance(Read read) {
    if (read.complete && site.postponedPayers != 0) {
      return No.UNDECIDED;
    }
    Book book = steward.read(read.request.account());
    List<Long> held = read.complete ? allotCeiling(book, read) : heldAsReported(book, read);
    return new Answer.Balance(steward.purchased(book.account), held, read.complete);
  }

  /**
   * A loan that was sent after the poll may still be on its way, and so is not the holder's yet.
   */
  private long heldAt(int holder, Book book, Read read) {
    Long polled = read.held.get(holder);
    return polled == null ? 0 : Math.min(book.out(holder), polled + watchOf(read).sold[holder]);
  }

  /**
   * What remains is the ceiling, with the grants that nobody is known to have taken. Those and the
   * loans on their way are listed under the steward, which sent them. The columns say only where
   * the rest is. They can exceed it, by a duplicate charged after its site was polled, and fall
   * short of it, by a gift on its way between holders. That is listed under its giver.
   */
  private List<Long> allotCeiling(Book book, Read read) {
    long left = Math.max(0, book.ceiling() + claims.untalliedUnits(book.account));
    List<Long> held = new ArrayList<>();
    for (int holder = 0; holder < book.sites(); holder++) {
      held.add(Math.min(left, heldAt(holder, book, read)));
      left -= held.getLast();
    }
    long stewards = book.pool() + claims.untalliedUnits(book.account);
    for (int giver : read.gifts.keySet()) {
      long given = Math.clamp(left - stewards, 0, giftsOnTheirWay(giver, read));
      held.set(giver, held.get(giver) + given);
      left -= given;
    }
    held.set(site.self, held.get(site.self) + left);
    return held;
  }

  /** What the site had given by its poll, and its receivers had not got by theirs. */
  private static long giftsOnTheirWay(int giver, Read read) {
    long units = 0;
    for (Exchange given : requireNonNull(read.gifts.get(giver))) {
      List<Exchange> receivers = read.gifts.get(given.site());
      if (receivers != null) {
        long got = receivers.stream().filter(e -> e.site() == giver).mapToLong(Exchange::got).sum();
        units += Math.max(0, given.gave() - got);
      }
    }
    return units;
  }

  /**
   * An incomplete balance ignores the ceiling, which may be wrong either way: it lacks what the
   * missing sites have spent, and an heir's lacks the lost steward's sums until the census adds
   * them.
   */
  private List<Long> heldAsReported(Book book, Read read) {
    List<Long> held = new ArrayList<>();
    for (int holder = 0; holder < book.sites(); holder++) {
      long pool = holder == site.self ? book.pool() : 0;
      held.add(
          (read.heardSites >> holder & 1) != 0
              ? heldAt(holder, book, read) + pool
              : Answer.Balance.UNKNOWN);
    }
    return held;
  }

  void save(Encoder out) {
    out.all(
        polling.entrySet(),
        entry -> {
          Read read = entry.getValue();
          read.request.encode(out.count(entry.getKey()));
          out.count(read.awaitedSites).count(read.heardSites).flag(read.complete);
          read.untold.encode(out);
          out.all(read.held.entrySet(), held -> out.count(held.getKey()).word(held.getValue()));
          out.all(
              read.gifts.entrySet(),
              of -> out.count(of.getKey()).all(of.getValue(), each -> each.encode(out)));
        });
    out.all(
        watches.entrySet(),
        entry -> {
          entry.getKey().encode(out);
          Arrays.stream(entry.getValue().sold, 0, site.topology.size()).forEach(out::word);
        });
    out.all(
        trails.entrySet(),
        entry -> out.count(entry.getKey()).all(entry.getValue(), trail -> trail.save(out)));
  }

  void load(Decoder in) {
    in.repeat(
        () -> {
          long ticket = in.count();
          var read = new Read(Request.decode(in), (int) in.count(), (int) in.count(), in.flag());
          read.untold = Cost.decode(in);
          in.repeat(() -> read.held.put(in.below(Topology.MAX_SITES), in.word()));
          in.repeat(
              () ->
                  read.gifts.put(in.below(Topology.MAX_SITES), in.all(() -> Exchange.decode(in))));
          begin(ticket, read);
        });
    in.repeat(
        () -> {
          Watch watch = requireNonNull(watches.get(Key.decode(in)));
          for (int seller = 0; seller < site.topology.size(); seller++) {
            watch.sold[seller] = in.word();
          }
        });
    in.repeat(
        () ->
            trails.put(
                in.below(Topology.MAX_SITES), new ArrayDeque<>(in.all(() -> Trail.load(in)))));
  }
}
