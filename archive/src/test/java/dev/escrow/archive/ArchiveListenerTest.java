package dev.escrow.archive;

import static dev.escrow.api.Event.Type.PURCHASE;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.server.config.Address;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveListenerTest {
  private static final String ACCOUNT = "a._-@:|+=~'";

  @AutoClose private final Archive archive;
  @AutoClose private final ArchiveListener listener;

  ArchiveListenerTest(@TempDir Path folder) throws IOException {
    archive = new Archive(folder);
    archive.change(tables -> tables.coverage().copyOnly(Set.of("east")));
    var east = new FakeFeed("east");
    east.add(1, PURCHASE, ACCOUNT, "order", 77);
    east.copyTo(archive);
    var metrics = new ArchiveMetrics(() -> true, Map.of(), false);
    listener =
        new ArchiveListener(
            Address.loopback(0), null, new ArchiveRoutes(archive, (_, _, _) -> null, metrics));
  }

  private String answersTo(String... pieces) throws Exception {
    try (var socket = new Socket(listener.uri().getHost(), listener.uri().getPort())) {
      socket.setTcpNoDelay(true);
      for (String piece : pieces) {
        socket.getOutputStream().write(piece.getBytes(US_ASCII));
        Thread.sleep(50); // So that it is likely to be read by itself.
      }
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
  }

  @Test
  void anAccountNeedsNoEscapes() throws Exception {
    assertThat(answersTo("GET /v1/accounts/" + ACCOUNT + "/summary HTTP/1.0\r\n\r\n"))
        .contains(" 200 ", "\"remaining\":77");
  }

  @Test
  void requestsThatComeTogetherAreAnsweredInOrderAndEachRefusalHasACode() throws Exception {
    assertThat(
            answersTo(
                "GET /v1/accounts/"
                    + ACCOUNT
                    + "/statement HTTP/1.1\r\n\r\n"
                    + "HEAD /v1/alerts HTTP/1.1\r\n\r\n"
                    + "GET /v1/accounts/a^b/summary HTTP/1.1\r\n\r\n"
                    + "no request\r\n\r\n"))
        .containsSubsequence(
            "\"closing\":77",
            " 405 ",
            "\r\n\r\nHTTP/1.1 400 ",
            "an account is",
            " 400 ",
            "\"code\":\"invalid\"");
  }

  @Test
  void aRequestMayComeInPieces() throws Exception {
    assertThat(answersTo("GET /v1/ale", "rts HTTP/1.0\r\n\r", "\n")).contains(" 200 ");
  }
}
