package dev.escrow.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Parts;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SilencesTest {
  private static final long MILLI = 1_000_000;

  private static String accountOf(int part) {
    return IntStream.range(0, 100)
        .mapToObj(n -> "a" + n)
        .filter(name -> Parts.of(name, 2) == part)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void onePartsYesesDoNotHideAnothersFailover() {
    var silences = new Silences(0, 2, 0);
    for (long millis = 1; millis < 1_000; millis++) {
      silences.heardYes(accountOf(0), millis * MILLI);
      if (millis <= 100 || millis >= 400) {
        silences.heardYes(accountOf(1), millis * MILLI);
      }
    }

    assertThat(silences.longestNanosAround(100 * MILLI)).isEqualTo(300 * MILLI);
  }
}
