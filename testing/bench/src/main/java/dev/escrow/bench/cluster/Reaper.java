package dev.escrow.bench.cluster;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.util.HashSet;
import java.util.Set;

/**
 * Makes sure that no node outlives this process, even if this one is killed outright and that one
 * is paused. A shell reads lists of live nodes from a pipe, and kills the last list when it closes.
 */
final class Reaper implements AutoCloseable {
  private static final String SCRIPT =
      "trap '' INT TERM HUP; while read -r line; do live=$line; done; kill -KILL $live";

  private final Set<Process> live = new HashSet<>();
  private final Writer pipe;
  private boolean closed;

  Reaper() throws IOException {
    pipe =
        new ProcessBuilder("sh", "-c", SCRIPT)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD)
            .start()
            .outputWriter();
  }

  synchronized Process start(ProcessBuilder command) throws IOException {
    if (closed) {
      throw new IOException("the cluster has been stopped");
    }
    Process process = command.start();
    live.add(process);
    tell();
    // The system may give the number of a process that has ended to someone else's.
    var _ = process.onExit().thenAccept(this::forget);
    return process;
  }

  private synchronized void forget(Process process) {
    if (live.remove(process)) {
      tell();
    }
  }

  private void tell() {
    try {
      pipe.write(live.stream().map(each -> Long.toString(each.pid())).collect(joining(" ")) + "\n");
      pipe.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (!closed) {
      closed = true;
      live.forEach(Process::destroyForcibly);
      live.clear();
      tell();
      pipe.close();
    }
  }
}
