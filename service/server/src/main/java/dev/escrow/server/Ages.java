package dev.escrow.server;

import java.time.Duration;

/** Lengths of time, for people. */
public final class Ages {
  private Ages() {}

  /** Such as {@code 3 h 20 min}. A negative age comes from clocks that differ, and reads as 0 s. */
  public static String inWords(Duration age) {
    if (age.toDays() > 0) {
      return age.toDays() + " d " + age.toHoursPart() + " h";
    }
    if (age.toHours() > 0) {
      return age.toHours() + " h " + age.toMinutesPart() + " min";
    }
    if (age.toMinutes() > 0) {
      return age.toMinutes() + " min " + age.toSecondsPart() + " s";
    }
    return Math.max(0, age.toSeconds()) + " s";
  }
}
