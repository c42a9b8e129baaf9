package dev.escrow.node;

import static java.util.Objects.requireNonNull;

import dev.escrow.host.Loop;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Millis;
import dev.escrow.node.parts.Deputy;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.node.status.PartNews;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One life of one part's {@link Node} in this process. It is used on the host's loop, and crosses
 * to the part's own.
 */
final class RunningPart implements Deputy.Part {
  private static final long HAND_OVER_AGAIN_NANOS = Millis.toNanos(1_000);
  private static final long NEWS_LASTS_NANOS = Millis.toNanos(100);

  private final Loop loop;
  private final boolean sharesLoop;
  private volatile @Nullable Node node;

  // On the part's loop.
  private @Nullable Cluster newestFile;
  private @Nullable PartNews news;
  private long newsNanos;

  /**
   * @param sharesLoop whether the part's loop is the host's
   */
  RunningPart(Loop loop, boolean sharesLoop, Supplier<Node> maker) {
    this.loop = loop;
    this.sharesLoop = sharesLoop;
    cross(() -> node = maker.get());
  }

  /** For any thread. It is null until the part's loop has made it. */
  @Nullable Node node() {
    return node;
  }

  /** Has the node do this on its loop. */
  void run(Consumer<Node> task) {
    cross(() -> task.accept(requireNonNull(node)));
  }

  private void cross(Runnable task) {
    if (sharesLoop) {
      task.run();
    } else {
      loop.execute(task);
    }
  }

  void reconfigure(Cluster changed) {
    cross(
        () -> {
          boolean isWaiting = newestFile != null;
          newestFile = changed;
          if (!isWaiting) {
            takeUpNewestFile();
          }
        });
  }

  /** A leader's links are fixed for its term, so it hands over before it takes up a new site. */
  private void takeUpNewestFile() {
    Node running = requireNonNull(node);
    Cluster file = requireNonNull(newestFile);
    if (running.leads() && file.topology().size() > running.cluster().topology().size()) {
      running.handOver(
          () -> loop.schedule(running.leads() ? HAND_OVER_AGAIN_NANOS : 0, this::takeUpNewestFile));
    } else {
      newestFile = null;
      running.reconfigure(file);
    }
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public Intake intake(Caller caller) {
    return requireNonNull(node).intake(caller);
  }

  @Override
  public boolean serving() {
    return requireNonNull(node).serving();
  }

  @Override
  public @Nullable SiteMoment moment() {
    Node running = requireNonNull(node);
    return running.ledger().activeVersion() >= ProtocolVersion.FOURTH ? running.moment() : null;
  }

  @Override
  public PartOrders orders() {
    return requireNonNull(node).orders();
  }

  @Override
  public Optional<PartNews> news() {
    Node running = requireNonNull(node);
    if (!running.log().ready() && !running.stopped()) {
      return Optional.empty();
    }
    if (news == null || loop.nanos() - newsNanos >= NEWS_LASTS_NANOS) {
      news = running.news(running.status());
      newsNanos = loop.nanos();
    }
    return Optional.of(news);
  }
}
