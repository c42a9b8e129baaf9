package dev.escrow.ledger.steward;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Offer;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.proto.UnneededOffersProto;
import dev.escrow.ledger.state.Component;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Sends back the rights that holders offered for more units than the account has. An asker calls
 * for help before anyone knows that its request is oversized, and the holders then give all that
 * they hold. Placement alone would return only what each is about to spend.
 */
public final class UnneededOffers implements Component {
  private static final class Offers {
    final long[] units = new long[Topology.MAX_SITES];

    /** The most that any of their calls for help wanted. */
    long wanted;
  }

  private final LedgerContext site;
  private final Books books;
  private final RemainderHints hints;
  private final Map<Key, Offers> byAccount = new LinkedHashMap<>();

  public UnneededOffers(LedgerContext site, Books books, RemainderHints hints) {
    this.site = site;
    this.books = books;
    this.hints = hints;
  }

  /** The offer has added so many units to the pool, those from its pledge included. */
  public void onOffer(int from, Offer offer, long units) {
    long wanted = offer.units() + offer.pledges();
    if (units > 0 && offer.pledges() > 0 && wanted > books.read(offer.account()).remainder()) {
      Offers offers = byAccount.computeIfAbsent(offer.account(), _ -> new Offers());
      offers.units[from] = Units.addWants(offers.units[from], units);
      offers.wanted = Math.max(offers.wanted, wanted);
    }
  }

  /**
   * Lends back what no waiting claim needs. One call for help may stand for many small asks that
   * have yet to arrive. So this waits for those, unless a single claim explains the call.
   */
  void giveBack(Book book, long largestUncovered) {
    Offers offers = byAccount.isEmpty() ? null : byAccount.get(book.account);
    if (offers != null && (largestUncovered >= offers.wanted || !books.expectsAsk(book.account))) {
      byAccount.remove(book.account);
      if (book.pool() > 0) {
        hints.give(book);
      }
      for (int holder = 0; holder < book.sites(); holder++) {
        book.lend(holder, book.reachable(holder) ? offers.units[holder] : 0);
      }
    }
  }

  @Override
  public UnneededOffersProto save() {
    var saved = UnneededOffersProto.newBuilder();
    byAccount.forEach(
        (account, offers) -> {
          var each =
              saved.addAccountsBuilder().setAccount(account.toProto()).setWanted(offers.wanted);
          Arrays.stream(offers.units, 0, site.topology.size()).forEach(each::addUnits);
        });
    return saved.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    for (UnneededOffersProto.Offers saved :
        UnneededOffersProto.parseFrom(bytes).getAccountsList()) {
      Offers offers = new Offers();
      byAccount.put(Key.of(saved.getAccount()), offers);
      offers.wanted = saved.getWanted();
      for (int holder = 0; holder < saved.getUnitsCount(); holder++) {
        offers.units[holder] = saved.getUnits(holder);
      }
    }
  }
}
