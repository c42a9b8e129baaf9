package dev.escrow.server.config;

import dev.escrow.host.NodeId;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows an operator's edits of a running node's cluster file. */
public final class Editions {
  private static final Logger LOG = LoggerFactory.getLogger(Editions.class);

  /** Twice the error that the contract allows a clock. */
  private static final long SAFE_RETENTION_SECONDS = 2 * 60 * 60;

  private final Path path;
  private final NodeId self;
  private final Consumer<ClusterFile> check;
  private ClusterFile current;
  private byte[] seenContent = {};
  private String lastComplaint = "";

  /**
   * @param check throws a {@link SetupException} at a file that the node cannot use yet
   */
  public Editions(Path path, ClusterFile current, NodeId self, Consumer<ClusterFile> check) {
    this.check = check;
    this.path = path;
    this.current = current;
    this.self = self;
  }

  /**
   * The file, if it has changed since it was last taken up and can be used. Its time would not
   * tell, since some tools deploy every file with the same.
   */
  public Optional<ClusterFile> next() {
    try {
      byte[] content = JsonFiles.bytesOf(path);
      if (seenContent.length > 0 && Arrays.equals(content, seenContent)) {
        lastComplaint = "";
        return Optional.empty();
      }
      ClusterFile edited = JsonFiles.parse(content, ClusterFile.class, path);
      current.checkSuccessor(edited, self);
      check.accept(edited);
      warnOfRisks(edited);
      current = edited;
      seenContent = content;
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

  /** Present while the file cannot be used. */
  public Optional<String> alarm() {
    return Optional.of(lastComplaint)
        .filter(complaint -> !complaint.isEmpty())
        .map(complaint -> "this node keeps to its last good cluster file; mend it: " + complaint);
  }

  /** Logs what is allowed in a file, but is seldom meant. */
  public static void warnOfRisks(ClusterFile file) {
    long seconds = file.topology().retentionSeconds();
    if (seconds < SAFE_RETENTION_SECONDS) {
      LOG.warn(
          "retention_s is only {} seconds. A later retry of an own ID can be charged again, and a slow clock makes minted IDs expire",
          seconds);
    }
  }
}
