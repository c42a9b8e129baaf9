package dev.escrow.ledger;

import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.SiteExport;
import java.util.Arrays;
import java.util.Collections;

/** What the release before 1.0 would export of a site that has had no fence. */
final class Exports {
  static final long NOW_SECOND = 1_000;

  private Exports() {}

  static SiteExport.Builder of(Sites sites, int site) {
    Topology topology = sites.topology;
    var export =
        SiteExport.newBuilder()
            .setSelf(site)
            .addAllSites(topology.sites())
            .setFounders(topology.founders())
            .addAllStewards(topology.stewards())
            .setRetentionSeconds(topology.retentionSeconds())
            .setRoster(topology.roster().toProto())
            .setNowMillis(1000 * NOW_SECOND)
            .setWallMillis(sites.wallMillis)
            .addAllDepartedNodes(Collections.nCopies(Topology.MAX_SITES, 0L));
    for (int[] row : topology.rttMillis()) {
      export.addRoundTripsBuilder().addAllMillis(Arrays.stream(row).boxed().toList());
    }
    return export;
  }
}
