package dev.escrow.ledger.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Topology;

/**
 * Asks another replica of a slot's index for one page of its absent payers' records. The source
 * keeps no state, so a request may be lost or repeated.
 *
 * @param configuration the source answers only under the same one
 * @param ranges the asker wants the records of these {@link Ranges}
 * @param held the asker already has the records up to these positions
 * @param from where the page begins: 0, or what the last page said
 * @param namedPayers those whose records it wants, a bit each. Version 11 names none, and means the
 *     fenced ones
 */
public record RecoveryRequest(
    Configuration configuration, int ranges, Positions held, long from, int namedPayers) {
  /** Whether it and its page have the form of version 12. */
  public boolean namesPayers() {
    return namedPayers != 0;
  }

  int payers() {
    return namesPayers() ? namedPayers : configuration.roster().fenced();
  }

  /** The records beyond these are wanted. */
  Positions floors() {
    return Positions.byPayer(
        payer -> (payers() >> payer & 1) != 0 ? held.of(payer) : Long.MAX_VALUE);
  }

  public Encoder encode(Encoder out) {
    configuration.encode(out).count(ranges);
    held.encode(out).anySigned(from);
    return namesPayers() ? out.count(namedPayers) : out;
  }

  public static RecoveryRequest decode(Decoder in, boolean namesPayers) {
    return new RecoveryRequest(
        Configuration.decode(in),
        Ranges.decode(in),
        Positions.decode(in),
        in.anySigned(),
        namesPayers ? in.below(1 << Topology.MAX_SITES) : 0);
  }
}
