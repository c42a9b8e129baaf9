package dev.escrow.core;

import dev.escrow.core.Message.Read;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * Gives a duplicate's units back in such a way that the survivors of a lost steward know of it.
 *
 * <p>A steward that kept them could spend them unseen, so its heir could never return a duplicate
 * whose reports it might have read. So it lends them at once to one of the ID's payers, behind word
 * of how far it has {@link Read} every lane. A charge that lies beyond all that the members have
 * been told has then brought the steward nothing that it could spend: see {@link Refunds}.
 */
final class Returns {
  /** Returned units, whose last {@link Read} lies in so many of the urgent lane's records. */
  private record Loan(long units, long end) {}

  private final Site site;

  /** By payer and account, those that the payer may not have had yet. The oldest comes first. */
  private final Map<Integer, SequencedMap<Key, Loan>> unconfirmed = new TreeMap<>();

  /** By steward, the furthest that it is known to have read when it returned a duplicate. */
  private final Map<Integer, Read> known = new TreeMap<>();

  /** By payer, what this site has told it. This lasts only until the end of an entry. */
  private final Map<Integer, Read> told = new HashMap<>();

  Returns(Site site) {
    this.site = site;
  }

  /**
   * Follows the return of these units to the pool. They stay there if the payer is this site or a
   * lost one, since no census recounts their charges.
   */
  void passOn(Book book, int payer, long units) {
    if (units > 0 && payer != site.self && site.topology.roster().has(payer)) {
      long end = site.streams.outbox(payer, Lane.URGENT).end() + 1;
      var loans = unconfirmed.computeIfAbsent(payer, _ -> new LinkedHashMap<>());
      loans.putLast(
          book.account,
          new Loan(Units.addWants(unconfirmedUnits(book.account, payer), units), end));
      Read read = readSoFar();
      if (!read.equals(told.put(payer, read))) {
        site.send(payer, read);
      }
      book.lend(payer, units);
    }
  }

  private Read readSoFar() {
    return new Read(site.self, site.topology.roster().fenced(), site.streams.cursors());
  }

  /** The site that has been fenced may have been the only one to hear of the last {@link Read}. */
  void onFence() {
    if (site.topology.stewards().contains(site.self)) {
      site.sendToAll(site.clocks.others(), readSoFar());
    }
  }

  /**
   * Follows the release of a pledge for which the steward has taken these units back. A pledge
   * reaches loans that have not arrived, so the returned ones among them are lent again.
   */
  void undoPledge(Book book, int payer, long units) {
    book.lend(payer, Math.min(units, unconfirmedUnits(book.account, payer)));
  }

  private long unconfirmedUnits(Key account, int payer) {
    Map<Key, Loan> loans = unconfirmed.get(payer);
    Loan loan = loans == null ? null : loans.get(account);
    return loan == null ? 0 : loan.units;
  }

  void endEntry() {
    told.clear();
    unconfirmed.entrySet().removeIf(each -> areAllConfirmed(each.getKey(), each.getValue()));
  }

  /** Drops those that are. A fenced site's outbox counts as confirmed after its census. */
  private boolean areAllConfirmed(int payer, SequencedMap<Key, Loan> loans) {
    long confirmed = site.streams.outbox(payer, Lane.URGENT).start();
    while (!loans.isEmpty() && loans.firstEntry().getValue().end <= confirmed) {
      loans.pollFirstEntry();
    }
    return loans.isEmpty();
  }

  void onRead(Read news) {
    known.merge(news.steward(), news, Read::furthest);
  }

  /** Comes ahead of a census's markers, and of any reply to an heir. */
  void tellMembersOf(int lostSites) {
    for (Read read : known.values()) {
      if ((lostSites >> read.steward() & 1) != 0) {
        site.sendToAll(site.clocks.others(), read);
      }
    }
  }

  /** How many of this site's records may have led that steward to a return that has arrived. */
  long readBy(int steward, Lane lane) {
    Read read = known.get(steward);
    return read == null ? 0 : read.cursor(Streams.index(site.self, lane));
  }

  /** Whether that covers whatever the steward has told these sites. */
  boolean coversNewsTo(int steward, int lostSites) {
    Read read = known.get(steward);
    return (lostSites & ~(read == null ? 0 : read.fenced())) == 0;
  }

  void save(Encoder out) {
    out.all(known.values(), read -> read.encode(out));
    out.all(
        unconfirmed.entrySet(),
        loans ->
            out.count(loans.getKey())
                .all(
                    loans.getValue().entrySet(),
                    e -> e.getKey().encode(out.count(e.getValue().units).count(e.getValue().end))));
  }

  void load(Decoder in) {
    in.repeat(() -> onRead(Read.decode(in)));
    in.repeat(
        () -> {
          SequencedMap<Key, Loan> loans = new LinkedHashMap<>();
          unconfirmed.put(in.below(Topology.MAX_SITES), loans);
          in.repeat(
              () -> {
                var loan = new Loan(in.count(), in.count());
                loans.put(Key.decode(in), loan);
              });
        });
  }
}
