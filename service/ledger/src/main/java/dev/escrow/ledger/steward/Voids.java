package dev.escrow.ledger.steward;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.dedup.IndexReport.Match;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.VoidCharge;
import dev.escrow.ledger.model.Message.Voided;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.VoidsState;
import dev.escrow.ledger.state.Component;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/**
 * The duplicates that this steward has told their payers to take back. Their units are
 * <em>due</em>, and count towards the ceiling, until the payer's reply has brought totals that
 * include them.
 *
 * <p>A payer voids a charge only up to the amount stated, however often it is told. So nothing
 * needs to be remembered of a void that has been answered.
 */
public final class Voids implements Component {
  /** Identifies a charge. */
  private record Place(int slot, long position, int payer) {
    static final Comparator<Place> ORDER =
        Comparator.comparingInt(Place::slot)
            .thenComparingLong(Place::position)
            .thenComparingInt(Place::payer);
  }

  private final LedgerContext site;
  private final SortedMap<Place, VoidCharge> open = new TreeMap<>(Place.ORDER);

  /** The units of the open voids, by account and payer. */
  private final Map<Key, Map<Integer, Long>> due = new HashMap<>();

  /** The slots that are known to have no open void of a fenced payer. It only saves a search. */
  private int searchedSlots;

  public Voids(LedgerContext site) {
    this.site = site;
  }

  /** An ID costs its largest charge, so the later of two gives back what the earlier has paid. */
  public static long unitsOf(Match match) {
    return Math.min(match.earlier().units(), match.later().units());
  }

  public void onMatch(Match match) {
    if (dueOn(match.later()) < unitsOf(match)) {
      int age =
          Math.clamp(match.later().generation() - match.earlier().generation(), 0, VoidCharge.FAR);
      var order = new VoidCharge(match.later(), unitsOf(match), match.earlier().payer(), age);
      add(order);
      site.send(match.later().payer(), order);
    }
  }

  void onVoided(int payer, Voided reply) {
    int slot = site.topology.slotOf(reply.account());
    VoidCharge sent = open.get(new Place(slot, reply.position(), payer));
    if (sent != null && sent.upTo() <= reply.upTo()) {
      remove(sent);
    }
  }

  /** The units of the charge's open void, or 0. */
  public long dueOn(ChargeRecord charge) {
    VoidCharge sent = open.get(placeOf(charge));
    return sent == null ? 0 : sent.upTo();
  }

  /** At most how many of the account's units these sites are about to take back. */
  long dueTo(int payers, Key account) {
    long units = 0;
    for (var each : due.getOrDefault(account, Map.of()).entrySet()) {
      units += (payers >> each.getKey() & 1) * each.getValue();
    }
    return units;
  }

  /** The earliest generation in which the slot has an open void, or {@link Long#MAX_VALUE}. */
  public long earliestOpenGeneration(int slot) {
    var first = openIn(slot).firstEntry();
    return first == null ? Long.MAX_VALUE : first.getValue().charge().generation();
  }

  /** Closes the slot's voids that no payer is left to answer, and hands each on with its units. */
  public void takeDueToFenced(int slot, ObjLongConsumer<ChargeRecord> taker) {
    Roster roster = site.topology.roster();
    if ((searchedSlots >> slot & 1) != 0) {
      return;
    }
    searchedSlots |= 1 << slot;
    List<VoidCharge> unanswerable =
        openIn(slot).values().stream()
            .filter(each -> roster.isFenced(each.charge().payer()))
            .toList();
    for (VoidCharge order : unanswerable) {
      remove(order);
      taker.accept(order.charge(), order.upTo());
    }
  }

  private SortedMap<Place, VoidCharge> openIn(int slot) {
    return open.subMap(new Place(slot, 0, 0), new Place(slot + 1, 0, 0));
  }

  private Place placeOf(ChargeRecord charge) {
    return new Place(site.topology.slotOf(charge.account()), charge.position(), charge.payer());
  }

  @Override
  public void onReconfigured(Topology before) {
    searchedSlots = 0;
  }

  private void add(VoidCharge order) {
    if (site.topology.roster().isFenced(order.charge().payer())) {
      searchedSlots = 0;
    }
    VoidCharge smaller = open.put(placeOf(order.charge()), order);
    addDue(order.charge(), order.upTo() - (smaller == null ? 0 : smaller.upTo()));
  }

  private void remove(VoidCharge order) {
    open.remove(placeOf(order.charge()));
    addDue(order.charge(), -order.upTo());
  }

  private void addDue(ChargeRecord charge, long change) {
    Map<Integer, Long> byPayer = due.computeIfAbsent(charge.account(), _ -> new TreeMap<>());
    byPayer.merge(charge.payer(), change, Long::sum);
    if (byPayer.remove(charge.payer(), 0L) && byPayer.isEmpty()) {
      due.remove(charge.account());
    }
  }

  @Override
  public VoidsState save() {
    var state = VoidsState.newBuilder();
    Encoder out = new Encoder();
    for (VoidCharge order : open.values()) {
      order.charge().encode(out);
      state.addDue(
          VoidsState.Due.newBuilder()
              .setCharge(ByteString.copyFrom(out.lend()))
              .setUpTo(order.upTo())
              .setEarlierPayer(order.earlierPayer())
              .setEarlierAge(order.earlierAge()));
    }
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    for (VoidsState.Due each : VoidsState.parseFrom(saved).getDueList()) {
      var charge = ChargeRecord.decode(new Decoder(each.getCharge().toByteArray()));
      add(new VoidCharge(charge, each.getUpTo(), each.getEarlierPayer(), each.getEarlierAge()));
    }
  }
}
