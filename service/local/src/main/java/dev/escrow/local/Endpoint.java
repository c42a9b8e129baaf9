package dev.escrow.local;

import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.ClusterFile.Member;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A node as anyone on the network sees it.
 *
 * @param grpc its host and port
 */
public record Endpoint(String name, URI http, String grpc, Credentials credentials) {
  private static final Pattern OUT_OF_REACH =
      Pattern.compile("escrow_site_reach\\{.*state=\"(?!up).*} 1");

  public static Endpoint of(Member member, Credentials credentials) {
    return new Endpoint(
        member.name(),
        URI.create(credentials.scheme() + "://" + member.http()),
        member.grpc().toString(),
        credentials);
  }

  public boolean isReady() {
    return get("/readyz").isPresent();
  }

  /** Whether it has heard that its site is fenced, and so will never be ready again. */
  public boolean isFenced() {
    return metrics().getOrDefault("escrow_fenced", 0.0) > 0;
  }

  /** Whether its site is in touch with every other that is not fenced. */
  public boolean reachesAll() {
    return get("/metrics").filter(metrics -> !OUT_OF_REACH.matcher(metrics).find()).isPresent();
  }

  /** Whether it believes that it leads its site. */
  public boolean leads() {
    return metrics().getOrDefault("escrow_leads", 0.0) > 0;
  }

  /** Each metric, summed over its labels. There are none if the node does not answer. */
  public Map<String, Double> metrics() {
    Map<String, Double> metrics = new HashMap<>();
    for (String line : get("/metrics").orElse("").lines().toList()) {
      if (!line.isEmpty() && !line.startsWith("#")) {
        double value = Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1));
        metrics.merge(line.split("[ {]", 2)[0], value, Double::sum);
      }
    }
    return metrics;
  }

  /**
   * Gives an operator's word that these are its site's nodes, and that the site has not served
   * since that time. The word lasts only seconds, so the caller repeats it until the node is ready.
   */
  public void confirm(ClusterFile.Site site, Instant newestEntry) throws InterruptedException {
    String path = "/v1/sites/" + site.name() + "/nodes/" + String.join(",", site.nodeNames());
    var body = BodyPublishers.ofString("{\"newest_entry\": \"" + newestEntry + "\"}");
    try {
      credentials.send(HttpRequest.newBuilder(http.resolve(path)).PUT(body));
    } catch (IOException _) {
      // It does not listen yet.
    }
  }

  private Optional<String> get(String path) {
    try {
      HttpResponse<String> response = credentials.get(http.resolve(path));
      return response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty();
    } catch (IOException down) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }
}
