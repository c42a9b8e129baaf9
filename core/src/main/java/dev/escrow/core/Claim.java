package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request that a steward has been asked to pay for. It waits, and is then refused or granted. A
 * granted claim stays open until one of its askers confirms it or all have withdrawn.
 */
final class Claim {
  /** One attempt at the request. */
  record Asker(int site, long ticket) {}

  final Key account;
  final Key id;
  final boolean minted;
  final long units;

  /** When the verdict must leave, give or take a constant, to reach every asker in time. */
  long dueMillis;

  /** When the latest of its askers or rivals came. */
  long askedMillis;

  /** A payment before this moment belongs to an earlier use of its ID. */
  long lapsedSecond;

  /** Orders the claims of a {@link Line} that are due at the same time. */
  long arrival;

  /** Changed only through this class, which keeps {@link #askerSites} in step. */
  final List<Asker> askers = new ArrayList<>(1);

  /** A bit for each site that has an asker. */
  int askerSites;

  /**
   * Attempts that use the same ID with other units. They count only if this claim comes to nothing.
   */
  final Map<Asker, Long> rivals = new LinkedHashMap<>();

  /** What was bought after every asker had asked, too late to be fetched for them. */
  long boughtTooLate;

  /** Whether the sites that could beat it have been told of the race. */
  boolean announced;

  /** An asker that has promised not to withdraw. */
  @Nullable Asker promiser;

  /** The sites that have been sent a copy of that asker's grant. */
  int copiedTo;

  /** When its confirmation can be expected at the earliest, if it is stale, and otherwise 0. */
  long confirmsMillis;

  /** Whether its asker has been asked to give the grant back. */
  boolean yielded;

  /** How much of its grant payments have made good. The grant may outlive their records. */
  long paid;

  /** It is not called insufficient until this round of {@link Inquiries} has been answered. */
  long round;

  /** Nor until this one has, as far as its ID goes. */
  long idRound;

  /** How much of its line's {@link Line#inDoubt} the first of those rounds settles. */
  long doubtSettled;

  boolean granted;
  boolean closed;

  Claim(Key account, Key id, boolean minted, long units, long dueMillis) {
    this.account = account;
    this.id = id;
    this.minted = minted;
    this.units = units;
    this.dueMillis = dueMillis;
  }

  void addAsker(Asker asker) {
    askers.add(asker);
    askerSites |= 1 << asker.site;
  }

  void removeAskers(Predicate<Asker> which) {
    askers.removeIf(which);
    askerSites = 0;
    for (Asker asker : askers) {
      askerSites |= 1 << asker.site;
    }
  }

  boolean isGrantedTo(int site, long askedUnits) {
    return granted && units == askedUnits && (askerSites >> site & 1) != 0;
  }

  boolean waiting() {
    return !granted && !closed;
  }

  /** What the attempt that is next in line with this ID asks for, or 0 if there is none. */
  long rivalUnits() {
    return rivals.isEmpty() ? 0 : rivals.values().iterator().next();
  }

  /**
   * Whether its ID could have been charged for fewer units than are asked for. No ceiling shows
   * that, whereas an unreported charge of as many units keeps the ceiling high enough.
   */
  boolean mayExceedAnEarlierCharge() {
    return !minted && (units > 1 || !rivals.isEmpty());
  }

  /** What its grant adds to the cost of the payments made so far. */
  long beyondPayments() {
    return units - paid;
  }

  /** By how much the account's ceiling falls short of it. */
  long lacking(long ceiling) {
    return units - (ceiling - boughtTooLate);
  }

  /** Whether that ceiling is too low for it, or for one of its rivals. */
  boolean isBeyond(long ceiling) {
    return lacking(ceiling) > 0 || rivals.values().stream().anyMatch(other -> other > ceiling);
  }

  void save(Encoder out) {
    account.encode(out);
    id.encode(out);
    out.flag(minted)
        .count(units)
        .signed(dueMillis)
        .count(askedMillis)
        .signed(lapsedSecond)
        .flag(granted)
        .count(paid)
        .count(boughtTooLate)
        .count(round)
        .count(idRound)
        .word(doubtSettled)
        .flag(announced)
        .count(copiedTo)
        .count(confirmsMillis)
        .flag(yielded)
        .flag(promiser != null);
    if (promiser != null) {
      out.count(promiser.site).count(promiser.ticket);
    }
    out.all(askers, asker -> out.count(asker.site).count(asker.ticket));
    out.all(
        rivals.entrySet(),
        e -> out.count(e.getKey().site).count(e.getKey().ticket).count(e.getValue()));
  }

  static Claim load(Decoder in) {
    Claim claim = new Claim(Key.decode(in), Key.decode(in), in.flag(), in.count(), in.signed());
    claim.askedMillis = in.count();
    claim.lapsedSecond = in.signed();
    claim.granted = in.flag();
    claim.paid = in.count();
    claim.boughtTooLate = in.count();
    claim.round = in.count();
    claim.idRound = in.count();
    claim.doubtSettled = in.word();
    claim.announced = in.flag();
    claim.copiedTo = (int) in.count();
    claim.confirmsMillis = in.count();
    claim.yielded = in.flag();
    Supplier<Asker> asker = () -> new Asker(in.below(Topology.MAX_SITES), in.count());
    claim.promiser = in.flag() ? asker.get() : null;
    in.all(asker).forEach(claim::addAsker);
    in.repeat(() -> claim.rivals.put(asker.get(), in.count()));
    return claim;
  }
}
