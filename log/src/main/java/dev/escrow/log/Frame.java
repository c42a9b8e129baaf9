package dev.escrow.log;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/**
 * What one sync adds to the log on disk. Its entries replace any that they conflict with, so
 * nothing written is ever changed.
 *
 * @param runs none, if an earlier frame of the same file has them
 */
record Frame(Ballot ballot, Runs runs, Position committed, Stretch stretch) {
  Frame withoutRuns() {
    return new Frame(ballot, Runs.NONE, committed, stretch);
  }

  void write(Encoder out) {
    out.count(ballot.term()).count(ballot.votedFor() + 1L);
    runs.write(out);
    committed.write(out);
    stretch.write(out);
  }

  static Frame read(Decoder in) {
    Ballot ballot = new Ballot(Position.readTerm(in), Members.readNode(in) - 1);
    return new Frame(ballot, Runs.read(in), Position.read(in), Stretch.read(in));
  }
}
