package dev.escrow.bench.cluster;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** One node's dials on {@code shim.c}, which gives it a wrong clock or a slow or powerless disk. */
final class Shim {
  private static final int CLOCK_OFFSET = 0;
  private static final int SYNC_DELAY = Long.BYTES;

  private final Map<String, String> environment;
  private final ByteBuffer dials;

  Shim(Path library, Path dialsFile) throws IOException {
    environment =
        Map.of("LD_PRELOAD", library.toString(), "ESCROW_SHIM_DIALS", dialsFile.toString());
    try (var file = FileChannel.open(dialsFile, CREATE, TRUNCATE_EXISTING, READ, WRITE)) {
      dials =
          file.map(FileChannel.MapMode.READ_WRITE, 0, 2 * Long.BYTES)
              .order(ByteOrder.nativeOrder());
    }
  }

  /** Builds the library in the folder, if this is Linux and has a C compiler. */
  static Optional<Path> compile(Path folder) throws InterruptedException {
    if (!System.getProperty("os.name").equals("Linux")) {
      return Optional.empty();
    }
    try (InputStream source = Shim.class.getResourceAsStream("shim.c")) {
      Files.copy(source, folder.resolve("shim.c"), REPLACE_EXISTING);
      Process compiler =
          new ProcessBuilder(
                  "cc", "-O2", "-shared", "-fPIC", "-pthread", "-o", "shim.so", "shim.c", "-ldl")
              .directory(folder.toFile())
              .redirectErrorStream(true)
              .redirectOutput(Redirect.to(folder.resolve("shim.log").toFile()))
              .start();
      return compiler.waitFor() == 0 ? Optional.of(folder.resolve("shim.so")) : Optional.empty();
    } catch (IOException noCompiler) {
      return Optional.empty();
    }
  }

  Map<String, String> environment() {
    return environment;
  }

  void setClockOffset(Duration offset) {
    dials.putLong(CLOCK_OFFSET, offset.toNanos());
  }

  void setSyncDelay(Duration delay) {
    dials.putLong(SYNC_DELAY, delay.toNanos());
  }
}
