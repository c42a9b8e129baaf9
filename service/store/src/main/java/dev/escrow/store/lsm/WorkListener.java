package dev.escrow.store.lsm;

/**
 * Hears of the work that costs much more in a store with a day of IDs than in a new one. The
 * simulator's stores are nearly empty, so it uses this to charge for the difference.
 */
public interface WorkListener {
  WorkListener NONE = new WorkListener() {};

  /** So many request IDs are tested against all of their runs. */
  default void searchedIds(int keys) {}

  /** So many of those lie outside the node's slice, so every large run is read for them. */
  default void searchedWithoutFilters(int keys) {}

  /** So many request IDs are tested against all the runs of a duplicate index. */
  default void searchedIndex(int keys) {}

  /** So many records of a duplicate index are merged with its other runs, in the background. */
  default void screened(int records) {}

  /** So many records join a duplicate index, which will write and merge them. */
  default void indexed(int records) {}
}
