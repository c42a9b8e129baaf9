package dev.escrow.core;

import dev.escrow.core.Message.Copy;
import dev.escrow.core.Message.Sale;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Brings every sale to every site, so that a purchase is lost only with all the sites that its news
 * could reach.
 *
 * <p>This is lazy reliable broadcast (Cachin, Guerraoui and Rodrigues, 2011). The seller sends each
 * member a {@link Copy}, which waits in the outbox or among the {@link Deferrals} for as long as
 * that member is cut off. Each member keeps a seller's latest copies until the seller says that all
 * have them. If the seller is fenced first, the census has the member pass those on.
 */
final class Copies {
  /** So that a copy is well below the size of a record. */
  private static final int MAX_SALES = 16;

  private final Site site;
  private final Deferrals deferrals;

  /** By seller. */
  private final Shelf.Spool[] kept = new Shelf.Spool[Topology.MAX_SITES];

  // This site's copies: all of them, those that every member has, and those of the present mark.
  private long sent;
  private long spread;
  private long marked;

  /** How long each lane to each site was at the mark. */
  private final long[] markedEnds = new long[Streams.SPOOLS];

  /** By account. It lasts only until the end of an entry. */
  private Map<Key, List<Sale>> unsent = new LinkedHashMap<>();

  /** The witnesses of this entry's minted sales, by ID. */
  private Map<Key, Integer> witnesses = new HashMap<>();

  /** It takes a spool for each site, from that number on. */
  Copies(Site site, Deferrals deferrals, Shelf shelf, int firstSpool) {
    this.deferrals = deferrals;
    this.site = site;
    Arrays.setAll(kept, seller -> shelf.spool(firstSpool + seller));
  }

  void onOwnSale(Sale sale) {
    List<Sale> ofAccount = unsent.computeIfAbsent(sale.account(), _ -> new ArrayList<>(1));
    ofAccount.add(sale);
    if (ofAccount.size() == MAX_SALES) {
      send(ofAccount);
      unsent.remove(sale.account());
    }
  }

  /** No later sale's total includes a credit, so it has a copy to itself. */
  void onOwnCredit(Sale credit) {
    send(new ArrayList<>(List.of(credit)));
  }

  /** A witness takes the total of a minted sale from its {@link Message.Attest}. */
  void onAttested(Sale sale, int witness) {
    if (sale.minted() && unsent.containsKey(sale.account())) {
      witnesses.merge(sale.id(), 1 << witness, (earlier, next) -> earlier | next);
    }
  }

  /** Sends one copy for each account of the entry, instead of one for each sale. */
  void flush() {
    if (!unsent.isEmpty() || !witnesses.isEmpty()) {
      unsent.values().forEach(this::send);
      unsent = new LinkedHashMap<>();
      witnesses = new HashMap<>();
    }
  }

  /** The steward needs none, since it is the seller or is sent {@link Message.Bought}. */
  private void send(List<Sale> sales) {
    Sale latest = sales.removeLast();
    List<Copy.Credit> earlier = new ArrayList<>();
    for (Sale sale : sales) {
      if (!sale.minted()) {
        earlier.add(new Copy.Credit(sale.id(), sale.units()));
      }
    }
    var copy = new Copy(latest, earlier, ++sent - spread);
    int steward = site.topology.stewardOf(latest.account());
    int told = 1 << steward | (earlier.isEmpty() ? witnesses.getOrDefault(latest.id(), 0) : 0);
    for (int rest = others() & ~told; rest != 0; rest &= rest - 1) {
      int member = Integer.numberOfTrailingZeros(rest);
      if (earlier.isEmpty() && deferrals.applyTo(member)) {
        deferrals.passOn(member, latest);
      } else {
        site.streams.send(member, Lane.BULK, copy);
      }
    }
  }

  private int others() {
    return site.topology.roster().members() & ~(1 << site.self);
  }

  /** Follows the sealing of an entry's records. */
  void endEntry() {
    if (spread < marked && markIsConfirmed()) {
      spread = marked;
      Arrays.fill(markedEnds, 0);
    }
    if (spread == marked && marked < sent && deferrals.isEmpty()) {
      marked = sent;
      Arrays.setAll(markedEnds, index -> outbox(index).end());
    }
  }

  private boolean markIsConfirmed() {
    for (int index = 0; index < 2 * site.topology.size(); index++) {
      if (!site.streams.isFenced(index / 2) && outbox(index).start() < markedEnds[index]) {
        return false;
      }
    }
    return true;
  }

  private Outbox outbox(int index) {
    return site.streams.outbox(index / 2, Lane.ALL.get(index % 2));
  }

  void keep(int seller, Message copy) {
    kept[seller].append(MessageCodec.recordOf(copy));
  }

  void keepOnly(int seller, long latest) {
    Shelf.Spool spool = kept[seller];
    spool.trim(Math.max(spool.start(), spool.end() - latest));
  }

  /** How many copies from fenced sites some member may lack. */
  long orphans() {
    long count = 0;
    for (int rest = site.topology.roster().fenced(); rest != 0; rest &= rest - 1) {
      Shelf.Spool spool = kept[Integer.numberOfTrailingZeros(rest)];
      count += spool.end() - spool.start();
    }
    return count;
  }

  /** Sends every member the one of those that has this position. */
  void passOn(long position) {
    long left = position;
    for (int rest = site.topology.roster().fenced(); left >= 0; rest &= rest - 1) {
      Shelf.Spool spool = kept[Integer.numberOfTrailingZeros(rest)];
      if (left < spool.end() - spool.start()) {
        MessageCodec.skim(spool.read(spool.start() + left), this::sendToOthers);
      }
      left -= spool.end() - spool.start();
    }
  }

  private void sendToOthers(Message copy) {
    for (int rest = others(); rest != 0; rest &= rest - 1) {
      site.streams.send(Integer.numberOfTrailingZeros(rest), Lane.BULK, copy);
    }
  }

  /** Every member has had them by the end of a census. */
  void dropOrphans() {
    for (int rest = site.topology.roster().fenced(); rest != 0; rest &= rest - 1) {
      Shelf.Spool spool = kept[Integer.numberOfTrailingZeros(rest)];
      spool.trim(spool.end());
    }
  }

  void save(Encoder out) {
    out.count(sent).count(spread).count(marked);
    if (spread < marked) {
      Arrays.stream(markedEnds, 0, 2 * site.topology.size()).forEach(out::count);
    }
  }

  void load(Decoder in) {
    sent = in.count();
    spread = in.count();
    marked = in.count();
    for (int index = 0; spread < marked && index < 2 * site.topology.size(); index++) {
      markedEnds[index] = in.count();
    }
  }
}
