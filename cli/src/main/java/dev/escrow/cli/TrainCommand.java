package dev.escrow.cli;

import dev.escrow.local.Folders;
import dev.escrow.local.Rehearsal;
import dev.escrow.local.Training;
import dev.escrow.local.WarmUp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** What the JVM watches. The launcher tells it to, and where to keep what it has learnt. */
@Command(
    name = "train",
    description =
        "Make the JVM's ahead-of-time cache, with which nodes start sooner. Once after each build"
            + " or install is enough, and in a checkout bench sees to it by itself.",
    footer = {"", "Example: ./escrow train"})
final class TrainCommand implements Callable<Void> {
  /**
   * The cache keeps one profile for each method. A profile of both kinds of cluster gives every
   * node slower code that takes longer to compile: see journal/training-one-kind.md.
   */
  private static final int UNDIVIDED = 1;

  @Override
  public Void call() throws IOException, InterruptedException {
    NodeCommand.initializeClasses();
    var _ = Rehearsal.run(UNDIVIDED);
    Path folder = Files.createTempDirectory("escrow-training-");
    try {
      Training.run(folder, NodeCommand::halt);
    } finally {
      Folders.delete(folder);
    }
    // Nodes run this too, and code that was compiled without its profile would be thrown away.
    WarmUp.run(Integer.MAX_VALUE, UNDIVIDED, () -> {}, _ -> {});
    return null;
  }
}
