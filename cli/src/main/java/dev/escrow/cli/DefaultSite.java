package dev.escrow.cli;

import dev.escrow.api.v1.StatusResponse;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Finds the first site of a cluster file that has not left. The file lists every site for ever. */
final class DefaultSite {
  private static final int NODES_ASKED = 3;
  private static final int PATIENCE_SECONDS = 3;

  private DefaultSite() {}

  /**
   * A site that is only out of reach stays the default, so that a retry goes where its call did.
   */
  static String of(ClusterOptions cluster) throws IOException {
    List<String> sites = List.copyOf(cluster.sites().keySet());
    if (sites.size() == 1 || readyStatus(cluster, sites.subList(0, 1)).isPresent()) {
      return sites.getFirst();
    }
    return readyStatus(cluster, sites.subList(1, sites.size()))
        .flatMap(
            status ->
                sites.stream().filter(site -> !status.getFencedList().contains(site)).findFirst())
        .orElse(sites.getFirst());
  }

  static boolean knowsOfAFence(ClusterOptions cluster) throws IOException {
    return readyStatus(cluster, List.of(cluster.site()))
        .filter(status -> status.getFencedCount() > 0)
        .isPresent();
  }

  private static Optional<StatusResponse> readyStatus(ClusterOptions cluster, List<String> sites)
      throws IOException {
    var first = new CompletableFuture<Optional<StatusResponse>>();
    List<EscrowClient> clients = new ArrayList<>();
    List<CompletableFuture<?>> asked = new ArrayList<>();
    try {
      for (String site : sites) {
        clients.add(cluster.connect(site));
        for (int node = 0; node < Math.min(NODES_ASKED, cluster.nodes(site).size()); node++) {
          asked.add(
              clients
                  .getLast()
                  .status(node)
                  .thenApply(status -> status.getReady() && first.complete(Optional.of(status))));
        }
      }
      var _ =
          CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
              .handle((_, _) -> first.complete(Optional.empty()));
      return first.completeOnTimeout(Optional.empty(), PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    } finally {
      clients.forEach(EscrowClient::close);
    }
  }
}
