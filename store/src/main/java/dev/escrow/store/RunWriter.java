package dev.escrow.store;

import static dev.escrow.core.Invariants.check;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Writes a {@link Run} in the background, in steps short enough to let other work in between. */
final class RunWriter {
  private final Workspace workspace;
  private final FrameFile file;
  private final Run.Extent extent;
  private final Cursor source;
  private final Filter filter;
  private final Page.Writer page;
  private final LongStream.Builder pageFences = LongStream.builder();
  private long[] fences = new long[0];
  private boolean chargesLeft;
  private int chunksWritten;

  private RunWriter(Workspace workspace, FrameFile file, Run.Extent extent, Cursor source) {
    this.workspace = workspace;
    this.file = file;
    this.extent = extent;
    this.source = source;
    filter = Filter.forKeys(extent.charges());
    page = new Page.Writer(extent.firstSecond());
    chargesLeft = source.advance();
    check(chargesLeft, "no run is empty");
  }

  static void write(
      Workspace workspace, Run.Extent extent, Supplier<Cursor> source, Consumer<Run> done) {
    FrameFile file = workspace.create("charges");
    workspace.compute(
        () -> new RunWriter(workspace, file, extent, source.get()), writer -> writer.step(done));
  }

  private void step(Consumer<Run> done) {
    workspace.compute(
        this::addFrames,
        complete -> {
          if (complete) {
            file.finish(() -> done.accept(new Run(file, extent, fences, filter, null)));
          } else {
            file.flush(() -> step(done));
          }
        });
  }

  /** Returns whether the run is complete. */
  private boolean addFrames() {
    while (!file.wantsFlush()) {
      if (chargesLeft) {
        addPage();
      } else if (fences.length == 0) {
        fences = pageFences.build().toArray();
        file.addWords(fences, 0);
      } else {
        filter.writeChunk(chunksWritten++, file);
        if (chunksWritten == filter.chunkCount()) {
          return true;
        }
      }
    }
    return false;
  }

  private void addPage() {
    pageFences.add(Run.fenceOf(source.high));
    do {
      page.add(source);
      filter.add(source.high, source.low);
      chargesLeft = source.advance();
    } while (chargesLeft && page.hasRoom());
    page.moveTo(file);
  }
}
