package dev.escrow.server.config;

import dev.escrow.host.NodeId;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows an operator's edits of a running node's cluster file. */
public final class Editions {
  private static final Logger LOG = LoggerFactory.getLogger(Editions.class);

  private final Path path;
  private final NodeId self;
  private ClusterFile current;
  private long seenModifiedMillis;
  private String lastComplaint = "";

  public Editions(Path path, ClusterFile current, NodeId self) {
    this.path = path;
    this.current = current;
    this.self = self;
  }

  /**
   * The file, if it has been written since it was last taken up and can be used. One that cannot is
   * tried again at each call, since a new owner or mode mends a file without changing its time.
   */
  public Optional<ClusterFile> next() {
    long modifiedMillis = path.toFile().lastModified();
    if (modifiedMillis == seenModifiedMillis) {
      return Optional.empty();
    }
    try {
      ClusterFile edited = ClusterFile.read(path);
      current.checkSuccessor(edited, self);
      current = edited;
      seenModifiedMillis = modifiedMillis;
      lastComplaint = "";
      return Optional.of(edited);
    } catch (SetupException e) {
      String complaint = String.valueOf(e.getMessage());
      if (!complaint.equals(lastComplaint)) {
        lastComplaint = complaint;
        LOG.error("Mend {}; the last good one stays in use. {}", path, complaint);
      }
      return Optional.empty();
    }
  }
}
