package dev.escrow.raft.shared;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.OtherSites;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one part, or all together, know of the other sites, with a bit for each.
 *
 * @param agreed whether so many sites have logged the fences that no fenced one can renew its lease
 * @param stopped whether this site has been told that it is fenced, or that its data is old
 * @param departed see {@link OtherSites#departed}
 */
record SiteFacts(
    long known,
    long fenced,
    long fencedByAMinority,
    boolean agreed,
    boolean stopped,
    List<Long> departed) {
  /** Those of a part that has logged none. */
  static final SiteFacts NONE = new SiteFacts(0, 0, 0, false, false);

  SiteFacts(long known, long fenced, long fencedByAMinority, boolean agreed, boolean stopped) {
    this(known, fenced, fencedByAMinority, agreed, stopped, List.of());
  }

  static SiteFacts of(OtherSites ledger) {
    Members fenced = Members.of(ledger.fenced());
    return new SiteFacts(
        Members.of(ledger.sites()).bits() | fenced.bits(),
        fenced.bits(),
        fenced.where(ledger::wasFencedByAMinority).bits(),
        ledger.haveHeardOfFences(),
        ledger.hasStopped(),
        ledger.departed());
  }

  /** Rule 14: a site must be told of a change for as long as any part could renew its lease. */
  SiteFacts and(SiteFacts other) {
    return new SiteFacts(
        known | other.known,
        fenced & other.fenced,
        fencedByAMinority | other.fencedByAMinority,
        agreed && other.agreed,
        stopped || other.stopped,
        IntStream.range(0, Math.max(departed.size(), other.departed.size()))
            .mapToObj(site -> departedFrom(site) | other.departedFrom(site))
            .toList());
  }

  long departedFrom(int site) {
    return site < departed.size() ? departed.get(site) : 0;
  }

  long unfenced() {
    return known & ~fenced;
  }

  void write(Encoder out) {
    out.bits(known).bits(fenced).bits(fencedByAMinority).flag(agreed).flag(stopped);
    out.all(departed, out::bits);
  }

  static SiteFacts read(Decoder in) {
    return new SiteFacts(in.bits(), in.bits(), in.bits(), in.flag(), in.flag(), in.all(in::bits));
  }
}
