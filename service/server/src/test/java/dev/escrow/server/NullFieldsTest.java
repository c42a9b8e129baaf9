package dev.escrow.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.bugs.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Many JSON libraries write {@code null} for a field that is not set. */
class NullFieldsTest {
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aPurchaseWhoseExpiryIsNullNeverExpires(@TempDir Path folder) throws IOException {
    try (TestServer server = TestServer.plain(folder);
        RawHttp http = server.http()) {
      var response =
          http.post("/v1/accounts/acme/purchases", "order", "{\"units\": 5, \"expires_at\": null}");

      KnownBug.showsIf(
          response.status() == 400 && response.body().contains("expires_at"), "null is refused");
      assertThat(response.status()).isEqualTo(200);
      assertThat(server.node.calls()).singleElement().extracting(Call::expiresAt).isNull();
    }
  }
}
