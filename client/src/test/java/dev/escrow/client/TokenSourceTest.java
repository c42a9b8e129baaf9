package dev.escrow.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TokenSourceTest {
  @Test
  void theLastTokenStaysInUseWhileItsFileIsEmpty() {
    var tokens = new TokenSource(List.of("old", "", "new").iterator()::next);

    assertThat(List.of(tokens.header(), tokens.header()))
        .containsExactly("Bearer old", "Bearer new");
  }
}
