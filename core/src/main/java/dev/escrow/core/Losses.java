package dev.escrow.core;

import dev.escrow.core.Answer.No;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this site's accounts have lost with fenced sites. Nobody can know how much of it those sites
 * spent, so it counts as redeemed, and comes back only as an operator's credit.
 */
final class Losses {
  private static final int WRITTEN_OFF = 0;
  private static final int CREDITED = 1;

  /** The sites that were fenced at the account's latest write-off. */
  private static final int FENCED_THEN = 2;

  /** A page is read on the node's one thread, while callers wait. */
  private static final int PAGE_ACCOUNTS = 5_000;

  final Table table = new Table();

  private final Site site;
  private final Holdings holdings;
  private final Steward steward;
  private final Claims claims;
  private final Estates estates;
  private final Names names;

  /** What the givers have reported of this count's gifts, less what their receivers have. */
  private final Map<Key, Long> giftsInFlight = new LinkedHashMap<>();

  Losses(
      Site site, Holdings holdings, Steward steward, Claims claims, Estates estates, Names names) {
    this.site = site;
    this.holdings = holdings;
    this.steward = steward;
    this.claims = claims;
    this.estates = estates;
    this.names = names;
  }

  void endCensus() {
    claims.forgetForfeitedGrants();
    forgetGifts();
  }

  void onGifted(Message.Gifted end) {
    if (site.counting && end.count() == site.strictCount()) {
      giftsInFlight.merge(end.account(), -end.change(), Long::sum);
      giftsInFlight.remove(end.account(), 0L);
    }
  }

  /** A new count's markers flush out the gifts of the last, like any others. */
  void forgetGifts() {
    giftsInFlight.clear();
  }

  /** Writes off what no member holds, and gives the heir the book's figures afresh. */
  void close(Key account) {
    Book book = steward.read(account);
    estates.inheritLostSales(book);
    inheritCredits(book);
    long lost = book.writeOff(giftsInFlight.getOrDefault(account, 0L));
    long hidden = estates.takeHiddenDuplicates(account);
    if (lost > 0) {
      table.findOrAdd(account).add(WRITTEN_OFF, lost);
      table.findOrAdd(account).set(FENCED_THEN, site.topology.roster().fenced());
      steward.reviewLine(account);
    } else if (lost < 0) {
      long surplus = -lost - reverseWriteOff(account, -lost);
      // Only a forgotten purchase explains a surplus beyond the hidden duplicates, or sites that
      // hold more than was purchased.
      long unbought = book.ceiling() - steward.purchased(account);
      book.inherit(Math.max(0, Math.max(surplus - hidden, unbought)), 0);
    }
    // A grant is in nobody's tally until it is taken up, and a loss must outlive this site too.
    long owed = Math.max(0, figure(account, WRITTEN_OFF) - credited(account));
    long unspent = book.ceiling() + claims.untalliedUnits(account) + owed;
    estates.restate(account, steward.purchased(account) - credited(account), unspent);
  }

  /**
   * Takes units that have turned up off the account's write-off, and returns how many. If no site
   * has been fenced since that write-off, they were at a new site that its census did not know of.
   */
  private long reverseWriteOff(Key account, long found) {
    boolean sameLoss = figure(account, FENCED_THEN) == site.topology.roster().fenced();
    long units = sameLoss ? Math.min(found, figure(account, WRITTEN_OFF)) : 0;
    if (units > 0) {
      table.findOrAdd(account).add(WRITTEN_OFF, -units);
    }
    return units;
  }

  /** A lost steward's credits count as purchases, and were part of what it had written off. */
  private void inheritCredits(Book book) {
    long more = estates.credited(book.account) - credited(book.account);
    if (more > 0) {
      table.findOrAdd(book.account).add(CREDITED, more);
      table.findOrAdd(book.account).add(WRITTEN_OFF, more);
      book.inherit(more, 0);
    }
  }

  long credited(Key account) {
    return figure(account, CREDITED);
  }

  long addedBy(Request.Credit order) {
    return Math.max(0, order.totalUnits() - credited(order.account()));
  }

  /** Why the account's credits must not rise to this total, or null if they may. */
  @Nullable No objectionTo(Request.Credit order) {
    Key account = order.account();
    if (order.totalUnits() > figure(account, WRITTEN_OFF)) {
      // A fenced site counts as cut off until its loss has been written off.
      boolean mayGrow = (site.view.cut() & site.topology.roster().fenced()) != 0;
      return mayGrow ? No.UNDECIDED : No.NOT_WRITTEN_OFF;
    }
    return steward.purchased(account) > Units.MAX - addedBy(order) ? No.ACCOUNT_FULL : null;
  }

  void onCredit(Key account, long units) {
    table.findOrAdd(account).add(CREDITED, units);
  }

  Loss.Page writtenOff(long from) {
    List<Loss> losses =
        namesFrom(from)
            .map(
                name ->
                    new Loss(
                        name.text(), figure(name.account(), WRITTEN_OFF), credited(name.account())))
            .filter(loss -> loss.units() > 0)
            .toList();
    return new Loss.Page(losses, List.of(), next(from, names.size()));
  }

  Loss.Page lastHeldAt(int holder, long from) {
    List<Loss> losses =
        namesFrom(from)
            .map(
                name -> {
                  Book book = steward.read(name.account());
                  return new Loss(name.text(), Math.min(book.out(holder), book.ceiling()), 0);
                })
            .filter(loss -> loss.units() > 0)
            .toList();
    Stream<Loss.Part> inEstates =
        namesFrom(site.topology.heirOf(holder) == site.self ? from : names.size())
            .map(
                name ->
                    new Loss.Part(name.account(), name.text(), estates.unspent(name.account())));
    Stream<Loss.Part> inHoldings =
        page(from, holdings.table.size())
            .mapToObj(row -> holdings.table.key((int) row))
            .map(account -> new Loss.Part(account, null, holdings.partOfLoss(account)));
    List<Loss.Part> parts =
        Stream.concat(inEstates, inHoldings)
            .filter(part -> site.topology.stewardOf(part.account()) == holder)
            .toList();
    return new Loss.Page(losses, parts, next(from, Math.max(names.size(), holdings.table.size())));
  }

  private Stream<Names.Name> namesFrom(long from) {
    return page(from, names.size()).mapToObj(names::get);
  }

  private static LongStream page(long from, long size) {
    return LongStream.range(from, size).limit(PAGE_ACCOUNTS);
  }

  private static long next(long from, long size) {
    return size - from > PAGE_ACCOUNTS ? from + PAGE_ACCOUNTS : Loss.Page.END;
  }

  private long figure(Key account, int column) {
    return table.findOrBlank(account).get(column);
  }

  void save(Encoder out) {
    out.all(giftsInFlight.entrySet(), entry -> entry.getKey().encode(out.word(entry.getValue())));
  }

  void load(Decoder in) {
    in.repeat(
        () -> {
          long units = in.word();
          giftsInFlight.put(Key.decode(in), units);
        });
  }
}
