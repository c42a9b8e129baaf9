package dev.escrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.api.BearerToken;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.FeedReply;
import dev.escrow.local.DemoFile;
import dev.escrow.server.config.Address;
import dev.escrow.server.http.EventJson;
import dev.escrow.server.security.Tls;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "statement",
    description = "Print an account's events at all sites, from an archiver.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":shown, though perhaps incomplete",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.UNDECIDED + ":no answer"
    },
    footer = {"", "Example: ./escrow statement acme --since 2027-01-01T00:00:00Z"})
final class StatementCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ACCOUNT")
  String account = "";

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description = "The archiver (default: the demo's).")
  @Nullable URI archive;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "The start, in RFC 3339 (default: the first event).")
  @Nullable String since;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description = "The end, which is left out (default: as far as every site has been read).")
  @Nullable String until;

  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws InterruptedException {
    String mistake = Call.balance(account).problem();
    if (mistake != null) {
      return output.printFailure(new FeedReply.Failure(Code.INVALID, mistake));
    }
    URI archiver = archiver();
    try (HttpClient http = clientFor(archiver)) {
      ArrayNode events = Output.object().arrayNode();
      String query =
          Stream.concat(parameter("since", since), parameter("until", until))
              .collect(Collectors.joining("&"));
      while (true) {
        JsonNode page = get(http, archiver, query);
        if (!page.has("closing")) {
          return output.printFailure(
              new FeedReply.Failure(
                  Code.ofText(page.path("code").asText()), page.path("detail").asText()));
        }
        page.path("events").forEach(events::add);
        if (!page.has("next")) {
          ((ObjectNode) page).set("events", events);
          output.print(page, describe(page));
          return Exit.YES;
        }
        query = "from=" + page.path("next").asText();
      }
    } catch (IOException e) {
      return output.printFailure(
          new FeedReply.Failure(Code.UNAVAILABLE, "no archiver answers at " + archiver + ": " + e));
    }
  }

  private URI archiver() {
    URI named =
        archive == null && cluster.isDemo() ? DemoFile.read(cluster.dir).archive() : archive;
    if (named == null
        || named.getHost() == null
        || !String.valueOf(named.getScheme()).matches("https?")) {
      throw new IllegalArgumentException(
          "give the archiver's URL, such as --archive http://127.0.0.1:8400");
    }
    return named;
  }

  private HttpClient clientFor(URI archiver) {
    var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (archiver.getScheme().equals("http")) {
      cluster.clearText.check(
          List.of(
              new Address(archiver.getHost(), archiver.getPort() < 0 ? 80 : archiver.getPort())));
    } else if (cluster.authorities != null) {
      http.sslContext(Tls.trusting(cluster.trust()));
    }
    return http.build();
  }

  private JsonNode get(HttpClient http, URI archiver, String query)
      throws IOException, InterruptedException {
    // Another archiver than the demo's belongs to a cluster whose token is in the environment.
    String inEnvironment =
        archive != null && cluster.token == null ? System.getenv("ESCROW_TOKEN") : null;
    var request =
        HttpRequest.newBuilder(
                archiver.resolve(
                    "/v1/accounts/" + URLEncoder.encode(account, UTF_8) + "/statement?" + query))
            .header(
                "Authorization",
                BearerToken.header(inEnvironment != null ? inEnvironment : cluster.token()))
            .timeout(cluster.timeout());
    return new ObjectMapper().readTree(http.send(request.build(), BodyHandlers.ofString()).body());
  }

  private static Stream<String> parameter(String name, @Nullable String value) {
    return Stream.ofNullable(value).map(text -> name + "=" + URLEncoder.encode(text, UTF_8));
  }

  private String describe(JsonNode statement) {
    var text = new StringJoiner(System.lineSeparator());
    text.add("%s: opening balance %d".formatted(account, statement.path("opening").asLong()));
    statement
        .path("events")
        .forEach(event -> text.add(EventsCommand.describe(EventJson.read(event))));
    text.add(
        "%s: closing balance %d at %s"
            .formatted(
                account, statement.path("closing").asLong(), statement.path("until").asText()));
    if (!statement.path("complete").asBoolean()) {
      text.add("This is incomplete: the archive lacks some events that bear on it.");
    }
    return text.toString();
  }
}
