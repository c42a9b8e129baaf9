package dev.escrow.log;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/**
 * What one sync adds to the log on disk. Its entries replace any that they conflict with, so
 * nothing written is ever changed.
 */
record Frame(Ballot ballot, Position committed, Stretch stretch) {
  void write(Encoder out) {
    out.count(ballot.term()).count(ballot.votedFor() + 1L);
    committed.write(out);
    stretch.write(out);
  }

  static Frame read(Decoder in) {
    Ballot ballot = new Ballot(Position.readTerm(in), Members.readNode(in) - 1);
    return new Frame(ballot, Position.read(in), Stretch.read(in));
  }
}
