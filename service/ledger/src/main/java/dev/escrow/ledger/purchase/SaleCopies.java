package dev.escrow.ledger.purchase;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.channel.MessageCodec;
import dev.escrow.ledger.channel.Outbox;
import dev.escrow.ledger.context.Deferrals;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.membership.Handover;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Message.Attest;
import dev.escrow.ledger.model.Message.Copy;
import dev.escrow.ledger.model.Message.Sale;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.SaleCopiesState;
import dev.escrow.ledger.proto.SaleCopiesState.KeptCopies;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.Spools;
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
 * that member is cut off. Each member keeps a seller's latest own IDs, whether copied or attested,
 * until the seller says that all have them. If the seller is fenced first, the {@link Handover}
 * passes those on. A minted sale needs no keeping, since the seller's total stands for it.
 */
public final class SaleCopies implements Component {
  /** So that a copy is well below the size of a record. */
  private static final int MAX_SALES = 16;

  /** What this site keeps for one seller. */
  private static final class Kept {
    final LedgerStorage.Spool spool;

    /** Every sale in the spool is in a copy with at most this number. */
    long highest;

    // The same is true of that number and the records before that end.
    long marked;
    long markedEnd;

    Kept(LedgerStorage.Spool spool) {
      this.spool = spool;
    }

    void add(Message sales, long number) {
      spool.append(MessageCodec.recordOf(sales));
      highest = Math.max(highest, number);
    }
  }

  private final LedgerContext site;
  private final Deferrals deferrals;

  /** By seller. */
  private final Kept[] kept = new Kept[Topology.MAX_SITES];

  // This site's copies: all of them, those that every member has, and those of the present mark.
  private long sent;
  private long spread;
  private long marked;

  /** How long each lane to each site was at the mark. */
  private final long[] markedEnds = new long[2 * Topology.MAX_SITES];

  /** By account. It lasts only until the end of an entry. */
  private Map<Key, List<Sale>> unsent = new LinkedHashMap<>();

  /** The witnesses of this entry's minted sales, by ID. */
  private Map<Key, Integer> witnesses = new HashMap<>();

  public SaleCopies(LedgerContext site, Deferrals deferrals, LedgerStorage storage) {
    this.deferrals = deferrals;
    this.site = site;
    Arrays.setAll(kept, seller -> new Kept(Spools.SALE_COPIES.on(storage, seller)));
  }

  void onOwnSale(Sale sale) {
    List<Sale> ofAccount = unsent.computeIfAbsent(sale.account(), _ -> new ArrayList<>(1));
    ofAccount.add(sale);
    if (ofAccount.size() == MAX_SALES) {
      send(ofAccount);
      unsent.remove(sale.account());
    }
  }

  /** The request to a witness, which says until when it must keep the sale. */
  Attest attest(Sale sale, int forwarders) {
    return new Attest(sale, forwarders, sent + unsent.size());
  }

  /** A witness takes the total of a minted sale from its {@link Attest}. */
  void onAttested(Sale sale, int witness) {
    if (sale.minted() && unsent.containsKey(sale.account())) {
      witnesses.merge(sale.id(), 1 << witness, (earlier, next) -> earlier | next);
    }
  }

  /** Sends one copy for each account of the entry, instead of one for each sale. */
  public void flush() {
    if (!unsent.isEmpty() || !witnesses.isEmpty()) {
      unsent.values().forEach(this::send);
      unsent = new LinkedHashMap<>();
      witnesses = new HashMap<>();
    }
  }

  /** The steward needs none, since it is the seller or is sent {@link Message.Bought}. */
  private void send(List<Sale> sales) {
    Sale latest = sales.removeLast();
    List<Copy.Earlier> earlier = new ArrayList<>();
    for (Sale sale : sales) {
      if (sale.kind() == Sale.Kind.OWN_ID) {
        earlier.add(new Copy.Earlier(sale.id(), sale.units()));
      }
    }
    var copy = new Copy(latest, earlier, ++sent, spread);
    int steward = site.topology.stewardOf(latest.account());
    int told = 1 << steward | (earlier.isEmpty() ? witnesses.getOrDefault(latest.id(), 0) : 0);
    for (int rest = site.others() & ~told; rest != 0; rest &= rest - 1) {
      int member = Integer.numberOfTrailingZeros(rest);
      if (earlier.isEmpty() && latest.minted() && deferrals.applyTo(member)) {
        deferrals.passOn(member, latest);
      } else {
        site.streams.send(member, Lane.BULK, copy);
      }
    }
  }

  /** Follows the sealing of an entry's records. */
  public void endEntry() {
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

  void keep(Copy copy) {
    Kept ofSeller = kept[copy.latest().seller()];
    if (copy.latest().kind() == Sale.Kind.OWN_ID || !copy.earlier().isEmpty()) {
      ofSeller.add(copy, copy.number());
    }
    if (copy.spread() >= ofSeller.marked) {
      ofSeller.spool.trim(ofSeller.markedEnd);
      ofSeller.marked = ofSeller.highest;
      ofSeller.markedEnd = ofSeller.spool.end();
    }
  }

  void keep(Attest request) {
    if (request.sale().kind() == Sale.Kind.OWN_ID) {
      kept[request.sale().seller()].add(request.sale(), request.copy());
    }
  }

  /** How many copies from fenced sites some member may lack. */
  public long ofLostSites() {
    long count = 0;
    for (int rest = site.topology.roster().fenced(); rest != 0; rest &= rest - 1) {
      LedgerStorage.Spool spool = kept[Integer.numberOfTrailingZeros(rest)].spool;
      count += spool.end() - spool.start();
    }
    return count;
  }

  /** Sends every member the first of those, and drops it. */
  public void passOnNext() {
    for (int rest = site.topology.roster().fenced(); rest != 0; rest &= rest - 1) {
      LedgerStorage.Spool spool = kept[Integer.numberOfTrailingZeros(rest)].spool;
      if (spool.start() < spool.end()) {
        MessageCodec.skim(spool.read(spool.start()), copy -> site.sendInBulk(site.others(), copy));
        spool.trim(spool.start() + 1);
        return;
      }
    }
  }

  @Override
  public SaleCopiesState save() {
    var state = SaleCopiesState.newBuilder().setSent(sent).setSpread(spread).setMarked(marked);
    Arrays.stream(markedEnds, 0, 2 * site.topology.size()).forEach(state::addMarkedEnds);
    for (Kept each : Arrays.copyOf(kept, site.topology.size())) {
      state.addKept(
          KeptCopies.newBuilder()
              .setHighest(each.highest)
              .setMarked(each.marked)
              .setMarkedEnd(each.markedEnd));
    }
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    SaleCopiesState state = SaleCopiesState.parseFrom(saved);
    sent = state.getSent();
    spread = state.getSpread();
    marked = state.getMarked();
    for (int index = 0; index < state.getMarkedEndsCount(); index++) {
      markedEnds[index] = state.getMarkedEnds(index);
    }
    for (int seller = 0; seller < state.getKeptCount(); seller++) {
      KeptCopies each = state.getKept(seller);
      kept[seller].highest = each.getHighest();
      kept[seller].marked = each.getMarked();
      kept[seller].markedEnd = each.getMarkedEnd();
    }
  }
}
