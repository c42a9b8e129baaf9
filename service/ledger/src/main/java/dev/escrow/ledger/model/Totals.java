package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.membership.Recount;
import dev.escrow.ledger.proto.TotalsProto;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * All that one site has ever done to one account. The sums only grow, so totals may be repeated and
 * reordered, and the later of two can be told by its sums.
 *
 * @param returned the part of {@code spent} that has come back, as duplicates. For a fenced site it
 *     includes what a {@link Recount} has taken off
 * @param refunded what refunds have given back. It falls only as {@code returned} rises, when a
 *     refunded charge turns out to be a duplicate
 * @param mintedRefunds the part of {@code refunded} that was charged under minted IDs
 * @param withdrawn the part of {@code spent} less {@code returned} that withdrawals have taken
 * @param position the site's own-ID charges are included up to this {@link Position}
 * @param unsettled the own-ID spending of each generation that may be unsettled, less its returned
 *     duplicates. The first is that of the position's generation, and earlier ones follow
 */
public record Totals(
    long sold,
    long spent,
    long returned,
    long refunded,
    long mintedRefunds,
    long withdrawn,
    long position,
    List<Long> unsettled) {
  public static final Totals ZERO = ofSold(0);

  /** Older generations are added to the last figure, whose IDs are all past their retries. */
  public static final int MAX_UNSETTLED = 18;

  // The packed form starts with a bit for each figure that is not zero.
  private static final int SPENT = 1;
  private static final int POSITION = 2;
  private static final int SOLD = 4;
  private static final int RETURNED = 8;
  private static final int UNSETTLED = 16;
  private static final int REFUNDED = 32;
  private static final int WITHDRAWN = 64;

  /** The totals of a site that has made no refund or withdrawal. */
  public Totals(long sold, long spent, long returned, long position, List<Long> unsettled) {
    this(sold, spent, returned, 0, 0, 0, position, unsettled);
  }

  static Totals ofSold(long sold) {
    return new Totals(sold, 0, 0, Position.START, List.of());
  }

  /** What the site would hold if no rights had ever moved. */
  public long unspent() {
    return sold + returned + refunded - spent;
  }

  public long ownIdRefunds() {
    return refunded - mintedRefunds;
  }

  /** Sales are also told by themselves. The other figures are true only together. */
  public Totals max(Totals other) {
    Totals later = precedes(other) ? other : this;
    return new Totals(
        Math.max(sold, other.sold),
        later.spent,
        later.returned,
        later.refunded,
        later.mintedRefunds,
        later.withdrawn,
        later.position,
        later.unsettled);
  }

  private boolean precedes(Totals other) {
    if (spent != other.spent) {
      return spent < other.spent;
    }
    return returned != other.returned ? returned < other.returned : refunded < other.refunded;
  }

  /** Drops the separate figures of this generation and the earlier ones. */
  public Totals settledThrough(long generation) {
    int kept = Math.clamp(ageOf(generation), 0, unsettled.size());
    return kept == unsettled.size()
        ? this
        : new Totals(
            sold,
            spent,
            returned,
            refunded,
            mintedRefunds,
            withdrawn,
            position,
            unsettled.subList(0, kept));
  }

  /** Adds own-ID charges of one generation, of which the last has that position. */
  public Totals plusCharges(long units, long last) {
    long shift = -ageOf(Position.generation(last));
    int size = unsettled.isEmpty() ? 1 : Math.clamp(unsettled.size() + shift, 1, MAX_UNSETTLED);
    List<Long> figures = new ArrayList<>(Collections.nCopies(size, 0L));
    add(figures, 0, units);
    for (int age = 0; age < unsettled.size(); age++) {
      add(figures, age + shift, unsettled.get(age));
    }
    return new Totals(
        sold, spent + units, returned, refunded, mintedRefunds, withdrawn, last, figures);
  }

  /** Takes back units of an included charge of that generation. */
  public Totals plusReturned(long units, long generation) {
    List<Long> figures = new ArrayList<>(unsettled);
    if (isUnsettled(generation)) {
      add(figures, ageOf(generation), -units);
    }
    return new Totals(
        sold, spent, returned + units, refunded, mintedRefunds, withdrawn, position, figures);
  }

  /** Whether the included charges of that generation are part of {@link #unsettled}. */
  public boolean isUnsettled(long generation) {
    return Math.min(ageOf(generation), MAX_UNSETTLED - 1) < unsettled.size();
  }

  /**
   * Takes back all of the unsettled spending, and moves the position to before it.
   *
   * @param oldest the first generation that the last figure of a full list may include
   */
  public Totals rewound(long oldest) {
    if (unsettled.isEmpty()) {
      return this;
    }
    long first = Position.generation(position) - unsettled.size() + 1;
    long start = Position.of(unsettled.size() < MAX_UNSETTLED ? first : Math.min(first, oldest), 0);
    return new Totals(
        sold,
        spent,
        returned + unsettledUnits(),
        refunded,
        mintedRefunds,
        withdrawn,
        start,
        List.of());
  }

  public long unsettledUnits() {
    return unsettled.stream().mapToLong(Long::longValue).sum();
  }

  /** The part of that which is of this generation or an earlier one. */
  public long unsettledUnitsThrough(long generation) {
    return unsettledUnits() - settledThrough(generation).unsettledUnits();
  }

  private long ageOf(long generation) {
    return Position.generation(position) - generation;
  }

  private static void add(List<Long> figures, long age, long units) {
    int index = Math.clamp(age, 0, figures.size() - 1);
    figures.set(index, Math.max(0, figures.get(index) + units));
  }

  Encoder encode(Encoder out) {
    out.count(
        (spent == 0 ? 0 : SPENT)
            | (position == Position.START ? 0 : POSITION)
            | (sold == 0 ? 0 : SOLD)
            | (returned == 0 ? 0 : RETURNED)
            | (refunded == 0 ? 0 : REFUNDED)
            | (withdrawn == 0 ? 0 : WITHDRAWN)
            | (unsettled.isEmpty() ? 0 : UNSETTLED));
    encodeUnlessZero(sold, out);
    encodeUnlessZero(spent, out);
    encodeUnlessZero(returned, out);
    if (refunded != 0) {
      out.count(refunded).count(mintedRefunds);
    }
    encodeUnlessZero(withdrawn, out);
    if (position != Position.START) {
      out.count(Position.generation(position)).count(Position.sequence(position));
    }
    return unsettled.isEmpty() ? out : out.all(unsettled, out::count);
  }

  private static void encodeUnlessZero(long figure, Encoder out) {
    if (figure != 0) {
      out.count(figure);
    }
  }

  static Totals decode(Decoder in) {
    int present = in.below(2 * WITHDRAWN);
    var totals =
        new Totals(
            (present & SOLD) == 0 ? 0 : in.count(),
            (present & SPENT) == 0 ? 0 : in.count(),
            (present & RETURNED) == 0 ? 0 : in.count(),
            (present & REFUNDED) == 0 ? 0 : in.count(),
            (present & REFUNDED) == 0 ? 0 : in.count(),
            (present & WITHDRAWN) == 0 ? 0 : in.count(),
            (present & POSITION) == 0 ? Position.START : Position.of(in.count(), in.count()),
            (present & UNSETTLED) == 0 ? List.of() : in.all(in::count));
    if (totals.unsettled.size() > Math.min(MAX_UNSETTLED, totals.ageOf(-1))) {
      throw new MalformedException("totals name too many generations");
    }
    return totals;
  }

  TotalsProto toProto() {
    return TotalsProto.newBuilder()
        .setSold(sold)
        .setSpent(spent)
        .setReturned(returned)
        .setRefunded(refunded)
        .setMintedRefunds(mintedRefunds)
        .setWithdrawn(withdrawn)
        .setPosition(position)
        .addAllUnsettled(unsettled)
        .build();
  }

  static Totals of(TotalsProto saved) {
    return new Totals(
        saved.getSold(),
        saved.getSpent(),
        saved.getReturned(),
        saved.getRefunded(),
        saved.getMintedRefunds(),
        saved.getWithdrawn(),
        saved.getPosition(),
        List.copyOf(saved.getUnsettledList()));
  }
}
