package dev.escrow.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class WarmUpTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aLargeSitesWarmUpGetsMostlyYesesAndEveryKindOfRefusal(int parts) {
    List<Reply> replies = new ArrayList<>();

    WarmUp.run(60, parts, () -> {}, replies::add);

    assertThat(replies.stream().filter(Reply.Yes.class::isInstance).count())
        .isGreaterThan(replies.size() * 3L / 4);
    assertThat(replies.stream().map(r -> r instanceof Reply.Problem p ? p.code() : null).distinct())
        .contains(Code.INSUFFICIENT, Code.CUT_OFF, Code.UNAVAILABLE, Code.NOT_FOUND)
        .doesNotContain(Code.INVALID);
  }
}
