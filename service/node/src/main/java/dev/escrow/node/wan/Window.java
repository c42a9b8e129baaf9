package dev.escrow.node.wan;

import dev.escrow.node.config.Millis;

/**
 * How much a {@link LaneSender} may have on its way, and in what pieces.
 *
 * <p>It keeps a short queue on a link of any speed, by the delay that its frames meet (as LEDBAT
 * does, RFC 6817). It starts small, since a queue cannot be taken back, and at least doubles with
 * each round trip that finds none.
 */
final class Window {
  /**
   * What was on its way once a frame had left, that frame included.
   *
   * @param spanNanos how long before it the first of that had left
   * @param alone whether there was nothing else
   */
  record Flight(int bytes, long spanNanos, boolean alone) {}

  private static final int FIRST_BYTES = 8 << 10;
  private static final int MIN_FRAME_BYTES = 2 << 10;
  private static final int MAX_FRAME_BYTES = 64 << 10;

  /** A link is silent while a frame crosses it, so none may take much longer than a heartbeat. */
  private static final long FRAME_NANOS = Millis.toNanos(30);

  /** The word that a frame has arrived may wait for a heartbeat, so this much is no queue. */
  private static final long NOISE_NANOS = Millis.toNanos(40);

  /** A round trip in the cluster file may be this much too long, and go unnoticed. */
  private static final long MARGIN_NANOS = Millis.toNanos(10);

  /** What a window paces, with the queue that it keeps on the link. */
  enum Traffic {
    URGENT(100),
    /** Refusals may be waiting for the charge streams. */
    CHARGES(100),
    /** Its queue is too short for placement to notice, so copies of sales give way to loans. */
    BULK(40);

    private final long queueNanos;

    Traffic(long queueMillis) {
      queueNanos = Millis.toNanos(queueMillis);
    }
  }

  private final Traffic traffic;
  private int bytes = FIRST_BYTES;
  private int largestFlightBytes;
  private long fastestNanos = Millis.toNanos(1_000);

  Window(Traffic traffic) {
    this.traffic = traffic;
  }

  /** All traffic shares one connection, and the urgent lane never gives way. */
  int bytes() {
    return traffic == Traffic.URGENT ? Integer.MAX_VALUE : bytes;
  }

  /** After a cut, it may be another link. */
  void startOver() {
    bytes = Math.min(bytes, FIRST_BYTES);
  }

  /** Small flights can open the window wide, but gain nothing by large frames. */
  int frameBytes() {
    long share =
        Math.min(bytes, 2L * largestFlightBytes)
            * FRAME_NANOS
            / (fastestNanos + traffic.queueNanos);
    return Math.clamp(share, MIN_FRAME_BYTES, MAX_FRAME_BYTES);
  }

  /**
   * A frame that flew alone queued behind no other, so it shows what the route takes now. The
   * route's round trip is the cluster file's.
   */
  void arrived(Flight flight, long tookNanos, long routeNanos) {
    fastestNanos = flight.alone ? tookNanos : Math.min(fastestNanos, tookNanos);
    largestFlightBytes = Math.max(largestFlightBytes, flight.bytes);
    long queueNanos = tookNanos - fastestNanos;
    if (queueNanos < NOISE_NANOS) {
      // A route that is quicker than the cluster file says is known only through the noise.
      long travelNanos = fastestNanos < routeNanos ? fastestNanos - NOISE_NANOS : routeNanos;
      // The link carried the flight in the rest of its time, and may be faster still.
      long carriedNanos = flight.spanNanos + tookNanos - travelNanos + MARGIN_NANOS;
      long shownBytes = fill(flight.bytes, carriedNanos);
      long nextBytes = Math.max(shownBytes, 2L * flight.bytes);
      bytes = Math.clamp(nextBytes, bytes, LaneSender.MAX_UNAPPLIED_BYTES);
    } else if (queueNanos > traffic.queueNanos) {
      bytes = Math.clamp(fill(flight.bytes, tookNanos), MIN_FRAME_BYTES, bytes);
    }
  }

  /** What fills the route and its short queue, if the link carries so much in that time. */
  private long fill(int carriedBytes, long nanos) {
    return carriedBytes * (fastestNanos + traffic.queueNanos) / nanos;
  }
}
