package dev.escrow.server.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.MessageLite;
import dev.escrow.ledger.proto.ExportRow;
import dev.escrow.server.config.SetupException;
import dev.escrow.server.machine.MigratingFolder;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A built copy of the previous release, whose own classes read its data. The exporter is a few
 * source files among this package's resources. They are compiled against that release's jars, and
 * run in a JVM of their own.
 */
public final class OldInstall implements AutoCloseable {
  private static final List<String> SOURCES =
      List.of(
          "Exporter", "Fields", "LedgerExporter", "LogExporter", "SiteExporter", "StoreExporter");

  private final Path classes;
  private final String classPath;

  public OldInstall(Path home) throws IOException, InterruptedException {
    List<Path> jars =
        WorkFolder.tree(home.toAbsolutePath().resolve("cli/target/lib")).stream()
            .filter(file -> file.toString().endsWith(".jar"))
            .toList();
    checkFormat(home, jars);
    classes = Files.createTempDirectory("escrow-exporter-");
    // The old jars hide this release's classes, except those that the old release lacks.
    List<Path> path = new ArrayList<>(List.of(classes, locationOf(MessageLite.class)));
    path.addAll(jars);
    path.addAll(List.of(locationOf(ExportRow.class), locationOf(OfflineLoop.class)));
    classPath = path.stream().map(Path::toString).collect(joining(File.pathSeparator));
    compile();
  }

  private static void checkFormat(Path home, List<Path> jars) throws IOException {
    List<URL> urls = new ArrayList<>();
    for (Path jar : jars) {
      urls.add(jar.toUri().toURL());
    }
    try (var loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      var field =
          loader.loadClass("dev.escrow.server.machine.DataFolder").getDeclaredField("FORMAT");
      field.setAccessible(true);
      if (!field.get(null).equals(MigratingFolder.OLD_FORMAT)) {
        throw new SetupException(
            "the release in %s has the format (%s); --from must name the one that wrote the data (%s)"
                .formatted(home, field.get(null), MigratingFolder.OLD_FORMAT));
      }
    } catch (ReflectiveOperationException _) {
      throw new SetupException(
          home + " holds no built release; name the folder of the old ./escrow, and run that once");
    }
  }

  private static Path locationOf(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }

  private void compile() throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", classes.toString()));
    for (String name : SOURCES) {
      Path source = classes.resolve(name + ".java");
      try (InputStream in = requireNonNull(OldInstall.class.getResourceAsStream(name + ".java"))) {
        Files.copy(in, source);
      }
      arguments.add(source.toString());
    }
    run("javac", arguments, "the exporter does not fit the old release");
  }

  /** Runs the exporter, whose arguments are described in Exporter.java. */
  void export(Path config, String node, Path state, Path report, Path accounts, Path ids)
      throws IOException, InterruptedException {
    run(
        "java",
        List.of(
            "-XX:MaxRAMPercentage=70",
            "-XX:+UseParallelGC",
            "dev.escrow.exporter.Exporter",
            config.toString(),
            node,
            state.toString(),
            report.toString(),
            accounts.toString(),
            ids.toString()),
        "the old release cannot read the data of " + node);
  }

  private void run(String tool, List<String> arguments, String failure)
      throws IOException, InterruptedException {
    Path program = Path.of(System.getProperty("java.home"), "bin", tool);
    List<String> command = new ArrayList<>(List.of(program.toString(), "-cp", classPath));
    command.addAll(arguments);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.waitFor() != 0) {
        throw new SetupException(failure + ": " + output.strip());
      }
    } finally {
      process.destroyForcibly();
    }
  }

  @Override
  public void close() throws IOException {
    WorkFolder.deleteTree(classes);
  }
}
