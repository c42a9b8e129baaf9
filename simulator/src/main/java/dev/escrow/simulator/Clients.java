package dev.escrow.simulator;

import dev.escrow.api.Reply;
import dev.escrow.client.core.AttemptListener;
import dev.escrow.client.core.Connector;
import dev.escrow.client.core.Dispatcher;
import dev.escrow.client.core.Timers;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.load.Service;
import dev.escrow.workload.model.Client;
import dev.escrow.workload.model.Workload;
import dev.escrow.world.World;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shipped client library, once in each site. */
final class Clients implements Service {
  interface Listener {
    /** There is no reply if the attempt timed out or its connection broke. */
    void ended(Attempt attempt, long sentNanos, @Nullable Reply reply);
  }

  private final World world;
  private final Client client;
  private final DeadlinesKept deadlines;
  private final Listener listener;
  private final List<Dispatcher> dispatchers = new ArrayList<>();

  Clients(
      World world,
      Workload workload,
      SimulatedCluster cluster,
      DeadlinesKept deadlines,
      Listener listener) {
    this.deadlines = deadlines;
    this.world = world;
    this.client = workload.client();
    this.listener = listener;
    Timers timers =
        new Timers() {
          @Override
          public long nanos() {
            return world.nanos();
          }

          @Override
          public void schedule(long delayNanos, Runnable task) {
            world.schedule(delayNanos, task);
          }
        };
    for (int site = 0; site < workload.sites(); site++) {
      List<SimulatedNode> nodes = cluster.site(site);
      long oneWayNanos = workload.wan().oneWayNanos(site, site);
      Connector connector =
          (node, stream) -> new ClientStream(world, nodes.get(node), stream, oneWayNanos);
      String name = workload.wan().sites().get(site);
      dispatchers.add(new Dispatcher(name, nodes.size(), connector, timers, world.splitRandom()));
    }
  }

  @Override
  public void send(Attempt attempt) {
    long sentNanos = world.nanos();
    long deadlineNanos = sentNanos + client.timeoutNanos(attempt.call());
    deadlines.sent(attempt.call(), deadlineNanos);
    dispatchers
        .get(attempt.site())
        .attempt(
            attempt.call(),
            attempt.node() == Attempt.ANY_NODE ? Dispatcher.ANY_NODE : attempt.node(),
            deadlineNanos,
            new AttemptListener() {
              @Override
              public void answered(int node, Reply reply) {
                attempt.sentTo(node);
                listener.ended(attempt, sentNanos, reply);
              }

              @Override
              public void unanswered(int node, Silence why) {
                attempt.sentTo(node);
                listener.ended(attempt, sentNanos, null);
              }
            });
  }
}
