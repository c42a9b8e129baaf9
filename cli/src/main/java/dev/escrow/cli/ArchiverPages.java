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
import dev.escrow.archive.WebAddress;
import dev.escrow.local.DemoFile;
import dev.escrow.server.security.Tls;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the paging of the commands that read from an archiver. */
final class ArchiverPages {
  @Option(
      names = "--archive",
      paramLabel = "URL",
      description = "The archiver (default: the demo's).")
  @Nullable URI archive;

  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  /** Prints one of an account's pages, and returns the exit code. */
  int printOfAccount(
      String account,
      String page,
      Stream<String> parameters,
      String list,
      Function<JsonNode, String> describe)
      throws InterruptedException {
    String mistake = Call.balance(account).problem();
    if (mistake != null) {
      return output.printFailure(new FeedReply.Failure(Code.INVALID, mistake));
    }
    return print(
        "/v1/accounts/" + URLEncoder.encode(account, UTF_8) + "/" + page,
        parameters,
        list,
        describe);
  }

  /**
   * Prints all the pages as one, and returns the exit code.
   *
   * @param list the member that the pages share out
   */
  int print(
      String path, Stream<String> parameters, String list, Function<JsonNode, String> describe)
      throws InterruptedException {
    URI archiver = archiver();
    List<String> given = parameters.toList();
    var address = new WebAddress(archiver);
    SSLContext tls = tlsFor(address);
    try {
      ArrayNode all = Output.object().arrayNode();
      for (String from = null; ; ) {
        String query =
            Stream.concat(given.stream(), parameter("from", from)).collect(Collectors.joining("&"));
        JsonNode page = get(address, tls, path + "?" + query);
        if (!page.has(list)) {
          return output.printFailure(
              new FeedReply.Failure(
                  Code.ofText(page.path("code").asText()), page.path("detail").asText()));
        }
        page.path(list).forEach(all::add);
        if (!page.has("next")) {
          ((ObjectNode) page).set(list, all);
          output.print(page, describe.apply(page));
          return Exit.YES;
        }
        from = page.path("next").asText();
      }
    } catch (IOException e) {
      return output.printFailure(
          new FeedReply.Failure(Code.UNAVAILABLE, "no archiver answers at " + archiver + ": " + e));
    }
  }

  private URI archiver() {
    URI named =
        archive == null && cluster.isDemo() ? DemoFile.read(cluster.dir).archive() : archive;
    if (named == null || !String.valueOf(named.getScheme()).matches("https?")) {
      throw new IllegalArgumentException(
          "give the archiver's URL, such as --archive http://127.0.0.1:8400");
    }
    return named;
  }

  private @Nullable SSLContext tlsFor(WebAddress archiver) {
    if (!archiver.isSecure()) {
      cluster.clearText.check(List.of(archiver.address()));
      return null;
    }
    return cluster.authorities == null ? null : Tls.trusting(cluster.trust());
  }

  private JsonNode get(WebAddress archiver, @Nullable SSLContext tls, String target)
      throws IOException, InterruptedException {
    // Another archiver than the demo's belongs to a cluster whose token is in the environment.
    String inEnvironment =
        archive != null && cluster.token == null ? System.getenv("ESCROW_TOKEN") : null;
    String authorization =
        BearerToken.header(inEnvironment != null ? inEnvironment : cluster.token());
    return new ObjectMapper().readTree(archiver.get(target, authorization, tls, cluster.timeout()));
  }

  static Stream<String> parameter(String name, @Nullable String value) {
    return Stream.ofNullable(value).map(text -> name + "=" + URLEncoder.encode(text, UTF_8));
  }
}
