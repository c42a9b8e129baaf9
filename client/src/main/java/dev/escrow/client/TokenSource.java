package dev.escrow.client;

import dev.escrow.api.BearerToken;
import java.util.function.Supplier;

/** A client's current token, for any thread. */
final class TokenSource {
  private final Supplier<String> tokens;
  private volatile String lastHeader;
  private volatile boolean failing;

  /** Takes the first token at once, so that a mistake shows where the client is built. */
  TokenSource(Supplier<String> tokens) {
    this.tokens = tokens;
    lastHeader = BearerToken.header(tokens.get());
  }

  /** The {@code Authorization} header. While the supplier fails, the last token stays in use. */
  String header() {
    try {
      String token = tokens.get();
      if (!token.isBlank()) { // A file is empty while it is being rewritten.
        lastHeader = BearerToken.header(token);
      }
      failing = false;
    } catch (RuntimeException failure) {
      if (!failing) {
        ClientThread.report(failure);
      }
      failing = true;
    }
    return lastHeader;
  }
}
