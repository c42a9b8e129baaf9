package dev.escrow.node.dedup;

import dev.escrow.ledger.dedup.IndexInput;
import dev.escrow.node.dedup.IndexMessage.Poll;

/**
 * Decides which replicas of a sliced site are polled in each round. Polling all 18 of every slot at
 * once would hold up an entry. So backups, and all replicas of an idle slot, take turns.
 */
final class PollSchedule {
  private static final int ROUNDS_PER_TURN = 4;

  private final IndexInput input;
  private final Poll[][] lastPolls;
  private final long[] lastEnds;
  private final long[] lastBusyRounds;
  private long round;

  PollSchedule(IndexInput input) {
    this.input = input;
    int slots = input.topology().slots();
    lastPolls = new Poll[slots][Long.SIZE];
    lastEnds = new long[slots];
    lastBusyRounds = new long[slots];
  }

  void beginRound() {
    round++;
    for (int slot = 0; slot < lastEnds.length; slot++) {
      long end = input.ownStreams().end(slot);
      if (end != lastEnds[slot] || input.openAskCount(slot) > 0) {
        lastEnds[slot] = end;
        if (input.topology().stewardOfSlot(slot) == input.self()) {
          noteBusy(slot);
        }
      }
    }
  }

  void noteBusy(int slot) {
    lastBusyRounds[slot] = round;
  }

  /** Whether to send the poll in this round. One that tells the node something new always goes. */
  boolean take(int slot, int node, Poll poll, boolean isBackup) {
    boolean isNews = !poll.equals(lastPolls[slot][node]);
    lastPolls[slot][node] = poll;
    boolean isBusy = round - lastBusyRounds[slot] <= 2 * ROUNDS_PER_TURN;
    return isNews || (isBusy && !isBackup) || (round + node) % ROUNDS_PER_TURN == 0;
  }
}
