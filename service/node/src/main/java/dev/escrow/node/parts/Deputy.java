package dev.escrow.node.parts;

import dev.escrow.api.Behind;
import dev.escrow.api.Reply;
import dev.escrow.api.ReplyBatches;
import dev.escrow.api.v1.ReplyBatch;
import dev.escrow.base.Decoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.node.parts.Passing.Calls;
import dev.escrow.node.parts.Passing.Dated;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.node.status.PartNews;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Takes the calls and errands that other nodes pass on, as if their callers had come here. */
public final class Deputy {
  /** A part that this process runs. For any thread. */
  public interface Part {
    Loop loop();

    Intake intake(Caller caller);

    /** On the part's loop, like those below. */
    boolean serving();

    /** Null until every node can read one. */
    @Nullable SiteMoment moment();

    PartOrders orders();

    /** Empty unless it is up to date. */
    Optional<PartNews> news();
  }

  private record BatchName(int passer, long firstTag) {}

  private final Host host;
  private final String siteName;

  private final IntFunction<@Nullable Part> running;
  private final long run;
  private final Map<BatchName, Batch> open = new HashMap<>();
  private final Map<Long, Consumer<Boolean>> questions = new HashMap<>();
  private final Set<BatchName> awaitedErrands = ConcurrentHashMap.newKeySet();
  private long lastQuestion;

  /** It runs on the host's loop. */
  public Deputy(Host host, String siteName, IntFunction<@Nullable Part> running) {
    this.host = host;
    this.siteName = siteName;

    this.running = running;
    run = host.loop().random().nextLong();
    lastQuestion = run >>> 2;
  }

  /** A part answers on its own loop, so a node on which that hangs is soon passed over. */
  public void hailedBy(NodeId passer, int number) {
    Part part = running.apply(number);
    if (part == null) {
      sendReading(passer, number, false, false);
      return;
    }
    part.loop()
        .execute(
            () -> {
              boolean serves = part.serving();
              host.loop().execute(() -> sendReading(passer, number, true, serves));
            });
  }

  private void sendReading(NodeId passer, int part, boolean takesCalls, boolean serves) {
    send(passer, part, new Passing.Reading(run, host.loop().nanos(), takesCalls, serves));
  }

  public void tellNews(NodeId asker, int number) {
    Part part = running.apply(number);
    if (part == null) {
      send(asker, number, new Passing.News(new byte[0]));
      return;
    }
    part.loop()
        .execute(
            () -> {
              var news = new Passing.News(part.news().map(PartNews::encode).orElse(new byte[0]));
              host.loop().execute(() -> send(asker, number, news));
            });
  }

  public void run(NodeId asker, int number, Passing.Errand errand) {
    var name = new BatchName(asker.number(), errand.tag());
    Consumer<byte[]> answer =
        bytes -> {
          awaitedErrands.remove(name);
          host.loop().execute(() -> send(asker, number, new Passing.Answer(errand.tag(), bytes)));
        };
    Part part = running.apply(number);
    if (part == null) {
      answer.accept(new byte[0]);
      return;
    }
    awaitedErrands.add(name);
    part.loop()
        .execute(
            () -> {
              try {
                PassedOrders.carryOut(
                    new Decoder(errand.bytes()),
                    part.orders(),
                    () -> awaitedErrands.contains(name),
                    answer);
              } catch (MalformedException _) {
                answer.accept(new byte[0]);
              }
            });
  }

  public void recall(NodeId asker, long tag) {
    awaitedErrands.remove(new BatchName(asker.number(), tag));
  }

  public void take(NodeId passer, int number, Calls calls) {
    Part part = running.apply(number);
    if (part == null || calls.run() != run || calls.calls().isEmpty()) {
      sendReading(passer, number, false, false);
      return;
    }
    var batch = new Batch(passer, number, part, calls);
    open.put(batch.name, batch);
    part.loop().execute(() -> submit(calls, part.intake(batch)));
  }

  private static void submit(Calls calls, Intake intake) {
    if (calls.modest()) {
      intake.markModest();
    }
    for (Dated dated : calls.calls()) {
      SiteMoment stamp = dated.stamp();
      if (stamp == null) {
        intake.addDated(dated.call(), dated.earliestNanos(), dated.deadlineNanos(), dated.tag());
      } else {
        intake.addAfter(
            stamp, dated.call(), dated.earliestNanos(), dated.deadlineNanos(), dated.tag());
      }
    }
    intake.submit();
  }

  public void confirm(Passing.Confirmation confirmation) {
    Consumer<Boolean> asker = questions.remove(confirmation.number());
    if (asker != null) {
      asker.accept(confirmation.waiting());
    }
  }

  public void noteGone(NodeId passer, long firstTag) {
    Batch batch = open.get(new BatchName(passer.number(), firstTag));
    if (batch != null) {
      batch.waiting = false;
    }
  }

  private void send(NodeId passer, int part, Passing message) {
    host.network().send(passer, Channel.CALLS, message.encode(part));
  }

  /** It stands for the caller, on the part's loop. */
  private final class Batch implements Caller {
    private final NodeId passer;
    private final int number;
    private final Part part;
    private final BatchName name;
    private final boolean answersQuestions;
    private final boolean hasStamps;
    private final ReplyBatches.Writer replies =
        new ReplyBatches.Writer(siteName, host.self().number());

    /** On the host's loop. */
    private final List<Long> asked = new ArrayList<>();

    private int unanswered;
    private volatile boolean waiting = true;

    Batch(NodeId passer, int number, Part part, Calls calls) {
      this.number = number;
      this.passer = passer;
      this.part = part;
      name = new BatchName(passer.number(), calls.calls().getFirst().tag());
      answersQuestions = calls.answersQuestions();
      hasStamps = calls.calls().stream().anyMatch(dated -> dated.stamp() != null);
      unanswered = calls.calls().size();
    }

    @Override
    public void reply(long tag, Reply reply) {
      unanswered--;
      replies.add(tag, reply);
    }

    @Override
    public void waitedOnWan(long tag) {
      replies.markWaitedOnWan(tag);
    }

    @Override
    public void flush() {
      if (replies.size() == 0) {
        return;
      }
      ReplyBatch taken = replies.take(-1, 0, 0, part.serving(), 0, Behind.NONE, 0);
      boolean last = unanswered == 0;
      if (hasStamps) {
        // The entry that gave these replies counts only once it has been applied in full.
        part.loop().execute(() -> sendOn(new Passing.Replies(taken, part.moment()), last));
      } else {
        sendOn(new Passing.Replies(taken, null), last);
      }
    }

    private void sendOn(Passing.Replies taken, boolean last) {
      host.loop()
          .execute(
              () -> {
                send(passer, number, taken);
                if (last) {
                  open.remove(name);
                  asked.forEach(questions::remove);
                }
              });
    }

    @Override
    public boolean isWaiting() {
      return waiting;
    }

    @Override
    public boolean answersQuestions() {
      return answersQuestions;
    }

    @Override
    public void confirmWaiting(long tag, Consumer<Boolean> reply) {
      if (!answersQuestions) {
        reply.accept(false);
        return;
      }
      host.loop()
          .execute(
              () -> {
                asked.add(++lastQuestion);
                questions.put(lastQuestion, yes -> part.loop().execute(() -> reply.accept(yes)));
                send(passer, number, new Passing.Question(tag, lastQuestion));
              });
    }
  }
}
