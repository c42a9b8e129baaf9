package dev.escrow.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PackedTextTest {
  private static final List<String> SAMPLES =
      List.of(
          "req_iad_01h455vb4pex5vsknk084sn02q",
          "job_7zzzzzzzzzzzzzzzzzzzzzzzzz",
          "ffeeddccbbaa99887766554433221100",
          "f81d4fae-7dec-11d0-a765-00a0c91e6bf6",
          "00000000deadbeef",
          "acme");

  private static byte[] packed(String text) {
    var out = new Encoder();
    PackedText.encode(text, out);
    return out.take();
  }

  @Test
  void commonIdsTakeTheirBitsTheirOtherCharactersAndOneByte() {
    assertThat(SAMPLES.stream().map(text -> packed(text).length))
        .containsExactly(20, 20, 17, 17, 9, 5);
  }

  @Test
  void aTextThatNearlyHasAPackedFormComesBackExactly() {
    for (String sample : SAMPLES) {
      for (int at = 0; at < sample.length(); at++) {
        for (char c = '!'; c <= '~'; c++) {
          String changed = sample.substring(0, at) + c + sample.substring(at + 1);
          for (String text :
              List.of(
                  changed,
                  changed.substring(at),
                  sample.substring(0, at),
                  "req_" + changed.substring(at))) {
            assertThat(PackedText.decode(new Decoder(packed(text)))).isEqualTo(text);
          }
        }
      }
    }
  }
}
