package dev.escrow.log;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.escrow.exporter.Fields;
import dev.escrow.host.Host;
import dev.escrow.server.config.SetupException;
import dev.escrow.server.migrate.OfflineLoop;
import java.util.concurrent.CompletableFuture;

/** Brings a stopped node's ledger to the very end of its log. */
public final class LogExporter {
  /** It has the fields of the new release's LogHead. */
  private record Head(
      Ballot hardState,
      Runs runs,
      Position last,
      Membership membership,
      Lineage lineage,
      Lineage committed) {}

  private LogExporter() {}

  /** Returns the log's head in JSON. */
  public static String replay(RaftLog log, Host host, OfflineLoop loop) throws Exception {
    StateMachine machine = Fields.get(log, "machine");
    Members founders = Fields.get(log, "founders");
    var replica =
        new Replica(
            founders,
            entry -> {
              if (entry.content() instanceof Content.Data data) {
                machine.apply(data.bytes());
              }
            });
    RaftLog.Settings settings = RaftLog.Settings.DEFAULT;
    var segments = new Segments(host.disk(), settings.segmentBytes());
    var checkpoints = new Checkpoints(host, machine, replica, segments, settings, () -> {});
    var damaged = new CompletableFuture<Boolean>();
    new Replay(host, replica, segments, checkpoints.restore(founders), damaged::complete).start();
    loop.runWhile(() -> !damaged.isDone());
    if (damaged.join()) {
      throw new SetupException(
          "it is damaged; run the old release until the node has mended itself, or leave it out of the manifest with --without");
    }
    Lineage committed = replica.lineage();
    replica.commitThrough(replica.lastIndex());
    return new ObjectMapper()
        .writeValueAsString(
            new Head(
                replica.ballot(),
                replica.runs(),
                replica.last(),
                replica.committedMembership(),
                replica.lineage(),
                committed));
  }
}
