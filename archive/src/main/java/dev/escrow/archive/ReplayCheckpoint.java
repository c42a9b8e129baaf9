package dev.escrow.archive;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The state of a {@link LotReplay} that has had the events from one time until before another.
 *
 * @param premises a digest of all else that this state follows from
 * @param lots by name, what is left of each lot that the replay has opened
 * @param lost the same for its {@link Lot#lost}, unless that is 0
 * @param sites those whose debits it has had
 * @param lastDatedMillis the latest of those debits' {@link DebitTimes#datedMillis}
 */
record ReplayCheckpoint(
    long observedMillis,
    long untilMillis,
    long premises,
    long balance,
    LotLosses losses,
    Map<String, Long> lots,
    Map<String, Long> lost,
    Map<String, Long> backdated,
    Map<Long, Long> inflows,
    List<String> sites,
    long lastDatedMillis) {
  byte[] encode() {
    var out = new Encoder();
    out.anySigned(observedMillis).anySigned(untilMillis).word(premises);
    out.anySigned(balance).anySigned(lastDatedMillis);
    out.anySigned(losses.uncredited()).anySigned(losses.heard());
    for (Map<String, Long> byLot : List.of(lots, lost, backdated)) {
      out.all(byLot.entrySet(), lot -> out.text(lot.getKey()).anySigned(lot.getValue()));
    }
    out.all(inflows.entrySet(), gain -> out.anySigned(gain.getKey()).anySigned(gain.getValue()));
    return out.all(sites, out::text).take();
  }

  static ReplayCheckpoint decode(byte[] bytes) {
    var in = new Decoder(bytes);
    long observedMillis = in.anySigned();
    long untilMillis = in.anySigned();
    long premises = in.word();
    long balance = in.anySigned();
    long lastDatedMillis = in.anySigned();
    var losses = new LotLosses(in.anySigned(), in.anySigned());
    Map<String, Long> lots = unitsByLot(in);
    Map<String, Long> lost = unitsByLot(in);
    Map<String, Long> backdated = unitsByLot(in);
    Map<Long, Long> inflows = new TreeMap<>();
    in.repeat(() -> inflows.put(in.anySigned(), in.anySigned()));
    return new ReplayCheckpoint(
        observedMillis,
        untilMillis,
        premises,
        balance,
        losses,
        lots,
        lost,
        backdated,
        inflows,
        in.all(in::text),
        lastDatedMillis);
  }

  private static Map<String, Long> unitsByLot(Decoder in) {
    Map<String, Long> units = new TreeMap<>();
    in.repeat(() -> units.put(in.text(), in.anySigned()));
    return units;
  }
}
