package dev.escrow.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.Stream;

/** Files of text as editors and shells save them, which may begin with a byte order mark. */
public final class TextFiles {
  private static final int UTF_8_MARK_BYTES = 3;

  private TextFiles() {}

  /** A byte that is not UTF-8 is replaced, so that its line can be refused like any other. */
  public static Stream<String> lines(Path path) {
    return new String(bytesOf(path), UTF_8).lines();
  }

  /** The content without UTF-8's mark. A file with UTF-16's is refused. */
  public static byte[] bytesOf(Path path) {
    byte[] content;
    try {
      content = Files.readAllBytes(path);
    } catch (IOException e) {
      throw new SetupException("cannot read " + path, e);
    }
    String start = HexFormat.of().formatHex(content, 0, Math.min(content.length, UTF_8_MARK_BYTES));
    if (start.startsWith("fffe") || start.startsWith("feff")) {
      throw new SetupException(path + " is in UTF-16; save it as UTF-8");
    }
    return start.equals("efbbbf")
        ? Arrays.copyOfRange(content, UTF_8_MARK_BYTES, content.length)
        : content;
  }
}
