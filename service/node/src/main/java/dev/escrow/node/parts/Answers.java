package dev.escrow.node.parts;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.escrow.api.Code;
import dev.escrow.api.FeedMessages;
import dev.escrow.api.FeedReply;
import dev.escrow.api.FeedSums;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.ListAccountsResponse;
import dev.escrow.api.v1.ListEventsResponse;
import dev.escrow.api.v1.SumAccountsResponse;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Loss;
import dev.escrow.node.parts.PartOrders.Survey;
import dev.escrow.node.parts.PartOrders.Surveyed;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How the answers to {@link PassedOrders} travel. */
final class Answers {
  private Answers() {}

  /** An order gets only a yes or a problem. */
  static byte[] encode(Reply reply) {
    Encoder out = new Encoder().flag(reply instanceof Reply.Yes);
    return reply instanceof Reply.Yes yes
        ? out.word(yes.units()).text(yes.site()).flag(yes.replayed()).take()
        : write((Reply.Problem) reply, out).take();
  }

  static Reply reply(Decoder in) {
    return in.flag() ? new Reply.Yes(in.word(), in.text(), in.flag()) : problem(in);
  }

  private static Encoder write(Reply.Problem problem, Encoder out) {
    return out.text(problem.code().name()).text(problem.detail());
  }

  private static Reply.Problem problem(Decoder in) {
    try {
      return new Reply.Problem(Code.valueOf(in.text()), in.text());
    } catch (IllegalArgumentException _) {
      throw new MalformedException("an unknown code");
    }
  }

  static byte[] encode(FeedReply reply) {
    Encoder out = new Encoder();
    switch (reply) {
      case FeedReply.Events it -> out.tag(0).blob(FeedMessages.toMessage(it).toByteArray());
      case FeedReply.Accounts it -> out.tag(1).blob(FeedMessages.toMessage(it).toByteArray());
      case FeedReply.Failure it -> write(it.problem(), out.tag(2)).word(it.oldest());
    }
    return out.take();
  }

  static FeedReply page(Decoder in) {
    return switch (in.tag()) {
      case 0 -> FeedMessages.toReply(parse(ListEventsResponse.parser(), in));
      case 1 -> FeedMessages.toReply(parse(ListAccountsResponse.parser(), in));
      case 2 -> new FeedReply.Failure(problem(in), in.word());
      default -> throw new MalformedException("an unknown kind of page");
    };
  }

  static byte[] encode(Optional<FeedSums> sums) {
    Encoder out = new Encoder().flag(sums.isPresent());
    sums.ifPresent(it -> out.blob(FeedMessages.toMessage(it).toByteArray()));
    return out.take();
  }

  static Optional<FeedSums> sums(Decoder in) {
    return in.flag()
        ? Optional.of(FeedMessages.toSums(parse(SumAccountsResponse.parser(), in)))
        : Optional.empty();
  }

  static byte[] encodeStanding(Optional<Standing> standing) {
    Encoder out = new Encoder().flag(standing.isPresent());
    standing.ifPresent(it -> it.encode(out));
    return out.take();
  }

  static Optional<Standing> standing(Decoder in) {
    return in.flag() ? Optional.of(Standing.decode(in)) : Optional.empty();
  }

  static byte[] encode(Surveyed surveyed) {
    Survey survey = surveyed.survey();
    Encoder out = new Encoder().flag(surveyed.isCurrent()).flag(survey != null);
    if (survey != null) {
      Loss.Page page = survey.page();
      out.all(page.losses(), it -> out.text(it.account()).word(it.units()).word(it.credited()));
      out.all(
          page.parts(),
          it ->
              write(it.name(), out.word(it.account().high()).word(it.account().low()))
                  .word(it.units()));
      write(survey.heir(), out.word(page.next()));
      List.of(survey.lostBooks(), survey.suspended(), survey.fenced())
          .forEach(sites -> out.all(sites, out::text));
      out.flag(survey.counting());
    }
    return out.take();
  }

  static Surveyed survey(Decoder in) {
    boolean isCurrent = in.flag();
    if (!in.flag()) {
      return new Surveyed(isCurrent, null);
    }
    var page =
        new Loss.Page(
            in.all(() -> new Loss(in.text(), in.word(), in.word())),
            in.all(() -> new Loss.Part(new Key(in.word(), in.word()), name(in), in.word())),
            in.word());
    return new Surveyed(
        isCurrent,
        new Survey(
            page, name(in), in.all(in::text), in.all(in::text), in.all(in::text), in.flag()));
  }

  private static Encoder write(@Nullable String name, Encoder out) {
    return name == null ? out.flag(false) : out.flag(true).text(name);
  }

  private static @Nullable String name(Decoder in) {
    return in.flag() ? in.text() : null;
  }

  private static <T> T parse(Parser<T> parser, Decoder in) {
    try {
      return parser.parseFrom(in.blob());
    } catch (InvalidProtocolBufferException _) {
      throw new MalformedException("an answer that cannot be read");
    }
  }
}
