package dev.escrow.ledger.dedup;

import static dev.escrow.ledger.model.ChargeRecord.RANGES;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.proto.CoverageProto;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * For each hash range, the positions up to which every record has been stored. Unlike cursors, it
 * keeps its meaning when a site divides its ranges anew.
 */
public record Coverage(List<Positions> byRange) {
  public static final Coverage NONE = of(0, Positions.START);

  /** The same positions in each of these {@link Ranges}, and nothing in the others. */
  public static Coverage of(int ranges, Positions positions) {
    return each(range -> (ranges >> range & 1) != 0 ? positions : Positions.START);
  }

  private static Coverage each(IntFunction<Positions> ofRange) {
    var byRange = new Positions[RANGES];
    Arrays.setAll(byRange, ofRange);
    return new Coverage(List.of(byRange));
  }

  public Coverage max(Coverage other) {
    return each(range -> byRange.get(range).max(other.byRange.get(range)));
  }

  Coverage min(Coverage other) {
    return each(range -> byRange.get(range).min(other.byRange.get(range)));
  }

  public Coverage map(UnaryOperator<Positions> change) {
    return each(range -> change.apply(byRange.get(range)));
  }

  /** The part that concerns these ranges and payers, which have a bit each. */
  public Coverage only(int ranges, int payers) {
    return each(
        range ->
            byRange.get(range).lowered((ranges >> range & 1) != 0 ? ~payers : ~0, Position.START));
  }

  /** What holds in all of these ranges. */
  public Positions least(int ranges) {
    return Ranges.stream(ranges)
        .mapToObj(byRange::get)
        .reduce(Positions::min)
        .orElse(Positions.START);
  }

  /** The first of these ranges, and those others of them that have the same positions. */
  int firstAlike(int ranges) {
    Positions first = byRange.get(Integer.numberOfTrailingZeros(ranges));
    return Ranges.stream(ranges)
        .filter(range -> byRange.get(range).equals(first))
        .map(range -> 1 << range)
        .sum();
  }

  public boolean includes(Coverage other) {
    return IntStream.range(0, RANGES)
        .allMatch(range -> byRange.get(range).reach(other.byRange.get(range)));
  }

  public Encoder encode(Encoder out) {
    byRange.forEach(positions -> positions.encode(out));
    return out;
  }

  public static Coverage decode(Decoder in) {
    return each(_ -> Positions.decode(in));
  }

  public CoverageProto toProto() {
    var proto = CoverageProto.newBuilder();
    byRange.forEach(positions -> proto.addRangesBuilder().addAllPayers(positions.toList()));
    return proto.build();
  }

  /** A message that was never set covers nothing. */
  public static Coverage of(CoverageProto proto) {
    return proto.getRangesCount() == 0
        ? NONE
        : each(range -> Positions.fromList(proto.getRanges(range).getPayersList()));
  }
}
