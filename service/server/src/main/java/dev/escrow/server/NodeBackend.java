package dev.escrow.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.api.Behind;
import dev.escrow.node.AdminApi;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.server.ingress.Backend;
import java.time.Instant;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The real node. The doors' tests put one in its place whose replies they can hold back. */
public record NodeBackend(Node node) implements Backend {
  @Override
  public void start(Runnable onNewLeader) {
    node.onNewLeader(onNewLeader);
    node.start();
  }

  @Override
  public void onVersion(IntConsumer listener) {
    node.onVersion(listener);
  }

  @Override
  public Intake intake(Caller caller) {
    return node.intake(caller);
  }

  @Override
  public SiteMoment moment() {
    return node.moment();
  }

  @Override
  public AdminApi orders() {
    return node.orders();
  }

  @Override
  public void reconfigure(Cluster cluster) {
    node.reconfigure(cluster);
  }

  @Override
  public void restrict(ReplicatedLog.Restriction restriction) {
    node.restrict(restriction);
  }

  @Override
  public int highestMember() {
    return node.highestMember();
  }

  @Override
  public NodeStatus status() {
    return node.status();
  }

  @Override
  public @Nullable Instant newestEntry() {
    long millis = node.newestEntryMillis();
    return millis == 0 ? null : Instant.ofEpochSecond(MILLISECONDS.toSeconds(millis));
  }

  @Override
  public long lookupHorizonSeconds() {
    return node.ledger().lookupHorizonSeconds();
  }

  @Override
  public boolean leads() {
    return node.leads();
  }

  @Override
  public Behind behind() {
    return node.behind();
  }

  @Override
  public void handOver(Runnable done) {
    node.handOver(done);
  }
}
