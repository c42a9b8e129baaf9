package dev.escrow.bench.cluster;

import dev.escrow.server.config.ClusterFile.Member;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A node as anyone on the network sees it.
 *
 * @param grpc its host and port
 */
public record Endpoint(String name, URI http, String grpc, String token) {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(PATIENCE).build();

  public static Endpoint of(Member member, String token) {
    return new Endpoint(
        member.name(), URI.create("http://" + member.http()), member.grpc().toString(), token);
  }

  public boolean isReady() {
    return get("/readyz").isPresent();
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

  private Optional<String> get(String path) {
    HttpRequest request =
        HttpRequest.newBuilder(http.resolve(path))
            .header("Authorization", "Bearer " + token)
            .timeout(PATIENCE)
            .build();
    try {
      HttpResponse<String> response = CLIENT.send(request, BodyHandlers.ofString());
      return response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty();
    } catch (IOException down) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }
}
