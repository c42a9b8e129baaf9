package dev.escrow.store.ids;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Topology;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What a replica found when it looked up some request IDs of one kind. An entry carries the
 * findings for its IDs to every replica, so that none has to read its disk in order to apply it.
 *
 * <p>Findings describe committed history, which never changes. Old findings are therefore still
 * true, and a replica only has to add the charges that were put since.
 *
 * @param puts how many charges had ever been put when the lookup began
 * @param history a hash of all that had been put and forgotten by then. A replica that never had
 *     this history does not trust the findings
 * @param charges the IDs that had a charge. Every other ID that was looked up had none
 */
public record Findings(long puts, int history, Map<Key, Charge> charges) {
  /**
   * These findings together with those of lookups that began at other times. They date from the
   * earliest. A key's findings can differ only if it was put between two of those times, and then a
   * replica finds that charge, or a newer one, among those put since. The latest history vouches
   * for all, so another replica's findings must have been {@linkplain Charges#recognizes
   * recognized} first.
   */
  public Findings and(Collection<Findings> others) {
    Map<Key, Charge> all = new LinkedHashMap<>(charges);
    long earliestPuts = puts;
    Findings latest = this;
    for (Findings other : others) {
      other.charges.forEach(all::putIfAbsent);
      earliestPuts = Math.min(earliestPuts, other.puts);
      latest = other.puts > latest.puts ? other : latest;
    }
    return new Findings(earliestPuts, latest.history, all);
  }

  public void encode(Encoder out) {
    out.count(puts)
        .checksum(history)
        .all(
            charges.entrySet(),
            found -> {
              found.getKey().encode(out);
              Charge charge = found.getValue();
              out.count(charge.units()).count(charge.site()).count(charge.second());
              out.count(charge.position());
            });
  }

  public static Findings decode(Decoder in) {
    Findings findings = new Findings(in.count(), in.checksum(), new LinkedHashMap<>());
    in.repeat(
        () ->
            findings.charges.put(
                Key.decode(in),
                new Charge(in.count(), in.below(Topology.MAX_SITES), in.count(), in.count())));
    return findings;
  }
}
