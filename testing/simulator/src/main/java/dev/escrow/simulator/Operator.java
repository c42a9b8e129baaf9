package dev.escrow.simulator;

import static dev.escrow.simulator.Procedure.is;
import static java.util.Objects.requireNonNull;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.membership.Retirement.Stage;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.config.Teams;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.node.request.Translator;
import dev.escrow.simulator.Operation.AddSite;
import dev.escrow.simulator.Operation.ChangeMembers;
import dev.escrow.simulator.Operation.LoseSite;
import dev.escrow.simulator.Operation.Manner;
import dev.escrow.simulator.Procedure.Question;
import dev.escrow.workload.faults.NodeRef;
import dev.escrow.workload.load.Driver;
import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Workload;
import dev.escrow.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Carries out a scenario's {@link Operation}s by the steps of the manual in {@code docs}, under its
 * load and its faults. Edits of the cluster file follow one another, and a loss runs beside them.
 * Each part gets its orders by itself, at any node, so some have an order long before the others.
 */
final class Operator {
  /** Each node reads the cluster file this often. */
  private static final long FILE_POLL_NANOS = 1_000_000_000;

  /** A slot counts as suspended while its token is on its way, too. */
  private static final double TOKEN_TRAVEL_S = 1;

  private final Scenario scenario;
  private final World world;
  private final Dice dice;
  private final SimulatedCluster cluster;
  private final List<Histories> parts;
  private final Clients clients;
  private final BiFunction<Fault.Action, List<NodeRef>, Runnable> hold;
  private final Runnable onJoinerStarted;
  private final List<Procedure> procedures = new ArrayList<>();

  /** The nodes that are switched off, each with the action that switches it on. */
  private final Map<NodeRef, Runnable> off = new HashMap<>();

  private Cluster file;
  private int lostSite = Topology.NOBODY;
  private int retiredSite = Topology.NOBODY;
  private boolean hasBlockedAPayment;
  private boolean hasFencedAsMinority;

  /** {@code hold} begins a fault on the given nodes now, and returns the action that ends it. */
  Operator(
      Scenario scenario,
      World world,
      SimulatedCluster cluster,
      List<Histories> parts,
      Clients clients,
      BiFunction<Fault.Action, List<NodeRef>, Runnable> hold,
      Runnable onJoinerStarted) {
    this.scenario = scenario;
    this.world = world;
    this.cluster = cluster;
    this.parts = parts;
    this.clients = clients;
    this.hold = hold;
    this.onJoinerStarted = onJoinerStarted;
    dice = new Dice(world.splitRandom());
    file = scenario.foundingFile();
  }

  void start(long loadStartNanos) {
    sites()
        .boxed()
        .flatMap(site -> nodesOf(site).stream())
        .filter(node -> !cluster.node(node).machine().isUp())
        .forEach(node -> switchOff(node, false));
    long loadEndNanos = loadStartNanos + Workload.nanos(scenario.workload().durationS());
    Procedure edits = newProcedure();
    Procedure moves = newProcedure();
    List<Operation> inOrder =
        scenario.operations().stream().sorted(Comparator.comparingDouble(Operation::atS)).toList();
    for (Operation operation : inOrder) {
      Procedure steps =
          switch (operation) {
            case LoseSite _, Operation.RetireSite _, Operation.LoseTeam _ -> newProcedure();
            case Operation.MoveSlots _ -> moves;
            case ChangeMembers _, AddSite _, Operation.SetRetention _, Operation.Migrate _ -> edits;
          };
      long dueNanos = loadStartNanos + Workload.nanos(operation.atS());
      steps.until("the operation is due", () -> world.nanos() >= dueNanos);
      switch (operation) {
        case ChangeMembers change -> changeMembers(change, steps, loadEndNanos);
        case Operation.MoveSlots move -> moveSlots(move, steps, loadEndNanos);
        case Operation.RetireSite retirement -> retireSite(retirement.site(), steps, loadEndNanos);
        case Operation.SetRetention edit -> setRetention(edit.toSeconds(), steps);
        case Operation.LoseTeam loss -> loseTeam(loss, steps);
        case Operation.Migrate _ -> {}
        case AddSite join -> addSite(join, steps);
        case LoseSite loss -> loseSite(loss, steps);
      }
    }
    procedures.forEach(Procedure::start);
  }

  boolean isDone() {
    return procedures.stream().allMatch(Procedure::isDone);
  }

  private void loseTeam(Operation.LoseTeam loss, Procedure steps) {
    List<NodeRef> team =
        scenario.foundingFile().team(loss.site(), loss.part(), 0).stream()
            .limit(Teams.SIZE - loss.spared())
            .map(node -> new NodeRef(loss.site(), node))
            .toList();
    Fault.Disk disk = loss.destroyed() ? Fault.Disk.EMPTY : Fault.Disk.INTACT;
    var stop = new Fault.Stop(Fault.Nodes.count(loss.site(), team.size()), true, disk, 0);
    steps.then(() -> world.schedule(Workload.nanos(loss.forS()), hold.apply(stop, team)));
    steps.pause(loss.forS());
  }

  private void changeMembers(ChangeMembers change, Procedure steps, long loadEndNanos) {
    int site = change.site();
    List<NodeRef> nodes = nodesOf(site);
    int before = nodes.size() - change.added();
    List<Integer> retired = dice.someBelow(before, change.retired());
    List<Integer> members =
        nodes.stream().map(NodeRef::node).filter(node -> !retired.contains(node)).toList();
    steps.then(
        () -> {
          file =
              new Cluster(
                      file.topology(),
                      file.secret(),
                      replace(file.listedCounts(), site, nodes.size()),
                      replace(file.members(), site, members))
                  .withParts(parts.size());
          sites().forEach(each -> nodesOf(each).forEach(this::handOutFileSoon));
          nodes.subList(before, nodes.size()).forEach(this::switchOn);
        });
    steps.pause(FILE_POLL_NANOS / 1e9);
    // After a fence by a minority, a large edit waits for an hour, which no run lasts.
    BooleanSupplier isPutOff =
        () -> hasFencedAsMinority && world.nanos() >= loadEndNanos + Driver.QUIET_NANOS;
    steps.until(
        "a site has its new members",
        () -> isGone(site) || isPutOff.getAsBoolean() || hasMembers(site, members));
    steps.then(
        () -> {
          Set<Integer> needed = isPutOff.getAsBoolean() ? cluster.committedMembers(site) : Set.of();
          for (int node : retired) {
            if (!isGone(site) && !needed.contains(node)) switchOff(nodes.get(node), false);
          }
          // The audit needs every request decided, and a late retry here would only time out.
          world.schedule(
              Math.max(0, loadEndNanos - world.nanos()),
              () -> retired.forEach(node -> clients.forget(nodes.get(node))));
        });
  }

  private void setRetention(long seconds, Procedure steps) {
    steps.then(
        () -> {
          Topology edited = Scenario.withRetention(file.topology(), seconds);
          file =
              new Cluster(edited, file.secret(), file.listedCounts(), file.members())
                  .withParts(parts.size());
          sites().forEach(each -> nodesOf(each).forEach(this::handOutFileSoon));
        });
    steps.pause(FILE_POLL_NANOS / 1e9);
  }

  private void handOutFileSoon(NodeRef node) {
    world.schedule(
        dice.random().nextLong(FILE_POLL_NANOS), () -> cluster.node(node).setClusterFile(file));
  }

  private boolean hasMembers(int site, List<Integer> members) {
    return members.stream()
        .map(cluster.site(site)::get)
        .allMatch(
            node ->
                node.isReady()
                    && requireNonNull(node.running())
                        .member()
                        .siteLog()
                        .progress()
                        .members()
                        .equals(Set.copyOf(members)));
  }

  /**
   * The new site may be started too early, before every node has been restarted. Those nodes then
   * say {@code cut_off} by design, so that is done only in runs that the workload does not judge.
   */
  private void addSite(AddSite join, Procedure steps) {
    int joiner = scenario.workload().sites() - 1;
    List<Procedure> restarts =
        IntStream.range(0, joiner)
            .mapToObj(
                site ->
                    join.withRestarts() || nodesOf(site).size() == 1
                        ? rollingRestart(site)
                        : takeUpWhileRunning(site))
            .toList();
    steps.then(
        () -> {
          List<Integer> nodes = nodesOf(joiner).stream().map(NodeRef::node).toList();
          file =
              new Cluster(
                      Scenario.withRetention(
                          scenario.topology(), file.topology().retentionSeconds()),
                      file.secret(),
                      append(file.listedCounts(), nodes.size()),
                      append(file.members(), nodes))
                  .withParts(parts.size());
          sites().forEach(site -> nodesOf(site).forEach(n -> cluster.node(n).setClusterFile(file)));
          restarts.forEach(Procedure::start);
        });
    Runnable awaitRestarts =
        () ->
            steps.until("all have restarted", () -> restarts.stream().allMatch(Procedure::isDone));
    if (scenario.loss().isPresent() && dice.chance(0.4)) {
      steps.pause(dice.upTo(1));
    } else {
      awaitRestarts.run();
    }
    steps.then(
        () -> {
          nodesOf(joiner).forEach(this::switchOn);
          onJoinerStarted.run();
        });
    awaitRestarts.run();
  }

  /** It is tried until the load ends, so that the closing audit gets its quiet seconds. */
  private void moveSlots(Operation.MoveSlots move, Procedure steps, long loadEndNanos) {
    List<String> names = (move.amongAll() ? scenario.topology() : file.topology()).sites();
    int slot = dice.between(0, file.topology().slots() - 1);
    int offset = dice.between(1, names.size() - 1);
    int spared = move.amongAll() ? Topology.NOBODY : scenario.doomed();
    BiConsumer<Histories, Consumer<Reply>> send =
        (part, done) -> {
          int from = ledger(part, scenario.stayer()).topology().stewardOfSlot(slot);
          int heir = (from + offset) % file.topology().size();
          String to = file.topology().sites().get(heir);
          if (world.nanos() < loadEndNanos && from != spared && heir != spared) {
            order(from, part, orders -> orders.moveTo(to, done));
          } else {
            done.accept(new Reply.Yes(0, to, true));
          }
        };
    Predicate<Reply> isSettled =
        reply -> reply instanceof Reply.Yes || (move.amongAll() && is(reply, Code.INVALID));
    steps.ask("the move is taken", () -> inEachPart(send, isSettled));
  }

  /** The drain is tried until the load ends. The site's callers stay, as careless ones would. */
  private void retireSite(int site, Procedure steps, long loadEndNanos) {
    Predicate<Histories> isRetiring =
        part -> site != lostSite && ledger(part, site).retirement() != Stage.NOT_RETIRING;
    steps.repeatUntil(
        "the drain is taken",
        () -> parts.forEach(part -> order(site, part, orders -> orders.retire(_ -> {}))),
        () ->
            parts.stream().allMatch(isRetiring)
                || site == lostSite
                || world.nanos() >= loadEndNanos);
    if (scenario
        .first(Operation.SetRetention.class)
        .filter(edit -> edit.toSeconds() < AgingIds.WHOLE_RUN_SECONDS)
        .isEmpty()) {
      return;
    }
    // A lost steward's heir keeps its slots for as long as it blocks a payment, which is 30 days.
    Predicate<Histories> stays =
        part ->
            !isRetiring.test(part)
                || (hasBlockedAPayment && ledger(part, site).topology().isSteward(site));
    steps.repeatUntil(
        "the drained site leaves",
        () -> parts.forEach(part -> order(site, part, orders -> orders.leave(_ -> {}))),
        () -> parts.stream().allMatch(stays.or(part -> isCountedOut(part, site))));
    steps.then(
        () -> {
          if (parts.stream().anyMatch(stays)) return;
          cluster.giveUp(site);
          nodesOf(site).forEach(node -> switchOff(node, false));
          retiredSite = site;
        });
  }

  private boolean isCountedOut(Histories part, int site) {
    return sites()
        .filter(other -> other != site && !isGone(part, other))
        .mapToObj(part::latest)
        .allMatch(
            ledger ->
                ledger == null
                    || (ledger.topology().roster().isFenced(site) && !ledger.isCounting()));
  }

  private boolean isGone(int site) {
    return parts.stream().anyMatch(part -> isGone(part, site));
  }

  private boolean isGone(Histories part, int site) {
    return site == lostSite || (part.fencedSites() >> site & 1) != 0;
  }

  private Procedure takeUpWhileRunning(int site) {
    var steps = new Procedure(world);
    for (SimulatedNode node : cluster.site(site)) {
      steps.pause(dice.upTo(0.3));
      steps.until("a node takes up the new site", node::takeUpNewSite);
    }
    return steps;
  }

  private Procedure rollingRestart(int site) {
    var steps = new Procedure(world);
    for (NodeRef node : nodesOf(site)) {
      steps.until(
          "a site is ready for a restart",
          () ->
              isGone(site)
                  || nodesOf(site).stream()
                      .allMatch(n -> off.containsKey(n) || cluster.isReady(n)));
      steps.then(
          () -> {
            if (isGone(site) || off.containsKey(node)) return;
            switchOff(node, false);
            world.schedule(Workload.nanos(dice.scale(0.02, 0.3)), () -> switchOn(node));
          });
      steps.pause(0.3);
    }
    return steps;
  }

  private void loseSite(LoseSite loss, Procedure steps) {
    int site = loss.site();
    String name = scenario.topology().sites().get(site);
    List<Runnable> heals = new ArrayList<>();
    steps.then(
        () -> {
          lostSite = site;
          heals.add(hold.apply(new Fault.Cut(Fault.Links.around(site)), List.of()));
          if (loss.manner() == Manner.DESTROYED) destroyLostSite();
        });
    steps.pause(loss.fenceAfterS());
    steps.ask(
        "the fence is taken",
        () ->
            inEachPart(
                (part, done) ->
                    order(anySurvivor(), part, orders -> fence(part, orders, name, done)),
                reply -> reply instanceof Reply.Yes));
    steps.pause(loss.stopAfterS());
    steps.then(this::resendPayments);
    if (loss.manner() == Manner.RETURNS) {
      steps.then(() -> heals.forEach(Runnable::run));
      // A site that has retired is switched off for good, so it cannot return.
      steps.until(
          "the fenced site halts",
          () ->
              site == retiredSite
                  || parts.stream().allMatch(part -> ledger(part, site).isFenced()));
    }
    steps.then(this::destroyLostSite);
    steps.pause(loss.reopenAfterS());
    if (scenario.retiree() != Topology.NOBODY
        || scenario
            .first(Operation.MoveSlots.class)
            .filter(Operation.MoveSlots::amongAll)
            .isPresent()) {
      reopenWhatIsSuspended(steps);
    } else if (scenario.topology().stewards().contains(site)) {
      reopen(parts, site, steps);
    }
  }

  private void fence(Histories part, PartOrders orders, String name, Consumer<Reply> done) {
    int gone = Long.bitCount(part.fencedSites() | 1L << lostSite);
    boolean asMinority = scenario.topology().founders() - gone == 1;
    hasFencedAsMinority |= asMinority;
    orders.fence(name, asMinority, done);
  }

  /** Its callers turn to another site, as they would behind a load balancer. */
  private void destroyLostSite() {
    nodesOf(lostSite).forEach(node -> switchOff(node, true));
    clients.redirect(lostSite, anySurvivor());
  }

  /** A payment system retries every purchase, whether or not it was acknowledged. */
  private void resendPayments() {
    clients.payments().forEach(payment -> clients.call(anySurvivor(), payment, _ -> {}));
  }

  private void reopen(List<Histories> suspended, int steward, Procedure steps) {
    var translator = new Translator(file);
    String name = scenario.topology().sites().get(steward);
    int slot = file.topology().stewards().indexOf(steward);
    steps.ask(
        "the payments are compared",
        () ->
            clients.payments().stream()
                .filter(p -> file.topology().stewardOf(translator.account(p.account())) == steward)
                .filter(payment -> suspended.contains(partOf(payment)))
                .map(this::block)
                .toList());
    steps.ask(
        "the accounts are reopened",
        () ->
            suspended.stream()
                .map(
                    part ->
                        new Question(
                            done ->
                                order(
                                    heirOf(part, slot), part, orders -> orders.reopen(name, done)),
                            reply -> reply instanceof Reply.Yes))
                .toList());
    steps.then(this::resendPayments);
  }

  /** After a move or a drain, only the members can tell which slots were lost. */
  private void reopenWhatIsSuspended(Procedure steps) {
    steps.until(
        "the fence has settled",
        () -> parts.stream().allMatch(part -> isCountedOut(part, lostSite)));
    steps.pause(TOKEN_TRAVEL_S);
    for (int steward : file.topology().stewards()) {
      var reopening = new Procedure(world);
      int slot = file.topology().stewards().indexOf(steward);
      steps.then(
          () -> {
            List<Histories> suspended =
                parts.stream()
                    .filter(part -> ledger(part, heirOf(part, slot)).suspended().contains(steward))
                    .toList();
            if (!suspended.isEmpty()) reopen(suspended, steward, reopening);
            reopening.start();
          });
      steps.until("a slot is open", reopening::isDone);
    }
  }

  private int heirOf(Histories part, int slot) {
    String lost = scenario.topology().sites().get(lostSite);
    return ledger(part, scenario.stayer()).topology().without(List.of(lost)).stewardOfSlot(slot);
  }

  private Question block(Call payment) {
    return new Question(
        done ->
            order(
                anySurvivor(),
                partOf(payment),
                orders -> orders.reconcile(payment.account(), payment.id(), true, done)),
        reply -> {
          hasBlockedAPayment |= is(reply, Code.EXPIRED);
          return reply instanceof Reply.Yes || is(reply, Code.EXPIRED);
        });
  }

  private Histories partOf(Call call) {
    return parts.get(Parts.of(call.account(), parts.size()));
  }

  private List<Question> inEachPart(
      BiConsumer<Histories, Consumer<Reply>> send, Predicate<Reply> isSettled) {
    return parts.stream()
        .map(part -> new Question(done -> send.accept(part, done), isSettled))
        .toList();
  }

  private void order(int site, Histories part, Consumer<PartOrders> order) {
    cluster.order(site, part.part(), dice, order);
  }

  private int anySurvivor() {
    int founders = scenario.foundingFile().topology().size();
    int site = (lostSite + dice.between(1, founders - 1)) % founders;
    return site == scenario.retiree() ? scenario.stayer() : site;
  }

  private void switchOff(NodeRef node, boolean powerLoss) {
    var stop = new Fault.Stop(Fault.Nodes.count(node.site(), 1), powerLoss, Fault.Disk.INTACT, 0);
    off.computeIfAbsent(node, _ -> hold.apply(stop, List.of(node)));
  }

  /** The nodes of a lost or retired site stay off. */
  private void switchOn(NodeRef node) {
    if (node.site() == retiredSite) return;
    if (node.site() == lostSite && clients.isRedirected(lostSite)) return;
    cluster.node(node).setClusterFile(file);
    requireNonNull(off.remove(node)).run();
  }

  private Procedure newProcedure() {
    procedures.add(new Procedure(world));
    return procedures.getLast();
  }

  private static Ledger ledger(Histories part, int site) {
    return requireNonNull(part.latest(site));
  }

  private IntStream sites() {
    return IntStream.range(0, scenario.workload().sites());
  }

  private List<NodeRef> nodesOf(int site) {
    return IntStream.range(0, cluster.site(site).size())
        .mapToObj(number -> new NodeRef(site, number))
        .toList();
  }

  private static <T> List<T> replace(List<T> list, int position, T item) {
    List<T> changed = new ArrayList<>(list);
    changed.set(position, item);
    return changed;
  }

  private static <T> List<T> append(List<T> list, T item) {
    List<T> longer = new ArrayList<>(list);
    longer.add(item);
    return longer;
  }
}
