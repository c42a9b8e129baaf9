package dev.escrow.server.migrate;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.escrow.server.config.SetupException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Takes all the nodes in a stopped demo's folder through the steps of a {@link Migration}. */
public final class DemoMigration {
  private final Path dir;
  private final WorkFolder work;
  private final Migration migration;
  private final Consumer<String> progress;

  public DemoMigration(Path dir, Consumer<String> progress) {
    this.dir = dir;
    this.progress = progress;
    work = new WorkFolder(dir.resolve("migration"));
    migration = new Migration(dir.resolve("cluster.json"), work.path());
  }

  public void run(Path oldInstall) throws IOException, InterruptedException {
    try (var lock = FileChannel.open(dir.resolve("lock"), CREATE, WRITE)) {
      if (lock.tryLock() == null) {
        throw new SetupException("a cluster is running in " + dir + "; stop it first");
      }
      boolean isApproved =
          Files.exists(work.approval())
              || migration.nodes().stream()
                  .anyMatch(node -> migration.hasSwitched(node, dataOf(node)));
      if (!isApproved) {
        try (var old = new OldInstall(oldInstall)) {
          prepareOrCancel(old);
        }
      }
      for (String node : migration.nodes()) {
        progress.accept(migration.finish(node, dataOf(node)));
      }
      WorkFolder.deleteTree(work.path());
    }
  }

  /** A refusal gives every folder back to the old release, even one that an earlier run sealed. */
  private void prepareOrCancel(OldInstall old) throws IOException, InterruptedException {
    try {
      for (String node : migration.nodes()) {
        progress.accept(migration.export(old, node, dataOf(node)));
      }
      progress.accept(migration.manifest(List.of()));
      for (String node : migration.nodes()) {
        progress.accept(migration.convert(node, dataOf(node)));
      }
      progress.accept(migration.compare());
    } catch (SetupException refusal) {
      if (Files.exists(work.manifest())) {
        var _ = migration.abort();
      }
      for (String node : migration.nodes()) {
        var _ = migration.cancel(node, dataOf(node));
      }
      WorkFolder.deleteTree(work.path());
      throw refusal;
    }
  }

  private Path dataOf(String node) {
    return dir.resolve(node).resolve("data");
  }
}
