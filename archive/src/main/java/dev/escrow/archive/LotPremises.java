package dev.escrow.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * All that a {@link LotReplay} of one account follows from, other than its events.
 *
 * @param lots at least one, in the order of their {@link Lot#asOfMillis}
 * @param losses by the events before their own time
 * @param unheard how much of the account's adjustments stands for spending that was written off too
 * @param hasGaps whether adjustments may stand for lost debits
 */
record LotPremises(
    List<Lot> lots,
    LotLosses losses,
    long lossesAsOfMillis,
    long unheard,
    boolean hasGaps,
    DebitTimes times) {
  long sinceMillis() {
    return lots.getFirst().asOfMillis();
  }

  /** Whether a replay that has got that far would have got to the same state from these. */
  boolean agreeWith(ReplayCheckpoint checkpoint) {
    return checkpoint.premises()
        == digest(
            checkpoint.untilMillis(),
            checkpoint.lots().keySet(),
            checkpoint.sites(),
            checkpoint.lastDatedMillis());
  }

  /** It leaves out the lots, sites and wrong clocks that such a replay has not met. */
  long digest(long untilMillis, Set<String> opened, List<String> sites, long lastDatedMillis) {
    List<String> met =
        lots.stream()
            .filter(lot -> lot.boughtMillis() < untilMillis || opened.contains(lot.name()))
            .map(Lot::toString)
            .sorted()
            .toList();
    Object all =
        List.of(
            sinceMillis(),
            losses,
            lossesAsOfMillis,
            unheard,
            hasGaps,
            met,
            times.asSeenBy(sites, lastDatedMillis));
    UUID digest = UUID.nameUUIDFromBytes(all.toString().getBytes(UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }

  /** Replays the events from the first lot's time until before that one. */
  LotReplay replay(History history, long untilMillis) {
    long sinceMillis = sinceMillis();
    // Lost debits came before their adjustments, so a replay takes them off from its start.
    long balance = history.balanceAt(sinceMillis) - (hasGaps ? history.lostSince(sinceMillis) : 0);
    // Only a replay shows how far back its holds and wrong clocks reach.
    for (long firstMillis = sinceMillis; ; ) {
      var replay = new LotReplay(this, firstMillis, balance);
      if (firstMillis < sinceMillis) {
        long keptMillis = history.keptSinceMillis();
        if (keptMillis > 0 && firstMillis < keptMillis) {
          replay.observeDeleted(keptMillis, history.balanceAt(keptMillis));
          history.forEach(keptMillis, sinceMillis, replay::observe);
        } else {
          history.forEach(firstMillis, sinceMillis, replay::observe);
        }
      }
      history.forEach(sinceMillis, untilMillis, replay::apply);
      if (replay.hasHadEnough()) {
        return replay;
      }
      firstMillis = replay.neededSinceMillis();
    }
  }

  /**
   * Goes on from a checkpoint that agrees with these premises.
   *
   * @param nextMillis the account has no event between the checkpoint's time and this
   */
  LotReplay resume(
      ReplayCheckpoint checkpoint, History history, long nextMillis, long untilMillis) {
    var replay = new LotReplay(this, checkpoint);
    history.forEach(nextMillis, untilMillis, replay::apply);
    return replay.hasHadEnough() ? replay : replay(history, untilMillis);
  }
}
