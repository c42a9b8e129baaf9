package dev.escrow.store;

import dev.escrow.base.MalformedException;
import dev.escrow.store.file.FrameFile;
import dev.escrow.store.file.Manifest;
import dev.escrow.store.file.Workspace;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One checkpoint being read in full, a step at a time so that other work has its turn. */
final class CheckpointVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointVerifier.class);
  private static final int STEP_BYTES = 4 << 20;

  private final Workspace workspace;
  private final String folder;
  private final Predicate<String> chosenNames;
  private final Consumer<Boolean> sound;

  CheckpointVerifier(
      Workspace workspace, String folder, Predicate<String> chosenNames, Consumer<Boolean> sound) {
    this.chosenNames = chosenNames;
    this.workspace = workspace;
    this.folder = folder;
    this.sound = sound;
  }

  void start() {
    workspace.compute(
        () -> Manifest.filesIn(workspace, folder), files -> step(files, 0, 0), this::fail);
  }

  private void step(List<FrameFile> files, int number, long position) {
    if (number == files.size()) {
      workspace.clearSuspicion();
      sound.accept(true);
      return;
    }
    FrameFile file = files.get(number);
    boolean chosen = chosenNames.test(file.name());
    workspace.compute(
        () -> chosen ? file.scrub(position, STEP_BYTES) : file.size(),
        end -> {
          if (end < file.size()) {
            step(files, number, end);
          } else {
            step(files, number + 1, 0);
          }
        },
        this::fail);
  }

  private void fail(MalformedException damage) {
    LOG.warn("{} is damaged: {}", folder, damage.getMessage());
    workspace.suspectDamage();
    sound.accept(false);
  }
}
