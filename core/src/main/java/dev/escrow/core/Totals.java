package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.core.dedup.Position;
import dev.escrow.core.proto.TotalsProto;

/**
 * All that one site has ever done to one account. Every figure only grows, so totals may be
 * repeated, and are merged by taking the maximum.
 *
 * @param returned the part of {@code spent} that has come back, as duplicates
 * @param position the {@link Position} of the site's last own-ID charge to the account
 * @param writtenOff of a fenced site, the duplicates in {@code spent} that it can never take back
 */
record Totals(long sold, long spent, long returned, long position, long writtenOff) {
  static final Totals ZERO = new Totals(0, 0, 0, Position.START, 0);

  // The packed form starts with a bit for each figure that is not zero.
  private static final int SPENT = 1;
  private static final int POSITION = 2;
  private static final int SOLD = 4;
  private static final int RETURNED = 8;
  private static final int WRITTEN_OFF = 16;

  static Totals ofSold(long sold) {
    return new Totals(sold, 0, 0, Position.START, 0);
  }

  /** What the site would hold if no rights had ever moved. */
  long unspent() {
    return sold + returned - spent;
  }

  Totals max(Totals other) {
    return new Totals(
        Math.max(sold, other.sold),
        Math.max(spent, other.spent),
        Math.max(returned, other.returned),
        Math.max(position, other.position),
        Math.max(writtenOff, other.writtenOff));
  }

  Encoder encode(Encoder out) {
    out.count(
        (spent == 0 ? 0 : SPENT)
            | (position == Position.START ? 0 : POSITION)
            | (sold == 0 ? 0 : SOLD)
            | (returned == 0 ? 0 : RETURNED)
            | (writtenOff == 0 ? 0 : WRITTEN_OFF));
    encodeUnlessZero(sold, out);
    encodeUnlessZero(spent, out);
    encodeUnlessZero(returned, out);
    if (position != Position.START) {
      out.count(Position.generation(position)).count(Position.sequence(position));
    }
    encodeUnlessZero(writtenOff, out);
    return out;
  }

  private static void encodeUnlessZero(long figure, Encoder out) {
    if (figure != 0) {
      out.count(figure);
    }
  }

  static Totals decode(Decoder in) {
    int present = in.below(2 * WRITTEN_OFF);
    return new Totals(
        (present & SOLD) == 0 ? 0 : in.count(),
        (present & SPENT) == 0 ? 0 : in.count(),
        (present & RETURNED) == 0 ? 0 : in.count(),
        (present & POSITION) == 0 ? Position.START : Position.of(in.count(), in.count()),
        (present & WRITTEN_OFF) == 0 ? 0 : in.count());
  }

  TotalsProto toProto() {
    return TotalsProto.newBuilder()
        .setSold(sold)
        .setSpent(spent)
        .setReturned(returned)
        .setPosition(position)
        .setWrittenOff(writtenOff)
        .build();
  }

  static Totals of(TotalsProto saved) {
    return new Totals(
        saved.getSold(),
        saved.getSpent(),
        saved.getReturned(),
        saved.getPosition(),
        saved.getWrittenOff());
  }
}
