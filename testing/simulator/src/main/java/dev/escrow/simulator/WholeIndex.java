package dev.escrow.simulator;

import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.Key;
import dev.escrow.store.ids.ChargesObserver;
import dev.escrow.store.ids.Findings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One site's request IDs of one kind in a plain map, against which every finding is checked: as an
 * owner makes it, as an entry carries it, and as the ledger gets it. All replicas rely on the same
 * findings, so comparing them with each other would not show a wrong one.
 *
 * <p>A long run has too many IDs to keep. Whenever the map is full it keeps and checks only half as
 * many of them, chosen by their fingerprints.
 */
final class WholeIndex implements ChargesObserver {
  private static final int MOST_KEYS = 1 << 16;

  /** A key's latest charge, and how many charges had been put before it. */
  private record Put(long number, Charge charge) {}

  private final String name;
  private final Map<Key, Put> latest = new HashMap<>();
  private long puts;

  /** A key is checked if it has none of these bits. */
  private long skippedBits;

  WholeIndex(String name) {
    this.name = name;
  }

  private boolean isChecked(Key key) {
    return (key.high() & skippedBits) == 0;
  }

  @Override
  public void put(long number, Key key, Charge charge) {
    if (number > puts) throw new BrokenInvariantException(name + " skip to put " + number);
    if (number < puts) return;
    puts++;
    if (isChecked(key)) latest.put(key.shortened(), new Put(number, charge));
    if (latest.size() > MOST_KEYS) {
      skippedBits = 2 * skippedBits + 1;
      latest.keySet().removeIf(kept -> !isChecked(kept));
    }
  }

  @Override
  public void found(List<Key> keys, Findings findings, long horizonSecond) {
    check("a lookup", keys, findings, horizonSecond);
  }

  /** The replicas that come later get the same findings as the first. */
  @Override
  public void primed(List<Key> keys, Findings findings, long replicaPuts, long horizonSecond) {
    if (replicaPuts == puts) check("an entry", keys, findings, horizonSecond);
  }

  @Override
  public void read(Key key, @Nullable Charge charge, long replicaPuts, long horizonSecond) {
    if (replicaPuts == puts) check("the store", key, charge, replicaPuts, horizonSecond);
  }

  private void check(String source, List<Key> keys, Findings findings, long horizonSecond) {
    for (Key key : keys) {
      check(source, key, findings.charges().get(key), findings.puts(), horizonSecond);
    }
  }

  /** Nothing is asked of a key that has been put since, for a replica must find that put itself. */
  private void check(
      String source, Key key, @Nullable Charge found, long asOfPuts, long horizonSecond) {
    if (!isChecked(key)) return;
    Put put = latest.get(key.shortened());
    if (put != null && put.number >= asOfPuts) return;
    Charge expected = unlessForgotten(put == null ? null : put.charge, horizonSecond);
    if (!Objects.equals(unlessForgotten(found, horizonSecond), expected)) {
      throw new BrokenInvariantException(
          "%s has a wrong finding among %s: %s instead of %s, after %d puts"
              .formatted(source, name, found, expected, asOfPuts));
    }
  }

  private static @Nullable Charge unlessForgotten(@Nullable Charge charge, long horizonSecond) {
    return charge != null && charge.second() >= horizonSecond ? charge : null;
  }
}
