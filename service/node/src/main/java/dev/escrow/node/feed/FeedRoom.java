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
 * @param others what the node's other parts take of the same disk
 */
public record FeedRoom(
    EventFeed feed, long roomBytes, long marginBytes, long wantedBytes, Use others) {
  /** What some feeds take of a disk, and how much of that cannot give way. */
  public record Use(long bytes, long unarchivedBytes) {
    public static final Use NONE = new Use(0, 0);

    public static Use of(EventFeed feed, long bytes) {
      return new Use(bytes, feed.bytesAfter(feed.archivers.leastAcknowledged()));
    }

    public Use plus(Use other) {
      return new Use(bytes + other.bytes, unarchivedBytes + other.unarchivedBytes);
    }
  }

  /**
   * The feed gives way a margin before its site would turn callers away. If there is little room,
   * it takes half.
   */
  public long fittingBytes() {
    return Math.max(0, Math.max(roomBytes - marginBytes, roomBytes / 2));
  }

  public long keptBytes() {
    return Math.min(fittingBytes(), wantedBytes);
  }

  /** The parts share that half by what each has now, so a lone busy one may take all of it. */
  private long mostUnarchivedBytes() {
    long half = Math.max(0, roomBytes / 2 + others.bytes / 2);
    if (others.unarchivedBytes == 0) {
      return half;
    }
    double own = (double) feed.bytesAfter(feed.archivers.leastAcknowledged());
    return (long) ((double) half * own / (own + (double) others.unarchivedBytes));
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
