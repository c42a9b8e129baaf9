package dev.escrow.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;

/** For what Java cannot do to another process. */
final class Shell {
  private Shell() {}

  static boolean succeeds(String script) {
    try {
      var shell = new ProcessBuilder("sh", "-c", script).redirectError(Redirect.DISCARD);
      return shell.start().onExit().join().exitValue() == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
