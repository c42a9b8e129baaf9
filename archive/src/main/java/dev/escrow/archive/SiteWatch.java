package dev.escrow.archive;

import dev.escrow.api.v1.StatusResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Learns which sites the cluster has and which are fenced, by asking its nodes in turn. */
final class SiteWatch implements Task {
  private final List<Source> sites;
  private final Archive archive;

  /** Where each site's feed ended when it had finished retiring. */
  private final Map<String, Long> finalSeqs = new HashMap<>();

  private int turn;
  private volatile boolean hasHeard;
  private volatile boolean seesCut;
  private volatile List<String> retiring = List.of();

  SiteWatch(List<Source> sites, Archive archive) {
    this.sites = sites;
    this.archive = archive;
  }

  boolean hasHeard() {
    return hasHeard;
  }

  boolean isRetiring(String site) {
    return retiring.contains(site);
  }

  /** In a cut, two sites' charges of one ID may both count. */
  boolean seesCut() {
    return seesCut;
  }

  /** It keeps to a node for as long as that is ready. */
  @Override
  public Duration step() throws InterruptedException {
    Source site = sites.get(turn % sites.size());
    StatusResponse status = statusOf(site, turn / sites.size());
    if (!status.getReady()) {
      turn++;
      return Duration.ofMillis(200);
    }
    for (Source other : sites) {
      if (status.getRetiringList().contains(other.site())) {
        learnFinalSeq(other);
      }
    }
    finalSeqs.putAll(status.getFinalSeqsMap());
    archive.change(
        tables -> {
          tables.identity().check(site.site(), status);
          for (String retired : status.getRetiredList()) {
            tables.coverage().noteRetired(retired, finalSeqs.getOrDefault(retired, Long.MAX_VALUE));
          }
          status.getReachMap().keySet().forEach(tables.coverage()::noteSite);
          status
              .getFencedList()
              .forEach(fenced -> tables.coverage().noteFence(fenced, System.currentTimeMillis()));
        });
    retiring = status.getRetiringList();
    hasHeard = true;
    seesCut =
        status.getReachMap().entrySet().stream()
            .anyMatch(
                reach ->
                    reach.getValue().equals("cut")
                        && !status.getFencedList().contains(reach.getKey()));
    turn += seesCut ? 1 : 0; // The others may have fenced this one.
    return Duration.ofSeconds(1);
  }

  /** Under protocol version 11 only the site itself can tell, and only until it leaves. */
  private void learnFinalSeq(Source site) throws InterruptedException {
    StatusResponse status = statusOf(site, ThreadLocalRandom.current().nextInt());
    if (status.hasFinalSeq()) {
      finalSeqs.put(site.site(), status.getFinalSeq());
    }
  }

  private static StatusResponse statusOf(Source site, int node) throws InterruptedException {
    return site.statusOf(node).orElse(StatusResponse.getDefaultInstance());
  }
}
