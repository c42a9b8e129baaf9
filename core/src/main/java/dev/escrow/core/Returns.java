package dev.escrow.core;

import dev.escrow.core.Message.Read;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.HashMap;
import java.util.Map;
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
  private final Site site;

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
      var read = new Read(site.self, site.streams.cursors());
      if (!read.equals(told.put(payer, read))) {
        site.send(payer, read);
      }
      book.lend(payer, units);
      if (site.partitioned()) {
        // A refusal that is kept here may not hold any more.
        site.send(site.self, new Message.ToppedUp(book.account, units));
      }
    }
  }

  void endEntry() {
    told.clear();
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

  void save(Encoder out) {
    out.all(known.values(), read -> read.encode(out));
  }

  void load(Decoder in) {
    in.repeat(() -> onRead(Read.decode(in)));
  }
}
