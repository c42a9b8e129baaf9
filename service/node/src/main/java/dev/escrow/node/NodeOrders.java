package dev.escrow.node;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.FeedSums;
import dev.escrow.api.Reply;
import dev.escrow.host.Loop;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.membership.Retirement;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.read.SiteSums;
import dev.escrow.node.config.Millis;
import dev.escrow.node.feed.FeedReader;
import dev.escrow.node.leader.Leader;
import dev.escrow.node.parts.SiteChange;
import dev.escrow.node.parts.Standing;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Submission;
import dev.escrow.node.request.Translator;
import dev.escrow.node.status.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Puts an operator's orders through the log, and answers questions from this node's replica. */
record NodeOrders(Node node, Loop loop, Translator translator, Barriers barriers, FeedReader feed)
    implements AdminApi {
  private static final long PATIENCE_NANOS = Millis.toNanos(2_000);

  @Override
  public void fence(String site, boolean asMinority, Consumer<Reply> done) {
    submit(orderFor(SiteChange.fence(site, asMinority)), done);
  }

  @Override
  public void reconcile(String account, String id, boolean block, Consumer<Reply> done) {
    submit(translator.reconcile(account, id, block), done);
  }

  @Override
  public void reopen(String firstSteward, Consumer<Reply> done) {
    submit(aboutSite(firstSteward, Request.Reopen::new), done);
  }

  @Override
  public void moveTo(String site, Consumer<Reply> done) {
    submit(orderFor(SiteChange.moveTo(site)), done);
  }

  @Override
  public void retire(Consumer<Reply> done) {
    submit(orderFor(SiteChange.RETIRE), done);
  }

  /** The other sites soon tell one that has left that it is fenced, and then it decides nothing. */
  @Override
  public void leave(Consumer<Reply> done) {
    if (hasLeft()) {
      done.accept(reply(node.ledger().rehearse(new Request.Leave())));
    } else {
      submit(orderFor(SiteChange.LEAVE), done);
    }
  }

  private boolean hasLeft() {
    return node.ledger().retirement() == Retirement.Stage.LEFT;
  }

  private Submission orderFor(SiteChange change) {
    return switch (change.kind()) {
      case FENCE -> aboutSite(change.site(), site -> new Request.Fence(site, false));
      case FENCE_AS_MINORITY -> aboutSite(change.site(), site -> new Request.Fence(site, true));
      case MOVE -> aboutSite(change.site(), Request.Move::new);
      case RETIRE -> new Submission.Valid(new Request.Retire());
      case LEAVE -> new Submission.Valid(new Request.Leave());
    };
  }

  @Override
  public void rehearse(SiteChange change, Consumer<Reply> done) {
    Submission order = orderFor(change);
    if (!(order instanceof Submission.Valid valid)) {
      submit(order, done); // It is refused at once.
    } else {
      done.accept(reply(isCurrent() ? node.ledger().rehearse(valid.request()) : No.UNDECIDED));
    }
  }

  @Override
  public void standing(Consumer<Optional<Standing>> done) {
    if (isCurrent()) {
      Ledger ledger = node.ledger();
      var standing =
          new Standing(ledger.topology().configuration(), ledger.fencedByAMinority(), hasLeft());
      done.accept(Optional.of(standing));
    } else {
      done.accept(Optional.empty());
    }
  }

  private boolean isCurrent() {
    node.log().applyPutOff();
    return node.isLed() || hasLeft();
  }

  private Reply reply(Answer answer) {
    return translator.reply(answer, node.ledger().site.self, node.ledger().topology().roster());
  }

  private Submission aboutSite(String site, IntFunction<Request> order) {
    int position = translator.site(site);
    return position < 0
        ? new Submission.Invalid("the cluster file has no such site")
        : new Submission.Valid(order.apply(position));
  }

  @Override
  public void credit(String account, long totalUnits, Consumer<Reply> done) {
    String problem = Call.purchase(account, "credit", totalUnits).problem();
    submit(
        problem != null
            ? new Submission.Invalid(problem)
            : new Submission.Valid(new Request.Credit(translator.account(account), totalUnits)),
        done);
  }

  @Override
  public void acceptVersion(int version, Consumer<Reply> done) {
    Leader leader = node.leader();
    String site = translator.name(node.ledger().site.self);
    if (hasAccepted(version)) {
      done.accept(new Reply.Yes(0, site, true));
    } else if (leader == null) {
      done.accept(new Reply.Problem(Code.UNAVAILABLE, "only the site's leader takes this order"));
    } else if (!leader.acceptance().hasHeardFromEveryMember()) {
      done.accept(
          new Reply.Problem(Code.UNAVAILABLE, "the leader has yet to hear from every node"));
    } else if (!leader.acceptance().tryToAccept(version)) {
      String detail =
          "%s can accept version %d only once all of its nodes run a release that knows it"
              .formatted(site, version);
      done.accept(new Reply.Problem(Code.INVALID, detail));
    } else {
      var undecided = new Reply.Problem(Code.UNAVAILABLE, "the site may yet accept it; ask again");
      catchUp(_ -> done.accept(hasAccepted(version) ? new Reply.Yes(0, site, false) : undecided));
    }
  }

  private boolean hasAccepted(int version) {
    return version <= node.ledger().site.upgrade.accepted();
  }

  @Override
  public Optional<String> declareLost(int number) {
    return node.ownLog().orElseThrow().declareLost(number);
  }

  @Override
  public Optional<String> confirmMembers(Set<Integer> members) {
    return node.ownLog().orElseThrow().confirmMembers(members);
  }

  private void submit(Submission submission, Consumer<Reply> done) {
    Caller operator =
        new Caller() {
          @Override
          public void reply(long tag, Reply reply) {
            done.accept(reply);
          }

          @Override
          public void flush() {}
        };
    node.submit(submission, loop.nanos() + PATIENCE_NANOS, operator, 0);
  }

  @Override
  public void catchUp(Consumer<Boolean> done) {
    submit(new Submission.Valid(barriers.open(PATIENCE_NANOS, done)), _ -> {});
  }

  @Override
  public void events(EventQuery query, BooleanSupplier isAwaited, Consumer<FeedReply> done) {
    feed.events(query, isAwaited, done);
  }

  @Override
  public void accounts(long from, Consumer<FeedReply> done) {
    feed.accounts(from, done);
  }

  @Override
  public void sums(List<String> accounts, Consumer<Optional<FeedSums>> done) {
    catchUp(isCurrent -> done.accept(isCurrent ? Optional.of(sumsOf(accounts)) : Optional.empty()));
  }

  private FeedSums sumsOf(List<String> accounts) {
    Topology topology = node.ledger().topology();
    return new FeedSums(
        node.ledger().site.feed.lastSeq(),
        IntStream.range(0, topology.size())
            .filter(topology.roster()::has)
            .mapToObj(translator::name)
            .collect(Collectors.toSet()),
        node.ledger().sums().of(accounts.stream().map(translator::account).toList()).stream()
            .map(this::named)
            .toList());
  }

  private FeedSums.Part named(SiteSums.Part part) {
    Map<String, Long> spent = new TreeMap<>();
    part.spent().forEach((site, units) -> spent.put(translator.name(site), units));
    return new FeedSums.Part(
        part.purchased(), part.remaining(), part.isStewards(), spent, part.wasUnfrozen());
  }

  @Override
  public void acknowledge(Acknowledgement word, Consumer<Reply> done) {
    var order =
        new Request.Acknowledge(
            word.archiver(),
            word.seq(),
            word.everySite(),
            word.proof().round(),
            word.proof().nonce());
    if (node.ledger().activeVersion() < ProtocolVersion.SECOND) {
      submitAbout(word.archiver(), order, done);
    } else {
      feed.verify(word, () -> submitAbout(word.archiver(), order, done), done::accept);
    }
  }

  @Override
  public void releaseArchiver(String archiver, Consumer<Reply> done) {
    submitAbout(archiver, new Request.ReleaseArchiver(archiver), done);
  }

  /** A node of release 1.0 could not read such an order. */
  private void submitAbout(String archiver, Request order, Consumer<Reply> done) {
    if (!Acknowledgement.isName(archiver)) {
      done.accept(
          new Reply.Problem(
              Code.INVALID, "an archiver's name has 1 to 64 letters, digits and hyphens"));
    } else if (node.ledger().activeVersion() >= ProtocolVersion.SECOND) {
      submit(new Submission.Valid(order), done);
    } else if (node.serving()) {
      done.accept(
          new Reply.Problem(
              Code.INVALID,
              "sites keep events for archivers only from protocol version 12; see ./escrow upgrade --finalize"));
    } else {
      done.accept(new Reply.Problem(Code.UNAVAILABLE, "this node is catching up; ask another"));
    }
  }

  @Override
  public Survey writtenOff(long from) {
    return survey(node.ledger().writtenOff(from), null);
  }

  private Survey survey(Loss.Page page, @Nullable String heir) {
    NodeStatus status = node.status();
    return new Survey(page, heir, lostBooks(), suspended(), status.fenced(), status.counting());
  }

  private List<String> suspended() {
    return node.ledger().suspended().stream().map(translator::name).toList();
  }

  private List<String> lostBooks() {
    return node.ledger().topology().stewards().stream()
        .filter(first -> (node.ledger().lostBooks() >> first & 1) != 0)
        .map(translator::name)
        .toList();
  }

  @Override
  public @Nullable Survey lastHeldAt(String site, long from) {
    Topology topology = node.ledger().topology();
    int holder = translator.site(site);
    if (holder < 0 || topology.roster().isFenced(holder)) {
      return null;
    }
    int heir = topology.isSteward(holder) ? topology.heirOf(holder) : Topology.NOBODY;
    return survey(
        node.ledger().lastHeldAt(holder, from),
        heir == Topology.NOBODY ? null : translator.name(heir));
  }
}
