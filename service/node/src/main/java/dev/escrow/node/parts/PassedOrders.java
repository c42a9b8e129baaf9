package dev.escrow.node.parts;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.api.Acknowledgement;
import dev.escrow.api.Code;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedMessages;
import dev.escrow.api.FeedReply;
import dev.escrow.api.FeedSums;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.AcknowledgeRequest;
import dev.escrow.api.v1.ListEventsRequest;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Loop;
import dev.escrow.ledger.model.ProtocolVersion;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The orders and reads for a part that this node does not run. Each becomes an errand, which a node
 * of the part's team {@linkplain #carryOut carries out}. Answers come on the given loop.
 */
public record PassedOrders(Errands errands, int part, Loop loop) implements PartOrders {
  private static final Reply.Problem UNANSWERED =
      new Reply.Problem(
          Code.UNAVAILABLE, "no node that keeps some of those accounts has answered this one");

  private enum Kind {
    FENCE,
    MOVE,
    RETIRE,
    LEAVE,
    CREDIT,
    RECONCILE,
    REOPEN,
    ACCEPT_VERSION,
    ACKNOWLEDGE,
    RELEASE_ARCHIVER,
    EVENTS,
    ACCOUNTS,
    SUMS,
    SURVEY,
    REHEARSE,
    STANDING;

    Encoder begin() {
      return new Encoder().tag(ordinal());
    }
  }

  /** On the part's loop. The answer may come on any thread. */
  static void carryOut(
      Decoder in, PartOrders node, BooleanSupplier isAwaited, Consumer<byte[]> answer) {
    Consumer<Reply> done = reply -> answer.accept(Answers.encode(reply));
    Consumer<FeedReply> page = reply -> answer.accept(Answers.encode(reply));
    try {
      switch (in.oneOf(Kind.values())) {
        case FENCE -> node.fence(in.text(), in.flag(), done);
        case MOVE -> node.moveTo(in.text(), done);
        case RETIRE -> node.retire(done);
        case LEAVE -> node.leave(done);
        case REHEARSE -> node.rehearse(SiteChange.decode(in), done);
        case STANDING -> node.standing(it -> answer.accept(Answers.encodeStanding(it)));
        case CREDIT -> node.credit(in.text(), in.word(), done);
        case RECONCILE -> node.reconcile(in.text(), in.text(), in.flag(), done);
        case REOPEN -> node.reopen(in.text(), done);
        case ACCEPT_VERSION -> node.acceptVersion((int) in.word(), done);
        case ACKNOWLEDGE ->
            node.acknowledge(
                FeedMessages.toAcknowledgement(AcknowledgeRequest.parseFrom(in.blob())), done);
        case RELEASE_ARCHIVER -> node.releaseArchiver(in.text(), done);
        case EVENTS ->
            node.events(
                FeedMessages.toQuery(ListEventsRequest.parseFrom(in.blob())), isAwaited, page);
        case ACCOUNTS -> node.accounts(in.word(), page);
        case SUMS -> node.sums(in.all(in::text), sums -> answer.accept(Answers.encode(sums)));
        case SURVEY ->
            node.survey(
                in.flag() ? in.text() : null, in.word(), it -> answer.accept(Answers.encode(it)));
      }
    } catch (InvalidProtocolBufferException _) {
      throw new MalformedException("an errand that cannot be read");
    }
  }

  @Override
  public void fence(String site, boolean asMinority, Consumer<Reply> done) {
    order(Kind.FENCE.begin().text(site).flag(asMinority), done);
  }

  @Override
  public void moveTo(String site, Consumer<Reply> done) {
    order(Kind.MOVE.begin().text(site), done);
  }

  @Override
  public void retire(Consumer<Reply> done) {
    order(Kind.RETIRE.begin(), done);
  }

  @Override
  public void leave(Consumer<Reply> done) {
    order(Kind.LEAVE.begin(), done);
  }

  /**
   * Under an earlier version a part that runs elsewhere cannot be asked, and passes for willing.
   */
  @Override
  public void rehearse(SiteChange change, Consumer<Reply> done) {
    int version = errands.versionOf(part);
    if (version >= ProtocolVersion.FOURTH) {
      order(change.encode(Kind.REHEARSE.begin()), done);
    } else {
      done.accept(version == 0 ? UNANSWERED : new Reply.Yes(0, "", false));
    }
  }

  @Override
  public void standing(Consumer<Optional<Standing>> done) {
    if (errands.versionOf(part) < ProtocolVersion.FOURTH) {
      done.accept(Optional.empty());
    } else {
      ask(Kind.STANDING.begin(), Answers::standing, Optional.empty(), done);
    }
  }

  @Override
  public void credit(String account, long totalUnits, Consumer<Reply> done) {
    order(Kind.CREDIT.begin().text(account).word(totalUnits), done);
  }

  @Override
  public void reconcile(String account, String id, boolean block, Consumer<Reply> done) {
    order(Kind.RECONCILE.begin().text(account).text(id).flag(block), done);
  }

  @Override
  public void reopen(String firstSteward, Consumer<Reply> done) {
    order(Kind.REOPEN.begin().text(firstSteward), done);
  }

  @Override
  public void acceptVersion(int version, Consumer<Reply> done) {
    order(Kind.ACCEPT_VERSION.begin().word(version), done);
  }

  @Override
  public void acknowledge(Acknowledgement word, Consumer<Reply> done) {
    order(Kind.ACKNOWLEDGE.begin().blob(FeedMessages.toMessage(word).toByteArray()), done);
  }

  @Override
  public void releaseArchiver(String archiver, Consumer<Reply> done) {
    order(Kind.RELEASE_ARCHIVER.begin().text(archiver), done);
  }

  @Override
  public void events(EventQuery query, BooleanSupplier isAwaited, Consumer<FeedReply> done) {
    String problem = query.problem();
    if (problem != null) {
      done.accept(new FeedReply.Failure(Code.INVALID, problem));
      return;
    }
    Encoder out = Kind.EVENTS.begin().blob(FeedMessages.toMessage(query).toByteArray());
    var unanswered = new FeedReply.Failure(UNANSWERED, 0);
    ask(out, SECONDS.toNanos(query.waitSeconds()), isAwaited, Answers::page, unanswered, done);
  }

  @Override
  public void accounts(long from, Consumer<FeedReply> done) {
    ask(
        Kind.ACCOUNTS.begin().word(from),
        Answers::page,
        new FeedReply.Failure(UNANSWERED, 0),
        done);
  }

  @Override
  public void sums(List<String> accounts, Consumer<Optional<FeedSums>> done) {
    Encoder out = Kind.SUMS.begin();
    ask(out.all(accounts, out::text), Answers::sums, Optional.empty(), done);
  }

  @Override
  public void survey(@Nullable String site, long from, Consumer<Surveyed> done) {
    Encoder out = Kind.SURVEY.begin().flag(site != null);
    ask((site == null ? out : out.text(site)).word(from), Answers::survey, Surveyed.BEHIND, done);
  }

  private void order(Encoder errand, Consumer<Reply> done) {
    ask(errand, Answers::reply, UNANSWERED, done);
  }

  private <T> void ask(Encoder errand, Function<Decoder, T> read, T unanswered, Consumer<T> done) {
    ask(errand, 0, () -> true, read, unanswered, done);
  }

  /** A page of the feed is too long to be read on a loop. */
  private <T> void ask(
      Encoder errand,
      long waitNanos,
      BooleanSupplier isAwaited,
      Function<Decoder, T> read,
      T unanswered,
      Consumer<T> done) {
    var outcome = new AtomicReference<>(unanswered);
    Consumer<byte[]> decode =
        bytes -> {
          try {
            outcome.set(read.apply(new Decoder(bytes)));
          } catch (MalformedException _) {
            // It counts as no answer.
          }
        };
    errands.send(
        part,
        errand.take(),
        waitNanos,
        isAwaited,
        answer ->
            loop.execute(
                () ->
                    loop.offloadReads(
                        () -> answer.ifPresent(decode), () -> done.accept(outcome.get()))));
  }
}
