package dev.escrow.server.ingress;

import dev.escrow.api.Code;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.host.Loop;
import dev.escrow.ledger.model.Loss;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.node.parts.SiteChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes an errand to the parts that it concerns, and makes one answer of theirs. It is called on
 * the site's loop, and answers on any thread.
 *
 * <p>A listing goes through the parts in turn. Its cursor is a part's own, times the number of
 * parts, plus that part's number.
 */
public final class Orders {
  private final Loop siteLoop;
  private final Engine engine;
  private final List<Part> parts;

  Orders(Loop siteLoop, Engine engine) {
    this.siteLoop = siteLoop;
    this.engine = engine;
    this.parts = engine.parts();
  }

  /** For what concerns the site's log, which every part shares. */
  public Engine ofSite() {
    return engine;
  }

  /** The errand runs on that part's loop. */
  public void toPart(int number, Consumer<PartOrders> errand) {
    Part part = parts.get(number);
    Runnable task = () -> errand.accept(part.backend().orders());
    if (part.loop().equals(siteLoop)) {
      task.run();
    } else {
      part.loop().execute(task);
    }
  }

  public void toPartOf(
      String account, BiConsumer<PartOrders, Consumer<Reply>> order, Consumer<Reply> done) {
    toPart(Parts.of(account, parts.size()), node -> order.accept(node, done));
  }

  /**
   * Says yes once every part has. A refusal means that no part has changed. Once any part has taken
   * the order, the site finishes it by itself. A fence does not wait for a part that is down.
   */
  public void change(SiteChange change, Consumer<Reply> done) {
    if (parts.size() == 1) {
      toPart(0, node -> change.giveTo(node, done));
      return;
    }
    this.<Reply>gather(
        (_, node, answer) -> node.rehearse(change, answer),
        rehearsed -> {
          Reply gravest = gravestOf(rehearsed);
          boolean hasBegun =
              rehearsed.stream().anyMatch(it -> it instanceof Reply.Yes yes && yes.replayed());
          if (!hasBegun && (change.isFence() ? isRefusal(gravest) : isProblem(gravest))) {
            done.accept(gravest);
          } else {
            siteLoop.execute(() -> toAll(change::giveTo, Orders::outcomeOfChange, done));
          }
        });
  }

  private static Reply outcomeOfChange(List<Reply> replies) {
    Reply gravest = gravestOf(replies);
    if (!(gravest instanceof Reply.Problem problem)
        || replies.stream().allMatch(Orders::isRefusal)) {
      return gravest;
    }
    String begun = "some parts have taken the order, and the rest will by themselves; one says: ";
    return new Reply.Problem(
        Code.UNAVAILABLE,
        (replies.stream().allMatch(Orders::isProblem) ? "" : begun) + problem.detail());
  }

  /** Says yes once every part has. */
  public void toEveryPart(BiConsumer<PartOrders, Consumer<Reply>> order, Consumer<Reply> done) {
    toAll(order, Orders::gravestOf, done);
  }

  /** For an order that a part refuses only if it has nothing to do. So only all can refuse it. */
  public void toPartsConcerned(
      BiConsumer<PartOrders, Consumer<Reply>> order, Consumer<Reply> done) {
    toAll(
        order,
        replies -> {
          List<Reply> concerned = replies.stream().filter(it -> !isRefusal(it)).toList();
          return gravestOf(concerned.isEmpty() ? replies : concerned);
        },
        done);
  }

  private void toAll(
      BiConsumer<PartOrders, Consumer<Reply>> order,
      Function<List<Reply>, Reply> outcome,
      Consumer<Reply> done) {
    this.<Reply>gather(
        (_, node, answer) -> order.accept(node, answer),
        replies -> done.accept(outcome.apply(replies)));
  }

  private static Reply gravestOf(List<Reply> replies) {
    return Collections.max(replies, Comparator.comparingInt(Orders::gravity));
  }

  private static int gravity(Reply reply) {
    if (isProblem(reply)) {
      return isRefusal(reply) ? 3 : 2;
    }
    return reply instanceof Reply.Yes yes && yes.replayed() ? 0 : 1;
  }

  private static boolean isProblem(Reply reply) {
    return reply instanceof Reply.Problem;
  }

  private static boolean isRefusal(Reply reply) {
    return reply instanceof Reply.Problem problem
        && problem.code() != Code.UNAVAILABLE
        && problem.code() != Code.OVERLOADED;
  }

  /** A page of the accounts of all parts. */
  public void accounts(long from, Consumer<FeedReply> done) {
    if (parts.size() == 1 || from < 0) {
      toPart(0, node -> node.accounts(from, done));
      return;
    }
    int part = (int) (from % parts.size());
    Consumer<FeedReply> renumber =
        reply ->
            done.accept(
                reply instanceof FeedReply.Accounts page
                    ? new FeedReply.Accounts(page.accounts(), cursorAfter(part, page.next()))
                    : reply);
    toPart(part, node -> node.accounts(from / parts.size(), renumber));
  }

  private OptionalLong cursorAfter(int part, OptionalLong own) {
    if (own.isPresent()) {
      return OptionalLong.of(own.getAsLong() * parts.size() + part);
    }
    return part + 1 < parts.size() ? OptionalLong.of(part + 1) : OptionalLong.empty();
  }

  /**
   * One page of a survey. Its accounts are one part's, and the rest of it speaks for all.
   *
   * @param site see {@link PartOrders#survey}
   * @param done it is given null if the site is no member
   * @param behind runs in place of {@code done} if any part may be behind its site here
   */
  public void survey(
      long from,
      @Nullable String site,
      Consumer<PartOrders.@Nullable Survey> done,
      Runnable behind) {

    int paged = (int) (from % parts.size());
    this.<PartOrders.Surveyed>gather(
        (part, node, answer) ->
            node.survey(site, part == paged ? from / parts.size() : Long.MAX_VALUE, answer),
        answers -> {
          List<PartOrders.Survey> surveys =
              answers.stream().flatMap(answer -> Stream.ofNullable(answer.survey())).toList();
          if (!answers.stream().allMatch(PartOrders.Surveyed::isCurrent)) {
            behind.run();
          } else if (surveys.isEmpty()) {
            done.accept(null);
          } else {
            var none = new Loss.Page(List.of(), List.of(), Loss.Page.END);
            Loss.Page page =
                Optional.ofNullable(answers.get(paged).survey())
                    .map(PartOrders.Survey::page)
                    .orElse(none);
            done.accept(combine(paged, page, surveys));
          }
        });
  }

  private PartOrders.Survey combine(int paged, Loss.Page page, List<PartOrders.Survey> surveys) {
    OptionalLong own =
        page.next() == Loss.Page.END ? OptionalLong.empty() : OptionalLong.of(page.next());
    List<String> fencedByAny = union(surveys, PartOrders.Survey::fenced);
    List<String> fenced =
        fencedByAny.stream()
            .filter(site -> surveys.stream().allMatch(each -> each.fenced().contains(site)))
            .toList();
    return new PartOrders.Survey(
        new Loss.Page(page.losses(), page.parts(), cursorAfter(paged, own).orElse(Loss.Page.END)),
        surveys.stream()
            .map(PartOrders.Survey::heir)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null),
        union(surveys, PartOrders.Survey::lostBooks),
        union(surveys, PartOrders.Survey::suspended),
        fenced,
        !fenced.equals(fencedByAny) || surveys.stream().anyMatch(PartOrders.Survey::counting));
  }

  private static List<String> union(
      List<PartOrders.Survey> surveys, Function<PartOrders.Survey, List<String>> sites) {
    return surveys.stream().map(sites).flatMap(List::stream).distinct().toList();
  }

  private interface Question<T> {
    void ask(int part, PartOrders node, Consumer<T> answer);
  }

  /** Hands on every part's answer, in the order of the parts. */
  private <T> void gather(Question<T> question, Consumer<List<T>> done) {
    List<Optional<T>> answers =
        new ArrayList<>(Collections.nCopies(parts.size(), Optional.empty()));
    for (int number = 0; number < parts.size(); number++) {
      int part = number;
      Consumer<T> note =
          answer -> {
            List<T> given;
            synchronized (answers) {
              answers.set(part, Optional.of(answer));
              given = answers.stream().flatMap(Optional::stream).toList();
            }
            if (given.size() == parts.size()) {
              done.accept(given);
            }
          };
      toPart(part, node -> question.ask(part, node, note));
    }
  }
}
