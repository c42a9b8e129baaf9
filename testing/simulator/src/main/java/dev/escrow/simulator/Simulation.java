package dev.escrow.simulator;

import dev.escrow.api.Call;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Translator;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Check;
import dev.escrow.workload.faults.FaultSchedule;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.faults.Timeline;
import dev.escrow.workload.load.Driver;
import dev.escrow.workload.load.Shard;
import dev.escrow.workload.model.Accounts;
import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.report.Progress;
import dev.escrow.workload.report.Report;
import dev.escrow.workload.report.Results;
import dev.escrow.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run of a {@link Scenario}: the shipped nodes and clients, in one thread and virtual time. */
public final class Simulation {
  private static final Duration SWEEP_EVERY = Duration.ofMillis(20);
  private static final long PROGRESS_EVERY_NANOS = 5_000_000_000L;
  private static final long MEMBERS_POLL_NANOS = 5_000_000;
  private static final int MAX_PROGRESS_LINES = 100;

  /** No stage of a run that works takes this much longer than its load. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private static final int WATCHED_PER_GROUP = 32;
  private static final int SUMMED_PER_GROUP = 2_000;

  private final Scenario scenario;
  private final Workload workload;
  private final World world;
  private final Translator translator;
  private final List<PartChecks> parts;
  private final List<Histories> histories;
  private final Insights insights;
  private final SimulatedCluster cluster;
  private final Timeline timeline;
  private final Utilization utilization;
  private final LeaderChanges leaderChanges;
  private final Clients clients;

  /** One for each part, or none if the workload's own audit applies. */
  private final List<HistoryAudit> historyAudits;

  private final AgingIds agingIds;
  private final LooseEnds looseEnds = new LooseEnds();

  /** One for each part, or none unless a site is lost. */
  private final List<RefusalsAroundFence> fenceRefusals = new ArrayList<>();

  private final Driver driver;
  private final Alarm driverAlarm;
  private final Set<String> toldExamples = new HashSet<>();
  private BooleanSupplier isOperatorDone = () -> true;
  private @Nullable OldJobs oldJobs;
  private long loadStartNanos;

  public Simulation(Scenario scenario) {
    this.scenario = scenario;
    workload = scenario.workload();
    world = new World(workload.seed());
    if (scenario.spareProcessors()) world.giveSpareProcessors();
    if (scenario.udpBlocked()) world.wires().blockUdp();
    world.setHardware(scenario.testbed().machine().hardware());
    Cluster founding = scenario.foundingFile();
    var layout = Cluster.of(scenario.topology(), founding.secret(), workload.nodes());
    translator = new Translator(layout);
    timeline = new Timeline(workload);
    parts =
        IntStream.range(0, scenario.parts())
            .mapToObj(part -> PartChecks.of(scenario, part, world))
            .toList();
    histories = parts.stream().map(PartChecks::histories).toList();
    insights = new Insights(workload, layout, histories, world.wires(), timeline);
    addReader(insights);
    watchSomeAccounts();
    cluster =
        new SimulatedCluster(
            world,
            workload.wan(),
            founding,
            workload.nodes(),
            scenario.settings(),
            histories.toArray(Histories[]::new));
    if (scenario.testbed().fullStore()) cluster.nodes().forEach(SimulatedNode::chargeForFullStore);
    utilization = new Utilization(world, cluster, workload);
    leaderChanges = new LeaderChanges(scenario, timeline);
    for (SimulatedNode node : cluster.nodes()) {
      node.onLead((part, term) -> noteLeader(node.machine().id(), part, term));
    }
    addReader(new SyncedByMajority(cluster, scenario.operations()));
    var deadlines = new DeadlinesKept(translator);
    if (workload.faults().stream().noneMatch(fault -> fault.action() instanceof Fault.Clock)) {
      addReader(deadlines);
    }
    agingIds = new AgingIds(scenario, world);
    clients =
        new Clients(world, workload, scenario.testbed(), cluster, deadlines, agingIds, this::ended);
    // A site that has yet to join cannot take opening purchases.
    if (founding.topology().size() < workload.sites()) clients.redirect(workload.sites() - 1, 0);
    historyAudits =
        scenario.loss().isPresent() || scenario.retiree() != Topology.NOBODY || agingIds.mayExpire()
            ? parts.stream().map(this::auditOf).toList()
            : List.of();
    if (!historyAudits.isEmpty()) addReader(looseEnds);
    if (scenario.loss().isPresent()) {
      for (Histories part : histories) {
        fenceRefusals.add(
            new RefusalsAroundFence(
                timeline, translator, this::loadNanos, workload.sites(), scenario.doomed()));
        part.addReader(fenceRefusals.getLast());
      }
    }
    driver = new Driver(workload, Shard.WHOLE, timeline, clients);
    driverAlarm = new Alarm(world, driver::nextDueNanos, driver::advance);
  }

  private void noteLeader(NodeId node, int part, long term) {
    var last = cluster.site(node.site()).get(leaderChanges.leader(node.site(), part)).running();
    Node primary = last == null ? null : last.member().node(part);
    if (parts.size() > 1 && primary != null && primary.successor() == node.number()) {
      leaderChanges.noteHeir(node, part, term);
    } else {
      leaderChanges.noteLeader(node, part, term, world.nanos());
    }
  }

  private HistoryAudit auditOf(PartChecks part) {
    return new HistoryAudit(
        scenario, world, cluster, part.histories(), clients, translator, part.feeds(), agingIds);
  }

  /** It reads every part's chapters. */
  private void addReader(Histories.Reader reader) {
    histories.forEach(part -> part.addReader(reader));
  }

  private int partOf(String account) {
    return Parts.of(account, parts.size());
  }

  public Outcome run() {
    return run(line -> {});
  }

  /** Tells how far it has got every so often, and what went wrong: a run may take an hour. */
  public Outcome run(Consumer<String> progress) {
    var rest = new RightsAtRest(world);
    addReader(rest);
    Outcome outcome =
        run(progress, () -> driver.isDone() && isOperatorDone.getAsBoolean(), driver::results);
    try {
      if (!(outcome instanceof Outcome.BrokeDown)) runUntil(rest.watch(), "come to rest");
      return outcome;
    } catch (RuntimeException e) {
      return new Outcome.BrokeDown(e, loadNanos() / 1e9, timeline.events());
    }
  }

  /** Likewise, but it ends with the load. So it checks each answer, and no closing balance. */
  public Outcome runWithoutAudit(Consumer<String> progress) {
    return run(progress, driver::isLoadOver, this::closeBeforeAudit);
  }

  private Results closeBeforeAudit() {
    insights.close();
    return driver.resultsWithoutAudit();
  }

  private Outcome run(Consumer<String> progress, BooleanSupplier done, Supplier<Results> results) {
    tell(progress, Progress.START);
    try {
      if (scenario.first(Operation.Migrate.class).isPresent()) {
        migrate();
      } else {
        cluster.start();
      }
      runUntil(cluster::isAllReady, "start");
      driverAlarm.set();
      runUntil(driver::isOpened, "open its accounts");
      startLoadAt(world.nanos() + Driver.QUIET_NANOS);
      if (!historyAudits.isEmpty()) return finishByHistory();
      runUntil(done, "finish");
      auditOldJobs();
    } catch (RuntimeException e) {
      return new Outcome.BrokeDown(e, loadNanos() / 1e9, timeline.events());
    }
    var report = new Report(workload, results.get(), timeline, insights);
    leaderChanges.describe(report.tree(), loadStartNanos);
    if (isCharged()) utilization.describe(report.tree().putObject("utilization"));
    return new Outcome.Finished(report, world.trace());
  }

  private long loadNanos() {
    return world.nanos() - loadStartNanos;
  }

  private boolean isCharged() {
    return scenario.testbed().machine() != MachineKind.INSTANT;
  }

  private void migrate() {
    var start =
        new MigratedStart(
            scenario.foundingFile(), scenario.settings().placement(), world, histories.getFirst());
    var accounts = new Accounts(workload);
    for (int account = 0; account < accounts.count(); account++) {
      long allowance = accounts.allowance(account);
      if (allowance > 0) {
        parts
            .getFirst()
            .conservation()
            .count(
                start.addAccount(Call.purchase(accounts.name(account), "opening", allowance), 0));
      }
    }
    oldJobs = new OldJobs(scenario, world, start, /* withOwnIds= */ !agingIds.mayExpire());
    cluster.startFrom(start);
  }

  private void auditOldJobs() {
    if (oldJobs != null) {
      ask(
          "the old accounts are read",
          oldJobs.audit(scenario.stayer(), clients, histories.getFirst()));
    }
  }

  private void ask(String goal, List<Procedure.Question> questions) {
    var steps = new Procedure(world);
    steps.ask(goal, () -> questions);
    steps.start();
    runUntil(steps::isDone, "get its answers");
  }

  /** Unless a site is lost, the workload's checks of each answer hold without its audit. */
  private void checkAnswers() {
    Map<Check, Long> wrong = new EnumMap<>(Check.class);
    wrong.putAll(driver.progress().violations());
    wrong.keySet().removeAll(List.of(Check.LATE, Check.UNSETTLED));
    if (!wrong.isEmpty()) {
      throw new BrokenInvariantException(
          "wrong answers " + wrong + ": " + driver.examplesOfViolations());
    }
  }

  private Outcome finishByHistory() {
    long loadEndNanos = loadStartNanos + Workload.nanos(workload.durationS());
    runUntil(() -> world.nanos() >= loadEndNanos, "end its load");
    driverAlarm.cancel();
    if (looseEnds.mayExist()) {
      runUntil(() -> world.nanos() >= loadEndNanos + Driver.QUIET_NANOS, "end its calls");
      ask("the holds and freezes have ended", looseEnds.tieUp(scenario.stayer(), clients));
    }
    runUntil(isOperatorDone, "finish its operations");
    long auditNanos = world.nanos() + Driver.QUIET_NANOS;
    runUntil(() -> world.nanos() >= auditNanos, "settle");
    if (fenceRefusals.isEmpty()) {
      checkAnswers();
    } else {
      fenceRefusals.forEach(RefusalsAroundFence::checkFinality);
    }
    auditOldJobs();
    List<Procedure> audits = historyAudits.stream().map(HistoryAudit::start).toList();
    runUntil(() -> audits.stream().allMatch(Procedure::isDone), "finish its audit");
    return new Outcome.Audited(timeline.events(), driver.lateByCause(), world.trace());
  }

  private void tell(Consumer<String> progress, Progress earlier) {
    world.schedule(
        Math.max(PROGRESS_EVERY_NANOS, Workload.nanos(workload.durationS()) / MAX_PROGRESS_LINES),
        () -> {
          Progress now = driver.progress();
          progress.accept(now.line(earlier));
          driver.examplesOfViolations().stream().filter(toldExamples::add).forEach(progress);
          tell(progress, now);
        });
  }

  private void startLoadAt(long startNanos) {
    loadStartNanos = startNanos;
    clients.endRedirects();
    long waitNanos = startNanos - world.nanos();
    driver.startLoadAt(startNanos, World.EPOCH_MILLIS + startNanos / 1_000_000);
    driverAlarm.set();

    var faults = new FaultSchedule(workload, cluster, timeline, startNanos);
    var faultAlarm =
        new Alarm(
            world,
            faults::nextDueNanos,
            now -> {
              faults.advance(now);
              insights.noteCuts();
            });
    faultAlarm.set();

    ObjDoubleConsumer<Fault.Action> strike =
        (action, forS) -> {
          faults.strike(action, forS, world.nanos());
          faultAlarm.set();
        };
    if (!scenario.operations().isEmpty()) startOperator(faults, faultAlarm);
    OldJobs jobs = oldJobs;
    if (jobs != null) {
      long endNanos = startNanos + Workload.nanos(workload.durationS());
      world.schedule(waitNanos, () -> jobs.retryUntil(endNanos, clients));
    }
    if (scenario.stragglers()) {
      addReader(new Stragglers(world, workload, startNanos, strike));
    }
    if (scenario.handOvers()) HandOvers.schedule(world, cluster, workload, waitNanos);
    var ambushes = new Ambushes(world, workload.wan(), cluster::aimAt, strike);
    addReader(ambushes);
    for (Ambush ambush : scenario.ambushes()) {
      world.schedule(waitNanos + Workload.nanos(ambush.afterS()), () -> ambushes.arm(ambush));
    }

    world.schedule(waitNanos + Workload.nanos(workload.durationS()), ambushes::disarmAll);

    if (scenario.testbed().weight() > 1) {
      world.schedule(waitNanos, () -> world.setWeight(scenario.testbed().weight()));
      world.schedule(waitNanos + Workload.nanos(workload.durationS()), () -> world.setWeight(1));
    }
    if (isCharged()) utilization.startAt(startNanos);
    world.schedule(waitNanos, insights::open);
    world.schedule(
        waitNanos + Workload.nanos(workload.durationS()) + Driver.QUIET_NANOS, insights::close);
  }

  private void startOperator(FaultSchedule faults, Alarm faultAlarm) {
    BiFunction<Fault.Action, List<NodeRef>, Runnable> hold =
        (action, nodes) -> {
          LongConsumer end = faults.hold(action, nodes, world.nanos());
          faultAlarm.set();
          return () -> {
            end.accept(world.nanos());
            faultAlarm.set();
          };
        };
    // A history audit waits for the operator by itself.
    boolean awaitsJoiner =
        historyAudits.isEmpty() && scenario.first(Operation.AddSite.class).isPresent();
    if (awaitsJoiner) driver.awaitSite(workload.sites() - 1);
    Runnable onJoinerStarted =
        () -> {
          if (!awaitsJoiner) return;
          driver.siteStarted(world.nanos());
          driverAlarm.set();
        };
    var operator =
        new Operator(scenario, world, cluster, histories, clients, hold, onJoinerStarted);
    operator.start(loadStartNanos);
    isOperatorDone = operator::isDone;
    Runnable noteChange =
        () -> {
          faults.noteMembersChanged(world.nanos());
          faultAlarm.set();
        };
    for (Operation operation : scenario.operations()) {
      if (operation instanceof Operation.ChangeMembers change) {
        watchMembers(change.site(), cluster.committedMembers(change.site()), noteChange);
      } else if (operation instanceof Operation.LoseSite loss) {
        watchCensus(loss.site(), noteChange);
      }
    }
  }

  /** The fault schedule reads the members whenever it acts. This reports changes in between. */
  private void watchMembers(int site, Set<Integer> known, Runnable noteChange) {
    world.schedule(
        MEMBERS_POLL_NANOS,
        () -> {
          Set<Integer> members = cluster.committedMembers(site);
          if (!members.equals(known)) noteChange.run();
          watchMembers(site, members, noteChange);
        });
  }

  private void watchCensus(int lost, Runnable noteChange) {
    if (fenceRefusals.stream().allMatch(RefusalsAroundFence::hasCensusEnded)) {
      cluster.giveUp(lost);
      noteChange.run();
    } else {
      world.schedule(MEMBERS_POLL_NANOS, () -> watchCensus(lost, noteChange));
    }
  }

  private void runUntil(BooleanSupplier done, String task) {
    long limitNanos = world.nanos() + Workload.nanos(workload.durationS()) + PATIENCE.toNanos();
    while (!done.getAsBoolean()) {
      if (world.nanos() > limitNanos) throw new BrokenInvariantException("it did not " + task);
      world.runFor(SWEEP_EVERY);
      parts.forEach(part -> part.conservation().sweep());
    }
  }

  private void ended(Attempt attempt, long sentNanos, @Nullable Reply reply) {
    int part = partOf(attempt.call().account());
    insights.noteNeeds(attempt, world.nanos() - sentNanos, reply);
    if (reply == null || agingIds.explain(attempt.call(), reply)) {
      driver.timedOut(attempt, world.nanos());
    } else {
      insights.answered(attempt, world.nanos() - sentNanos, reply);
      if (!historyAudits.isEmpty()) historyAudits.get(part).answered(attempt, reply);
      parts.get(part).feeds().answered(attempt.call(), sentNanos, reply);
      driver.answered(attempt, reply, world.nanos());
    }
    if (!fenceRefusals.isEmpty()) fenceRefusals.get(part).ended(attempt, world.nanos() - sentNanos);
    driverAlarm.set();
  }

  private void watchSomeAccounts() {
    var accounts = new Accounts(workload);
    for (int group = 0; group < workload.groups().size(); group++) {
      int watched = Math.min(WATCHED_PER_GROUP, workload.groups().get(group).count());
      for (int i = 0; i < watched; i++) {
        String name = accounts.name(accounts.firstOf(group) + i);
        parts.get(partOf(name)).conservation().watch(translator.account(name), name);
        parts.get(partOf(name)).refusals().watch(translator.account(name));
      }
      int summed = Math.min(SUMMED_PER_GROUP, workload.groups().get(group).count());
      for (int i = 0; i < summed; i++) {
        String name = accounts.name(accounts.firstOf(group) + i);
        parts.get(partOf(name)).feeds().watch(name);
      }
    }
  }
}
