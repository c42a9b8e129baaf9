package dev.escrow.base;

import java.nio.charset.StandardCharsets;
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

  /** A one in each byte. */
  private static final long ONES = 0x0101_0101_0101_0101L;

  private static final String TYPE_ID = "_3" + "5".repeat(25);

  /** The forms are tried in this order, which is part of the format. The last fits any text. */
  private static final Form[] FORMS = {
    new Form("req_", TYPE_ID),
    new Form("", "4".repeat(32)),
    new Form("", "44444444-4444-4444-4444-444444444444"),
    new Form("", TYPE_ID),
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

    int lengthWith(int middleLength) {
      return prefix.length() + middleLength + ending.length();
    }

    void decode(int middleLength, Decoder in, byte[] text, int from) {
      int at = from;
      for (int i = 0; i < prefix.length(); i++) {
        text[at++] = (byte) prefix.charAt(i);
      }
      for (int i = 0; i < middleLength; i++) {
        text[at++] = (byte) in.tag();
      }
      long high = bits > Long.SIZE ? in.word() : 0;
      long low = bits > 0 ? in.word() : 0;
      for (int i = ending.length() - 1; i >= 0; i--) {
        char character = ending.charAt(i);
        int width = widthOf(character);
        if (width != 0) {
          character = DIGITS.charAt((int) low & ((1 << width) - 1));
          low = low >>> width | high << -width;
          high >>>= width;
        }
        text[at + i] = (byte) character;
      }
    }
  }

  private PackedText() {}

  private static int widthOf(int character) {
    return character >= '1' && character <= '5' ? character - '0' : 0;
  }

  /** Every call's account and ID pass here, so hex digits are read eight at a time. */
  public static void encode(String text, Encoder out) {
    byte[] ascii = text.getBytes(StandardCharsets.ISO_8859_1);
    boolean packed =
        (text.startsWith("req_") && packTypeId(0, ascii, out))
            || packHex(ascii, out)
            || packUuid(ascii, out)
            || packTypeId(3, ascii, out)
            || packShortHex(ascii, out);
    if (!packed) {
      begin(5, ascii, out);
    }
  }

  private static boolean packTypeId(int form, byte[] text, Encoder out) {
    int at = text.length - TYPE_ID.length();
    if (at < FORMS[form].prefix.length() || text[at] != '_') {
      return false;
    }
    long top = readBase32(text, at + 1, 2);
    long middle = readBase32(text, at + 3, 12);
    long bottom = readBase32(text, at + 15, 12);
    if ((top | middle | bottom) < 0 || top > 0xff) {
      return false;
    }
    begin(form, text, out).word(top << 56 | middle >>> 4).word(middle << 60 | bottom);
    return true;
  }

  private static boolean packHex(byte[] text, Encoder out) {
    int at = text.length - 32;
    long first = at < 0 ? -1 : hexOf(eight(text, at));
    if (first < 0) {
      return false;
    }
    long second = hexOf(eight(text, at + 8));
    long third = hexOf(eight(text, at + 16));
    long fourth = hexOf(eight(text, at + 24));
    if ((second | third | fourth) < 0) {
      return false;
    }
    begin(1, text, out).word(first << 32 | second).word(third << 32 | fourth);
    return true;
  }

  private static boolean packUuid(byte[] text, Encoder out) {
    int at = text.length - 36;
    if (at < 0
        || text[at + 8] != '-'
        || text[at + 13] != '-'
        || text[at + 18] != '-'
        || text[at + 23] != '-') {
      return false;
    }
    long first = hexOf(eight(text, at));
    long second = hexOf(twoFours(text, at + 9));
    long third = hexOf(twoFours(text, at + 19));
    long fourth = hexOf(eight(text, at + 28));
    if ((first | second | third | fourth) < 0) {
      return false;
    }
    begin(2, text, out).word(first << 32 | second).word(third << 32 | fourth);
    return true;
  }

  private static boolean packShortHex(byte[] text, Encoder out) {
    int at = text.length - 16;
    if (at < 0) {
      return false;
    }
    long first = hexOf(eight(text, at));
    long second = hexOf(eight(text, at + 8));
    if ((first | second) < 0) {
      return false;
    }
    begin(4, text, out).word(first << 32 | second);
    return true;
  }

  /** Eight characters, with the first in the highest byte. */
  private static long eight(byte[] text, int at) {
    return Long.reverseBytes((long) Encoder.LONGS.get(text, at));
  }

  /** The same for the four on either side of a hyphen. */
  private static long twoFours(byte[] text, int at) {
    return (eight(text, at) & 0xffff_ffff_0000_0000L) | (eight(text, at + 1) & 0xffff_ffffL);
  }

  /** The 32 bits that eight hex digits stand for, or -1 if a character is no such digit. */
  private static long hexOf(long characters) {
    long letters = (characters >>> 6) & ONES;
    long digits = ((characters & (0x0f * ONES)) + 9 * letters) & (0x0f * ONES);
    long aboveNine = ((digits + 6 * ONES) >>> 4) & ONES;
    if (digits + '0' * ONES + ('a' - '0' - 10) * aboveNine != characters) {
      return -1;
    }
    long pairs = (digits | digits >>> 4) & 0x00ff_00ff_00ff_00ffL;
    long fours = (pairs | pairs >>> 8) & 0x0000_ffff_0000_ffffL;
    return (fours | fours >>> 16) & 0xffff_ffffL;
  }

  /** The bits of so many digits, or -1 if a character is no digit. */
  private static long readBase32(byte[] text, int from, int digits) {
    long value = 0;
    int seen = 0;
    for (int i = from; i < from + digits; i++) {
      int digit = VALUES[text[i] & 127];
      seen |= digit | (text[i] & ~127);
      value = value << 5 | digit;
    }
    return seen >> 5 == 0 ? value : -1;
  }

  /** Writes the form's number, and the characters between its prefix and its ending. */
  private static Encoder begin(int form, byte[] text, Encoder out) {
    int from = FORMS[form].prefix.length();
    int length = text.length - from - FORMS[form].ending.length();
    out.count((long) length * FORMS.length + form);
    return length == 0 ? out : out.raw(text, from, length);
  }

  public static String decode(Decoder in) {
    int head = in.below(Short.MAX_VALUE);
    Form form = FORMS[head % FORMS.length];
    byte[] text = new byte[form.lengthWith(head / FORMS.length)];
    form.decode(head / FORMS.length, in, text, 0);
    return new String(text, StandardCharsets.ISO_8859_1);
  }

  /** The same into an array, from that place on. Returns where the text ends. */
  public static int decode(Decoder in, byte[] text, int from) {
    int head = in.below(Short.MAX_VALUE);
    Form form = FORMS[head % FORMS.length];
    int end = from + form.lengthWith(head / FORMS.length);
    if (end > text.length) {
      throw new MalformedException("a text is too long");
    }
    form.decode(head / FORMS.length, in, text, from);
    return end;
  }
}
