package dev.escrow.server;

import java.io.ByteArrayOutputStream;
import java.util.random.RandomGenerator;

/** Damages valid input, which reaches much deeper into a decoder than noise does. */
public final class Mutations {
  private static final byte[] TELLING = {
    0, -1, 127, -128, '\r', '\n', ' ', '%', '/', '"', '{', '9'
  };

  private Mutations() {}

  public static byte[] of(byte[] valid, RandomGenerator random) {
    byte[] bytes = valid;
    for (int edits = 1 + random.nextInt(3); edits > 0 && bytes.length > 0; edits--) {
      int at = random.nextInt(bytes.length);
      int span = 1 + random.nextInt(Math.min(16, bytes.length - at));
      var out = new ByteArrayOutputStream();
      out.write(bytes, 0, at);
      switch (random.nextInt(5)) {
        case 0 -> out.write(bytes[at++] ^ (1 << random.nextInt(8)));
        case 1 -> out.write(TELLING[random.nextInt(TELLING.length)]);
        case 2 -> at += span;
        case 3 -> at = bytes.length;
        default -> {
          for (int copies = 1 << random.nextInt(10); copies > 0; copies--) {
            out.write(bytes, at, span);
          }
        }
      }
      out.write(bytes, at, bytes.length - at);
      bytes = out.toByteArray();
    }
    return bytes;
  }
}
