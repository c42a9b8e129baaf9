package dev.escrow.api;

/** Turns a caller's token into a header. */
public final class BearerToken {
  private BearerToken() {}

  /**
   * The value of the {@code Authorization} header. White space round the token is dropped, since a
   * token is often read from a file. Any other character that a header cannot carry is refused
   * here, because the HTTP and gRPC libraries would write the whole token to the log.
   */
  public static String header(String token) {
    String bare = token.strip();
    if (!bare.chars().allMatch(each -> each > ' ' && each <= '~')) {
      throw new IllegalArgumentException("a token is one word of visible ASCII characters");
    }
    return "Bearer " + bare;
  }
}
