package dev.escrow.ledger.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.proto.WatermarksProto;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * How far one index replica has compared the streams with each other. The figures are true only as
 * a whole: the maximum of two replicas' figures would claim a comparison that neither has made.
 *
 * @param asks the position of the last own-ID ask that has been compared with all of those
 * @param recoveredUnder the configuration under which fenced payers' records were all compared
 */
public record Watermarks(Positions payers, long asks, @Nullable Configuration recoveredUnder) {
  public static final Watermarks NONE = new Watermarks(Positions.START, Position.START, null);

  public long of(int payer) {
    return payers.of(payer);
  }

  /** All of the payer's records up to this position have been compared. */
  long covered(int payer) {
    return recoveredUnder != null && recoveredUnder.roster().isFenced(payer)
        ? Long.MAX_VALUE
        : of(payer);
  }

  public boolean cover(ChargeRecord charge) {
    return charge.position() <= covered(charge.payer());
  }

  /** The ranges, a bit each, in which these would replace the logged watermarks. */
  public int rangesAdvanced(IntFunction<Watermarks> loggedByRange, Configuration current) {
    int ranges = 0;
    Watermarks last = this;
    boolean advances = false;
    for (int range = 0; range < ChargeRecord.RANGES; range++) {
      Watermarks logged = loggedByRange.apply(range);
      if (!logged.equals(last)) {
        advances = reach(logged, current) && !logged.reach(this, current);
        last = logged;
      }
      ranges |= advances ? 1 << range : 0;
    }
    return ranges;
  }

  /**
   * Whether these prove all that the others do. Recovery counts too, or a replica that has just
   * restarted would undo that of the others.
   */
  private boolean reach(Watermarks others, Configuration current) {
    return payers.reach(others.payers, current.roster().members())
        && asks >= others.asks
        && (current.equals(recoveredUnder) || !current.equals(others.recoveredUnder));
  }

  Encoder encode(Encoder out) {
    payers.encode(out).count(asks).flag(recoveredUnder != null);
    return recoveredUnder == null ? out : recoveredUnder.encode(out);
  }

  static Watermarks decode(Decoder in) {
    return new Watermarks(
        Positions.decode(in), in.count(), in.flag() ? Configuration.decode(in) : null);
  }

  public WatermarksProto toProto() {
    var proto = WatermarksProto.newBuilder().addAllPayers(payers.toList()).setAsks(asks);
    if (recoveredUnder != null) {
      proto.setRecoveredUnder(recoveredUnder.toProto());
    }
    return proto.build();
  }

  public static Watermarks of(WatermarksProto proto) {
    return new Watermarks(
        Positions.fromList(proto.getPayersList()),
        proto.getAsks(),
        proto.hasRecoveredUnder() ? Configuration.of(proto.getRecoveredUnder()) : null);
  }
}
