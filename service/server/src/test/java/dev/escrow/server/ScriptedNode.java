package dev.escrow.server;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.Behind;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.FeedSums;
import dev.escrow.api.HoldState;
import dev.escrow.api.Reply;
import dev.escrow.host.Loop;
import dev.escrow.ledger.membership.Retirement;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.SiteVersions;
import dev.escrow.node.AdminApi;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.parts.SiteChange;
import dev.escrow.node.parts.Standing;
import dev.escrow.node.request.CallBatch;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.node.status.Readiness;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.server.ingress.Backend;
import dev.escrow.server.ingress.Engine;
import dev.escrow.server.ingress.Part;
import dev.escrow.store.Store;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says yes to every valid call, except that an account named after a code gets that problem, and
 * the account {@code held} gets nothing until it is released.
 */
public final class ScriptedNode implements Engine, Backend, AdminApi {
  record Seen(Call call, long earliestNanos, long timeLeftNanos, Caller caller, long tag) {}

  final Queue<Seen> seen = new ConcurrentLinkedQueue<>();
  final Queue<String> ordered = new ConcurrentLinkedQueue<>();
  final Queue<String> modestAccounts = new ConcurrentLinkedQueue<>();
  final Queue<SiteMoment> stamped = new ConcurrentLinkedQueue<>();
  volatile boolean ready = true;
  volatile Map<String, Long> counters =
      Map.of("escrow_transfers_total", 7L, NodeStatus.STALLED_MILLIS, 1_500L);
  volatile int leader = 0;
  volatile @Nullable Instant newestEntry;

  /** The cluster's further parts. */
  final List<Part> otherParts = new ArrayList<>();

  /** What it says when it is asked for an objection to an order. */
  volatile Reply rehearsal = new Reply.Yes(0, "iad", false);

  volatile boolean refuses;
  volatile List<String> fenced = List.of("sin");

  private final Loop loop;
  private final List<Runnable> held = new ArrayList<>();

  public ScriptedNode(Loop loop) {
    this.loop = loop;
  }

  List<Call> calls() {
    return seen.stream().map(Seen::call).toList();
  }

  /** Asks the door whether the call's caller still waits. */
  CompletableFuture<Boolean> confirmWaiting(Seen call) {
    var waiting = new CompletableFuture<Boolean>();
    loop.execute(() -> call.caller().confirmWaiting(call.tag(), waiting::complete));
    return waiting;
  }

  /** Answers the calls held so far, last first. */
  void release() {
    loop.execute(
        () -> {
          held.reversed().forEach(Runnable::run);
          held.clear();
        });
  }

  /** Says yes to the calls held so far, which are one caller's, as a node does to a flat batch. */
  void releaseAsOneBatch() {
    var writer = new CallBatch.Writer(0);
    var key = new Key(0, 0);
    List<Seen> calls = seen.stream().filter(each -> each.call.account().equals("held")).toList();
    for (Seen each : calls.reversed()) {
      writer.next(each.tag).add(new Request.Redeem(key, RequestId.own(key), each.call.units()));
    }
    loop.execute(
        () -> {
          held.clear();
          calls.getFirst().caller.replyYes(writer.take(), "iad");
          calls.getFirst().caller.flush();
        });
  }

  /** Answers so many of the latest calls that are held. */
  void release(int count) {
    loop.execute(() -> IntStream.range(0, count).forEach(_ -> held.removeLast().run()));
  }

  @Override
  public SiteMoment moment() {
    return new SiteMoment(7, 1, 0);
  }

  @Override
  public Intake intake(Caller caller) {
    List<Runnable> calls = new ArrayList<>();
    List<String> accounts = new ArrayList<>();
    return new Intake() {
      @Override
      public void markModest() {
        modestAccounts.addAll(accounts);
      }

      @Override
      public void add(Call call, long earliestNanos, long deadlineNanos, long tag) {
        accounts.add(call.account());
        calls.add(prepare(call, earliestNanos, deadlineNanos, caller, tag));
      }

      @Override
      public void addAfter(
          SiteMoment stamp, Call call, long earliestNanos, long deadlineNanos, long tag) {
        stamped.add(stamp);
        add(call, earliestNanos, deadlineNanos, tag);
      }

      @Override
      public void submit() {
        calls.forEach(Runnable::run);
      }
    };
  }

  private Runnable prepare(
      Call call, long earliestNanos, long deadlineNanos, Caller caller, long tag) {
    Runnable answer =
        () -> {
          caller.reply(tag, reply(call));
          caller.flush();
        };
    return () -> {
      seen.add(new Seen(call, earliestNanos, deadlineNanos - loop.nanos(), caller, tag));
      if (call.account().equals("held")) {
        held.add(answer);
      } else {
        answer.run();
      }
    };
  }

  private static Reply reply(Call call) {
    String problem = call.problem();
    if (problem != null) {
      return new Reply.Problem(Code.INVALID, problem);
    }
    for (Code code : Code.values()) {
      if (call.account().equals(code.text())) {
        return new Reply.Problem(
            code, "as \"scripted\"", code == Code.CLOSED ? HoldState.TIMED_OUT : null);
      }
    }
    return switch (call.kind()) {
      case PURCHASE, REDEEM, WITHDRAW -> new Reply.Yes(call.units(), "iad", false);
      case REFUND -> new Reply.Refund(call.units(), true, false);
      case CANCEL, CANCEL_WITHDRAWAL -> new Reply.Cancellation(true, 0, "iad");
      case SET_THRESHOLD -> new Reply.Yes(call.units(), "iad", false);
      case FREEZE, UNFREEZE -> new Reply.Freeze(List.of("iad"), false);
      case LOOKUP, LOOKUP_PURCHASE, LOOKUP_WITHDRAWAL -> new Reply.Yes(3, "fra", true);
      case BALANCE ->
          switch (call.account()) {
            case "partial" -> new Reply.PartialBalance(Map.of("iad", 70L));
            case "unchecked" ->
                new Reply.PartialBalance(
                    Map.of("iad", 70L), Optional.of(new Reply.UncheckedTotals(100, 30, 20)));
            default -> new Reply.Balance(100, 30, Map.of("iad", 70L));
          };
      case LOCAL_BALANCE -> new Reply.LocalBalance("iad", 70);
      case HOLD, HOLD_FOR_WITHDRAWAL ->
          new Reply.Hold("iad", call.units(), HoldState.OPEN, 0, false);
      case CAPTURE, WITHDRAW_HELD ->
          new Reply.Hold(call.site(), 50, HoldState.CAPTURED, call.units(), false);
      case RELEASE -> new Reply.Hold(call.site(), 50, HoldState.RELEASED, 0, false);
      case EXTEND, GET_HOLD -> new Reply.Hold(call.site(), 50, HoldState.OPEN, 0, false);
    };
  }

  @Override
  public AdminApi orders() {
    return this;
  }

  @Override
  public void fence(String site, boolean asMinority, Consumer<Reply> done) {
    ordered.add("fence " + site);
    done.accept(reply(Call.purchase(site, "fence", 1)));
  }

  @Override
  public void credit(String account, long totalUnits, Consumer<Reply> done) {
    ordered.add("credit " + account);
    done.accept(reply(Call.purchase(account, "credit", totalUnits)));
  }

  @Override
  public void reconcile(String account, String id, boolean block, Consumer<Reply> done) {
    ordered.add((block ? "block " : "find ") + id);
    done.accept(reply(Call.purchase(account, id, 1)));
  }

  @Override
  public void moveTo(String site, Consumer<Reply> done) {
    ordered.add("move to " + site);
    done.accept(reply(Call.purchase(site, "move", 1)));
  }

  @Override
  public void retire(Consumer<Reply> done) {
    ordered.add("retire");
    String outcome = refuses ? "invalid" : ready ? "acme" : "unavailable";
    done.accept(reply(Call.purchase(outcome, "retire", 1)));
  }

  @Override
  public void acknowledge(Acknowledgement word, Consumer<Reply> done) {
    ordered.add("acknowledge " + word.seq());
    done.accept(reply(Call.purchase(ready ? "acme" : "unavailable", "acknowledge", 1)));
  }

  @Override
  public void releaseArchiver(String archiver, Consumer<Reply> done) {
    ordered.add("release " + archiver);
    done.accept(reply(Call.purchase(archiver, "release", 1)));
  }

  @Override
  public void leave(Consumer<Reply> done) {
    ordered.add("leave");
    done.accept(reply(Call.purchase(ready ? "acme" : "unavailable", "leave", 1)));
  }

  @Override
  public void rehearse(SiteChange change, Consumer<Reply> done) {
    done.accept(rehearsal);
  }

  @Override
  public void standing(Consumer<Optional<Standing>> done) {
    done.accept(Optional.empty());
  }

  @Override
  public void reopen(String firstSteward, Consumer<Reply> done) {
    ordered.add("reopen " + firstSteward);
    done.accept(reply(Call.purchase(firstSteward, "reopen", 1)));
  }

  @Override
  public Optional<String> confirmMembers(Set<Integer> members) {
    ordered.add("nodes " + members);
    return Optional.empty();
  }

  @Override
  public void acceptVersion(int version, Consumer<Reply> done) {
    ordered.add("accept " + version);
    done.accept(reply(Call.purchase(version == 503 ? "unavailable" : "any", "upgrade", 1)));
  }

  @Override
  public Optional<String> declareLost(int node) {
    ordered.add("lost " + node);
    return Optional.empty();
  }

  @Override
  public void catchUp(Consumer<Boolean> done) {
    done.accept(true);
  }

  @Override
  public void events(EventQuery query, BooleanSupplier isAwaited, Consumer<FeedReply> done) {
    var event =
        new Event("iad", 8, Instant.EPOCH, Event.Type.REDEMPTION, "acme", "job-1", "5c1e", 3, 0);
    done.accept(
        unlessStatus(
            query.after().orElse(0),
            new FeedReply.Events(List.of(event), 8, false, Instant.EPOCH, List.of())));
  }

  @Override
  public void accounts(long from, Consumer<FeedReply> done) {
    done.accept(unlessStatus(from, new FeedReply.Accounts(List.of("acme"), OptionalLong.of(1))));
  }

  @Override
  public void sums(List<String> accounts, Consumer<Optional<FeedSums>> done) {
    done.accept(Optional.empty());
  }

  /** A read that starts at the number of an error's HTTP status fails with that error. */
  private static FeedReply unlessStatus(long start, FeedReply page) {
    return Stream.of(Code.values())
        .filter(code -> code.httpStatus() == start)
        .<FeedReply>map(code -> new FeedReply.Failure(code, "as scripted"))
        .findFirst()
        .orElse(page);
  }

  @Override
  public Survey writtenOff(long from) {
    var part = new Loss.Part(new Key(1, 2), "globex", 5);
    var page = new Loss.Page(List.of(new Loss("acme", 30, 10)), List.of(part), from + 1);
    return new Survey(page, null, List.of("sin"), List.of("sin"), fenced, false);
  }

  @Override
  public @Nullable Survey lastHeldAt(String site, long from) {
    return site.equals("invalid")
        ? null
        : new Survey(writtenOff(from).page(), "iad", List.of(), List.of(), List.of(), false);
  }

  @Override
  public List<Part> parts() {
    return Stream.concat(Stream.of(new Part(loop, this)), otherParts.stream()).toList();
  }

  @Override
  public void start(Runnable onNews, IntConsumer onVersion) {}

  @Override
  public void reconfigure(Cluster cluster) {}

  @Override
  public void restrict(ReplicatedLog.Restriction restriction) {}

  @Override
  public int highestMember() {
    return 1;
  }

  NodeStatus status() {
    var progress =
        new ReplicatedLog.Progress(
            42, Set.of(0, 1), Set.of(0, 1), Map.of(1, 5L), DiskSpace.VERY_LOW, DiskSpace.LOW);
    return new NodeStatus(
        ready ? Readiness.READY : leader < 0 ? Readiness.NO_LEADER : Readiness.CATCHING_UP,
        leader,
        0,
        0,
        3,
        progress,
        Map.of("fra", Reach.UP),
        List.of(),
        List.of(),
        0,
        List.of(),
        false,
        SiteVersions.FIRST,
        new NodeStatus.Duties(
            List.of("iad", "fra"),
            List.of(),
            Retirement.Stage.NOT_RETIRING,
            List.of(),
            0,
            Map.of(),
            Map.of()),
        Optional.empty(),
        List.of(),
        Store.Usage.NONE,
        counters);
  }

  @Override
  public Report report() {
    NodeStatus status = status();
    return new Report(
        status,
        List.of(status),
        List.of(0),
        List.of(),
        List.of(),
        leader == 0,
        newestEntry,
        86_400,
        0);
  }

  @Override
  public Behind behind() {
    return Behind.NONE;
  }

  @Override
  public void handOver(Runnable done) {
    leader = 1;
    done.run();
  }
}
