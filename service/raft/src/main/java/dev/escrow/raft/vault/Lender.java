package dev.escrow.raft.vault;

import dev.escrow.host.Disk;
import dev.escrow.raft.model.Manifest;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Gives a keeper the files of one part's checkpoint. */
public interface Lender {
  /**
   * @param disk the part's, which may be read off any loop
   * @param uniqueNames see {@link dev.escrow.raft.model.StateMachine#isNamedUniquely}
   */
  record Loan(Manifest manifest, Disk disk, String folder, Set<String> uniqueNames) {}

  /**
   * Verifies the latest checkpoint, once that reaches the index, and keeps it until it is given
   * back. The loan is empty if there will be no such checkpoint soon.
   *
   * @param soundNames files that need not be verified, if they are named uniquely
   */
  void borrow(long leastIndex, Set<String> soundNames, Consumer<Optional<Loan>> then);

  void giveBack(boolean isDamaged);
}
