package dev.escrow.api;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A request ID that names the site that decides it and the time when it was made, such as {@code
 * req_iad_01h455vb4pex5vsknk084sn02q}.
 *
 * <p>It is {@code req_}, the site's name, an underscore, and a UUIDv7 (RFC 9562) as 26 digits in
 * base 32. The first 10 digits are the time. The next 4 hold the version, 12 random bits, the
 * variant and 2 more random bits, and the last 12 are random.
 *
 * <p>The 26 digits are always the suffix of a TypeID. The whole is a TypeID only if the site's name
 * has no digit or hyphen, and does not end in an underscore.
 */
public record MintedId(String site, long millis) {
  private static final String PREFIX = "req_";
  private static final String DIGITS = "0123456789abcdefghjkmnpqrstvwxyz";
  private static final byte[] VALUES = digitValues();

  private static final int TIME_DIGITS = 10;
  private static final int MARK_DIGITS = 4;
  private static final int RANDOM_DIGITS = 12;
  private static final int UUID_DIGITS = TIME_DIGITS + MARK_DIGITS + RANDOM_DIGITS;

  private static final long MAX_MILLIS = (1L << 48) - 1;
  private static final long MARK_MASK = 0b1111_000000000000_11_00;
  private static final long VERSION_AND_VARIANT = 0b0111_000000000000_10_00;

  /** Makes a new ID, whose 74 random bits must differ from those of any other caller's. */
  public static String mint(String site, long millis, RandomGenerator random) {
    if (site.isEmpty() || millis < 0 || millis > MAX_MILLIS) {
      throw new IllegalArgumentException("cannot mint an ID for '" + site + "' at " + millis);
    }
    var id = new StringBuilder(PREFIX.length() + site.length() + 1 + UUID_DIGITS);
    id.append(PREFIX).append(site).append('_');
    write(id, millis, TIME_DIGITS);
    write(id, (random.nextLong() & ~MARK_MASK) | VERSION_AND_VARIANT, MARK_DIGITS);
    write(id, random.nextLong(), RANDOM_DIGITS);
    return id.toString();
  }

  /** Returns null for anything that {@link #mint} could not have made: a caller's own ID. */
  public static @Nullable MintedId parse(String id) {
    int uuid = id.length() - UUID_DIGITS;
    if (uuid < PREFIX.length() + 2 || !id.startsWith(PREFIX) || id.charAt(uuid - 1) != '_') {
      return null;
    }
    long millis = read(id, uuid, TIME_DIGITS);
    long mark = read(id, uuid + TIME_DIGITS, MARK_DIGITS);
    long rest = read(id, uuid + TIME_DIGITS + MARK_DIGITS, RANDOM_DIGITS);
    if ((millis | mark | rest) < 0
        || millis > MAX_MILLIS
        || (mark & MARK_MASK) != VERSION_AND_VARIANT) {
      return null;
    }
    return new MintedId(id.substring(PREFIX.length(), uuid - 1), millis);
  }

  private static void write(StringBuilder text, long value, int digits) {
    for (int shift = 5 * (digits - 1); shift >= 0; shift -= 5) {
      text.append(DIGITS.charAt((int) (value >>> shift) & 31));
    }
  }

  /** Returns -1 if a character is not a digit. */
  private static long read(String text, int from, int digits) {
    long value = 0;
    for (int i = from; i < from + digits; i++) {
      char c = text.charAt(i);
      if (c >= VALUES.length || VALUES[c] < 0) {
        return -1;
      }
      value = (value << 5) | VALUES[c];
    }
    return value;
  }

  private static byte[] digitValues() {
    var values = new byte[128];
    Arrays.fill(values, (byte) -1);
    for (byte value = 0; value < 32; value++) {
      values[DIGITS.charAt(value)] = value;
    }
    return values;
  }
}
