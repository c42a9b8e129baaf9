package dev.escrow.raft.recovery;

import dev.escrow.host.Disk;
import dev.escrow.host.Host;
import dev.escrow.raft.wire.Message.Loss;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * What a node has found its disk to have lost, kept on that disk until the node has caught up. The
 * first entries that it copies hide the loss, so it would otherwise pass for an old disk after a
 * restart, and a majority of such nodes would start their site without its last entries.
 *
 * <p>The record is an empty file beside the log. Every version of the protocol writes it, since a
 * blank node does not know its cluster's, and a release that does not know the file ignores it.
 */
public final class KnownLoss {
  private static final String PREFIX = "lost-";
  private static final String EVERYTHING = PREFIX + "everything";
  private static final String DAMAGE = PREFIX + "to-damage";
  private static final long RETRY_NANOS = 100_000_000;

  private final Host host;
  private final Disk disk;
  private Loss loss = Loss.NONE;

  public KnownLoss(Host host) {
    this.host = host;
    disk = host.disk();
  }

  Loss get() {
    return loss;
  }

  /**
   * Adds what a reading of the log has shown, and makes the disk's names durable. If there is a
   * loss, that waits until the disk has room for a name.
   */
  public void add(Loss found, Runnable durable) {
    try {
      if (found != Loss.NONE) {
        disk.open(found == Loss.DAMAGE ? DAMAGE : EVERYTHING).close();
      }
    } catch (UncheckedIOException diskFull) {
      host.loop().schedule(RETRY_NANOS, () -> add(found, durable));
      return;
    }
    List<String> saved = disk.list(PREFIX);
    if (saved.contains(DAMAGE)) {
      loss = Loss.DAMAGE;
    } else {
      loss = saved.contains(EVERYTHING) ? Loss.EVERYTHING : Loss.NONE;
    }
    disk.syncNames(durable);
  }

  /** Call it only once the disk again holds all that the node has promised. */
  void forget() {
    loss = Loss.NONE;
    disk.delete(EVERYTHING);
    disk.delete(DAMAGE);
    disk.syncNames(() -> {});
  }
}
