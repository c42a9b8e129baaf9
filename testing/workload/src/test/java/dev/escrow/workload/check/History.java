package dev.escrow.workload.check;

import static dev.escrow.workload.Examples.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.HoldState;
import dev.escrow.api.Reply;
import dev.escrow.workload.Examples;
import dev.escrow.workload.faults.FaultSchedule;
import dev.escrow.workload.faults.RecordingInjector;
import dev.escrow.workload.faults.Timeline;
import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Stream;
import dev.escrow.workload.model.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A hand-written history of one account, which bought 100 units long ago. Times are milliseconds.
 * East is 100 ms from west and 200 from far, there and back, and west is 240 from far. Node 0 leads
 * each site, and attempts go to node 1 unless a test says otherwise.
 */
final class History {
  private record Event(long atMs, Runnable action) {}

  final RecordingInjector cluster = new RecordingInjector();

  private final List<Event> events = new ArrayList<>();
  private final Checker checker;
  private final FaultSchedule schedule;
  private long lastSentMs;

  History(Fault... faults) {
    this(List.of(), faults);
  }

  History(List<Stream> streams, Fault... faults) {
    Workload workload = Examples.threeSites(1000, streams, List.of(faults));
    var timeline = new Timeline(workload);
    checker = new Checker(workload, 1, timeline);
    schedule = new FaultSchedule(workload, cluster, timeline, 0);
    buy(100).at(EAST, -10_000).yes(10);
  }

  /** From 10 s to 20 s, like every fault made here. */
  static Fault isolate(int site) {
    return during(new Fault.Cut(Fault.Links.around(site)));
  }

  static Fault during(Fault.Action action) {
    return Fault.once(10, 10, action);
  }

  Id redeem(long units) {
    return new Id(Request.OWN_ID, Call.redeem("acme", "job", units));
  }

  Id redeemMinted(int site, long units) {
    return new Id(site, Call.redeem("acme", "minted", units));
  }

  Id refundMinted(int site, long units) {
    return new Id(site, Call.refund("acme", "minted", units));
  }

  Id hold(int site, long units, long seconds) {
    return new Id(site, Call.hold("acme", "held", units, seconds));
  }

  Id call(Call call) {
    return new Id(Request.OWN_ID, call);
  }

  void audit(Reply.Balance balance) {
    Try read = call(Call.balance("acme")).at(EAST, 60_000);
    read.ends(5, balance);
    events.add(new Event(60_005, () -> checker.settled(read.attempt)));
  }

  Id buy(long units) {
    return new Id(Request.OWN_ID, Call.purchase("acme", "order", units));
  }

  Id buyMinted(int site, long units) {
    return new Id(site, Call.purchase("acme", "minted", units));
  }

  void localBalance(int site, long atMs, long held) {
    new Id(Request.OWN_ID, Call.localBalance("acme"))
        .at(site, atMs)
        .ends(5, new Reply.LocalBalance("site", held));
  }

  void audit(long purchased, long redeemed, long held, boolean complete) {
    Try read = new Id(Request.OWN_ID, Call.balance("acme")).at(EAST, 60_000);
    Map<String, Long> bySite = Map.of("east", held);
    read.ends(
        5,
        complete
            ? new Reply.Balance(purchased, redeemed, bySite)
            : new Reply.PartialBalance(bySite));
    events.add(new Event(60_005, () -> checker.settled(read.attempt)));
  }

  void passes(Excuse... excuses) {
    Findings findings = judge();
    assertThat(findings.examples()).isEmpty();
    assertThat(findings.excused().keySet()).containsExactlyInAnyOrder(excuses);
  }

  void failsOnce(Check check) {
    Findings findings = judge();
    assertThat(findings.violations()).as("%s", findings.examples()).isEqualTo(Map.of(check, 1L));
  }

  /** The attempt that was written last is late, and no other. */
  void isLateOnlyLast(Excuse... excuses) {
    Findings findings = judge();
    assertThat(findings.violations())
        .as("%s", findings.examples())
        .isEqualTo(Map.of(Check.LATE, 1L));
    assertThat(findings.examples().get(Check.LATE))
        .singleElement()
        .asString()
        .contains(String.format(Locale.ROOT, "sent %.4f s", lastSentMs / 1e3));
    assertThat(findings.excused().keySet()).containsExactlyInAnyOrder(excuses);
  }

  Findings judge() {
    events.sort(Comparator.comparingLong(Event::atMs));
    for (Event event : events) {
      while (schedule.nextDueNanos() <= event.atMs * 1_000_000) {
        schedule.advance(schedule.nextDueNanos());
      }
      event.action.run();
    }
    return checker.finish().getFirst();
  }

  /** A request ID, with which any number of attempts can be made. */
  final class Id {
    private final Request request;

    private Id(int mintedAt, Call call) {
      request = new Request(0, 0, mintedAt, call);
    }

    Id release() {
      var release = new Id(request.mintedAt, Call.release("acme", "site", request.call.id()));
      release.request.closes(request);
      return release;
    }

    Try at(int site, long sentMs) {
      return at(site, sentMs, request.call.units());
    }

    Try at(int site, long sentMs, long units) {
      Call call = new Call(request.call.kind(), "acme", request.call.id(), units);
      return new Try(this, new Attempt(request, call, site, 1), sentMs);
    }

    /** The audit's lookup, which finds this many units, or nothing for 0. */
    void isFoundCharged(long units) {
      Try lookup = lookUp(EAST, 50_000);
      lookup.finds(units);
      events.add(new Event(50_005, () -> checker.settledLookup(lookup.attempt)));
    }

    Try lookUp(int site, long sentMs) {
      Call call = Call.lookup("acme", request.call.id());
      return new Try(this, new Attempt(request, call, site, 1), sentMs);
    }
  }

  /** One attempt. Each way of ending it takes the wait, and gives back the ID for a retry. */
  final class Try {
    private final Id id;
    private final Attempt attempt;
    private final long sentMs;

    private Try(Id id, Attempt attempt, long sentMs) {
      this.id = id;
      this.attempt = attempt;
      this.sentMs = sentMs;
    }

    Try onNode(int node) {
      attempt.sentTo(node);
      return this;
    }

    Try stewardedBy(int site) {
      attempt.stewardedBy(site);
      return this;
    }

    Try withLocalRights() {
      attempt.markNeededNoRights();
      return this;
    }

    Id yes(long waitMs) {
      return ends(waitMs, new Reply.Yes(attempt.call().units(), "site", false));
    }

    Id leaves(HoldState state) {
      return ends(5, new Reply.Hold("site", attempt.call().units(), state, 0, false));
    }

    Id replayed(long waitMs) {
      return ends(waitMs, new Reply.Yes(attempt.call().units(), "site", true));
    }

    Id gets(Code code, long waitMs) {
      return ends(waitMs, new Reply.Problem(code, ""));
    }

    /** Ends a lookup with this many units, or with a 404 for 0. */
    Id finds(long units) {
      return units > 0 ? ends(5, new Reply.Yes(units, "east", true)) : gets(Code.NOT_FOUND, 5);
    }

    Id timesOut() {
      return ends(1000, null);
    }

    Id ends(long waitMs, @Nullable Reply reply) {
      long endedMs = sentMs + waitMs;
      lastSentMs = sentMs;
      events.add(new Event(sentMs, () -> checker.sent(attempt, sentMs * 1_000_000)));
      events.add(new Event(endedMs, () -> checker.ended(attempt, reply, endedMs * 1_000_000)));
      if (attempt.isWrite()) {
        events.add(new Event(endedMs, () -> checker.time(attempt)));
      }
      return id;
    }
  }
}
