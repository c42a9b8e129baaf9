package dev.escrow.store.lsm;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges cursors in a tree of losers (Knuth, volume 3, 5.4.1). Of two equal keys, that of the later
 * cursor comes out first.
 */
public final class LoserTree<C extends KeyCursor> {
  private final List<C> cursors;
  private final KeyCursor[] inputs;
  private final boolean[] ended;

  /**
   * The high half of each input's key, made to sort as a signed number, or the greatest there is
   * after its last.
   */
  private final long[] fronts;

  /** Node 1 is the root, and input i is the leaf {@code inputs.length + i}. */
  private final int[] losers;

  private int winner;

  public LoserTree(List<C> cursors) {
    this.cursors = cursors;
    inputs = cursors.toArray(KeyCursor[]::new);
    ended = new boolean[inputs.length];
    fronts = new long[inputs.length];
    losers = new int[inputs.length];
    for (int i = 0; i < inputs.length; i++) {
      advanceInput(i);
    }
    winner = play(1);
  }

  /** The cursor that stands at the least key, or null if all have ended. */
  public @Nullable C front() {
    return ended[winner] ? null : cursors.get(winner);
  }

  /** Advances the front. */
  public void advance() {
    advanceInput(winner);
    replay();
  }

  private void advanceInput(int number) {
    ended[number] = !inputs[number].advance();
    fronts[number] = ended[number] ? Long.MAX_VALUE : inputs[number].high ^ Long.MIN_VALUE;
  }

  /** Plays every match under the node, and returns the winner. */
  private int play(int node) {
    if (node >= inputs.length) {
      return node - inputs.length;
    }
    int left = play(2 * node);
    int right = play(2 * node + 1);
    boolean leftWins =
        fronts[left] == fronts[right] ? winsTie(left, right) : fronts[left] < fronts[right];
    losers[node] = leftWins ? right : left;
    return leftWins ? left : right;
  }

  /** Plays the winner's matches again. Each is a coin toss, so a mask stands in for a branch. */
  private void replay() {
    int holder = winner;
    for (int node = (inputs.length + holder) >> 1; node > 0; node >>= 1) {
      int rival = losers[node];
      int rivalWins = fronts[rival] < fronts[holder] ? -1 : 0;
      if (fronts[rival] == fronts[holder] && winsTie(rival, holder)) {
        rivalWins = -1;
      }
      int swap = (rival ^ holder) & rivalWins;
      losers[node] = rival ^ swap;
      holder ^= swap;
    }
    winner = holder;
  }

  private boolean winsTie(int one, int other) {
    if (ended[one] || ended[other]) {
      return ended[other];
    }
    int order = Integer.compareUnsigned(inputs[one].low, inputs[other].low);
    return order == 0 ? one > other : order < 0;
  }
}
