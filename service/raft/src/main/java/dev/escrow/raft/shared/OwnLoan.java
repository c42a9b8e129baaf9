package dev.escrow.raft.shared;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.escrow.host.Disk;
import dev.escrow.raft.model.Manifest;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.snapshot.Checkpoints;
import dev.escrow.raft.vault.Lender;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lends a part's checkpoint to its own node's vault. It runs on the part's loop. */
final class OwnLoan implements Lender {
  /** This is longer than a node rests between two checkpoints. */
  private static final int PATIENCE_TICKS = 1400;

  private record Wish(long leastIndex, Set<String> soundNames, Consumer<Optional<Loan>> then) {}

  private final Disk disk;
  private final StateMachine machine;
  private final Checkpoints checkpoints;
  private @Nullable Wish wish;
  private int waitedTicks;
  private boolean isWanted;

  OwnLoan(Disk disk, StateMachine machine, Checkpoints checkpoints) {
    this.disk = disk;
    this.machine = machine;
    this.checkpoints = checkpoints;
  }

  @Override
  public void borrow(long leastIndex, Set<String> soundNames, Consumer<Optional<Loan>> then) {
    wish = new Wish(leastIndex, soundNames, then);
    waitedTicks = 0;
    isWanted = true;
  }

  @Override
  public void giveBack(boolean isDamaged) {
    wish = null;
    isWanted = false;
    checkpoints.endOwnLoan(isDamaged);
  }

  /**
   * @param isSound whether the checkpoint is of the log's history, and there is room for another
   * @param appliedIndex where a checkpoint that was begun now would lie
   */
  void tick(boolean isSound, long appliedIndex) {
    if (isWanted) {
      checkpoints.renewOwnLoan();
    }
    Wish due = wish;
    if (due == null || checkpoints.filling()) {
      return;
    }
    if (!isSound || ++waitedTicks > PATIENCE_TICKS) {
      wish = null;
      due.then.accept(Optional.empty());
    } else if (checkpoints.hasSoundOneFrom(due.leastIndex)) {
      wish = null;
      checkpoints.lendToSelf(
          name -> !(due.soundNames.contains(name) && machine.isNamedUniquely(name)),
          (manifest, folder) -> due.then.accept(Optional.of(loanOf(manifest, folder))),
          () -> due.then.accept(Optional.empty()));
    } else if (appliedIndex >= due.leastIndex) {
      checkpoints.hasten();
    }
  }

  private Loan loanOf(Manifest manifest, String folder) {
    Set<String> uniqueNames =
        manifest.parts().stream()
            .map(Manifest.Part::name)
            .filter(machine::isNamedUniquely)
            .collect(toUnmodifiableSet());
    return new Loan(manifest, disk, folder, uniqueNames);
  }
}
