package dev.escrow.cli;

import dev.escrow.local.DemoFile;
import dev.escrow.server.migrate.DemoMigration;
import dev.escrow.server.migrate.Migration;
import dev.escrow.server.migrate.OldInstall;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "migrate",
    description = {
      "Convert a stopped cluster's data from the previous release: a whole demo at once, or a real"
          + " cluster in steps. It can be interrupted and repeated. See docs/migrating.md.",
      "",
      "  export    on each machine: read its data with the old release",
      "  manifest  once: check that the cluster was at rest",
      "  convert   on each machine: write the new files, and seal the old ones",
      "  compare   once: check that each site's replicas agree, and approve",
      "  finish    on each machine: open its folder to this release",
      "  abort     once, in place of compare: rule out an approval",
      "  cancel    on each machine, after abort: go back to the old release"
    },
    sortOptions = false,
    footer = {
      "",
      "Examples:",
      "  ./escrow migrate --from ../escrow-old --dir .demo",
      "  ./escrow migrate export --from /opt/escrow-old --config prod/cluster.json \\",
      "      --work /var/tmp/migration --name iad-0 --data /var/lib/escrow"
    })
final class MigrateCommand implements Callable<Integer> {
  enum Step {
    EXPORT,
    MANIFEST,
    CONVERT,
    COMPARE,
    FINISH,
    ABORT,
    CANCEL
  }

  @Parameters(paramLabel = "STEP", arity = "0..1", description = "Leave it out for a demo.")
  @Nullable Step step;

  @Option(
      names = "--from",
      paramLabel = "OLD_INSTALL",
      description = "The folder of the previous release's ./escrow, which must be built.")
  @Nullable Path from;

  @Option(names = "--dir", paramLabel = "DIR", description = "A demo's folder (default: .demo).")
  @Nullable Path dir;

  @Option(names = "--config", paramLabel = "FILE", description = "The newest cluster file.")
  @Nullable Path config;

  @Option(
      names = "--work",
      paramLabel = "DIR",
      description = "Holds the files that you carry between machines.")
  @Nullable Path work;

  @Option(names = "--name", paramLabel = "NAME", description = "This machine's node.")
  @Nullable String name;

  @Option(names = "--data", paramLabel = "DIR", description = "That node's own folder.")
  @Nullable Path data;

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "NAME",
      description = "For manifest: nodes whose disks are gone for good.")
  List<String> without = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (step == null) {
      migrateDemo();
    } else if (dir != null) {
      throw new IllegalArgumentException("--dir converts a whole demo, so it takes no step");
    } else {
      System.out.println(take(step));
    }
    return Exit.YES;
  }

  private void migrateDemo() throws IOException, InterruptedException {
    if (config != null || work != null || name != null || data != null || !without.isEmpty()) {
      throw new IllegalArgumentException("name a step, such as export; see --help");
    }
    Path old = required(from, "--from");
    Path demo = Objects.requireNonNullElse(dir, DemoFile.DEFAULT_FOLDER);
    new DemoMigration(demo, System.out::println).run(old);
    System.out.println("Done. Start " + demo + " with ./escrow demo and the options that it had.");
  }

  private String take(Step chosen) throws IOException, InterruptedException {
    var migration = new Migration(required(config, "--config"), required(work, "--work"));
    return switch (chosen) {
      case EXPORT -> export(migration, node(), folder());
      case MANIFEST -> migration.manifest(without);
      case CONVERT -> migration.convert(node(), folder());
      case COMPARE -> migration.compare();
      case FINISH -> migration.finish(node(), folder());
      case ABORT -> migration.abort();
      case CANCEL -> migration.cancel(node(), folder());
    };
  }

  private String export(Migration migration, String node, Path folder)
      throws IOException, InterruptedException {
    try (var old = new OldInstall(required(from, "--from"))) {
      return migration.export(old, node, folder);
    }
  }

  private String node() {
    return required(name, "--name");
  }

  private Path folder() {
    return required(data, "--data");
  }

  private static <T> T required(@Nullable T value, String option) {
    if (value == null) {
      throw new IllegalArgumentException(option + " is missing; see --help");
    }
    return value;
  }
}
