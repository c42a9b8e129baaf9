package dev.escrow.server.ingress;

import dev.escrow.api.Code;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Guard;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Admits reads of the feed from both doors, and shares the places for them among the tokens. */
public final class FeedReads {
  /** One token gets at most half. */
  private static final int PLACES = 512;

  private static final FeedReply TOO_MANY =
      new FeedReply.Failure(Code.OVERLOADED, "this token has too many reads of the feed open here");

  /** A call of {@link PartOrders#events} or {@link PartOrders#accounts}. */
  public interface Read {
    void begin(Orders orders, BooleanSupplier isAwaited, Consumer<FeedReply> done);
  }

  private final Ingress ingress;
  private final Shares places = new Shares(PLACES);

  FeedReads(Ingress ingress) {
    this.ingress = ingress;
  }

  /** Why a request about one feed cannot be taken with this part, or null if it can. */
  public Reply.@Nullable Problem objectionTo(OptionalLong part) {
    int parts = ingress.parts();
    long number = part.orElse(parts == 1 ? 0 : -1);
    return number >= 0 && number < parts
        ? null
        : new Reply.Problem(
            Code.INVALID,
            parts == 1
                ? "this cluster is undivided, so its only part is 0"
                : "this site has a feed for each of its %d parts; give part, from 0 to %d"
                    .formatted(parts, parts - 1));
  }

  public Read events(OptionalLong part, EventQuery query) {
    return (orders, isAwaited, done) ->
        inPart(part, orders, done, node -> node.events(query, isAwaited, done));
  }

  /** Without a part, the pages go through all of them. */
  public Read accounts(OptionalLong part, long from) {
    return part.isEmpty()
        ? (orders, _, done) -> orders.accounts(from, done)
        : (orders, _, done) -> inPart(part, orders, done, node -> node.accounts(from, done));
  }

  private void inPart(
      OptionalLong part, Orders orders, Consumer<FeedReply> done, Consumer<PartOrders> read) {
    Reply.Problem objection = objectionTo(part);
    if (objection == null) {
      orders.toPart((int) part.orElse(0), read);
    } else {
      done.accept(new FeedReply.Failure(objection, 0));
    }
  }

  /**
   * The token is checked again with the reply, since it may have been revoked during a wait. Both
   * the call and the reply may be on any thread.
   */
  public void read(
      @Nullable String authorization,
      Read read,
      BooleanSupplier isAwaited,
      Consumer<FeedReply> done) {
    Guard.Checker checker = ingress.guard().newChecker();
    Access access = checker.check(authorization);
    Reply.Problem objection = access.objectionToWatching();
    if (objection != null) {
      done.accept(new FeedReply.Failure(objection, 0));
      return;
    }
    String token = ((Access.Granted) access).id();
    ingress.order(
        orders -> {
          if (!places.hasRoomFor(token, 0)) {
            done.accept(TOO_MANY);
            return;
          }
          places.take(token, 1);
          read.begin(
              orders,
              isAwaited,
              reply -> {
                places.take(token, -1);
                Reply.Problem late = checker.check(authorization).objectionToWatching();
                done.accept(late == null ? reply : new FeedReply.Failure(late, 0));
              });
        });
  }
}
