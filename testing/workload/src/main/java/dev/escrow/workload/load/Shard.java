package dev.escrow.workload.load;

/** One of {@code count} shares of the accounts. Shards need nothing from each other. */
public record Shard(int index, int count) {
  public static final Shard WHOLE = new Shard(0, 1);

  public Shard {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("there is no shard " + index + " of " + count);
    }
  }

  /** Neighbours go to different shards, since a group's busiest accounts are its first. */
  public boolean owns(int account) {
    return account % count == index;
  }
}
