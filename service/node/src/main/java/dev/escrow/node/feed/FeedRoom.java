package dev.escrow.node.feed;

import dev.escrow.ledger.feed.EventFeed;
import java.util.List;
import java.util.Map;

/**
 * Shares a node's disk between the feed and all else.
 *
 * <p>Archived events give way to whatever needs their room. Unarchived ones cannot, so they get
 * only half of it. The rest stays for other sites' request IDs, which this site must go on taking
 * after it has begun to turn its own callers away.
 *
 * @param roomBytes what the feed takes now, and what else the disk can take before it is low
 * @param wantedBytes the cluster file's {@code feed_bytes}
 */
public record FeedRoom(EventFeed feed, long roomBytes, long marginBytes, long wantedBytes) {
  /**
   * The feed gives way a margin before its site would turn callers away. If there is little room,
   * it takes half.
   */
  public long keptBytes() {
    return Math.clamp(Math.max(roomBytes - marginBytes, roomBytes / 2), 0, wantedBytes);
  }

  private long mostUnarchivedBytes() {
    return Math.max(0, roomBytes / 2);
  }

  public boolean isCrowded() {
    return isCrowdedAfter(feed.archivers.leastAcknowledged());
  }

  private boolean isCrowdedAfter(long seq) {
    return feed.bytesAfter(seq) > mostUnarchivedBytes();
  }

  public List<String> alarms() {
    long quietBytes = Math.min(wantedBytes, mostUnarchivedBytes()) / 2;
    return feed.archivers.acknowledged().entrySet().stream()
        .filter(archiver -> feed.bytesAfter(archiver.getValue()) > quietBytes)
        .map(this::alarmAbout)
        .toList();
  }

  private String alarmAbout(Map.Entry<String, Long> archiver) {
    return "archiver %1$s is far behind, and this site keeps its events for it%2$s; let it catch up, or if it is gone for good, run: escrow archivers --release %1$s"
        .formatted(
            archiver.getKey(),
            isCrowdedAfter(archiver.getValue()) ? ", so this node has no room for new writes" : "");
  }
}
