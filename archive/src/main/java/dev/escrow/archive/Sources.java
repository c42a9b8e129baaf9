package dev.escrow.archive;

import dev.escrow.client.EscrowClient;
import java.time.Duration;
import java.util.List;

/** The sites that an archiver copies, and how far it has caught up with them. */
record Sources(
    List<Archiver.Site> sites, List<FeedCopier> copiers, SiteWatch watch, Archive archive) {
  /** The clients of the sites that are not fenced. */
  List<EscrowClient> members() {
    return archive.call(
        tables ->
            sites.stream()
                .filter(site -> !tables.coverage().cursorOf(site.name()).isFenced())
                .map(Archiver.Site::client)
                .toList());
  }

  /**
   * Whether the archive knows the cluster's sites, and has committed every event from before that
   * moment.
   */
  boolean hasCaughtUpWith(long nanos) {
    return watch.hasHeard() && copiers.stream().allMatch(copier -> copier.hasCaughtUpWith(nanos));
  }

  /**
   * Waits until it has caught up with the moment of this call.
   *
   * @return false if that took longer than the patience
   */
  boolean catchUp(Duration patience) throws InterruptedException {
    long begunNanos = System.nanoTime();
    while (!hasCaughtUpWith(begunNanos)) {
      if (System.nanoTime() - begunNanos >= patience.toNanos()) {
        return false;
      }
      Thread.sleep(50);
    }
    return true;
  }
}
