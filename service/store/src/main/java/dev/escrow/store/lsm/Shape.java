package dev.escrow.store.lsm;

/**
 * How a run of a given size is divided. Its keys are uniform, so equal ranges of them make
 * <em>partitions</em> of about a million keys. Each partition has its own pages and its own {@link
 * Filter}, which lets a run of any size be written in a fixed amount of memory.
 *
 * @param slots how many slots each partition's filter has
 * @param planes how many planes of that filter are on disk
 */
public record Shape(int partitions, int slots, int planes) {
  private static final int PARTITION_KEYS = 1 << 20;

  /** Fewer spare slots would save memory, but crowded stretches of slots match every key. */
  private static final int SLOTS_PER_100_KEYS = 110;

  /** No node has the memory for more planes of a larger run, so those would only take up disk. */
  private static final long SMALL_RUN_KEYS = 1 << 26;

  private static final int SMALL_RUN_PLANES = 16;
  private static final int LARGE_RUN_PLANES = 12;

  public static Shape of(long keys) {
    int partitions = (int) Math.ceilDiv(keys, PARTITION_KEYS);
    return new Shape(
        partitions,
        (int) Math.ceilDiv(keys * SLOTS_PER_100_KEYS, 100L * partitions),
        keys <= SMALL_RUN_KEYS ? SMALL_RUN_PLANES : LARGE_RUN_PLANES);
  }

  int partitionOf(long high) {
    return (int) Math.unsignedMultiplyHigh(high, partitions);
  }

  /** Within a partition, slots follow the order of keys. */
  public int slotOf(long high) {
    return (int) Math.unsignedMultiplyHigh(high * partitions, slots);
  }

  /** The length of one plane of one partition. A key's 64 slots may start at the last. */
  int planeWords() {
    return (slots - 1) / Long.SIZE + 2;
  }

  /** The size of one plane of one partition in memory, with its parity. */
  long partitionPlaneBytes() {
    return (long) Filter.wordsWithParity(planeWords()) * Long.BYTES;
  }

  /** How many partitions have keys of the slice. A run of one partition has it in every slice. */
  int partitionsIn(Slice slice) {
    return slice.endPartition(this) - slice.firstPartition(this);
  }
}
