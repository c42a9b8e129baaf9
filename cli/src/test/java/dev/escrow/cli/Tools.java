package dev.escrow.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.opentest4j.TestAbortedException;

/** A test that lacks a tool is skipped on a developer's machine, and fails where CI is true. */
final class Tools {
  private Tools() {}

  static void require(boolean present, String remedy) {
    if (!present) {
      throw missing(remedy);
    }
  }

  /** For a test that can go on without what it lacks. It fails in CI, and elsewhere says so. */
  static void requireInCi(String remedy) {
    if (isCi()) {
      throw missing(remedy);
    }
    System.err.println(remedy);
  }

  /** A program on the PATH or among the system's servers. Its Debian package has the same name. */
  static String program(String name) {
    return Stream.of((System.getenv("PATH") + ":/usr/sbin").split(":", -1))
        .map(folder -> Path.of(folder, name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> missing("install " + name))
        .toString();
  }

  static RuntimeException missing(String remedy) {
    return isCi() ? new IllegalStateException(remedy) : new TestAbortedException(remedy);
  }

  private static boolean isCi() {
    return Boolean.parseBoolean(System.getenv("CI"));
  }
}
