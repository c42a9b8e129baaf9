package dev.escrow.node.parts;

import dev.escrow.host.Disk;
import dev.escrow.host.Host;
import java.util.List;

/** One part's files in a node's data folder. It is used on the host's loop. */
public record PartFolder(Host host, String path) {
  /** While a file has this name, the others may be only some of the part's, and are never read. */
  private static final String DROPPED = "dropped";

  public boolean isEmpty() {
    return host.disk().list(path).isEmpty();
  }

  public boolean isHalfDeleted() {
    return host.disk().exists(path + DROPPED);
  }

  /** Nothing else may use the folder until this is done. */
  public void delete(Runnable done) {
    Disk disk = host.disk();
    List<String> files = disk.list(path);
    if (files.isEmpty()) {
      host.loop().execute(done);
      return;
    }
    if (!isHalfDeleted()) {
      disk.rename(files.getFirst(), path + DROPPED); // Unlike a new file, this needs no room.
    }
    Runnable deleteOthers =
        () -> files.stream().filter(file -> !file.equals(path + DROPPED)).forEach(disk::delete);
    Runnable finish =
        () -> {
          disk.delete(path + DROPPED);
          disk.syncNames(done);
        };
    disk.syncNames(() -> host.loop().offload(deleteOthers, () -> disk.syncNames(finish)));
  }
}
