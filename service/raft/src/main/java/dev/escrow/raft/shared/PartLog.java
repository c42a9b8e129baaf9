package dev.escrow.raft.shared;

import static dev.escrow.base.Invariants.check;
import static dev.escrow.raft.RaftLog.TICK_NANOS;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.model.Cadence;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.Manifest;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.OtherSites;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.model.ReplicatedLog.Obstacle;
import dev.escrow.raft.model.ReplicatedLog.Progress;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.shared.Note.Beat;
import dev.escrow.raft.shared.Note.Bequest;
import dev.escrow.raft.shared.Note.Bulletin;
import dev.escrow.raft.shared.Note.Poll;
import dev.escrow.raft.shared.Note.Receipt;
import dev.escrow.raft.shared.Note.Release;
import dev.escrow.raft.shared.Note.Report;
import dev.escrow.raft.shared.Note.Resignation;
import dev.escrow.raft.shared.Note.Stood;
import dev.escrow.raft.shared.Note.Testimony;
import dev.escrow.raft.shared.Note.Word;
import dev.escrow.raft.vault.Lender;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One part's share of its site's log, which its machine cannot tell from a log of its own. Its
 * leader is the part's primary, its terms are the part's epochs, and its members are the part's
 * team. It runs on the part's loop, and knows the {@link SharedLog} only by the tasks that the two
 * post to each other. The rules are numbered as in journal/shared-log.md.
 */
public final class PartLog implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(PartLog.class);

  /** The loop goes round its sockets after about a millisecond's work. */
  private static final long YIELD_BYTES = 32 << 10;

  private static final long REPORT_BYTES = 256 << 10;
  private static final long AWAIT_BRIEFING_NANOS = 6 * TICK_NANOS;
  private static final long LOOK_FOR_BRIEFING_NANOS = MILLISECONDS.toNanos(1);

  private static final int ABSTAIN_TICKS = 10;
  private static final int EXPLAIN_AFTER_TICKS = 400;

  /** An image grows slowly, and to measure it visits every table. */
  private static final int MEASURE_IMAGE_TICKS = 16;

  private record Reign(int leader, long term, boolean leads) {}

  private final Host host;
  private final Loop loop;
  private final int part;
  private final StateMachine machine;
  private final OtherSites others;
  private final SiteLink site;
  private final NoteNetwork network;
  private final PartCheckpoints checkpoints;
  private final Backup backup;
  private final ArrayDeque<Step> inbox = new ArrayDeque<>();
  private SiteView view;
  private Members members;
  private Members staying;
  private Reign announced = new Reign(NOBODY, 0, false);
  private long ticks;

  // This run, which begins at a checkpoint. Rule 3.
  private long run;
  private Seat seat;
  private Position readAt = Position.ORIGIN;

  /** How far the machine has come, which notices can put ahead of what has been read. */
  private Position appliedAt = Position.ORIGIN;

  private long readBytes;
  private long reportedBytes;
  private long imageBytes;
  private boolean isYielding;
  private boolean isCaughtUp;

  /** The run has caught up once it has read this far. */
  private long catchUpIndex = Long.MAX_VALUE;

  private @Nullable Primacy primacy;
  private @Nullable HandOver handOver;
  private @Nullable Resignation resignation;
  private int successor = NOBODY;
  private boolean hasLed;
  private boolean awaitsBriefing;

  /** The epoch for which this node has stood as an heir, which may be yet to begin. */
  private long stoodEpoch;

  private long abstainsUntilTick;
  private long waitingTicks;

  PartLog(
      Host host,
      int part,
      StateMachine machine,
      OtherSites others,
      RaftLog.Settings settings,
      SiteLink site,
      SiteView view) {
    this.host = host;
    this.part = part;
    this.machine = machine;
    this.others = others;
    this.site = site;
    this.view = view;
    loop = host.loop();
    members = view.membership().members();
    staying = members;
    seat = new Seat(self(), run, PartState.first(part), this::apply);
    backup = new Backup(loop);
    network = new NoteNetwork(host, view.teams().byPart().size(), this::hearTeammate);
    checkpoints = new PartCheckpoints(network.host(), part, machine, settings, site, new Reloads());
  }

  PartPort port() {
    return new Arrivals();
  }

  @Override
  public void start() {
    checkpoints.listen();
    beginRun(false);
    loop.schedule(loop.random().nextLong(TICK_NANOS), this::tick);
  }

  private void beginRun(boolean isCopied) {
    stopReading();
    Manifest checkpoint = checkpoints.restore();
    long next = loop.random().nextLong();
    run = next;
    seat = new Seat(self(), run, checkpoints.restored(), this::apply);
    readAt = checkpoint.position();
    appliedAt = readAt;
    readBytes = 0;
    reportedBytes = 0;
    imageBytes = machine.imageBytes();
    site.post(to -> to.follow(next, checkpoint.lineage(), isCopied));
    report();
    announce();
  }

  private void stopReading() {
    resign(NOBODY);
    inbox.clear();
    isCaughtUp = false;
    catchUpIndex = Long.MAX_VALUE;
  }

  private void readOn() {
    long budgetBytes = YIELD_BYTES;
    while (!isYielding && !inbox.isEmpty() && (isCaughtUp || !machine.congested())) {
      Step step = inbox.remove();
      step.items().forEach(this::read);
      readAt = step.at();
      appliedAt = appliedAt.furthest(readAt);
      checkpoints.logGrew(step.logBytes());
      readBytes += step.weight();
      budgetBytes -= step.weight();
      if (budgetBytes <= 0) {
        isYielding = true;
        loop.schedule(0, this::endYield); // Timers come after the sockets.
      }
    }
    if (readBytes - reportedBytes >= REPORT_BYTES) {
      report();
    }
    advanceHandOver();
  }

  private void endYield() {
    isYielding = false;
    readOn();
  }

  private void read(Item item) {
    long before = epoch();
    if (seat.hasForgotten(item)) {
      resignForHavingForgotten();
    }
    seat.read(item);
    if (epoch() != before) {
      beginEpoch();
    }
  }

  private void resignForHavingForgotten() {
    LOG.warn("{} gives up part {}, since the log remembers more of its lead", host.self(), part);
    resign(NOBODY);
  }

  private void apply(byte[] record) {
    checkpoints.applied(record.length);
    machine.apply(record);
  }

  /** Rule 4. */
  private void beginEpoch() {
    successor = primacy == null ? successor : NOBODY;
    primacy = null;
    resignation = null;
    awaitsBriefing = false;
    if (isCaughtUp) {
      backup.heard(epoch(), loop.nanos());
    }
    if (seat.leads()) {
      primacy = new Primacy(loop, seat, site);
      if (handOver != null || view.suspended()) {
        resign(NOBODY);
      } else {
        lead();
      }
    }
    announce();
    finishHandOver();
    reportToPrimary();
  }

  private void lead() {
    LOG.info("{} leads part {} in epoch {}", host.self(), part, epoch());
    hasLed = true;
    awaitsBriefing = seat.logged().primary().inherited() && !machine.isBriefedFor(epoch());
    if (awaitsBriefing) {
      lookForBriefing(epoch(), loop.nanos() + AWAIT_BRIEFING_NANOS);
    }
  }

  private void lookForBriefing(long epoch, long untilNanos) {
    loop.schedule(
        LOOK_FOR_BRIEFING_NANOS,
        () -> {
          if (epoch != epoch()) {
            return;
          }
          if (machine.isBriefedFor(epoch) || loop.nanos() - untilNanos >= 0) {
            awaitsBriefing = false;
            announce();
          } else {
            lookForBriefing(epoch, untilNanos);
          }
        });
  }

  private void resign(int named) {
    if (primacy != null) {
      resignation = primacy.resign(named);
      primacy = null;
      successor = named;
      abstainsUntilTick = ticks + ABSTAIN_TICKS;
      backup.heard(epoch(), loop.nanos());
      announce();
      site.send(resignation);
    }
  }

  private void announce() {
    Reign reign = reign();
    if (!reign.equals(announced)) {
      announced = reign;
      machine.leadershipChanged();
    }
  }

  private Reign reign() {
    if (primacy != null) {
      return new Reign(self(), epoch(), !awaitsBriefing);
    }
    long term = Math.max(epoch(), stoodEpoch);
    int node = seat.logged().primary().node();
    boolean isLed = term == epoch() && node != self() && backup.hears(term);
    return new Reign(isLed ? node : NOBODY, term, false);
  }

  private void tick() {
    loop.schedule(TICK_NANOS, this::tick);
    ticks++;
    readOn();
    if (view.ready() && checkpoints.isFed()) {
      catchUpIndex = Math.min(catchUpIndex, view.committed().index());
    }
    isCaughtUp |= readAt.index() >= catchUpIndex;
    if (view.ready()) {
      checkpoints.discardIfReplaceable(backup.hearsAnyPrimary());
    }
    checkpoints.tick(appliedAt, majoritySpace());
    if (primacy != null) {
      tickAsPrimary(primacy);
    } else if (resignation != null) {
      site.send(resignation);
    }
    if (handOver != null) {
      handOver.tick();
      advanceHandOver();
    }
    announce();
    reportToPrimary();
    waitingTicks = hearsSite() && leader() == NOBODY ? waitingTicks + 1 : 0;
    if (ticks % MEASURE_IMAGE_TICKS == 0) {
      imageBytes = machine.imageBytes();
    }
    report();
  }

  private void tickAsPrimary(Primacy own) {
    if (own.isDeserted() || view.suspended()) {
      String why = view.suspended() ? "it is suspended" : "no sequencer answers it";
      LOG.info("{} gives up part {} in epoch {}, since {}", host.self(), part, own.epoch, why);
      resign(NOBODY);
      return;
    }
    if (handOver == null) {
      own.know(SiteFacts.of(others));
    }
    Members goal = view.membership().goal();
    Members released =
        view.membership()
            .members()
            .where(node -> isLeaving(node, goal) && leads())
            .where(node -> !members.contains(node) || machine.mayLeave(node));
    long team = view.teams().byPart().get(part).staying();
    own.release(
        released.size() == 0 ? Release.NONE : new Release(goal.bits(), team, released.bits()));
    own.tick(hearsSite(), machine.congested() || shortOfDisk());
    if (own.shouldYield() && handOver == null) {
      String why = own.advice().yields() ? "the sequencer asks" : "this node cannot keep up";
      LOG.info("{} hands over part {}, since {}", host.self(), part, why);
      handOver(() -> {});
    }
  }

  private boolean isLeaving(int node, Members goal) {
    return !goal.contains(node) || (view.teams().runs(node, part) && !staying.contains(node));
  }

  private boolean hearsSite() {
    return backup.siteSilenceNanos() < 4 * TICK_NANOS;
  }

  private void reportToPrimary() {
    if (leader() != NOBODY && primacy == null && backup.isReportDue(epoch())) {
      network.send(leader(), new Report(epoch(), machine.summary()));
    }
  }

  private void report() {
    reportedBytes = readBytes;
    boolean volunteers =
        isCaughtUp
            && view.ready()
            && checkpoints.isWhole()
            && !view.space().shortOfDisk()
            && !machine.congested()
            && handOver == null
            && ticks >= abstainsUntilTick;
    var status =
        new PartStatus(
            run,
            readAt.index(),
            readBytes,
            checkpoints.report(readAt.index()),
            checkpoints.latestIndex(),
            isCaughtUp,
            volunteers,
            primacy != null,
            PartStatus.Burden.of(machine, imageBytes));
    site.post(to -> to.report(status));
  }

  private void hearTeammate(int from, Note note) {
    switch (note) {
      case Report report when primacy != null && report.epoch() == epoch() -> {
        primacy.hear(from, report);
        network.send(from, new Receipt(epoch(), loop.nanos()));
      }
      case Receipt receipt when receipt.epoch() == epoch() -> {
        backup.answered(epoch(), members.size());
        machine.heardLeader(epoch(), receipt.primaryNanos());
      }
      case Bequest bequest when bequest.epoch() == epoch() && primacy == null -> {
        stoodEpoch = epoch() + 1;
        announce();
        network.send(from, new Stood(bequest.epoch()));
      }
      case Stood stood when stood.epoch() == epoch() && handOver != null -> {
        handOver.stood(from);
        advanceHandOver();
      }
      default -> {} // It is late, or is not for a part.
    }
  }

  @Override
  public void handOver(Runnable done) {
    if (primacy == null && handOver == null) {
      loop.execute(() -> handOverIfLeading(done));
      return;
    }
    if (handOver == null) {
      handOver = new HandOver();
      loop.execute(this::advanceHandOver);
    }
    handOver.join(done);
  }

  private void handOverIfLeading(Runnable done) {
    if (primacy == null) {
      done.run();
    } else {
      handOver(done);
    }
  }

  private void advanceHandOver() {
    HandOver going = handOver;
    if (going == null) {
      return;
    }
    if (primacy != null) {
      int heir = primacy.advice().heir();
      boolean isDrained = seat.waiting().isEmpty();
      if (going.isTimeToResign() || (isDrained && heir == NOBODY && !going.hasAsked())) {
        resign(going.successor());
        if (heir == NOBODY) {
          finishHandOver();
        }
      } else if (isDrained && !going.hasAsked()) {
        going.asked(heir);
        network.send(heir, new Bequest(epoch()));
      }
    } else if (going.isOverdue()) {
      finishHandOver();
    }
  }

  /** Nothing can make this node lead before the tasks have run, since it is not volunteering. */
  private void finishHandOver() {
    HandOver going = handOver;
    if (going != null) {
      loop.execute(
          () -> {
            if (going.equals(handOver)) {
              handOver = null;
              going.finish();
            }
          });
    }
  }

  @Override
  public boolean leads() {
    return announced.leads();
  }

  @Override
  public void append(byte[] entry) {
    check(leads(), "only a primary appends");
    requireNonNull(primacy).append(entry);
  }

  @Override
  public boolean paused() {
    return primacy != null && (handOver != null || primacy.paused() || machine.congested());
  }

  @Override
  public Optional<Cadence> cadence() {
    return primacy == null ? Optional.empty() : primacy.cadence();
  }

  @Override
  public int leader() {
    return announced.leader();
  }

  @Override
  public long term() {
    return announced.term();
  }

  @Override
  public int successor() {
    return successor;
  }

  @Override
  public boolean backed() {
    return primacy != null && primacy.backed();
  }

  @Override
  public long majorityOverdueNanos() {
    return primacy == null ? 0 : primacy.overdueNanos();
  }

  @Override
  public long leaderSilenceNanos() {
    return primacy != null ? 0 : backup.silenceNanos();
  }

  @Override
  public long siteSilenceNanos() {
    return backup.siteSilenceNanos();
  }

  /** A primary applies its own records on notices, so it needs no log of its own to answer. */
  @Override
  public boolean ready() {
    return primacy != null
        || (view.ready() && isCaughtUp && checkpoints.isWhole() && !backup.isCutFrom(epoch()));
  }

  @Override
  public boolean joinedWorkingSite() {
    return view.joinedWorkingSite() && backup.foundPrimary();
  }

  /** A primary may not have heard from a majority of its team. */
  @Override
  public List<byte[]> summaries() {
    return summariesOf(members);
  }

  @Override
  public List<byte[]> summariesAtWork() {
    return summariesOf(Members.of(followersInTouch()));
  }

  private List<byte[]> summariesOf(Members nodes) {
    Primacy own = requireNonNull(primacy);
    return nodes.with(self()).nodes().stream()
        .map(node -> node == self() ? machine.summary() : own.summaryOf(node))
        .toList();
  }

  @Override
  public Optional<List<byte[]>> settingsOfSite() {
    return Optional.of(requireNonNull(primacy).renewCensus());
  }

  @Override
  public int versionKnownToSite() {
    return requireNonNull(primacy).advice().knownVersion();
  }

  @Override
  public List<Integer> members() {
    return members.nodes();
  }

  @Override
  public List<Integer> stayingMembers() {
    return staying.nodes();
  }

  @Override
  public boolean staysInSite(int member) {
    return view.membership().goal().contains(member);
  }

  /** A large team's plan keeps the node with the part's own number free for that. */
  @Override
  public int usualLeader() {
    return members.size() >= Casting.LARGE_NODES ? part : NOBODY;
  }

  @Override
  public List<Integer> followersInTouch() {
    long inTouch = primacy == null ? 0 : primacy.advice().inTouch() & ~(1L << self());
    return members.where(node -> (inTouch >> node & 1) != 0).nodes();
  }

  @Override
  public long fronts() {
    return backup.fronts();
  }

  /** A primary has no relays that could carry its backups' messages. */
  @Override
  public boolean leaderIsBusy() {
    return false;
  }

  @Override
  public DiskSpace majoritySpace() {
    return primacy == null ? DiskSpace.AMPLE : primacy.advice().space();
  }

  @Override
  public long marginBytes() {
    return view.space().marginBytes();
  }

  @Override
  public long bytesUntilLow() {
    return view.space().bytesUntilLow();
  }

  @Override
  public long syncNanos() {
    return view.space().syncNanos();
  }

  @Override
  public boolean shortOfDisk() {
    return view.space().shortOfDisk();
  }

  @Override
  public boolean isTrimmed() {
    return checkpoints.isTrimmed() && view.space().isTrimmed();
  }

  /** If that leaves the part without a node, stand-ins rebuild it from the vault. */
  @Override
  public void askLeave(Runnable granted) {
    site.post(to -> to.askLeave(() -> loop.execute(granted)));
  }

  @Override
  public int highestMember() {
    return view.highestMember();
  }

  @Override
  public boolean hasLeft(int node) {
    return (view.left() >> node & 1) != 0;
  }

  @Override
  public long departed() {
    return view.departed();
  }

  @Override
  public Optional<Obstacle> obstacle() {
    return view.obstacle().or(this::ownObstacle);
  }

  private Optional<Obstacle> ownObstacle() {
    if (backup.isCutFrom(epoch()) && primacy == null) {
      return Optional.of(new Obstacle.BrokenLink());
    }
    return waitingTicks < EXPLAIN_AFTER_TICKS || backup.hearsAnyPrimary()
        ? Optional.empty()
        : Optional.of(new Obstacle.Unled(part, checkpoints.isForked()));
  }

  @Override
  public Optional<byte[]> newestUnapplied() {
    return Optional.ofNullable(view.uncommitted().get(part));
  }

  @Override
  public Progress progress() {
    Progress all = view.progress();
    return new Progress(
        appliedAt.index(),
        all.members(),
        all.voters(),
        all.lagByMember(),
        all.ownSpace(),
        majoritySpace());
  }

  private long epoch() {
    return seat.logged().primary().epoch();
  }

  private int self() {
    return host.self().number();
  }

  private final class Reloads implements PartCheckpoints.Listener {
    @Override
    public void reload(boolean isCopied) {
      beginRun(isCopied);
    }

    @Override
    public SiteView view() {
      return view;
    }

    @Override
    public PartState applied() {
      return seat.applied();
    }
  }

  private final class Arrivals implements PartPort {
    @Override
    public void take(long forRun, List<Step> steps) {
      if (forRun == run) {
        checkpoints.confirm();
        inbox.addAll(steps);
        readOn();
      }
    }

    @Override
    public void lack(long forRun, long index) {
      if (forRun == run) {
        stopReading();
        checkpoints.lack(index);
      }
    }

    @Override
    public void rewound(long forRun) {
      if (forRun == run) {
        stopReading();
        checkpoints.reloadSoon();
      }
    }

    @Override
    public void forked(long forRun) {
      if (forRun == run) {
        checkpoints.forked();
      }
    }

    @Override
    public Lender lender() {
      return checkpoints.lender();
    }

    @Override
    public void see(SiteView next) {
      if (!next.membership().equals(view.membership()) || !next.teams().equals(view.teams())) {
        members = next.teams().among(next.membership().members(), part);
        staying = next.teams().staying(next.membership(), part);
      }
      view = next;
    }

    @Override
    public void hear(Bulletin bulletin, long heardNanos) {
      Beat beat = bulletin.beats().get(part);
      checkpoints.hear(bulletin);
      backup.hear(beat, bulletin.backed(), hasLed, heardNanos);
      if (primacy == null && beat.epoch() == epoch() && backup.hears(epoch())) {
        machine.heardLeader(epoch(), beat.primaryNanos());
        announce();
      }
    }

    @Override
    public void receive(Note.OfPart note) {
      if (primacy == null) {
        return;
      }
      if (note instanceof Poll poll) {
        site.send(new Testimony(part, epoch(), poll.number(), Sightings.of(others, poll.askers())));
      } else if (note instanceof Note.Census census) {
        primacy.hear(census);
      } else if (note instanceof Word word && word.epoch() == epoch()) {
        heed(primacy, word);
      }
    }

    /** Rule 6. */
    private void heed(Primacy own, Word word) {
      if (seat.hasForgotten(word.next(), word.digest())) {
        resignForHavingForgotten();
        return;
      }
      own.hear(word);
      long before = seat.applied().next();
      seat.notice(word.epoch(), word.next());
      boolean hasApplied = seat.applied().next() != before;
      if (hasApplied) {
        appliedAt = word.at();
      }
      if (word.advice().exchange() != NOBODY) {
        // Behind the tasks in which the machine sends its news.
        loop.execute(() -> site.post(to -> to.heeded(word, hasApplied)));
      }
      advanceHandOver();
    }

    @Override
    public void handOver(Runnable done) {
      PartLog.this.handOver(done);
    }
  }
}
