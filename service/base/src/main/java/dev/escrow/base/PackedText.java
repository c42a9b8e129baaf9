package dev.escrow.base;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Encodes ASCII text, and packs a UUID, a TypeID or hex digits at its end into their bits. Most
 * request IDs end in one of those, and so take about half their length. Any text comes back
 * exactly.
 */
public final class PackedText {
  /** Crockford's base 32 in lower case. Its first 16 digits are those of hexadecimal. */
  private static final String DIGITS = "0123456789abcdefghjkmnpqrstvwxyz";

  /** By character, its place among the digits, or a number that is too large for any. */
  private static final byte[] VALUES = new byte[128];

  static {
    Arrays.fill(VALUES, Byte.MAX_VALUE);
    IntStream.range(0, DIGITS.length()).forEach(i -> VALUES[DIGITS.charAt(i)] = (byte) i);
  }

  /** The forms are tried in this order, which is part of the format. The last fits any text. */
  private static final Form[] FORMS = {
    new Form("req_", "_3" + "5".repeat(25)),
    new Form("", "4".repeat(32)),
    new Form("", "44444444-4444-4444-4444-444444444444"),
    new Form("", "_3" + "5".repeat(25)),
    new Form("", "4".repeat(16)),
    new Form("", "")
  };

  /**
   * The texts that have this prefix and this ending, with anything between.
   *
   * @param ending a figure stands for a digit of so many bits, and another character for itself
   * @param bits the sum of those figures, which is 0, 64 or 128
   */
  private record Form(String prefix, String ending, int bits) {
    Form(String prefix, String ending) {
      this(prefix, ending, ending.chars().map(PackedText::widthOf).sum());
    }

    /** Writes nothing, and returns false, if the text is of another form. */
    boolean encode(int tag, String text, Encoder out) {
      int start = text.length() - ending.length();
      if (start < prefix.length() || !text.startsWith(prefix)) {
        return false;
      }
      long high = 0;
      long low = 0;
      for (int i = 0; i < ending.length(); i++) {
        char c = text.charAt(start + i);
        int width = widthOf(ending.charAt(i));
        if (width == 0 ? c != ending.charAt(i) : c >= VALUES.length || VALUES[c] >> width != 0) {
          return false;
        }
        if (width != 0) {
          high = high << width | low >>> -width;
          low = low << width | VALUES[c];
        }
      }
      out.count((long) (start - prefix.length()) * FORMS.length + tag);
      for (int i = prefix.length(); i < start; i++) {
        out.tag(text.charAt(i));
      }
      if (bits > Long.SIZE) {
        out.word(high);
      }
      if (bits > 0) {
        out.word(low);
      }
      return true;
    }

    String decode(int middleLength, Decoder in) {
      var text = new StringBuilder(prefix.length() + middleLength + ending.length()).append(prefix);
      for (int i = 0; i < middleLength; i++) {
        text.append((char) in.tag());
      }
      long high = bits > Long.SIZE ? in.word() : 0;
      long low = bits > 0 ? in.word() : 0;
      char[] end = ending.toCharArray();
      for (int i = end.length - 1; i >= 0; i--) {
        int width = widthOf(end[i]);
        if (width != 0) {
          end[i] = DIGITS.charAt((int) low & ((1 << width) - 1));
          low = low >>> width | high << -width;
          high >>>= width;
        }
      }
      return text.append(end).toString();
    }
  }

  private PackedText() {}

  private static int widthOf(int character) {
    return character >= '1' && character <= '5' ? character - '0' : 0;
  }

  public static void encode(String text, Encoder out) {
    int form = 0;
    while (!FORMS[form].encode(form, text, out)) {
      form++;
    }
  }

  public static String decode(Decoder in) {
    int head = in.below(Short.MAX_VALUE);
    return FORMS[head % FORMS.length].decode(head / FORMS.length, in);
  }
}
