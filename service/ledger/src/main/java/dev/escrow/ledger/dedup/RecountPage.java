package dev.escrow.ledger.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.dedup.IndexReport.Match;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Topology;
import java.util.List;

/**
 * A part of what an index replica has of fenced payers' charges. It may be logged twice.
 *
 * @param duplicates matches whose later charge is a fenced payer's
 * @param finishedRanges the replica's ranges if the log has had all of its other pages, or else
 *     none
 */
public record RecountPage(
    Configuration configuration, List<Match> duplicates, List<Sum> sums, int finishedRanges) {

  /** One payer's charges to one account in one range, between two positions of one generation. */
  public record Sum(Key account, int payer, int range, long first, long last, long units) {
    private void encode(Encoder out) {
      account.encode(out);
      out.count(payer).count(range).count(first).count(last - first).count(units);
    }

    private static Sum decode(Decoder in) {
      Key account = Key.decode(in);
      int payer = in.below(Topology.MAX_SITES);
      int range = in.below(ChargeRecord.RANGES);
      long first = in.count();
      long last = first + in.count();
      if (Position.generation(last) != Position.generation(first)) {
        throw new MalformedException("a sum of charges spans generations");
      }
      return new Sum(account, payer, range, first, last, in.count());
    }
  }

  Encoder encode(Encoder out) {
    configuration.encode(out).all(duplicates, match -> match.encode(out));
    return out.all(sums, sum -> sum.encode(out)).count(finishedRanges);
  }

  static RecountPage decode(Decoder in) {
    return new RecountPage(
        Configuration.decode(in),
        in.all(() -> Match.decode(in)),
        in.all(() -> Sum.decode(in)),
        Ranges.decode(in));
  }
}
