package dev.escrow.cli;

import dev.escrow.local.Folders;
import dev.escrow.local.Rehearsal;
import dev.escrow.local.Training;
import dev.escrow.local.WarmUp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
  /** Their numbers of parts. One cache serves undivided and divided clusters alike. */
  private static final List<Integer> KINDS_OF_CLUSTER = List.of(1, 2);

  @Override
  public Void call() throws IOException, InterruptedException {
    NodeCommand.initializeClasses();
    KINDS_OF_CLUSTER.forEach(Rehearsal::run);
    Path folder = Files.createTempDirectory("escrow-training-");
    try {
      Training.run(folder, NodeCommand::halt);
    } finally {
      Folders.delete(folder);
    }
    // Nodes run this too, and code that was compiled without its profile would be thrown away.
    KINDS_OF_CLUSTER.forEach(parts -> WarmUp.run(Integer.MAX_VALUE, parts, () -> {}, _ -> {}));
    return null;
  }
}
