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

  public Editions(Path path, ClusterFile current, NodeId self) {
    this.path = path;
    this.current = current;
    this.self = self;
  }

  /** The file, if it has been written since the last call and can be used. */
  public Optional<ClusterFile> next() {
    long modifiedMillis = path.toFile().lastModified();
    if (modifiedMillis == seenModifiedMillis) {
      return Optional.empty();
    }
    seenModifiedMillis = modifiedMillis;
    try {
      ClusterFile edited = ClusterFile.read(path);
      current.checkSuccessor(edited, self);
      current = edited;
      return Optional.of(edited);
    } catch (SetupException e) {
      LOG.error("Mend {}; the last good one stays in use. {}", path, e.getMessage());
      return Optional.empty();
    }
  }
}
