package dev.escrow.base;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Reads what an {@link Encoder} wrote. Anything else gives a {@link MalformedException}. */
public final class Decoder {
  private final byte[] bytes;
  private int position;

  public Decoder(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Begins at that place in the array. */
  public Decoder(byte[] bytes, int position) {
    this.bytes = bytes;
    this.position = position;
  }

  public boolean hasMore() {
    return position < bytes.length;
  }

  public int tag() {
    return bytes[advance(1)] & 0xff;
  }

  public boolean flag() {
    return tag() != 0;
  }

  public long word() {
    return (long) Encoder.LONGS.get(bytes, advance(Long.BYTES));
  }

  public int checksum() {
    int at = advance(Integer.BYTES);
    return (bytes[at] & 0xff)
        | (bytes[at + 1] & 0xff) << 8
        | (bytes[at + 2] & 0xff) << 16
        | bytes[at + 3] << 24;
  }

  public long count() {
    if (position < bytes.length && bytes[position] >= 0) {
      return bytes[position++]; // Most take one byte.
    }
    long value = bits();
    if (value < 0) {
      throw new MalformedException("a count runs past 63 bits");
    }
    return value;
  }

  public long bits() {
    long value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      int next = tag();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    if (tag() != 1) {
      throw new MalformedException("a number runs past 64 bits");
    }
    return value | Long.MIN_VALUE;
  }

  public long signed() {
    long folded = count();
    return (folded >>> 1) ^ -(folded & 1);
  }

  public long anySigned() {
    long folded = bits();
    return (folded >>> 1) ^ -(folded & 1);
  }

  /** A count that must be less than the bound. */
  public int below(int bound) {
    long value = count();
    if (value >= bound) {
      throw new MalformedException(value + " is not below " + bound);
    }
    return (int) value;
  }

  /** One of the values, written as a count of its position. */
  public <T> T oneOf(T[] values) {
    return values[below(values.length)];
  }

  public byte[] blob() {
    int start = skipBlob();
    return Arrays.copyOfRange(bytes, start, position);
  }

  /** Passes over a {@link #blob}, and returns where in the {@link #array} it starts. */
  public int skipBlob() {
    return advance(below(bytes.length));
  }

  /** What it reads, which must not be changed. */
  public byte[] array() {
    return bytes;
  }

  /** Where in the {@link #array} it will read next. */
  public int position() {
    return position;
  }

  public String text() {
    return new String(blob(), StandardCharsets.UTF_8);
  }

  /** Items preceded by their number. Each takes at least a byte. */
  public <T> List<T> all(Supplier<T> decode) {
    int size = below(bytes.length - position);
    List<T> items = new ArrayList<>(size);
    for (int i = 0; i < size; i++) {
      items.add(decode.get());
    }
    return items;
  }

  /** The same, for items that the reader puts away itself. */
  public void repeat(Runnable decode) {
    for (int left = below(bytes.length - position); left > 0; left--) {
      decode.run();
    }
  }

  private int advance(int length) {
    if (length > bytes.length - position) {
      throw new MalformedException("the message ends too soon");
    }
    position += length;
    return position - length;
  }
}
