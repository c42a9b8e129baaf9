package dev.escrow.server;

import static dev.escrow.server.Clusters.await;
import static dev.escrow.server.TestServer.SELF;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.protobuf.Descriptors.MethodDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Empty;
import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.ListEventsRequest;
import dev.escrow.api.v1.TaggedCall;
import dev.escrow.host.Host;
import dev.escrow.node.Node;
import dev.escrow.server.config.ClusterFile;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No request halts a real node, whatever its fields hold. The node checks no tokens, so each
 * request has every role. {@code -Dfuzz.rounds=N -Dfuzz.seed=S} searches further.
 */
@Tag("long")
@ParameterizedClass
@ValueSource(ints = {1, 2})
class EveryFieldTest {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 60);
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

  private final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  @Parameter private int parts;
  private ClusterFile file;
  private Server server;
  private ManagedChannel channel;
  private OddValues values;

  @BeforeEach
  void start(@TempDir Path folder) {
    List<ClusterFile.Site> oneSite = Clusters.of(1).sites().subList(0, 1);
    file = new ClusterFile("secret", null, null, null, oneSite).withParts(parts);
    var settings = new Settings(file, SELF, folder.resolve("data"), folder, null, null, false);
    server = new Server(settings, this::found, failures::add);
    channel =
        NettyChannelBuilder.forAddress(file.member(SELF).grpc().resolve()).usePlaintext().build();
    var stream = new TestStream(channel);
    assertServes(stream);
    long offsetNanos = stream.batches.getLast().getNodeNanos() - System.nanoTime();
    values = new OddValues(random, file.clusterId(), () -> System.nanoTime() + offsetNanos);
  }

  private RealEngine found(Host host) {
    var engine = new RealEngine(file.cluster(), host, Node.Settings.DEFAULT, failures::add);
    engine.allowFounding();
    return engine;
  }

  @AfterEach
  void stop() throws InterruptedException {
    try {
      assertServes(new TestStream(channel));
    } finally {
      channel.shutdownNow();
      server.stop();
    }
  }

  private void assertServes(TestStream stream) {
    assertThat(failures).isEmpty();
    await("a yes", () -> stream.ask(Call.purchase("sound", "order", 1)) instanceof Reply.Yes);
  }

  @Test
  void unaryGrpc() {
    List<MethodDescriptor> methods =
        Stream.of(CallBatch.getDescriptor(), ListEventsRequest.getDescriptor())
            .flatMap(message -> message.getFile().getServices().stream())
            .flatMap(service -> service.getMethods().stream())
            .filter(method -> !method.isClientStreaming())
            .toList();
    for (int round = 0; round < ROUNDS; round++) {
      for (MethodDescriptor method : methods) {
        DynamicMessage request = values.message(method.getInputType());
        assertThat(call(method, request))
            .as("%s with %s", method.getName(), request)
            .isNotIn(Status.Code.UNKNOWN, Status.Code.INTERNAL);
        assertThat(failures).as("after %s with %s", method.getName(), request).isEmpty();
      }
    }
  }

  /** A read of the feed may ask to wait for a minute, so no call is awaited for long. */
  private Status.Code call(MethodDescriptor method, DynamicMessage request) {
    var unary =
        io.grpc.MethodDescriptor.newBuilder(
                ProtoUtils.marshaller(request), ProtoUtils.marshaller(Empty.getDefaultInstance()))
            .setType(io.grpc.MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(method.getService().getFullName() + "/" + method.getName())
            .build();
    try {
      CallOptions brief = CallOptions.DEFAULT.withDeadlineAfter(100, MILLISECONDS);
      ClientCalls.blockingUnaryCall(channel, unary, brief, request);
      return Status.Code.OK;
    } catch (StatusRuntimeException refusal) {
      return refusal.getStatus().getCode();
    }
  }

  @Test
  void everyCallOfAStreamGetsItsReply() throws IOException {
    var stream = new TestStream(channel);
    long calls = 0;
    for (int round = 0; round < 50 * ROUNDS; round++) {
      var batch =
          CallBatch.parseFrom(values.message(CallBatch.getDescriptor()).toByteString()).toBuilder();
      for (TaggedCall.Builder call : batch.getCallsBuilderList()) {
        call.setTag(calls++).setTimeoutMicros(values.oneOf(List.of(0, 1, 1_000_000)));
      }
      stream.out.onNext(batch.build());
    }
    long sent = calls;

    await("each has a reply", () -> stream.replies.size() == sent || !failures.isEmpty());
  }

  @Test
  void http() throws IOException {
    for (String request : httpRequests()) {
      assertThat(exchange(request.getBytes(UTF_8))).as(request).matches("HTTP/1\\.1 (?!500)\\d+");
      assertThat(failures).as("after %s", request).isEmpty();
    }
  }

  @Test
  void damagedHttp() throws IOException {
    for (String request : httpRequests()) {
      byte[] damaged = Mutations.of(request.getBytes(UTF_8), random);
      exchange(damaged);
      assertThat(failures).as("after %s", new String(damaged, ISO_8859_1)).isEmpty();
    }
  }

  /** Every operation of openapi.yaml, with the parameters and members that it lists. */
  private List<String> httpRequests() throws IOException {
    JsonNode api = new YAMLMapper().readTree(Path.of("../../docs/openapi.yaml").toFile());
    List<String> requests = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      for (var path : api.required("paths").properties()) {
        for (var operation : path.getValue().properties()) {
          String method = operation.getKey().toUpperCase(Locale.ROOT);
          requests.add(request(api, method, path.getKey(), operation.getValue()));
        }
      }
    }
    return requests;
  }

  private String request(JsonNode api, String method, String template, JsonNode operation) {
    String path = PLACEHOLDER.matcher(template).replaceAll(name -> encodedText(name.group(1)));
    String query =
        operation
            .path("parameters")
            .valueStream()
            .map(parameter -> resolved(api, parameter))
            .filter(parameter -> parameter.path("in").asText().equals("query"))
            .filter(_ -> random.nextBoolean())
            .map(parameter -> parameter.path("name").asText())
            .map(name -> name + "=" + (name.equals("account") ? encodedText(name) : number()))
            .collect(joining("&"));
    JsonNode schema = resolved(api, operation.path("requestBody"));
    schema = schema.at("/content/application~1json/schema");
    String body = schema.isMissingNode() ? "" : json(api, "", schema);
    return "%s %s%s HTTP/1.1\r\n".formatted(method, path, query.isEmpty() ? "" : "?" + query)
        + "Host: escrow\r\nIdempotency-Key: %s\r\n".formatted(encodedText("id"))
        + (values.isOdd() ? "Prefer: wait=" + number() + "\r\nEscrow-Retry: true\r\n" : "")
        + (values.isOdd() ? "Escrow-Stamp: " + stamp() + "\r\n" : "")
        + "Content-Length: %d\r\n\r\n%s".formatted(body.getBytes(UTF_8).length, body);
  }

  private String encodedText(String field) {
    return URLEncoder.encode(values.text(field), UTF_8);
  }

  private long number() {
    return values.number("");
  }

  private String stamp() {
    String numbers =
        Stream.generate(() -> Long.toHexString(number()))
            .limit(3L * parts + 2)
            .collect(joining("."));
    return numbers + ".iad; within=" + number();
  }

  private String json(JsonNode api, String name, JsonNode reference) {
    JsonNode schema = resolved(api, reference);
    if (schema.has("enum")) {
      return values.oneOf(schema.get("enum").valueStream().toList()).toString();
    }
    return switch (schema.path("type").asText()) {
      case "object" ->
          schema
              .path("properties")
              .propertyStream()
              .filter(member -> isRequired(schema, member.getKey()) || random.nextInt(3) == 0)
              .map(
                  each -> "\"" + each.getKey() + "\": " + json(api, each.getKey(), each.getValue()))
              .collect(joining(", ", "{", "}"));
      case "array" ->
          Stream.generate(() -> json(api, name, schema.get("items")))
              .limit(random.nextInt(200))
              .collect(joining(", ", "[", "]"));
      case "integer" -> number() + (values.isOdd() ? "e" + number() % 100 : "");
      case "boolean" -> String.valueOf(random.nextBoolean());
      default -> TextNode.valueOf(values.text(name)).toString();
    };
  }

  private static boolean isRequired(JsonNode schema, String member) {
    return schema.path("required").valueStream().anyMatch(name -> name.asText().equals(member));
  }

  private static JsonNode resolved(JsonNode api, JsonNode node) {
    return node.has("$ref") ? api.at(node.get("$ref").asText().substring(1)) : node;
  }

  /** Returns the start of the answer. Its hang-up ends any wait that the request asks for. */
  private String exchange(byte[] request) throws IOException {
    var address = file.member(SELF).http();
    try (var http = new RawHttp(new Socket(address.host(), address.port()), "")) {
      http.socket.getOutputStream().write(request);
      http.socket.shutdownOutput();
      String answer = http.rest();
      return answer.substring(0, Math.min(12, answer.length()));
    } catch (SocketException reset) {
      return reset.toString();
    }
  }
}
