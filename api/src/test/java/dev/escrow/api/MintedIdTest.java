package dev.escrow.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MintedIdTest {
  @Test
  void readsTheContractsExample() {
    // The UUID is 01890a5d-ac96-774b-bcce-b302099a8057.
    assertThat(MintedId.parse("req_iad_01h455vb4pex5vsknk084sn02q"))
        .isEqualTo(new MintedId("iad", 0x01890a5dac96L));
  }

  @Test
  void readsBackWhatItMints() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 1000; i++) {
      long millis = random.nextLong(1L << 48);
      assertThat(MintedId.parse(MintedId.mint("eu_west-1", millis, random)))
          .isEqualTo(new MintedId("eu_west-1", millis));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "job-1234",
        "req__01h455vb4pex5vsknk084sn02q",
        "job_iad_01h455vb4pex5vsknk084sn02q",
        "req_iad-01h455vb4pex5vsknk084sn02q",
        "req_iad_01H455VB4PEX5VSKNK084SN02Q",
        "req_iad_81h455vb4pex5vsknk084sn02q", // over 128 bits
        "req_iad_01h455vb4p8x5vsknk084sn02q", // version 4
        "req_iad_01h455vb4pex50sknk084sn02q", // another variant
        "req_iad_01h455vb4pex5vsknk084sn02u",
        "req_iad_01h455vb4pex5vsknk084sn02é"
      })
  void takesAnythingElseForTheCallersOwn(String id) {
    assertThat(MintedId.parse(id)).isNull();
  }
}
