package dev.escrow.log;

/** One entry of the log. */
record Entry(int term, long index, Content content) {
  private static final int OVERHEAD_BYTES = 32;

  Position position() {
    return new Position(term, index);
  }

  /** Roughly the room that it takes, on disk or in a message. */
  int bytes() {
    return OVERHEAD_BYTES + (content instanceof Content.Data data ? data.bytes().length : 0);
  }
}
