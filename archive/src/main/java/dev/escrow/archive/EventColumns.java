package dev.escrow.archive;

import dev.escrow.api.Event;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/** A {@link Batch}'s {@link BareEvents}, in a few arrays. It never changes. */
final class EventColumns {
  private static final int BYTES_PER_EVENT = 24;
  private static final Event.Type[] TYPES = Event.Type.values();

  private final String site;
  private final long[] millis;
  private final long[] units;
  private final int[] links;

  // The rest of each event that is no plain redemption at that site: its place, and its bytes.
  private final int[] oddIndexes;
  private final int[] oddEnds;
  private final byte[] oddBytes;

  private final long firstMillis;
  private final long lastMillis;

  /**
   * @param links see {@link #linkOf}
   */
  EventColumns(List<Event> events, int[] links) {
    this.links = links;
    site = events.isEmpty() ? "" : events.getFirst().site();
    millis = new long[events.size()];
    units = new long[events.size()];
    var indexes = new IntArrayList();
    var ends = new IntArrayList();
    var bytes = new Encoder();
    int index = 0;
    for (Event event : events) {
      millis[index] = event.time().toEpochMilli();
      units[index] = event.units();
      if (event.type() != Event.Type.REDEMPTION
          || event.refunded() != 0
          || event.isCapture()
          || !event.site().equals(site)) {
        indexes.add(index);
        ends.add(encodeRest(event, bytes).size());
      }
      index++;
    }
    oddIndexes = indexes.toIntArray();
    oddEnds = ends.toIntArray();
    oddBytes = bytes.copy();
    firstMillis = Arrays.stream(millis).min().orElse(Long.MAX_VALUE);
    lastMillis = Arrays.stream(millis).max().orElse(Long.MIN_VALUE);
  }

  private static Encoder encodeRest(Event event, Encoder out) {
    boolean isRedemption = event.type() == Event.Type.REDEMPTION;
    Instant heldAt = event.heldAt();
    return out.text(event.site())
        .tag(event.type().ordinal())
        .text(isRedemption ? "" : event.id())
        .text(isRedemption ? "" : event.ref())
        .anySigned(event.refunded())
        .flag(event.isCapture())
        .anySigned(heldAt == null || !event.isCapture() ? 0 : heldAt.toEpochMilli());
  }

  Event eventOf(int index, String account) {
    Instant time = Instant.ofEpochMilli(millis[index]);
    int odd = Arrays.binarySearch(oddIndexes, index);
    if (odd < 0) {
      return new Event(site, 0, time, Event.Type.REDEMPTION, account, "", "", units[index], 0);
    }
    var in =
        new Decoder(Arrays.copyOfRange(oddBytes, odd == 0 ? 0 : oddEnds[odd - 1], oddEnds[odd]));
    String at = in.text();
    Event.Type type = TYPES[in.tag()];
    String id = in.text();
    String ref = in.text();
    long refunded = in.anySigned();
    boolean isCapture = in.flag();
    long heldMillis = in.anySigned();
    Instant heldAt = heldMillis == 0 ? null : Instant.ofEpochMilli(heldMillis);
    return new Event(
        at, 0, time, type, account, id, ref, units[index], refunded, null, isCapture, heldAt);
  }

  int size() {
    return millis.length;
  }

  /** About how much memory it takes. */
  long bytes() {
    return (long) BYTES_PER_EVENT * size() + 2L * Integer.BYTES * oddEnds.length + oddBytes.length;
  }

  long firstMillis() {
    return firstMillis;
  }

  long lastMillis() {
    return lastMillis;
  }

  long millisOf(int index) {
    return millis[index];
  }

  /** The place of its account's event before it, or else the complement of the account's number. */
  int linkOf(int index) {
    return links[index];
  }
}
