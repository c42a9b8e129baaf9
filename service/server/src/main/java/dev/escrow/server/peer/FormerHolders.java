package dev.escrow.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import dev.escrow.host.Loop;
import dev.escrow.host.NodeId;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.NodeList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Knocks in turn at the addresses of this site's nodes whose positions have passed on. Machines
 * that were restored from their images may know no address that is still in use, and must hear of
 * {@linkplain SiteSizes the site's size} all the same. The cost does not grow with their number.
 */
final class FormerHolders {
  private static final long KNOCK_EVERY_NANOS = MILLISECONDS.toNanos(200);

  private record Former(NodeId position, Address address) {}

  private final int site;
  private final Loop loop;
  private final Dialer dialer;
  private List<Former> all = List.of();
  private boolean knocking;
  private int turn;

  FormerHolders(int site, Loop loop, Dialer dialer) {
    this.site = site;
    this.loop = loop;
    this.dialer = dialer;
  }

  void reconfigure(ClusterFile file) {
    NodeList nodes = file.sites().get(site).nodeList();
    Set<Address> inUse = file.nodeIds().stream().map(id -> file.member(id).peer()).collect(toSet());
    all =
        IntStream.range(0, nodes.size())
            .filter(place -> !inUse.contains(nodes.get(place).peer()))
            .mapToObj(
                place ->
                    new Former(new NodeId(site, nodes.positionAt(place)), nodes.get(place).peer()))
            .toList();
    if (!knocking && !all.isEmpty()) {
      turn = loop.random().nextInt(all.size());
      knock();
    }
  }

  private void knock() {
    knocking = !all.isEmpty();
    if (knocking) {
      turn = (turn + 1) % all.size();
      dialer.knock(all.get(turn).position(), all.get(turn).address());
      loop.schedule(KNOCK_EVERY_NANOS, this::knock);
    }
  }
}
