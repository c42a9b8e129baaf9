package dev.escrow.store.lsm;

import java.util.ArrayDeque;

/**
 * Gives consecutive new runs of one store a {@link GroupFilter} to share. Only the latest few
 * groups keep theirs, since older runs have been merged into a few large ones.
 */
public final class RunGroups {
  private static final int RUNS_PER_GROUP = 64;

  /** A filter of so many keys takes 6.4 MiB. */
  private static final int MAX_KEYS = 4 << 20;

  /** A group takes at most this share of the runs' own filters' budget, on top of that budget. */
  private static final int BUDGET_PER_GROUP = 64;

  private static final int GROUPS_KEPT = 3;

  private final ArrayDeque<GroupFilter> oldestFirst = new ArrayDeque<>();
  private final long mostKeys;
  private long roomForKeys;

  public RunGroups(Filters filters) {
    long words = filters.budgetBytes() / BUDGET_PER_GROUP / Long.BYTES;
    mostKeys = Math.min(MAX_KEYS, words * GroupFilter.KEYS_PER_WORD);
  }

  /** The group of the next run. That run must be complete before the one after it begins. */
  public GroupFilter forNewRun(long keys) {
    if (keys > mostKeys) {
      return GroupFilter.NONE;
    }
    if (keys > roomForKeys) {
      roomForKeys = Math.min(mostKeys, RUNS_PER_GROUP * keys);
      oldestFirst.add(GroupFilter.withRoomFor((int) roomForKeys));
      if (oldestFirst.size() > GROUPS_KEPT) {
        oldestFirst.remove().release();
      }
    }
    roomForKeys -= keys;
    return oldestFirst.getLast();
  }
}
