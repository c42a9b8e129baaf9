package dev.escrow.ledger.ids;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.dedup.IndexReport.Match;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.RefundPart;
import dev.escrow.ledger.model.RefundParts;
import java.util.List;
import java.util.Optional;

/**
 * Finds the duplicates that lie too far apart for an index, but that smaller charges between them
 * have linked into one {@linkplain RefundParts#reachBackFrom use} of their ID.
 *
 * <p>The ID's {@link RefundRecords} have the units of each charge that a smaller one has followed.
 * The steward also keeps each charge that has followed a smaller one. A far match needs one of
 * each, so it is found by whichever of an index's matches comes last.
 */
public final class Chains {
  private final LedgerContext site;
  private final OwnIds storage;

  Chains(LedgerContext site, OwnIds storage) {
    this.site = site;
    this.storage = storage;
  }

  /** Whether the match links two generations by different amounts. No other leads to a far one. */
  public boolean isUneven(Match match) {
    return match.earlier().units() != match.later().units()
        && match.isLink()
        && site.upgrade.active() >= ProtocolVersion.SECOND;
  }

  /** The far matches of the ID's unsettled charges. Its record must have this match's link. */
  public List<Match> beyond(Match match) {
    ChargeRecord later = match.later();
    if (match.earlier().units() < later.units()) {
      Key key = keyOf(later.id(), later.payer(), later.generation());
      storage.put(key, 0, later.units(), later.payer(), later.position());
      storage.put(key, 1, later.units(), later.payer(), later.tick());
    }
    RefundParts parts = storage.refundRecords.get(later.id());
    long settled = site.generations.settled(site.topology.slotOf(later.account()));
    return parts.between(settled + 1, Long.MAX_VALUE).all().stream()
        .flatMap(part -> kept(later, part).stream())
        .flatMap(charge -> farMatchOf(charge, parts).stream())
        .toList();
  }

  private static Key keyOf(Key id, int payer, long generation) {
    return OwnIds.noteKey(RefundRecords.firstKey(id), payer, Position.of(generation, 0));
  }

  private Optional<ChargeRecord> kept(ChargeRecord sibling, RefundPart part) {
    Key key = keyOf(sibling.id(), part.payer(), part.generation());
    Charge charge = storage.get(key, 0);
    Charge tick = charge == null ? null : storage.get(key, 1);
    return charge == null || tick == null
        ? Optional.empty()
        : Optional.of(like(sibling, charge.units(), part, charge.position(), tick.position()));
  }

  /** The earlier charge's place in its generation is unknown, and no void needs it. */
  private static Optional<Match> farMatchOf(ChargeRecord later, RefundParts parts) {
    return parts
        .largestFarBefore(later.generation())
        .map(part -> like(later, part.covered(), part, Position.of(part.generation(), 0), 0))
        .map(earlier -> new Match(earlier, later));
  }

  private static ChargeRecord like(
      ChargeRecord sibling, long units, RefundPart part, long position, long tick) {
    return new ChargeRecord(
        sibling.kind(), sibling.id(), sibling.account(), units, part.payer(), position, tick);
  }
}
