package dev.escrow.cli;

import org.opentest4j.TestAbortedException;

/** A test that lacks a tool is skipped on a developer's machine, and fails where CI is true. */
final class Tools {
  private Tools() {}

  static void require(boolean present, String remedy) {
    if (!present) {
      throw missing(remedy);
    }
  }

  static RuntimeException missing(String remedy) {
    return Boolean.parseBoolean(System.getenv("CI"))
        ? new IllegalStateException(remedy)
        : new TestAbortedException(remedy);
  }
}
