package dev.escrow.core.dedup;

import dev.escrow.core.Configuration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far one index replica has compared the streams with each other. The figures are true only as
 * a whole: the maximum of two replicas' figures would claim a comparison that neither has made.
 *
 * @param payers a {@link Position} for each site's stream
 * @param asks the position of the last own-ID ask that has been compared with all of those
 * @param recoveredUnder the configuration under which fenced payers' records were all compared
 */
public record Watermarks(List<Long> payers, long asks, @Nullable Configuration recoveredUnder) {
  public static final Watermarks NONE = new Watermarks(List.of(), Position.START, null);

  public long of(int payer) {
    return payer < payers.size() ? payers.get(payer) : Position.START;
  }

  public boolean cover(ChargeRecord charge) {
    return charge.position() <= of(charge.payer())
        || (recoveredUnder != null && recoveredUnder.roster().isFenced(charge.payer()));
  }
}
