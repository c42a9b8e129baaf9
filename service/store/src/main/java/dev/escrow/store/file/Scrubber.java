package dev.escrow.store.file;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.base.MalformedException;
import java.util.Iterator;
import java.util.function.Consumer;

/**
 * Reads all of a workspace's files through, slowly and again and again. Otherwise a page that
 * nobody asks for could rot on one disk after another, until no node had a sound copy. Damage stops
 * the node, which mends itself from a peer at its next start. No answer depends on that page yet,
 * so the node serves on for as long as its site cannot spare it.
 */
public final class Scrubber {
  private static final long REST_NANOS = HOURS.toNanos(6);
  private static final long ASK_EVERY_NANOS = SECONDS.toNanos(1);

  // About 4 MiB a second, so a day of the busiest site's IDs takes some eight hours.
  private static final int STEP_BYTES = 256 << 10;
  private static final long STEP_NANOS = MILLISECONDS.toNanos(60);

  private final Workspace workspace;
  private final Consumer<Runnable> askLeave;

  public Scrubber(Workspace workspace, Consumer<Runnable> askLeave) {
    this.askLeave = askLeave;
    this.workspace = workspace;
  }

  /** This wait is no work of the workspace's, or it would keep an abandoned one's files open. */
  public void scheduleRound() {
    workspace
        .loop()
        .schedule(
            REST_NANOS,
            () -> workspace.after(0, () -> nextFile(workspace.filesToScrub().iterator())));
  }

  private void nextFile(Iterator<FrameFile> files) {
    if (files.hasNext()) {
      FrameFile file = files.next();
      workspace.after(0, () -> step(file, 0, files));
    } else {
      scheduleRound();
    }
  }

  private void step(FrameFile file, long position, Iterator<FrameFile> rest) {
    if (position >= file.size() || !workspace.uses(file)) {
      nextFile(rest);
      return;
    }
    FrameFile own = file.reopened();
    workspace.compute(
        () -> {
          try {
            return own.scrub(position, STEP_BYTES);
          } finally {
            own.close();
          }
        },
        end -> workspace.after(STEP_NANOS, () -> step(file, end, rest)),
        damage -> {
          workspace.warnOf(damage);
          stopOnceSpared(file, damage, rest);
        });
  }

  /** The file may expire first. */
  private void stopOnceSpared(FrameFile file, MalformedException damage, Iterator<FrameFile> rest) {
    if (!workspace.uses(file)) {
      nextFile(rest);
      return;
    }
    workspace.after(ASK_EVERY_NANOS, () -> stopOnceSpared(file, damage, rest));
    askLeave.accept(() -> workspace.after(0, () -> workspace.stop(damage)));
  }
}
