package dev.escrow.ledger.ids;

import static dev.escrow.base.Invariants.check;
import static java.util.Comparator.comparingLong;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.RefundCharge;
import dev.escrow.ledger.model.Message.VoidCharge;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.RefundPart;
import dev.escrow.ledger.model.RefundParts;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.OwnIdsState;
import dev.escrow.ledger.proto.OwnIdsState.Start;
import dev.escrow.ledger.state.LedgerStorage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The redemptions with callers' own IDs that this site has said yes to: its own charges, and other
 * sites' charges that it has replayed. A charge replays for {@link ChargeRecord#WINDOW} generations
 * after its own, which is as long as another charge of its ID would be a duplicate.
 *
 * <p>Nearly every ID has one record, which lies in storage under the ID's key. Any others lie under
 * {@linkplain #keyOf keys derived from it}, with the latest generation first. A withdrawal, and a
 * charge that has been voided or refunded, also has a {@link ChargeNote}. A charge that has a
 * duplicate in a later generation is <em>prolonged</em>: a copy, which only refunds read, is kept
 * for as long as that duplicate.
 */
public final class OwnIds {
  /** Its multiples are spread evenly, so different numbers give different keys. */
  private static final long KEY_STRIDE = 0x9e3779b97f4a7c15L;

  final RefundRecords refundRecords = new RefundRecords(this);

  private final LedgerContext site;
  private final LedgerStorage.Charges charges;

  /** The second of the first record that was stored in each generation, with the oldest first. */
  private final ArrayDeque<Start> starts = new ArrayDeque<>();

  /** No record gets an earlier second than this, since the storage may have forgotten those. */
  private long leastSecond;

  OwnIds(LedgerContext site, LedgerStorage storage) {
    this.site = site;
    charges = storage.charges(IdKind.OWN);
  }

  /** The key of the ID's record of this rank. The first has rank 0, and the ID's own key. */
  private static Key keyOf(Key id, int rank) {
    return new Key(derivedHigh(id, rank), id.low());
  }

  /** A derived key keeps the ID's prefix, so that the node which finds the ID can find it too. */
  private static long derivedHigh(Key id, long number) {
    return id.high() ^ ((number * KEY_STRIDE) >>> Key.PREFIX_BITS);
  }

  /** The keys that are looked up once the first record has been found, unless there are three. */
  public static List<Key> keysFollowing(Key id) {
    return List.of(keyOf(id, 1), keyOf(id, 2));
  }

  public static Key noteKey(ChargeRecord charge) {
    return noteKey(charge.id(), charge.payer(), charge.position());
  }

  public static Key noteKey(Key id, Charge charge) {
    return noteKey(id, charge.site(), charge.position());
  }

  static Key noteKey(Key id, int payer, long position) {
    return new Key(derivedHigh(id, position), id.low() + (payer + 1) * KEY_STRIDE);
  }

  /** It is derived as a note's key is, with a payer that does not exist. */
  private static Key prolongedKey(Key id, long generation) {
    return noteKey(id, Topology.MAX_SITES, Position.of(generation, 1));
  }

  boolean isVoided(Key id, Charge charge) {
    return charge.site() == site.self
        && ChargeNote.of(charges.get(noteKey(id, charge))).voided() > 0;
  }

  /** The ID's charges that still replay, with the latest generation first. */
  private List<Charge> chargesOf(Key id) {
    return chargesSince(id, site.generations.current() - ChargeRecord.WINDOW);
  }

  private List<Charge> chargesSince(Key id, long generation) {
    Charge next = charges.get(id);
    if (next == null) {
      return List.of();
    }
    List<Charge> all = new ArrayList<>(2);
    // An ID's records are stored together. So a quick retry, whose lookup came too early to find
    // the first, need not search a day's files for a second.
    long second = next.second();
    while (next != null && next.generation() >= generation) {
      all.add(next);
      next = charges.getSince(keyOf(id, all.size()), second);
    }
    return all;
  }

  /** The largest charge that replays here. Of equal ones, it is the earliest. */
  @Nullable Charge find(Key id) {
    Charge largest = null;
    for (Charge charge : chargesOf(id)) {
      largest = largest == null || charge.units() >= largest.units() ? charge : largest;
    }
    return largest;
  }

  /** An ID replays for each amount that got a yes. The result is null if the ID is new. */
  @Nullable Answer settled(Key id, long units) {
    List<Charge> known = chargesOf(id);
    Charge best = null;
    for (int rank = 0; rank < known.size(); rank++) {
      Charge charge = known.get(rank);
      best = best == null || charge.units() == units ? charge : best;
    }
    return best == null ? null : Answer.replay(best, units);
  }

  /**
   * Stores and lists this site's charge of an ID that does not replay, and returns its position.
   */
  long charge(Request.Redeem request) {
    long position = site.chargeStreams.append(request);
    put(request.id().key(), new Charge(request.units(), site.self, second(), position));
    if (request.withdrawal()) {
      put(
          noteKey(request.id().key(), site.self, position),
          ChargeNote.WITHDRAWAL.toStored(second()));
    }
    return position;
  }

  /** Charges a redemption if its ID has no record. See {@link RequestIds#chargeIfUnused}. */
  long chargeIfUnused(Key id, int slot, int accountRow, long units) {
    if (charges.get(id) != null) {
      return RequestIds.NOT_CHARGED;
    }
    long position = site.chargeStreams.append(slot, id, accountRow, units);
    put(id, new Charge(units, site.self, second(), position));
    return position;
  }

  /** A charge that has stopped replaying stays behind the tombstone, since it can be refunded. */
  void cancel(Key account, Key id) {
    var tombstone = new Charge(0, site.self, second(), Position.of(site.generations.current(), 0));
    add(id, tombstone, unforgotten(account, id));
  }

  private List<Charge> unforgotten(Key account, Key id) {
    return chargesSince(id, forgotten(account) + 1);
  }

  private long forgotten(Key account) {
    return site.generations.forgotten(site.topology.slotOf(account));
  }

  void noteReplay(ChargeRecord charge) {
    List<Charge> known = chargesOf(charge.id());
    if (known.stream()
        .noneMatch(each -> each.site() == charge.payer() && each.position() == charge.position())) {
      var note = new Charge(charge.units(), charge.payer(), second(), charge.position());
      add(charge.id(), note, known);
    }
  }

  private void add(Key id, Charge charge, List<Charge> known) {
    if (known.isEmpty()) {
      put(id, charge);
      return;
    }
    List<Charge> all = new ArrayList<>(known);
    all.addFirst(charge);
    all.sort(comparingLong(Charge::generation).reversed());
    for (int rank = 0; rank < all.size(); rank++) {
      Charge each = all.get(rank);
      put(keyOf(id, rank), new Charge(each.units(), each.site(), second(), each.position()));
    }
  }

  /** See {@link RequestIds#applyVoid}. A void that comes after its charge has gone is a repeat. */
  VoidEffect applyVoid(VoidCharge order) {
    ChargeRecord charge = order.charge();
    check(charge.payer() == site.self, "only its payer undoes a charge");
    if (charge.generation() <= forgotten(charge.account())) {
      return VoidEffect.NONE;
    }
    ChargeNote before = ChargeNote.of(charges.get(noteKey(charge)));
    ChargeNote after =
        before.voidedUpTo(
            Math.min(order.upTo(), charge.units()), order.earlierPayer(), order.earlierAge());
    long units = after.voided() - before.voided();
    if (units > 0) {
      put(noteKey(charge), after.toStored(second()));
    }
    return new VoidEffect(
        units, before.refundedHere() - after.refundedHere(), before.isWithdrawal() ? units : 0);
  }

  /** See {@link RequestIds#refundOwn}. */
  RefundEffect refund(RefundCharge order, long room) {
    RefundEffect effect = RefundEffect.NONE;
    for (Charge charge : refundable(order.account(), order.id(), order.generation())) {
      effect = effect.and(refund(order, charge, room - effect.freed()));
    }
    return effect;
  }

  /** See {@link RequestIds#unsettledChargesOf}. */
  List<ChargeRecord> unsettledChargesOf(Key account, Key id, long generation) {
    int slot = site.topology.slotOf(account);
    return refundable(account, id, generation).stream()
        .filter(each -> each.generation() > site.generations.settled(slot))
        .map(each -> site.chargeStreams.recordAt(slot, each.position()))
        .toList();
  }

  /** This site's own charges that a refund of the ID's charge in that generation applies to. */
  private List<Charge> refundable(Key account, Key id, long generation) {
    return ownCharges(account, id, chargesSince(id, 0)).stream()
        .filter(each -> isRefundable(account, id, each.generation(), generation))
        .toList();
  }

  /**
   * This site's charges among those records and the ID's prolonged ones. Once a charge's generation
   * is forgotten, the lack of a note no longer shows that nothing of it has come back.
   */
  private List<Charge> ownCharges(Key account, Key id, List<Charge> records) {
    List<Charge> all = new ArrayList<>(records);
    List<RefundPart> parts = links(id).all();
    parts.stream()
        .filter(part -> part.generation() < parts.getLast().generation())
        .map(part -> charges.get(prolongedKey(id, part.generation())))
        .filter(Objects::nonNull)
        .forEach(all::add);
    Map<Long, Charge> byPosition = new LinkedHashMap<>();
    for (Charge each : all) {
      if (each.site() == site.self
          && !each.isTombstone()
          && (each.generation() > forgotten(account) || charges.get(noteKey(id, each)) != null)) {
        byPosition.putIfAbsent(each.position(), each);
      }
    }
    return List.copyOf(byPosition.values());
  }

  /** Whether a charge of that generation is of the same use as the found one, and is remembered. */
  private boolean isRefundable(Key account, Key id, long generation, long foundGeneration) {
    long oldest = Math.max(foundGeneration - ChargeRecord.WINDOW, forgotten(account) + 1);
    return generation >= links(id).reachBackFrom(oldest)
        && generation <= foundGeneration + ChargeRecord.WINDOW
        && !site.generations.isImported(generation);
  }

  /** The record that ties the ID's older charges to those that still replay. */
  private RefundParts links(Key id) {
    return site.upgrade.active() >= ProtocolVersion.SECOND
        ? refundRecords.get(id)
        : RefundParts.NONE;
  }

  /** See {@link RequestIds#prolong}. A new charge may have replaced the duplicated one's record. */
  boolean prolong(ChargeRecord duplicated) {
    Key account = duplicated.account();
    Key id = duplicated.id();
    List<Charge> records = new ArrayList<>(unforgotten(account, id));
    records.add(
        new Charge(duplicated.units(), duplicated.payer(), second(), duplicated.position()));
    List<Charge> own = ownCharges(account, id, records);
    for (Charge each : own) {
      Key note = noteKey(id, each);
      put(note, ChargeNote.of(charges.get(note)).toStored(second()));
      put(
          prolongedKey(id, each.generation()),
          new Charge(each.units(), site.self, second(), each.position()));
    }
    return !own.isEmpty();
  }

  private RefundEffect refund(RefundCharge order, Charge charge, long room) {
    Key key = noteKey(order.id(), charge);
    ChargeNote before = ChargeNote.of(charges.get(key));
    ChargeNote after = before.refundedUpTo(Math.min(order.totalUnits(), charge.units()));
    long freed = after.refundedHere() - before.refundedHere();
    if (freed > room) {
      return RefundEffect.FULL;
    }
    if (!after.equals(before)) {
      put(key, after.toStored(second()));
    }
    if (freed > 0) {
      site.observer.refunded(order.id(), charge.position(), freed);
    }
    return new RefundEffect(
        before.refunded(), after.refunded(), after.refundedHere(), freed, false);
  }

  /** See {@link RequestIds#partsOfRefund}. */
  RefundParts partsOfRefund(Key account, Key id, long generation, long totalUnits) {
    RefundParts parts = RefundParts.NONE;
    for (Charge charge : refundable(account, id, generation)) {
      ChargeNote note = ChargeNote.of(charges.get(noteKey(id, charge)));
      long upTo = Math.min(totalUnits, charge.units());
      parts = parts.with(partsOf(account, id, note, charge.generation(), upTo, generation));
    }
    return parts;
  }

  /** See {@link RequestIds#partsAfterVoid}. */
  RefundParts partsAfterVoid(ChargeRecord charge) {
    ChargeNote note = ChargeNote.of(charges.get(noteKey(charge)));
    return note.refunded() == 0
        ? RefundParts.NONE
        : partsOf(
            charge.account(),
            charge.id(),
            note,
            charge.generation(),
            note.refunded(),
            charge.generation());
  }

  /** This site's part, and that of the earlier payer whose charge has voided this one. */
  private RefundParts partsOf(
      Key account, Key id, ChargeNote note, long generation, long upTo, long foundGeneration) {
    var own = RefundParts.NONE.with(new RefundPart(site.self, generation, note.voided(), upTo));
    if (note.earlierAge() == VoidCharge.FAR) {
      return links(id)
          .largestFarBefore(generation)
          .map(far -> own.with(far.owing(upTo)))
          .orElse(own);
    }
    long earlier = generation - note.earlierAge();
    return note.voided() > 0 && isRefundable(account, id, earlier, foundGeneration)
        ? own.with(
            new RefundPart(
                note.earlierPayer(), earlier, 0, Math.min(note.voided(), upTo), note.voided()))
        : own;
  }

  /** One of the {@link RefundRecords} that begin at that key. */
  @Nullable Charge get(Key first, int rank) {
    return charges.get(keyOf(first, rank));
  }

  private long second() {
    return Math.max(site.nowSecond(), leastSecond);
  }

  void put(Key first, int rank, long units, int payer, long position) {
    put(keyOf(first, rank), new Charge(units, payer, second(), position));
  }

  private void put(Key key, Charge record) {
    long generation = site.generations.current();
    if (starts.isEmpty() || starts.getLast().getGeneration() < generation) {
      starts.add(Start.newBuilder().setGeneration(generation).setSecond(record.second()).build());
    }
    leastSecond = record.second();
    charges.put(key, record);
  }

  /**
   * Frees what was stored in the generations that every slot has forgotten. A record is stored in
   * its charge's generation or later, so it stays for at least as long as it is needed.
   */
  void dropForgotten() {
    charges.keepFor(IdKind.OWN.keptSeconds(site.wallClock.retentionSeconds()));
    long forgotten = site.generations.forgottenInEverySlot();
    while (!starts.isEmpty() && starts.getFirst().getGeneration() <= forgotten) {
      starts.removeFirst();
      charges.forgetBefore(starts.isEmpty() ? ++leastSecond : starts.getFirst().getSecond());
    }
  }

  OwnIdsState save() {
    return OwnIdsState.newBuilder().addAllStarts(starts).setLeastSecond(leastSecond).build();
  }

  void load(OwnIdsState state) {
    starts.addAll(state.getStartsList());
    leastSecond = state.getLeastSecond();
  }
}
