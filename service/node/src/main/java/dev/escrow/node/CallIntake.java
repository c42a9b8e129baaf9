package dev.escrow.node;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.IdsInPaths;
import dev.escrow.api.Priority;
import dev.escrow.api.Reply;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.node.front.ClientPace;
import dev.escrow.node.front.UnavailableDetail;
import dev.escrow.node.request.Attempt;
import dev.escrow.node.request.Attempts;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.node.request.Submission;
import dev.escrow.node.request.Translator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns callers' submissions into attempts, and the attempts' answers into replies. */
final class CallIntake {
  private final Node node;
  private final Loop loop;
  private final int site;
  private final Translator translator;
  private final Attempts attempts;
  private final CallRouter router;
  private final ClientPace pace;

  CallIntake(Node node, Host host, Translator translator, Attempts attempts, CallRouter router) {
    this.node = node;
    this.translator = translator;
    this.attempts = attempts;
    this.router = router;
    loop = host.loop();
    pace = new ClientPace(loop);
    site = host.self().site();
  }

  /** Only a front asks for a gap. Clients call the leader of a small site, at their own pace. */
  long batchGapNanos() {
    return node.leads() ? 0 : pace.gapNanos();
  }

  /** For any thread. */
  Intake open(Caller caller) {
    return new Batch(caller);
  }

  void submit(Submission submission, long deadlineNanos, Caller caller, long tag) {
    var offer = new Offer(submission, loop.nanos(), false, deadlineNanos, tag);
    submit(offer, new Replying(caller, this), loop.nanos(), loop.wallMillis());
  }

  private void submit(Offer offer, Replying origin, long nowNanos, long wallMillis) {
    switch (offer.submission) {
      case Submission.Invalid(String problem) -> {
        origin.caller.reply(offer.tag, new Reply.Problem(Code.INVALID, problem));
        origin.flush();
      }
      case Submission.ForUnknownSite(String name) -> {
        Consumer<Boolean> reply =
            current -> {
              origin.caller.reply(
                  offer.tag, translator.replyForUnknownSite(name, current, node.ledger()));
              origin.flush();
            };
        if (node.isLed()) {
          // A node that wakes from a pause takes itself for led, though it may have missed a join.
          node.orders().catchUp(reply);
        } else {
          reply.accept(false);
        }
      }
      case Submission.Replay(Submission.Valid lookup, long units) ->
          submit(
              new Offer(
                  lookup,
                  offer.earliestNanos,
                  offer.dated,
                  offer.stamp,
                  offer.deadlineNanos,
                  offer.tag),
              new Replying(origin.caller, this, found -> replay(found, units), origin.modest),
              nowNanos,
              wallMillis);
      case Submission.Valid(Request asked, boolean awaitsDecision, boolean retry) -> {
        Request request = asked.inVersion(node.ledger().activeVersion());
        if (request == null) {
          origin.caller.reply(
              offer.tag,
              new Reply.Problem(
                  Code.UNAVAILABLE,
                  "this call is served once the upgrade is finalized, and this node has caught up"));
          origin.flush();
          return;
        }
        var attempt =
            new Attempt(
                attempts.nextNumber() | (awaitsDecision ? Attempt.REPEATABLE : 0),
                request,
                nowNanos,
                offer.deadlineNanos,
                Attempt.Source.CALLER,
                origin,
                offer.tag);
        attempt.awaitedNanos = offer.stamp == null ? offer.earliestNanos : nowNanos;
        attempt.stamp = offer.stamp;
        attempt.datedByCaller = offer.dated;
        attempt.revivable = origin.caller.answersQuestions();
        attempt.awaitsDecision = awaitsDecision;
        attempt.modest = origin.modest && node.ledger().activeVersion() >= ProtocolVersion.SECOND;
        RequestId id = request.id();
        if (retry) {
          attempt.priority = Priority.OVERDUE;
        } else if (id != null && id.minted() && !attempt.isRead()) {
          attempt.priority = Priority.ofMinted(id.mintedMillis(), wallMillis);
        }
        router.admit(attempt);
      }
    }
  }

  private Reply reply(Attempt attempt, Answer answer) {
    if (answer != Answer.No.UNDECIDED
        && translator.canName(answer, node.ledger().topology().roster())) {
      return translator.reply(answer, site, node.ledger().topology().roster());
    }
    var detail = new UnavailableDetail(translator, node.ledger(), site, node.view(), node.isLed());
    return new Reply.Problem(Code.UNAVAILABLE, detail.of(attempt));
  }

  private static Reply replay(Reply found, long units) {
    return switch (found) {
      case Reply.Yes yes when yes.units() != units ->
          new Reply.Problem(Code.ID_REUSED, "this ID was used with other units");
      case Reply.Problem problem when problem.code() == Code.NOT_FOUND ->
          new Reply.Problem(Code.INVALID, IdsInPaths.ADVICE);
      default -> found;
    };
  }

  private record Offer(
      Submission submission,
      long earliestNanos,
      boolean dated,
      @Nullable SiteMoment stamp,
      long deadlineNanos,
      long tag) {
    Offer(Submission submission, long earliestNanos, boolean dated, long deadlineNanos, long tag) {
      this(submission, earliestNanos, dated, null, deadlineNanos, tag);
    }
  }

  private final class Batch implements Intake {
    private Replying origin;
    private final List<Offer> offers = new ArrayList<>();

    Batch(Caller caller) {
      origin = new Replying(caller, CallIntake.this);
    }

    @Override
    public void add(Call call, long earliestNanos, long deadlineNanos, long tag) {
      offers.add(new Offer(translator.prepare(call), earliestNanos, false, deadlineNanos, tag));
    }

    @Override
    public void addDated(Call call, long earliestNanos, long deadlineNanos, long tag) {
      offers.add(new Offer(translator.prepare(call), earliestNanos, true, deadlineNanos, tag));
    }

    @Override
    public void addAfter(
        SiteMoment stamp, Call call, long earliestNanos, long deadlineNanos, long tag) {
      offers.add(
          new Offer(translator.prepare(call), earliestNanos, false, stamp, deadlineNanos, tag));
    }

    @Override
    public void markModest() {
      origin = new Replying(origin.caller, CallIntake.this, origin.wording, /* modest= */ true);
    }

    @Override
    public void submit() {
      long now = loop.nanos();
      long wallMillis = loop.wallMillis();
      pace.noteBatch(now);
      for (Offer offer : offers) {
        CallIntake.this.submit(offer, origin, now, wallMillis);
      }
    }
  }

  private record Replying(
      Caller caller, CallIntake intake, UnaryOperator<Reply> wording, boolean modest)
      implements Attempt.Origin {
    Replying(Caller caller, CallIntake intake) {
      this(caller, intake, UnaryOperator.identity(), /* modest= */ false);
    }

    @Override
    public void answer(Attempt attempt, Answer answer) {
      if (attempt.needsAnotherSite() && intake.node.ledger().topology().size() > 1) {
        caller.waitedOnWan(attempt.tag);
      }
      caller.reply(attempt.tag, wording.apply(intake.reply(attempt, answer)));
    }

    @Override
    public boolean isWaiting() {
      return caller.isWaiting();
    }

    @Override
    public void confirmWaiting(Attempt attempt, Consumer<Boolean> reply) {
      caller.confirmWaiting(attempt.tag, reply);
    }

    @Override
    public void flush() {
      caller.flush();
    }
  }
}
