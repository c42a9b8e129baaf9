package dev.escrow.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Many JSON libraries write {@code null} for a field that is not set. */
class NullFieldsTest {
  @Test
  void aPurchaseWhoseExpiryIsNullNeverExpires(@TempDir Path folder) throws IOException {
    try (TestServer server = TestServer.plain(folder);
        RawHttp http = server.http()) {
      var response =
          http.post("/v1/accounts/acme/purchases", "order", "{\"units\": 5, \"expires_at\": null}");

      assertThat(response.status()).isEqualTo(200);
      assertThat(server.node.calls()).singleElement().extracting(Call::expiresAt).isNull();
    }
  }

  @Test
  void aHoldWhoseTimeoutIsNullGetsTheDefault(@TempDir Path folder) throws IOException {
    try (TestServer server = TestServer.plain(folder);
        RawHttp http = server.http()) {
      var response =
          http.post("/v1/accounts/acme/holds", "job", "{\"units\": 5, \"timeout_s\": null}");

      assertThat(response.status()).isEqualTo(200);
      assertThat(server.node.calls())
          .extracting(Call::timeoutSeconds)
          .containsExactly(Call.DEFAULT_HOLD_SECONDS);
    }
  }
}
