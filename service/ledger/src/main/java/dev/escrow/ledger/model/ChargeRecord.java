package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.dedup.Watermarks;
import java.util.Comparator;
import java.util.List;

/**
 * One site's charge of a caller's own ID, as its stream lists it. It never changes.
 *
 * @param position its {@link Position} in the payer's stream for the account's slot
 * @param tick the payer's Lamport clock at the charge
 */
public record ChargeRecord(
    Kind kind, Key id, Key account, long units, int payer, long position, long tick) {
  /** Charges of one ID that are at most so many generations apart are duplicates. */
  public static final int WINDOW = 17;

  /** IDs hash into so many ranges, each of which has its own {@link Watermarks}. */
  public static final int RANGES = 6;

  public static final int ALL_RANGES = (1 << RANGES) - 1;

  /** Of two duplicates, the later in this order is voided. */
  public static final Comparator<ChargeRecord> ORDER =
      Comparator.comparingLong(ChargeRecord::generation)
          .thenComparingLong(ChargeRecord::tick)
          .thenComparingInt(ChargeRecord::payer);

  /** The call that made the charge. */
  public enum Kind {
    REDEMPTION,
    /**
     * A redemption from before a migration. It voids later duplicates, but is never voided itself,
     * since the earlier release has settled it. Its account is a stand-in of the right slot.
     */
    IMPORTED;

    public static final List<Kind> ALL = List.of(values());
  }

  public static int rangeOf(Key id) {
    return (int) Math.unsignedMultiplyHigh(id.high(), RANGES);
  }

  public long generation() {
    return Position.generation(position);
  }

  public boolean duplicates(ChargeRecord other) {
    return id.equals(other.id) && Math.abs(generation() - other.generation()) <= WINDOW;
  }

  public void encode(Encoder out) {
    id.encode(out.count(kind.ordinal()));
    account.encode(out);
    out.count(units).count(payer).count(position).count(tick);
  }

  public static ChargeRecord decode(Decoder in) {
    return new ChargeRecord(
        Kind.ALL.get(in.below(Kind.ALL.size())),
        Key.decode(in),
        Key.decode(in),
        in.count(),
        in.below(Topology.MAX_SITES),
        in.count(),
        in.count());
  }
}
