package dev.escrow.server;

import static dev.escrow.server.Clusters.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.server.security.Role;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Damaged input gets an answer or a closed connection, never more than its token allows, and leaves
 * the node serving. {@code -Dfuzz.rounds=N -Dfuzz.seed=S} searches further.
 */
class ListenerFuzzTest {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 2_000);
  private static final Logger GRPC_LOG = Logger.getLogger("io.grpc.internal");

  private final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
  @AutoClose private final TestServer server;

  ListenerFuzzTest(@TempDir Path folder) {
    server = TestServer.plain(folder);
  }

  @Test
  void http() throws Exception {
    List<String> valid;
    try (RawHttp http = server.http()) {
      http.token = server.token(Role.REDEEM);
      String chunked = "Idempotency-Key: a\r\nTransfer-Encoding: chunked\r\n\r\nb\r\n";
      valid =
          List.of(
              http.posting("/v1/accounts/acme/redemptions", "job", "{\"units\": 3}"),
              http.posting("/v1/accounts/acme/purchases", "job", "{\"units\": 3}"),
              http.start("POST", "/v1/accounts/acme/redemptions")
                  + chunked
                  + "{\"units\":1}\r\n0\r\n\r\n",
              http.getting("/v1/accounts/acme/redemptions/a%2Fb"),
              http.getting("/v1/accounts/acme?view=local") + http.getting("/v1/status"));
    }
    var statuses = new HashSet<String>();
    Pattern statusLine = Pattern.compile("HTTP/1\\.1 (\\d+)");
    for (int round = 0; round < ROUNDS; round++) {
      byte[] request = valid.get(round % valid.size()).getBytes(ISO_8859_1);
      String answer = exchange(server.member.http().port(), Mutations.of(request, random));
      statusLine.matcher(answer).results().forEach(line -> statuses.add(line.group(1)));
    }

    assertThat(statuses)
        .isSubsetOf("200", "400", "401", "403", "404", "405", "413")
        .contains("200", "400", "401", "403", "404", "413");
    assertStillServesAndSoldNothing();
  }

  @Test
  void grpcMessages() throws Exception {
    GRPC_LOG.setLevel(Level.OFF);
    var method = EscrowGrpc.getExchangeMethod().toBuilder(new Bytes(), new Bytes()).build();
    var channel = server.grpc(server.token(Role.REDEEM));
    byte[] valid =
        CallBatch.newBuilder()
            .setSentNodeNanos(Long.MIN_VALUE)
            .addCalls(CallBatches.toMessage(1, Call.redeem("acme", "job", 3), 1_000_000))
            .addCalls(CallBatches.toMessage(-1, Call.purchase("acme", "job", Call.MAX_UNITS), 1))
            .build()
            .toByteArray();
    var outcomes = new HashSet<Status.Code>();
    for (int round = 0; round < ROUNDS; round++) {
      var end = new CompletableFuture<Status>();
      ClientCall<byte[], byte[]> call = channel.newCall(method, CallOptions.DEFAULT);
      call.start(
          new ClientCall.Listener<>() {
            @Override
            public void onClose(Status status, Metadata trailers) {
              end.complete(status);
            }
          },
          new Metadata());
      call.request(Integer.MAX_VALUE);
      call.sendMessage(Mutations.of(valid, random));
      call.halfClose();
      outcomes.add(end.get(20, TimeUnit.SECONDS).getCode());
    }

    assertThat(outcomes).contains(Status.Code.OK).hasSizeGreaterThan(1);
    assertStillServesAndSoldNothing();
  }

  @Test
  void http2Frames() throws Exception {
    String preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    String settings = bytes("000000040000000000");
    String fields =
        bytes("8386041a") + "/escrow.v1.Escrow/Purchase" + bytes("0f1010") + "application/grpc";
    String headers = bytes("0000%02x010400000001".formatted(fields.length())) + fields;
    String data = bytes("000008000100000001" + "00000000030a0161");
    byte[] valid = (preface + settings + headers + data).getBytes(ISO_8859_1);

    for (int round = 0; round < ROUNDS / 4; round++) {
      exchange(server.member.grpc().port(), Mutations.of(valid, random));
    }

    assertThat(server.node.seen).isEmpty();
    assertStillServesAndSoldNothing();
  }

  private void assertStillServesAndSoldNothing() throws Exception {
    assertThat(server.node.calls()).noneMatch(call -> call.kind() == Call.Kind.PURCHASE);
    assertThat(new TestStream(server.grpc(server.admin)).ask(Call.balance("acme")))
        .isInstanceOf(Reply.Balance.class);
    try (RawHttp http = server.http()) {
      await("no call is open", () -> http.get("/metrics").body().contains("open_requests 0.0"));
    }
  }

  private static String exchange(int port, byte[] bytes) throws IOException {
    try (var http = new RawHttp(new Socket(InetAddress.getLoopbackAddress(), port), "")) {
      http.socket.getOutputStream().write(bytes);
      http.socket.shutdownOutput();
      return http.rest();
    } catch (SocketException reset) {
      return "";
    }
  }

  private static String bytes(String hex) {
    return new String(HexFormat.of().parseHex(hex), ISO_8859_1);
  }

  private static final class Bytes implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] value) {
      return new ByteArrayInputStream(value);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        return stream.readAllBytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
