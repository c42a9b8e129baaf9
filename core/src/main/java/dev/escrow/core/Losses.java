package dev.escrow.core;

import dev.escrow.core.Answer.No;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * What this site's accounts have lost with fenced sites. Nobody can know how much of it those sites
 * spent, so it counts as redeemed, and comes back only as an operator's credit.
 */
final class Losses {
  private static final int WRITTEN_OFF = 0;
  private static final int CREDITED = 1;

  /** A page is read on the node's one thread, while callers wait. */
  private static final int PAGE_ACCOUNTS = 5_000;

  final Table table = new Table();

  private final Site site;
  private final Steward steward;
  private final Claims claims;
  private final Estates estates;
  private final Names names;
  private Map<Key, Long> granted = Map.of();

  Losses(Site site, Steward steward, Claims claims, Estates estates, Names names) {
    this.site = site;
    this.steward = steward;
    this.claims = claims;
    this.estates = estates;
    this.names = names;
  }

  /** Comes before the books that one entry closes. */
  void beginClosing() {
    granted = claims.grantedUnits();
  }

  /** Writes off what no member holds, and gives the heir the book's figures afresh. */
  void close(Key account) {
    Book book = steward.read(account);
    estates.inheritLostSales(book);
    long lost = book.writeOff();
    if (lost > 0) {
      table.findOrAdd(account).add(WRITTEN_OFF, lost);
    }
    // A grant is in nobody's tally until it is taken up, and a loss must outlive this site too.
    long owed = figure(account, WRITTEN_OFF) - figure(account, CREDITED);
    long unspent = book.ceiling() + granted.getOrDefault(account, 0L) + owed;
    estates.restate(account, steward.purchased(account), unspent);
  }

  /** A credit states a total, so that it counts once however late it is repeated. */
  Answer credit(Request.Credit request) {
    Key account = request.account();
    long more = request.totalUnits() - figure(account, CREDITED);
    if (more <= 0) {
      return new Answer.Yes(figure(account, CREDITED), site.self, true);
    }
    if (request.totalUnits() > figure(account, WRITTEN_OFF)) {
      return No.NOT_WRITTEN_OFF;
    }
    if (steward.purchased(account) > Units.MAX - more) {
      return No.ACCOUNT_FULL;
    }

    table.findOrAdd(account).add(CREDITED, more);
    steward.purchase(account, "", more, site.self);
    estates.amend(account, more, 0);
    return new Answer.Yes(request.totalUnits(), site.self, false);
  }

  Loss.Page writtenOff(long from) {
    return page(
        from,
        name ->
            new Loss(
                name.text(),
                figure(name.account(), WRITTEN_OFF),
                figure(name.account(), CREDITED)));
  }

  Loss.Page lastHeldAt(int holder, long from) {
    return page(
        from,
        name -> {
          Book book = steward.read(name.account());
          return new Loss(name.text(), Math.min(book.out(holder), book.ceiling()), 0);
        });
  }

  private Loss.Page page(long from, Function<Names.Name, Loss> lossOf) {
    long end = from + Math.min(PAGE_ACCOUNTS, names.size() - from);
    List<Loss> losses = new ArrayList<>();
    for (long position = from; position < end; position++) {
      Loss loss = lossOf.apply(names.get(position));
      if (loss.units() > 0) {
        losses.add(loss);
      }
    }
    return new Loss.Page(losses, end < names.size() ? end : Loss.Page.END);
  }

  private long figure(Key account, int column) {
    return table.findOrBlank(account).get(column);
  }
}
