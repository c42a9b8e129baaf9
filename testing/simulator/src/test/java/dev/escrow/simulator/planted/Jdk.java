package dev.escrow.simulator.planted;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;

/** Runs the compiler and further JVMs, with this program's own class path. */
final class Jdk {
  private Jdk() {}

  /** The module of a class that is named like {@code ledger/dedup/Matcher}. */
  static String moduleOf(String name) {
    String module = name.substring(0, name.indexOf('/'));
    return (module.equals("simulator") ? "testing/" : "service/") + module;
  }

  static boolean compile(Path classes, List<String> arguments) {
    List<String> all = new ArrayList<>(List.of("-proc:none", "-d", classes.toString()));
    all.addAll(arguments);
    return ToolProvider.getSystemJavaCompiler().run(null, null, null, all.toArray(String[]::new))
        == 0;
  }

  /** The classes in these folders take the place of shipped ones. */
  static ProcessBuilder java(List<Path> folders, String... arguments) {
    var classPath = new StringBuilder("--class-path=");
    folders.forEach(folder -> classPath.append(folder).append(File.pathSeparator));
    classPath.append(System.getProperty("java.class.path"));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    var builder =
        new ProcessBuilder(
            java,
            "-XX:+UseSerialGC",
            "-Xmx2g",
            "--sun-misc-unsafe-memory-access=allow",
            classPath.toString());
    builder.command().addAll(List.of(arguments));
    return builder;
  }
}
