package dev.escrow.world;

/** What a machine's processors spend their time on. */
public enum Activity {
  PACKETS,
  BYTES,
  WAKE_UPS,
  SYNCS,
  /** Reading, checking and admitting calls, and writing their replies. */
  CALLS,
  APPLYING,
  /** Writing and merging the files of request IDs. */
  ID_FILES,
  /** Looking request IDs up for the log's entries. */
  LOOKUPS,
  DUPLICATE_INDEX
}
