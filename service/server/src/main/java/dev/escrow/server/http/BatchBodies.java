package dev.escrow.server.http;

import static dev.escrow.server.http.RequestBodies.EXPIRY;
import static dev.escrow.server.http.RequestBodies.THRESHOLD;
import static dev.escrow.server.http.RequestBodies.TIMEOUT;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import dev.escrow.api.Call;
import dev.escrow.api.Call.Kind;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.server.http.RequestBodies.Member;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the body of {@code POST /v1/batch}. A mistake within one call concerns only that call. */
final class BatchBodies {
  static final int MAX_CALLS = 10_000;
  static final int MAX_BYTES = 2 << 20;

  /**
   * No call takes so few. A scrap such as <code>{}</code> gets advice of a hundred times its size.
   */
  private static final int LEAST_BYTES_PER_CALL = 24;

  private static final int CALLS_OF_ANY_SIZE = 100;

  private static final Member OP = Member.text("op");
  private static final Member ACCOUNT = Member.text("account");
  private static final Member ID = Member.text("id");
  private static final Member SITE = Member.text("site");
  private static final Member RETRY = Member.flag("retry");

  /** Whether they may be 0 is for {@link Call#problem} to say. */
  private static final Member UNITS = THRESHOLD;

  /** The first two are those that every call needs. */
  private static final Member[] MEMBERS = {OP, ACCOUNT, RETRY, ID, UNITS, SITE, TIMEOUT, EXPIRY};

  private static final int FIRST_OF_SOME_OPS = 3;

  private static final Map<String, Op> OPS =
      Stream.of(
              new Op(Kind.PURCHASE, List.of(ID, UNITS), EXPIRY),
              new Op(Kind.REDEEM, ID, UNITS),
              new Op(Kind.LOOKUP, ID),
              new Op(Kind.CANCEL, ID),
              new Op(Kind.HOLD, List.of(ID, UNITS), TIMEOUT),
              new Op(Kind.CAPTURE, ID, SITE, UNITS),
              new Op(Kind.RELEASE, ID, SITE),
              new Op(Kind.EXTEND, ID, SITE, TIMEOUT),
              new Op(Kind.GET_HOLD, ID, SITE),
              new Op(Kind.REFUND, ID, UNITS),
              new Op(Kind.WITHDRAW, ID, UNITS),
              new Op(Kind.LOOKUP_WITHDRAWAL, ID),
              new Op(Kind.LOOKUP_PURCHASE, ID),
              new Op(Kind.FREEZE),
              new Op(Kind.UNFREEZE),
              new Op(Kind.SET_THRESHOLD, UNITS),
              new Op(Kind.BALANCE),
              new Op(Kind.LOCAL_BALANCE))
          .collect(Collectors.toMap(Op::name, op -> op));

  private static final String NO_SUCH_OP =
      "op must be one of " + OPS.keySet().stream().sorted().toList();

  /** One place in a batch. */
  sealed interface Item {}

  record Asked(Call call) implements Item {}

  record Mistaken(Reply.Problem problem) implements Item {}

  private record Items(List<Item> all) {}

  private record Op(Kind kind, List<Member> needed, @Nullable Member optional) {
    Op(Kind kind, Member... needed) {
      this(kind, List.of(needed), null);
    }

    String name() {
      return kind.name().toLowerCase(Locale.ROOT);
    }
  }

  private BatchBodies() {}

  static List<Item> read(byte[] body) throws InvalidRequestException {
    var calls = new Member("calls", "[CALL, ...]", in -> readCalls(in, body.length));
    return ((Items) RequestBodies.read(body, 1, calls)[0]).all;
  }

  private static Items readCalls(JsonParser in, int bodyBytes)
      throws IOException, InvalidRequestException {
    if (in.currentToken() != JsonToken.START_ARRAY) {
      throw new InvalidRequestException("calls must be an array");
    }
    JsonStreamContext array = in.getParsingContext();
    List<Item> items = new ArrayList<>();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      if (items.size() == MAX_CALLS) {
        throw new InvalidRequestException(
            Code.TOO_LARGE, "a batch may hold " + MAX_CALLS + " calls; none of these has counted");
      }
      if (items.size() == CALLS_OF_ANY_SIZE + bodyBytes / LEAST_BYTES_PER_CALL) {
        throw new InvalidRequestException(
            Code.TOO_LARGE,
            "this body has more entries than it has room for calls, each of which needs an op and an account; none has counted");
      }
      try {
        items.add(new Asked(toCall(RequestBodies.readObject(in, "the call", 2, MEMBERS))));
      } catch (InvalidRequestException mistake) {
        items.add(new Mistaken(mistake.problem()));
        while (!in.getParsingContext().equals(array)) {
          in.nextToken();
        }
      }
    }
    return new Items(items);
  }

  private static Call toCall(Object[] values) throws InvalidRequestException {
    Op op = OPS.get((String) values[0]);
    if (op == null) {
      throw new InvalidRequestException(NO_SUCH_OP);
    }
    for (int place = FIRST_OF_SOME_OPS; place < MEMBERS.length; place++) {
      Member member = MEMBERS[place];
      boolean isGiven = values[place] != null;
      if (isGiven != op.needed.contains(member) && !member.equals(op.optional)) {
        throw new InvalidRequestException(
            op.name() + (isGiven ? " takes no " : " needs ") + member.name());
      }
    }
    long usualSeconds = op.kind == Kind.HOLD ? Call.DEFAULT_HOLD_SECONDS : 0;
    return new Call(
        op.kind,
        (String) values[1],
        (String) requireNonNullElse(values[3], ""),
        (long) requireNonNullElse(values[4], 0L),
        /* awaitsDecision= */ false,
        (boolean) requireNonNullElse(values[2], false),
        (String) requireNonNullElse(values[5], ""),
        (long) requireNonNullElse(values[6], usualSeconds),
        (Instant) values[7]);
  }
}
