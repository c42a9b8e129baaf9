package dev.escrow.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.api.Call;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.client.core.AttemptListener;
import dev.escrow.client.core.Connector;
import dev.escrow.client.core.Dispatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A Java client at each site of a story, whose callers retry as the workloads do. */
final class RetryingCallers {
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(1_000);
  private static final long PROMISED_NANOS = MILLISECONDS.toNanos(500);
  private static final long FIRST_BACKOFF_NANOS = MILLISECONDS.toNanos(100);
  private static final long LONGEST_BACKOFF_NANOS = MILLISECONDS.toNanos(4_000);

  /** What has become of some calls. */
  static final class Tally {
    int calls;
    int inTime;

    double shareInTime() {
      return (double) inTime / calls;
    }
  }

  private final Story story;
  private final SplittableRandom random = new SplittableRandom(1);

  /** By site, and then by part. */
  private final List<List<Dispatcher>> dispatchers = new ArrayList<>();

  RetryingCallers(Story story, List<String> sites) {
    this.story = story;
    for (int site = 0; site < sites.size(); site++) {
      dispatchers.add(new ArrayList<>());
      for (int part = 0; part < story.file.parts(); part++) {
        dispatchers.getLast().add(connect(sites.get(site), story.cluster.site(site), part));
      }
    }
  }

  private Dispatcher connect(String site, List<SimulatedNode> nodes, int part) {
    Connector connector =
        (node, stream) -> new ClientStream(story.world, nodes.get(node), part, stream, 500_000);
    var made = new Dispatcher(site, nodes.size(), connector, story.timers(), random.split());
    if (story.file.parts() > 1) {
      made.noteDivided();
    }
    return made;
  }

  /** Makes attempts until the call is decided. */
  void call(int site, Call call, Tally tally) {
    List<Dispatcher> byPart = dispatchers.get(site);
    tally.calls++;
    new Job(byPart.get(Parts.of(call.account(), byPart.size())), call, tally).attempt();
  }

  private final class Job implements AttemptListener {
    private final Dispatcher dispatcher;
    private final Call call;
    private final Tally tally;
    private final long dueNanos = story.world.nanos();
    private long backoffNanos = FIRST_BACKOFF_NANOS;

    Job(Dispatcher dispatcher, Call call, Tally tally) {
      this.dispatcher = dispatcher;
      this.call = call;
      this.tally = tally;
    }

    void attempt() {
      dispatcher.attempt(call, Dispatcher.ANY_NODE, story.world.nanos() + TIMEOUT_NANOS, this);
    }

    @Override
    public void answered(int node, Reply reply) {
      if (reply instanceof Reply.Problem problem && problem.code().unresolved()) {
        retry();
      } else {
        tally.inTime += story.world.nanos() - dueNanos <= PROMISED_NANOS ? 1 : 0;
      }
    }

    @Override
    public void unanswered(int node, Silence why) {
      retry();
    }

    private void retry() {
      story.world.schedule(random.nextLong(backoffNanos / 2, backoffNanos), this::attempt);
      backoffNanos = Math.min(2 * backoffNanos, LONGEST_BACKOFF_NANOS);
    }
  }
}
