package dev.escrow.archive;

import dev.escrow.api.v1.StatusResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Learns which sites the cluster has and which are fenced in one part, by asking its nodes in turn.
 */
final class SiteWatch implements Task {
  private final Supplier<List<Source>> members;
  private final Archive archive;

  /** Where each site's feed ended when it had finished retiring. */
  private final Map<String, Long> finalSeqs = new HashMap<>();

  private int turn;
  private volatile boolean hasHeard;
  private volatile boolean seesCut;
  private volatile List<String> retiring = List.of();

  SiteWatch(Supplier<List<Source>> members, Archive archive) {
    this.members = members;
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
    List<Source> sites = members.get();
    if (sites.isEmpty()) {
      return Duration.ofSeconds(1);
    }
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
          noteSites(status, site.part(), finalSeqs, tables.coverage());
        });
    retiring = status.getRetiringList();
    hasHeard = true;
    seesCut =
        status.getReachMap().entrySet().stream()
            .anyMatch(
                reach ->
                    reach.getValue().equals("cut")
                        && !status.getFencedList().contains(reach.getKey()));
    if (seesCut) {
      archive.change(tables -> new DoubleCharges(tables).noteCut());
    }
    // The others may have fenced this one, or know a name that it lacks.
    turn += seesCut || archive.call(tables -> tables.coverage().leavesSitesOut()) ? 1 : 0;
    return Duration.ofSeconds(1);
  }

  /** A site whose name is not known keeps the archive incomplete until some node names it. */
  static void noteSites(
      StatusResponse status, int part, Map<String, Long> finalSeqs, Coverage coverage) {
    Set<String> names = new HashSet<>(status.getReachMap().keySet());
    names.addAll(status.getFencedList());
    coverage.noteAllSites(names);
    for (String site : status.getFencedList()) {
      if (!coverage.isPlaceholder(site)) {
        String feed = new FeedName(site, part).text();
        if (status.getRetiredList().contains(site)) {
          coverage.noteRetired(feed, finalSeqs.getOrDefault(site, Long.MAX_VALUE));
        }
        coverage.noteFence(feed, System.currentTimeMillis());
      }
    }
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
