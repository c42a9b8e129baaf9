package dev.escrow.store.ids;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Topology;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What the leader found when it looked up an entry's request IDs, before it proposed the entry. The
 * entry carries this to every replica, so that none has to read its disk in order to apply it.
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
   * These findings together with those of a lookup that began at another time. They date from the
   * earlier of the two. A key's findings can differ only if it was put between the two times, and
   * then a replica finds that charge, or a newer one, among those put since. The later history
   * vouches for both.
   */
  public Findings and(Findings other) {
    Map<Key, Charge> both = new LinkedHashMap<>(charges);
    other.charges.forEach(both::putIfAbsent);
    return new Findings(
        Math.min(puts, other.puts), puts >= other.puts ? history : other.history, both);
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
