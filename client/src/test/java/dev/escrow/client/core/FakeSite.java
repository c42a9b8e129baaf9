package dev.escrow.client.core;

import dev.escrow.api.Behind;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.NodeHint;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.Confirmation;
import dev.escrow.api.v1.Question;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Scripted nodes in virtual time, each 1 ms from the client and with a clock of its own. */
final class FakeSite implements Connector, Timers {
  static final long MS = 1_000_000;
  static final Reply YES = new Reply.Yes(1, "iad", false);

  private static final long SHED_NANOS = 150 * MS;

  private record Event(long atNanos, long order, Runnable task) {}

  /** A call that reached a node before its deadline. Both times are on the client's clock. */
  record Admitted(int node, Call call, long atNanos, long deadlineNanos) {}

  final List<FakeNode> nodes;
  final List<Admitted> admitted = new ArrayList<>();
  final List<Confirmation> confirmations = new ArrayList<>();
  final List<Integer> batchSizes = new ArrayList<>();
  Function<Call, Reply> decide = call -> YES;
  long decisionMillis;

  /** The fronts that every node names, a bit each. */
  long fronts;

  /** Each call that a node reads takes this much of its one core, whatever the answer. */
  long callNanos;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atNanos).thenComparingLong(Event::order));
  private long nowNanos;
  private long order;

  FakeSite(int nodeCount) {
    nodes = IntStream.range(0, nodeCount).mapToObj(FakeNode::new).toList();
  }

  FakeNode node(int index) {
    return nodes.get(index);
  }

  void elect(int number) {
    nodes.stream().filter(node -> !node.paused).forEach(node -> node.leader = number);
  }

  void runMillis(long millis) {
    long endNanos = nowNanos + millis * MS;
    while (!events.isEmpty() && events.element().atNanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = Math.max(nowNanos, event.atNanos());
      event.task().run();
    }
    nowNanos = Math.max(nowNanos, endNanos);
  }

  /** The running task takes so long, and all others wait for it. */
  void spend(long nanos) {
    nowNanos += nanos;
  }

  int timers() {
    return events.size();
  }

  long openStreams() {
    return nodes.stream().mapToLong(node -> node.streams.size()).sum();
  }

  @Override
  public long nanos() {
    return nowNanos;
  }

  @Override
  public long wallMillis() {
    return nowNanos / MS;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, order++, task));
  }

  @Override
  public Connection connect(int index, Listener listener) {
    FakeNode node = node(index);
    node.receive(() -> node.accept(listener));
    return new Connection() {
      @Override
      public void confirm(Confirmation confirmation) {
        confirmations.add(confirmation);
      }

      @Override
      public void send(long sentNodeNanos, List<TimedCall> calls) {
        node.probes += calls.isEmpty() ? 1 : 0;
        if (!calls.isEmpty()) {
          batchSizes.add(calls.size());
          node.lastTag = calls.get(calls.size() - 1).tag();
        }
        node.receive(() -> node.serve(listener, sentNodeNanos, calls));
      }

      @Override
      public boolean congested() {
        return node.congested;
      }

      @Override
      public void close() {
        node.receive(() -> node.streams.remove(listener));
      }
    };
  }

  final class FakeNode {
    String site = "iad";
    int number;
    int leader;
    long batchGapNanos;
    boolean ready = true;
    boolean congested;
    boolean reachesLeader = true;
    Reply.@Nullable Problem turnsAway;

    long lastTag;
    int probes;

    private final int index;
    private long clockOffsetNanos;
    private final List<Listener> streams = new ArrayList<>();
    private final List<Runnable> unread = new ArrayList<>();
    private boolean paused;
    private long busyUntilNanos;

    FakeNode(int index) {
      this.index = index;
      this.number = index;
      this.clockOffsetNanos = Long.MAX_VALUE - 700 * MS * index;
    }

    void kill() {
      turnAway(new Reply.Problem(Code.UNAVAILABLE, "connection refused"));
    }

    void turnAway(Reply.Problem why) {
      turnsAway = why;
      streams.forEach(stream -> schedule(MS, () -> stream.closed(why)));
      streams.clear();
    }

    void restart() {
      turnsAway = null;
    }

    void askAboutLastCall() {
      streams.forEach(stream -> stream.question(Question.newBuilder().setTag(lastTag).build()));
    }

    void loseTime(long nanos) {
      clockOffsetNanos -= nanos;
    }

    void pause() {
      paused = true;
    }

    void resume() {
      paused = false;
      unread.forEach(Runnable::run);
      unread.clear();
    }

    private void receive(Runnable message) {
      schedule(
          MS,
          () -> {
            if (paused) {
              unread.add(message);
            } else {
              message.run();
            }
          });
    }

    private void accept(Listener stream) {
      Reply.Problem why = turnsAway;
      if (why == null) {
        streams.add(stream);
        serve(stream, 0, List.of());
      } else {
        schedule(MS, () -> stream.closed(why));
      }
    }

    private void serve(Listener stream, long sentNodeNanos, List<TimedCall> calls) {
      if (!streams.contains(stream)) {
        return;
      }
      long behindNanos = Math.max(0, busyUntilNanos - nowNanos);
      long busyNanos = behindNanos + calls.size() * callNanos;
      busyUntilNanos = nowNanos + busyNanos;
      long clockNanos = nowNanos + busyNanos + clockOffsetNanos;
      Behind behind = Behind.NONE.plus(behindNanos);
      var hint =
          new NodeHint(site, number, leader, fronts, batchGapNanos, ready, clockNanos, behind, 0);
      schedule(busyNanos + MS, () -> stream.hint(hint));
      for (TimedCall timed : calls) {
        long deadlineNanos = sentNodeNanos + timed.timeoutNanos() - clockOffsetNanos;
        Reply reply =
            behindNanos > SHED_NANOS
                ? new Reply.Problem(Code.OVERLOADED, "behind")
                : answer(timed.call(), deadlineNanos);
        schedule(busyNanos + (1 + decisionMillis) * MS, () -> stream.reply(timed.tag(), reply));
      }
    }

    private Reply answer(Call call, long deadlineNanos) {
      if (!ready || !reachesLeader || leader < 0 || nowNanos > deadlineNanos) {
        return new Reply.Problem(Code.UNAVAILABLE, "not now");
      }
      admitted.add(new Admitted(index, call, nowNanos, deadlineNanos));
      return decide.apply(call);
    }
  }
}
