package dev.escrow.simulator;

import dev.escrow.api.Call;
import dev.escrow.api.MintedId;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.client.core.AttemptListener;
import dev.escrow.client.core.Connector;
import dev.escrow.client.core.Dispatcher;
import dev.escrow.client.core.Timers;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.load.Service;
import dev.escrow.workload.model.Client;
import dev.escrow.workload.model.Workload;
import dev.escrow.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shipped client library, one or more times in each site. */
final class Clients implements Service {
  interface Listener {
    /** There is no reply if the attempt timed out or its connection broke. */
    void ended(Attempt attempt, long sentNanos, @Nullable Reply reply);
  }

  private final World world;
  private final Client client;
  private final DeadlinesKept deadlines;
  private final AgingIds agingIds;
  private final Listener listener;

  /** By site, client and part. */
  private final List<List<List<Dispatcher>>> dispatchers = new ArrayList<>();

  private final Map<Integer, Integer> redirects = new HashMap<>();
  private final Set<NodeRef> forgotten = new HashSet<>();
  private @Nullable Set<Call> payments;

  Clients(
      World world,
      Workload workload,
      Testbed testbed,
      SimulatedCluster cluster,
      DeadlinesKept deadlines,
      AgingIds agingIds,
      Listener listener) {
    this.agingIds = agingIds;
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
          public long wallMillis() {
            return world.wallMillis();
          }

          @Override
          public void schedule(long delayNanos, Runnable task) {
            world.schedule(delayNanos, task);
          }
        };
    for (int site = 0; site < workload.sites(); site++) {
      List<SimulatedNode> nodes = cluster.site(site);
      long oneWayNanos = workload.wan().oneWayNanos(site, site);
      IntFunction<Connector> connector =
          part ->
              (node, stream) -> new ClientStream(world, nodes.get(node), part, stream, oneWayNanos);
      String name = workload.wan().sites().get(site);
      IntFunction<Dispatcher> dispatcher =
          part -> {
            var made =
                new Dispatcher(
                    name, nodes.size(), connector.apply(part), timers, world.splitRandom());
            if (testbed.parts() > 1) {
              made.noteDivided();
            }
            return made;
          };
      dispatchers.add(
          Stream.generate(() -> IntStream.range(0, testbed.parts()).mapToObj(dispatcher).toList())
              .limit(testbed.clients())
              .toList());
    }
  }

  @Override
  public void send(Attempt attempt) {
    long sentNanos = world.nanos();
    long timeoutNanos = client.timeoutNanos(attempt.call());
    if (!agingIds.admit(attempt.call(), sentNanos + timeoutNanos)) {
      world.schedule(timeoutNanos, () -> listener.ended(attempt, sentNanos, null));
      return;
    }
    boolean direct = !isRedirected(attempt.site());
    boolean pinned =
        attempt.node() != Attempt.ANY_NODE
            && !forgotten.contains(new NodeRef(attempt.site(), attempt.node()));
    send(
        redirects.getOrDefault(attempt.site(), attempt.site()),
        direct && pinned ? attempt.node() : Dispatcher.ANY_NODE,
        attempt.call(),
        new AttemptListener() {
          @Override
          public void answered(int node, Reply reply) {
            if (direct) attempt.sentTo(node);
            listener.ended(attempt, sentNanos, reply);
          }

          @Override
          public void unanswered(int node, Silence why) {
            if (direct) attempt.sentTo(node);
            listener.ended(attempt, sentNanos, null);
          }
        });
  }

  /** Makes one attempt that is no part of the workload, and passes on the reply if one comes. */
  void call(int site, Call call, Consumer<Reply> done) {
    send(
        site,
        Dispatcher.ANY_NODE,
        call,
        new AttemptListener() {
          @Override
          public void answered(int node, Reply reply) {
            done.accept(reply);
          }

          @Override
          public void unanswered(int node, Silence why) {}
        });
  }

  private void send(int site, int node, Call call, AttemptListener ended) {
    long deadlineNanos = world.nanos() + client.timeoutNanos(call);
    deadlines.sent(call, deadlineNanos);
    if (payments != null
        && call.kind() == Call.Kind.PURCHASE
        && MintedId.parse(call.id()) == null) {
      payments.add(call);
    }
    // A retry comes from the client that made the first attempt, as a real one would.
    List<List<Dispatcher>> clients = dispatchers.get(site);
    int client = clients.size() == 1 ? 0 : Math.floorMod(call.id().hashCode(), clients.size());
    List<Dispatcher> parts = clients.get(client);
    parts.get(Parts.of(call.account(), parts.size())).attempt(call, node, deadlineNanos, ended);
  }

  /** Sends the workload's attempts for one site to another from now on. */
  void redirect(int site, int to) {
    redirects.put(site, to);
  }

  /** From now on the library picks a node for the attempts that are meant for this one. */
  void forget(NodeRef node) {
    forgotten.add(node);
  }

  void endRedirects() {
    redirects.clear();
  }

  boolean isRedirected(int site) {
    return !redirects.isEmpty() && redirects.containsKey(site);
  }

  /** Keeps the {@link #payments} from now on. A long run has too many to keep. */
  void recordPayments() {
    payments = new LinkedHashSet<>();
  }

  /** Every purchase that has been sent under an own ID, as a payment system would list them. */
  List<Call> payments() {
    return List.copyOf(Objects.requireNonNull(payments));
  }
}
