package dev.escrow.ledger.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an index replica tells its site's log. Reports may be lost, repeated and reordered.
 *
 * @param ranges the hash ranges for which the watermarks hold, a bit each. A report that names none
 *     only brings some matches early
 * @param generation at least the highest among the records that it has compared
 * @param tick likewise
 * @param matches every match within these watermarks that has not been logged, and perhaps others
 * @param stored what the site's replicas have on their disks. Only version 12 has it
 */
public record IndexReport(
    int slot,
    int ranges,
    long generation,
    long tick,
    Watermarks watermarks,
    List<Match> matches,
    List<AskMatch> askMatches,
    @Nullable RecountPage recount,
    @Nullable Coverage stored,
    @Nullable Legacy legacy) {
  /** The most of each kind in one report, which keeps it under 80 KB. */
  public static final int MAX_MATCHES = 256;

  /** A report {@link #ofStored} is written with its slot raised by this, beyond any other's. */
  private static final int STORED_SLOTS = Topology.MAX_SITES;

  /** The same for one {@link #ofLegacy}. */
  private static final int LEGACY_SLOTS = 2 * Topology.MAX_SITES;

  public IndexReport(
      int slot,
      int ranges,
      long generation,
      long tick,
      Watermarks watermarks,
      List<Match> matches,
      List<AskMatch> askMatches) {
    this(slot, ranges, generation, tick, watermarks, matches, askMatches, null, null, null);
  }

  static IndexReport empty(int slot) {
    return new IndexReport(slot, 0, 0, 0, Watermarks.NONE, List.of(), List.of());
  }

  IndexReport with(RecountPage page) {
    return new IndexReport(
        slot, ranges, generation, tick, watermarks, matches, askMatches, page, stored, legacy);
  }

  /** A report that tells of nothing else. */
  public static IndexReport ofStored(int slot, Coverage stored) {
    return new IndexReport(
        slot, 0, 0, 0, Watermarks.NONE, List.of(), List.of(), null, stored, null);
  }

  /** Nor does this. */
  public static IndexReport ofLegacy(int slot, Legacy legacy) {
    return new IndexReport(
        slot, 0, 0, 0, Watermarks.NONE, List.of(), List.of(), null, null, legacy);
  }

  /** Two duplicates, in {@link ChargeRecord#ORDER}. */
  public record Match(ChargeRecord earlier, ChargeRecord later) {
    public static Match of(ChargeRecord one, ChargeRecord other) {
      return ChargeRecord.ORDER.compare(one, other) < 0
          ? new Match(one, other)
          : new Match(other, one);
    }

    public int range() {
      return ChargeRecord.rangeOf(later.id());
    }

    /** Whether the later charge makes the earlier one last longer. */
    public boolean isLink() {
      return earlier.generation() < later.generation()
          && earlier.kind() != ChargeRecord.Kind.IMPORTED;
    }

    /** Whether the log may still lack it, given its range's watermarks and its slot's settling. */
    public boolean isNeeded(Watermarks logged, long settled) {
      return later.generation() > settled
          && later.kind() != ChargeRecord.Kind.IMPORTED
          && !(logged.cover(earlier) && logged.cover(later));
    }

    void encode(Encoder out) {
      earlier.encode(out);
      later.encode(out);
    }

    static Match decode(Decoder in) {
      ChargeRecord earlier = ChargeRecord.decode(in);
      ChargeRecord later = ChargeRecord.decode(in);
      if (!earlier.duplicates(later) || ChargeRecord.ORDER.compare(earlier, later) >= 0) {
        throw new MalformedException("a match is not two duplicates in order");
      }
      return new Match(earlier, later);
    }
  }

  /**
   * A charge of the ID of the {@link OpenAsk} at that position.
   *
   * @param awaitedHere whether a caller of this very site may get it as a replay. That only tells
   *     which IDs are worth looking up ahead, since most matches are of a grant's own charge
   */
  public record AskMatch(long ask, boolean awaitedHere, ChargeRecord charge) {}

  public Encoder encode(Encoder out) {
    if (legacy != null) {
      return legacy.encode(out.count(LEGACY_SLOTS + slot));
    }
    if (stored != null) {
      return stored.encode(out.count(STORED_SLOTS + slot));
    }
    watermarks.encode(out.count(slot).count(ranges).count(generation).count(tick));
    out.all(matches, match -> match.encode(out));
    out.all(askMatches, match -> match.charge.encode(out.count(match.ask).flag(match.awaitedHere)));
    out.flag(recount != null);
    return recount == null ? out : recount.encode(out);
  }

  public static IndexReport decode(Decoder in) {
    int slot = in.below(LEGACY_SLOTS + Topology.MAX_SITES);
    if (slot >= LEGACY_SLOTS) {
      return ofLegacy(slot - LEGACY_SLOTS, Legacy.decode(in));
    }
    if (slot >= STORED_SLOTS) {
      return ofStored(slot - STORED_SLOTS, Coverage.decode(in));
    }
    return new IndexReport(
        slot,
        in.below(ChargeRecord.ALL_RANGES + 1),
        in.count(),
        in.count(),
        Watermarks.decode(in),
        in.all(() -> Match.decode(in)),
        in.all(() -> new AskMatch(in.count(), in.flag(), ChargeRecord.decode(in))),
        in.flag() ? RecountPage.decode(in) : null,
        null,
        null);
  }
}
