package dev.escrow.raft.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;

/**
 * What one sync adds to the log on disk. Its entries replace any that they conflict with, so
 * nothing written is ever changed.
 *
 * @param runs none, if an earlier frame of the same file has them
 */
public record Frame(HardState hardState, CrashVector runs, Position committed, EntryBatch batch) {
  public Frame withoutRuns() {
    return new Frame(hardState, CrashVector.NONE, committed, batch);
  }

  public void write(Encoder out) {
    out.count(hardState.term()).count(hardState.votedFor() + 1L);
    runs.write(out);
    committed.write(out);
    batch.write(out);
  }

  public static Frame read(Decoder in) {
    HardState hardState = new HardState(Position.readTerm(in), Members.readNode(in) - 1);
    return new Frame(hardState, CrashVector.read(in), Position.read(in), EntryBatch.read(in));
  }
}
