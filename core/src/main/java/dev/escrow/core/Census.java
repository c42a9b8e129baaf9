package dev.escrow.core;

import static java.util.Objects.requireNonNull;

import dev.escrow.core.Message.Bequest;
import dev.escrow.core.Message.Payment;
import dev.escrow.core.Message.Recounted;
import dev.escrow.core.Message.Step;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes every book exact after the {@link Roster} has changed, while callers go on spending.
 *
 * <p>A book's ceiling and its columns disagree by what a fenced site took with it, but also by
 * whatever is in flight: charges and reports travel apart, and so do the two ends of a gift. So for
 * the count a site is <em>strict</em>: it gives no gifts, and sends each charge together with its
 * report. Markers, from every member to every other, then flush out the rest (Chandy and Lamport,
 * 1985). What a book still cannot account for is lost.
 *
 * <p>No site is strict while a member is cut off. The census cannot end then, the sites need each
 * other's gifts, and charges would pile up in the urgent lane. So a site that sees a cut starts a
 * new <em>round</em>, which waits until every member is connected and then counts afresh.
 *
 * <p>The members also tell a lost steward's heir of the {@link Payments} that it had not settled.
 *
 * <p>Markers name their roster and round, and a change of either starts the census again. Until it
 * ends, a newly fenced site still counts as cut off, so no half-built book calls a balance
 * insufficient.
 */
final class Census {
  /** What a site has done. From BEGUN on, each stage waits until all have reached the last. */
  enum Stage {
    /** It takes nothing more from fenced sites, and is not strict. */
    CALLED,
    /** It sees no member cut off. */
    CONNECTED,
    /** It is strict. Its last gift and its last unreported charge are ahead of this marker. */
    BEGUN,
    /** It has had every gift, and has told of every holding. */
    COUNTED,
    /** It has told of every payment that a lost steward had not settled. */
    RECOUNTED,
    /** It has told the heir which of the others' unsettled payments it had made too. */
    COMPARED,
    /** It has had every report and charge, and has closed its books. */
    CLOSED;

    static final Stage[] ALL = values();
  }

  /**
   * One visit to each position of a list that may grow meanwhile. A visit returns how many items it
   * dealt with.
   */
  private record Pass(long start, LongSupplier end, LongToIntFunction visit) {
    static Pass ofSingles(LongSupplier end, LongConsumer visit) {
      return new Pass(
          0,
          end,
          position -> {
            visit.accept(position);
            return 1;
          });
    }
  }

  // The items that are visited in one lap of the links, and in one that found a queue.
  private static final int BATCH = 8_000;
  private static final int QUEUED_BATCH = 500;

  private final Site site;
  private final Holdings holdings;
  private final Steward steward;
  private final Estates estates;
  private final Losses losses;
  private final Names names;
  private final RequestIds ids;
  private final List<Pass> counting;
  private final List<Pass> closing;

  /** Each site's latest marker, this one's included. */
  private final @Nullable Step[] steps = new Step[Topology.MAX_SITES];

  /** The sites that were fenced when a census last ended. */
  private int writtenOff;

  private long round;

  // How far this stage's sweep has come.
  private int pass;
  private long position;

  Census(
      Site site,
      Holdings holdings,
      Steward steward,
      Estates estates,
      Losses losses,
      Names names,
      RequestIds ids) {
    this.site = site;
    this.holdings = holdings;
    this.steward = steward;
    this.estates = estates;
    this.losses = losses;
    this.names = names;
    this.ids = ids;
    counting =
        List.of(
            over(holdings.table, holdings::handIn),
            over(estates.table, this::inheritIfDue),
            overNames(this::nameToSteward));
    closing = List.of(over(steward.books, losses::close), overNames(this::nameToHeir));
  }

  private List<Pass> recounting() {
    List<Pass> passes = new ArrayList<>();
    for (int rest = missedSites(); rest != 0; rest &= rest - 1) {
      int lost = Integer.numberOfTrailingZeros(rest);
      for (Lane lane : Lane.ALL) {
        Outbox outbox = site.streams.outbox(lost, lane);
        passes.add(
            new Pass(outbox.firstUnsettled(), outbox::end, record -> recount(lost, lane, record)));
      }
    }
    return passes;
  }

  /** The fenced sites that must still count as cut off. */
  int missedSites() {
    return site.topology.roster().fenced() & ~writtenOff;
  }

  /** A site that has just joined has the right roster, but has yet to take part. */
  boolean hasBegunFor(Roster roster) {
    return reached(site.self, roster, Stage.CALLED);
  }

  void begin() {
    call();
    // At once, so that a new site's few sales reach their stewards ahead of its first pong.
    for (int row = 0; row < Math.min(holdings.table.size(), BATCH); row++) {
      holdings.open(holdings.table.key(row));
    }
  }

  /**
   * Starts a round. Nothing that this site does from now on may reach a steward that still takes it
   * to be strict, or that has not heard of a fence. So in those cases the marker takes both lanes.
   */
  private void call() {
    announce(Stage.CALLED);
    if (site.strict || missedSites() != 0) {
      forEachOther(other -> site.streams.send(other, Lane.BULK, ownStep()));
    }
    site.counting = true;
    site.strict = false;
  }

  void onStep(int from, Step step) {
    if (step.round() > round) {
      round = step.round();
      call();
    }
    // The bulk lane's copy of a call may come after later markers.
    if (step.stage() != Stage.CALLED) {
      steps[from] = step;
    }
  }

  /** Runs before an entry's messages, when this site has none in flight to itself. */
  void advance() {
    if (!site.counting) {
      return;
    }
    Stage stage = ownStep().stage();
    boolean memberIsCut = (site.view.cut() & site.topology.roster().members()) != 0;
    if (stage == Stage.CALLED) {
      if (!memberIsCut) {
        announce(Stage.CONNECTED);
      }
    } else if (stage == Stage.CLOSED && allReached(stage)) {
      end();
    } else if (memberIsCut) {
      round++;
      call();
    } else if (allReached(stage)) {
      site.strict = true;
      Stage next = Stage.ALL[stage.ordinal() + 1];
      if (workTowards(next)) {
        announce(next);
      }
    }
  }

  /** Does one entry's share of a stage's work, and tells whether all of it is done. */
  private boolean workTowards(Stage stage) {
    return switch (stage) {
      case CALLED, CONNECTED, BEGUN, COMPARED -> true;
      case COUNTED -> site.congestion.lapIsOver() && sweep(counting);
      case RECOUNTED -> site.congestion.lapIsOver() && sweep(recounting());
      case CLOSED -> site.congestion.lapIsOver() && closeMoreBooks();
    };
  }

  private boolean closeMoreBooks() {
    boolean allClosed = sweep(closing);
    if (allClosed) {
      estates.bequests.endRestating();
    }
    return allClosed;
  }

  private void end() {
    site.counting = false;
    site.strict = false;
    writtenOff = site.topology.roster().fenced();
    losses.endCensus();
    steward.reviewAll(); // Refusals may have waited for the census.
    site.streams.dropWhatWaitsForFencedSites();
  }

  private Step ownStep() {
    return requireNonNull(steps[site.self]);
  }

  private void announce(Stage stage) {
    pass = 0;
    position = 0;
    Roster roster = site.topology.roster();
    steps[site.self] = new Step(roster, round, stage, 0);
    forEachOther(
        other -> site.send(other, new Step(roster, round, stage, site.streams.bulkEnd(other))));
  }

  private void forEachOther(IntConsumer action) {
    IntStream.range(0, site.topology.size()).filter(other -> other != site.self).forEach(action);
  }

  private boolean allReached(Stage stage) {
    Roster roster = site.topology.roster();
    for (int member = 0; member < roster.size(); member++) {
      if (roster.has(member) && !reached(member, roster, stage)) {
        return false;
      }
    }
    return true;
  }

  /** A marker counts only once the charges that were sent before it have arrived too. */
  private boolean reached(int member, Roster roster, Stage stage) {
    Step step = steps[member];
    return step != null
        && step.roster().equals(roster)
        && step.round() == round
        && step.stage().compareTo(stage) >= 0
        && site.streams.cursor(member, Lane.BULK) >= step.bulkEnd();
  }

  /** Visits one batch, and tells whether the sweep is over. */
  private boolean sweep(List<Pass> passes) {
    int left = site.congestion.queued() ? QUEUED_BATCH : BATCH;
    while (left > 0 && pass < passes.size()) {
      Pass current = passes.get(pass);
      position = Math.max(position, current.start);
      if (position < current.end.getAsLong()) {
        left -= Math.max(1, current.visit.applyAsInt(position++));
      } else {
        pass++;
        position = 0;
      }
    }
    return pass == passes.size();
  }

  private static Pass over(Table table, Consumer<Key> visit) {
    return Pass.ofSingles(table::size, row -> visit.accept(table.key((int) row)));
  }

  private Pass overNames(Consumer<Names.Name> visit) {
    return Pass.ofSingles(names::size, position -> visit.accept(names.get(position)));
  }

  /** The other payment of a duplicate may have been settled, so only its own site knows of it. */
  private int recount(int lost, Lane lane, long record) {
    int members = site.topology.roster().members();
    List<Payment> payments = site.streams.paymentsIn(lost, lane, record);
    payments.forEach(payment -> ifPaidHere(payment, ours -> site.sendToAll(members, ours)));
    return payments.size();
  }

  /**
   * A payment that this site made after the fence must reach the heir before any mention of it
   * here. If it was made while the site was strict, the urgent lane keeps that order. The earlier
   * ones have arrived, since all sites had COUNTED. News from an earlier round is ignored, because
   * this round repeats it.
   */
  void onRecounted(int from, Recounted payment) {
    int heir = site.topology.stewardOf(payment.account());
    if (heir == site.self) {
      steward.onRecounted(from, payment);
    } else if (from != site.self && reached(site.self, site.topology.roster(), Stage.COUNTED)) {
      ifPaidHere(payment, ours -> site.streams.send(heir, Lane.URGENT, ours));
    }
  }

  private void ifPaidHere(Payment payment, Consumer<Recounted> tell) {
    long units = ids.paidHere(payment.id());
    if (units > 0) {
      tell.accept(new Recounted(payment.account(), payment.id(), units));
    }
  }

  private void inheritIfDue(Key account) {
    if (site.topology.stewardOf(account) == site.self) {
      estates.inherit(steward.open(account));
    }
  }

  private void nameToSteward(Names.Name name) {
    int to = site.topology.stewardOf(name.account());
    if (to != site.self && site.topology.isInherited(name.account())) {
      site.send(to, Bequest.ofName(name.account(), name.text()));
    }
  }

  private void nameToHeir(Names.Name name) {
    if (site.topology.stewardOf(name.account()) == site.self) {
      estates.bequests.add(Bequest.ofName(name.account(), name.text()));
    }
  }

  void save(Encoder out) {
    out.flag(site.counting).flag(site.strict).count(writtenOff);
    out.count(round).count(pass).count(position);
    for (Step step : steps) {
      out.flag(step != null);
      if (step != null) {
        step.encode(out);
      }
    }
  }

  void load(Decoder in) {
    site.counting = in.flag();
    site.strict = in.flag();
    writtenOff = (int) in.count();
    round = in.count();
    pass = (int) in.count();
    position = in.count();
    Arrays.setAll(steps, _ -> in.flag() ? Step.decode(in) : null);
  }
}
