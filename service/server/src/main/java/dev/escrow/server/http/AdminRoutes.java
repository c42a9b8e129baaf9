package dev.escrow.server.http;

import static java.util.stream.Collectors.toSet;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.node.parts.SiteChange;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.http.Router.Errand;
import dev.escrow.server.ingress.Orders;
import dev.escrow.server.ingress.View;
import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The requests with which an operator changes the sites, or deals with a lost site or node. */
final class AdminRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(AdminRoutes.class);

  /** A page of a survey names some thousands of accounts. */
  private static final int PAGE_BYTES = 1 << 20;

  private static final Reply.Problem BEHIND =
      new Reply.Problem(Code.UNAVAILABLE, "this node may be behind its site; ask another");

  private AdminRoutes() {}

  static Errand fence(String site, boolean asMinority) {
    return change("fenced site " + site, SiteChange.fence(site, asMinority));
  }

  static Errand move(String site, String to, View view) throws InvalidRequestException {
    requireOwn(site, view);
    return change("moved this site's accounts to " + to, SiteChange.moveTo(to));
  }

  static Errand retire(String site, View view) throws InvalidRequestException {
    requireOwn(site, view);
    return change("begun to retire this site", SiteChange.RETIRE);
  }

  static Errand leave(String site, View view) throws InvalidRequestException {
    requireOwn(site, view);
    return change("removed this site", SiteChange.LEAVE);
  }

  private static Errand change(String deed, SiteChange change) {
    return order(deed, (orders, done) -> orders.change(change, done));
  }

  private static Errand ofPartsConcerned(
      String deed, BiConsumer<PartOrders, Consumer<Reply>> order) {
    return order(deed, (orders, done) -> orders.toPartsConcerned(order, done));
  }

  private static Errand order(String deed, BiConsumer<Orders, Consumer<Reply>> give) {
    return (orders, respond) ->
        give.accept(orders, reply -> respond.accept(logged(reply, deed, Responses::done)));
  }

  /** An order that has reached the wrong site must not act on that one. */
  private static void requireOwn(String site, View view) throws InvalidRequestException {
    if (!site.equals(view.site())) {
      throw new InvalidRequestException(
          "this is a node of " + view.site() + "; send the order to the site that it names");
    }
  }

  static Errand releaseArchiver(String archiver) {
    return ofPartsConcerned(
        "released archiver " + archiver, (node, done) -> node.releaseArchiver(archiver, done));
  }

  static Errand reopen(String firstSteward) {
    return ofPartsConcerned(
        "reopened the accounts of " + firstSteward + " for purchases",
        (node, done) -> node.reopen(firstSteward, done));
  }

  static Errand reconcile(String account, String id, boolean block) {
    return (orders, respond) -> {
      Consumer<Reply> done = reply -> respond.accept(() -> Responses.purchaseState(reply));
      orders.toPartOf(account, (node, reply) -> node.reconcile(account, id, block, reply), done);
    };
  }

  static Errand credit(String account, long totalUnits) {
    String deed = "credited " + account + " with " + totalUnits + " lost units in all";
    return (orders, respond) -> {
      Consumer<Reply> done =
          reply ->
              respond.accept(logged(reply, deed, yes -> Responses.of(yes, Call.Kind.PURCHASE)));
      orders.toPartOf(account, (node, reply) -> node.credit(account, totalUnits, reply), done);
    };
  }

  static Errand acceptVersion(String version) throws InvalidRequestException {
    if (!version.matches("[0-9]{1,3}")) {
      throw new InvalidRequestException("a version of the protocol is a whole number, such as 12");
    }
    String deed = "had this site accept version " + version + " of the protocol";
    int number = Integer.parseInt(version);
    return order(
        deed,
        (orders, done) ->
            orders.toEveryPart((node, each) -> node.acceptVersion(number, each), done));
  }

  static Errand declareLost(String name, View view) {
    int number = view.ownSite().nodeNames().indexOf(name);
    return (orders, respond) -> {
      Optional<String> refusal =
          number < 0
              ? Optional.of("it is no node of " + view.site())
              : orders.ofSite().declareLost(number);
      if (refusal.isPresent()) {
        String detail = view.name() + " will not take " + name + " as lost: " + refusal.get();
        respond.accept(() -> Problems.of(new Reply.Problem(Code.INVALID, detail)));
      } else {
        LOG.info("An operator has declared {} lost", name);
        respond.accept(() -> Responses.declaredLost(name));
      }
    };
  }

  /**
   * The names are those of all the site's nodes, with commas between, as {@link
   * ClusterFile.Site#markedNodeNames} marks them.
   *
   * @param newestEntry when the site's newest entry was made, by the operator's word
   */
  static Errand confirmNodes(String site, String names, @Nullable Instant newestEntry, View view) {
    ClusterFile.Site own = view.ownSite();
    List<String> given = List.of(names.split(",", -1));
    Set<Integer> members =
        given.stream()
            .filter(name -> !isMarked(name))
            .map(own.nodeNames()::indexOf)
            .collect(toSet());
    boolean sameMarks = markedAmong(given).equals(markedAmong(own.markedNodeNames()));
    return (orders, respond) -> {
      Optional<String> refusal;
      if (!site.equals(view.site())) {
        refusal = Optional.of("it is a node of " + view.site());
      } else if (!sameMarks) {
        refusal = Optional.of("its cluster file lists other nodes");
      } else if (!confirmsAge(newestEntry, view)) {
        refusal =
            Optional.of(
                "its newest entry is from %s, and it may be a restored copy; if the site has not served since, send the latest newest_entry in its nodes' statuses as {\"newest_entry\": \"TIME\"}"
                    .formatted(view.newestEntry()));
      } else {
        refusal = orders.ofSite().confirmMembers(members);
      }
      if (refusal.isPresent()) {
        String detail = view.name() + " will not take these as its site's nodes: " + refusal.get();
        respond.accept(() -> Problems.of(new Reply.Problem(Code.INVALID, detail)));
      } else {
        LOG.info("An operator has confirmed that this site's nodes are {}", names);
        respond.accept(() -> Responses.confirmed(site));
      }
    };
  }

  /** No time is needed to found a site, or for one that has started already. */
  private static boolean confirmsAge(@Nullable Instant confirmed, View view) {
    Instant own = view.newestEntry();
    return own == null
        || view.status().ready()
        || view.status().leader() >= 0
        || (confirmed != null && !confirmed.isBefore(own));
  }

  private static List<String> markedAmong(List<String> names) {
    return names.stream().filter(AdminRoutes::isMarked).sorted().toList();
  }

  private static boolean isMarked(String name) {
    return name.startsWith("~") || name.startsWith("*");
  }

  private static Supplier<FullHttpResponse> logged(
      Reply reply, String deed, Function<Reply.Yes, FullHttpResponse> ifDone) {
    if (reply instanceof Reply.Yes yes) {
      if (!yes.replayed()) {
        LOG.info("An operator has {}", deed);
      }
      return () -> ifDone.apply(yes);
    }
    return () -> Problems.of((Reply.Problem) reply);
  }

  /** The query is empty, or {@code from=N}. */
  static Errand survey(@Nullable String site, String query) {
    return new Errand() {
      @Override
      public void run(Orders orders, Consumer<Supplier<FullHttpResponse>> respond) {
        if (!query.matches("(from=[0-9]{1,18})?")) {
          respond.accept(surveyed(null));
          return;
        }
        long from = query.isEmpty() ? 0 : Long.parseLong(query.substring("from=".length()));
        orders.survey(
            from,
            site,
            survey -> respond.accept(surveyed(survey)),
            () -> respond.accept(() -> Problems.of(BEHIND)));
      }

      @Override
      public int answerBytes() {
        return PAGE_BYTES;
      }
    };
  }

  private static Supplier<FullHttpResponse> surveyed(PartOrders.@Nullable Survey survey) {
    var problem =
        new Reply.Problem(
            Code.INVALID,
            "the site must be a member that is not fenced, and the only query is from=N");
    return () -> survey == null ? Problems.of(problem) : Responses.survey(survey);
  }
}
