package dev.escrow.core;

import static java.util.Objects.requireNonNull;

import dev.escrow.core.Message.Sold;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * No right leaves a steward ahead of the ID of the purchase that made it. Otherwise the rights
 * could outlive the steward while the ID did not, and a retry would make them again.
 *
 * <p>Mostly the heir has confirmed a sale before any of it is lent, and nothing more is sent. Until
 * then, a site that is given rights of the account is first made a witness of the sale. Witnesses
 * speak only in a {@link Census}.
 */
final class Provenance {
  /** Beyond this many, the oldest is told to every site, since memory matters more than links. */
  private static final int MAX_UNCONFIRMED = 100_000;

  private static final class Sale {
    final Sold sold;
    int toldSites;

    /** Where its bequest has gone, and in which record of the urgent lane. */
    int heir = Topology.NOBODY;

    long record;

    Sale(Sold sold) {
      this.sold = sold;
    }
  }

  /** The sales of other stewards that this site has been told of, for the retention period. */
  final Shelf.Spool witnessed;

  private final Site site;
  private final SequencedMap<Key, Sale> unconfirmed = new LinkedHashMap<>();
  private final Map<Key, ArrayDeque<Sale>> byAccount = new HashMap<>();

  Provenance(Site site, Shelf.Spool witnessed) {
    this.site = site;
    this.witnessed = witnessed;
  }

  // As a steward.

  void onSale(Sold sold) {
    if (sold.heir() != Topology.NOBODY && !unconfirmed.containsKey(sold.id())) {
      add(new Sale(sold));
    }
  }

  private void add(Sale sale) {
    unconfirmed.put(sale.sold.id(), sale);
    byAccount.computeIfAbsent(sale.sold.account(), _ -> new ArrayDeque<>(1)).add(sale);
  }

  /** Comes just before the sale's bequest is sent. */
  void onBequeathing(Key id, int heir) {
    Sale sale = unconfirmed.get(id);
    if (sale != null) {
      sale.heir = heir;
      sale.record = site.streams.outbox(heir, Lane.URGENT).end();
    }
  }

  /** Comes just before the site is sent rights of the account. */
  void precede(int to, Key account) {
    ArrayDeque<Sale> sales = byAccount.isEmpty() || to == site.self ? null : byAccount.get(account);
    if (sales == null) {
      return;
    }
    // A site that has been told of one sale has been told of those before it.
    for (Sale sale : sales.reversed()) {
      if ((sale.toldSites >> to & 1) != 0) {
        break;
      }
      sale.toldSites |= 1 << to;
      if (sale.heir != to) {
        site.send(to, sale.sold);
      }
    }
  }

  /** Follows an entry's receipts. */
  void beginEntry() {
    while (!unconfirmed.isEmpty()) {
      Sale oldest = unconfirmed.firstEntry().getValue();
      if (!isConfirmed(oldest)) {
        boolean orphaned = oldest.heir != Topology.NOBODY && site.streams.isFenced(oldest.heir);
        if (!orphaned && unconfirmed.size() <= MAX_UNCONFIRMED) {
          return;
        }
        int untold = site.topology.roster().members() & ~oldest.toldSites & ~(1 << site.self);
        site.sendToAll(untold, oldest.sold);
      }
      unconfirmed.pollFirstEntry();
      ArrayDeque<Sale> sales = requireNonNull(byAccount.get(oldest.sold.account()));
      sales.removeFirst();
      if (sales.isEmpty()) {
        byAccount.remove(oldest.sold.account());
      }
    }
  }

  private boolean isConfirmed(Sale sale) {
    return sale.heir != Topology.NOBODY
        && !site.streams.isFenced(sale.heir)
        && site.streams.outbox(sale.heir, Lane.URGENT).start() > sale.record;
  }

  // As a witness.

  void witness(Sold sold) {
    long first = witnessed.start();
    while (first < witnessed.end() && hasLapsed(new Decoder(witnessed.read(first)))) {
      first++;
    }
    witnessed.trim(first);
    Encoder out = new Encoder().count(site.nowSecond());
    sold.account().encode(out);
    sold.encode(out);
    witnessed.append(out.take());
  }

  /** Tells the heir of the sale at this position, if its seller is fenced. */
  void testify(long position) {
    Decoder in = new Decoder(witnessed.read(position));
    if (!hasLapsed(in)) {
      Sold sold = Sold.decode(Key.decode(in), in);
      if (site.streams.isFenced(sold.seller())) {
        site.send(site.topology.stewardOf(sold.account()), sold);
      }
    }
  }

  private boolean hasLapsed(Decoder record) {
    return site.nowSecond() - record.count() > site.topology.retentionSeconds();
  }

  void save(Encoder out) {
    out.all(
        unconfirmed.values(),
        sale -> {
          sale.sold.account().encode(out);
          sale.sold.encode(out);
          out.count(sale.toldSites).signed(sale.heir).count(sale.record);
        });
  }

  void load(Decoder in) {
    in.repeat(
        () -> {
          Sale sale = new Sale(Sold.decode(Key.decode(in), in));
          sale.toldSites = (int) in.count();
          sale.heir = (int) in.signed();
          sale.record = in.count();
          add(sale);
        });
  }
}
