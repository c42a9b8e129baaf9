package dev.escrow.raft.model;

/** One entry of the log. */
public record Entry(int term, long index, Content content) {
  private static final int OVERHEAD_BYTES = 32;

  public Position position() {
    return new Position(term, index);
  }

  /** Roughly the room that it takes, on disk or in a message. */
  public int bytes() {
    return OVERHEAD_BYTES + (content instanceof Content.Data data ? data.bytes().length : 0);
  }
}
