package dev.escrow.raft.shared;

import static dev.escrow.base.Invariants.check;
import static dev.escrow.raft.RaftLog.TICK_NANOS;
import static dev.escrow.raft.model.ReplicatedLog.NOBODY;
import static java.util.Objects.requireNonNull;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.NodeId;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.RaftLog.Workings;
import dev.escrow.raft.model.Cadence;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.Lineage;
import dev.escrow.raft.model.MachineReport;
import dev.escrow.raft.model.MachineReport.Condition;
import dev.escrow.raft.model.Manifest;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.OtherSites;
import dev.escrow.raft.model.SiteLog;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.model.Witness;
import dev.escrow.raft.shared.Item.PartRecord;
import dev.escrow.raft.shared.Item.Team;
import dev.escrow.raft.shared.Note.Beat;
import dev.escrow.raft.shared.Note.Bulletin;
import dev.escrow.raft.shared.Note.Poll;
import dev.escrow.raft.shared.Note.Word;
import dev.escrow.raft.shared.Summary.Holding;
import dev.escrow.raft.vault.Vault;
import dev.escrow.raft.wire.Message.Answer;
import dev.escrow.raft.wire.Message.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's copy of the log that a divided site's parts share. It runs on the site's loop, and is
 * the machine that the site's {@link RaftLog} drives. Each part that the node runs has a {@link
 * PartLog} on a loop of its own, which may be another thread, and the two only post tasks to each
 * other. See journal/shared-log.md.
 */
public final class SharedLog {
  private static final Logger LOG = LoggerFactory.getLogger(SharedLog.class);

  /** A node waits this long for a part of its teams to be opened, before it trims without it. */
  private static final int OPENING_TICKS = 2400;

  /** About one node in so many is the sequencer or a relay. */
  private static final int NODES_PER_CLERK = 10;

  /** A node that has handed over is probably about to stop. */
  private static final int ABSTAIN_TICKS = 10;

  private static final long JUST_NANOS = 8 * TICK_NANOS;

  /** Follows the sequencer's words to the primaries on this node, while it names an exchange. */
  public interface Beats {
    /**
     * @param exchange the node through which the site's primaries should write to other sites
     * @param hasApplied whether the word has had the primary apply a record
     */
    void heeded(int part, long epoch, int exchange, Cadence cadence, boolean hasApplied);
  }

  private final Host host;
  private final Members founders;
  private final int parts;
  private final int version;
  private final RaftLog.Settings settings;
  private final NoteNetwork network;
  private final FoldedLog folded;
  private final RaftLog log;
  private final Workings raft;
  private final CommittedLog committed;
  private final Bulletins bulletins;
  private final SiteViews views;
  private final Vault vault;
  private final Map<Integer, Feed> feeds = new TreeMap<>();
  private final TeamPlan plan;
  private final Vacancies vacancies;
  private final Headroom headroom;
  private Beats beats = (_, _, _, _, _) -> {};
  private Teams teams;
  private @Nullable PartRecord newestRecord;
  private Members plannedFor = Members.NONE;

  // For any thread.
  private final AtomicLongArray records;
  private volatile @Nullable Bulletin published;

  private @Nullable Roll roll;
  private @Nullable Sequencer sequencer;
  private byte[] summary = Summary.NONE.encode();
  private byte[] ownSettings = {};
  private boolean hasBeenCounted;
  private long ticks;
  private int handOvers;
  private long abstainsUntilTick;
  private boolean pulses;
  private Runnable onProgress = () -> {};

  // The newest of the leader's messages, which this node's reports echo.
  private long heardTerm;
  private long heardLeaderNanos;

  /**
   * The founders are as for a {@link RaftLog}. The settings are those of the whole disk.
   *
   * @param version the newest that this release knows. The primaries hear the least of them all
   */
  public SharedLog(
      Host host,
      Set<Integer> founders,
      int parts,
      int version,
      RaftLog.Settings settings,
      Contacts contacts,
      TeamPlan plan) {
    this.plan = plan;
    records = new AtomicLongArray(parts);
    vacancies = new Vacancies(parts, host.loop().nanos());
    headroom = new Headroom(host.loop());
    this.host = host;
    this.founders = Members.of(founders);
    this.parts = parts;
    this.version = version;
    this.settings = settings;
    teams = Teams.ofAll(parts);
    network = new NoteNetwork(host, parts, new Arrivals());
    folded = new FoldedLog(host, parts, settings.checkpointBytes());
    var neighbours = new LoggedNeighbours(folded::fold, contacts, this::witnessesFor);
    log = new RaftLog(network.host(), founders, new Machine(), neighbours, settings);
    raft = log.workings();
    committed = new CommittedLog(host, parts, raft, settings.checkpointBytes());
    bulletins = new Bulletins(host.loop(), this::publish);
    views = new SiteViews(log, folded, committed, settings);
    // A node that its fragments took below the reserve would never apply the seal that frees room.
    long reserveBytes = settings.reserveBytes() + settings.segmentBytes();
    vault =
        new Vault(
            host, parts, reserveBytes, new VaultSurroundings(host.loop(), log, folded, feeds));
  }

  /** The site's log, whose leader is the sequencer. Only this class appends to it or starts it. */
  public SiteLog log() {
    return log;
  }

  public void onBeats(Beats listener) {
    beats = listener;
  }

  public void start() {
    log.start();
    reviewTeams();
    vault.start();
    host.loop().schedule(host.loop().random().nextLong(TICK_NANOS), this::tick);
  }

  /**
   * Makes the log of a part that this node runs. Call this on the part's loop, at any time, and
   * then {@link PartLog#start}.
   *
   * @param partHost its disk is a folder of the node's, and its network reaches the same part on
   *     other nodes
   */
  public PartLog open(int part, Host partHost, StateMachine machine, OtherSites others) {
    check(part >= 0 && part < parts, "only a part of this site is opened");
    Loop partLoop = partHost.loop();
    var own = new AtomicReference<Feed>();
    var link = new SiteLink(host.loop(), () -> portOf(requireNonNull(own.get())));
    var opened =
        new PartLog(
            partHost, part, machine, others, settings, link, SiteView.blank(founders, parts));
    own.set(new Feed(part, partLoop, opened.port(), committed, this::siteGoesFirst));
    host.loop().execute(() -> attach(requireNonNull(own.get())));
    return opened;
  }

  private boolean siteGoesFirst() {
    return log.isFetching() && !host.loop().hasSpareProcessors();
  }

  private void attach(Feed feed) {
    check(feeds.put(feed.part, feed) == null, "a part is opened once");
    views.refreshSoon();
  }

  /**
   * Stops feeding a part that has been opened, unless the node is handing over. Its loop must run
   * no more of its tasks afterwards.
   *
   * <p>A node that lags may have been enlisted again, and its checkpoint counted towards a floor.
   * So it must have applied the floor of which a sequencer has just told it.
   */
  public boolean tryToClose(int part) {
    Bulletin newest = bulletins.newest();
    if (newest == null || newest.floor() > folded.fold().floor() || silenceNanos() > JUST_NANOS) {
      return false;
    }
    if (handOvers > 0 || feeds.remove(part) == null) {
      return false;
    }
    summarize();
    return true;
  }

  /** Says what this node's share of {@link PartLog#settingsOfSite} is from now on. */
  public void setSettings(byte[] bytes) {
    ownSettings = bytes;
  }

  /** The nodes that run the part, one bit each, by as much of the log as this node has applied. */
  public long team(int part) {
    return teams.byPart().get(part).nodes();
  }

  private void reviewTeams() {
    plannedFor = raft.replica().members();
    Teams next = Teams.of(folded.fold(), parts, plan, plannedFor);
    if (!next.equals(teams)) {
      teams = next;
      if (sequencer != null) {
        sequencer.setTeams(teams);
      }
      views.refreshSoon();
    }
  }

  /** The task runs on the site's loop whenever a part's {@link #progress} may have changed. */
  public void onProgress(Runnable task) {
    onProgress = task;
  }

  /** How far a part has surely got. This node need not run it, and any thread may ask. */
  public PartProgress progress(int part) {
    Bulletin newest = published;
    Beat beat = newest == null ? new Beat(0, 0, 0, 0) : newest.beats().get(part);
    return new PartProgress(records.get(part), beat.epoch(), beat.primaryNanos());
  }

  /**
   * For how long the part is known to have had no working primary while the site had its majority.
   * It is 0 if this node has not just heard from a sequencer that has one, or if the site has
   * stopped.
   */
  public long vacantNanos(int part) {
    long nanos = vacancies.nanos(part, host.loop().nanos());
    return nanos > 0 && hasStopped(part) ? 0 : nanos;
  }

  /** Whether the part's primary has just been heard. */
  public boolean isLed(int part) {
    return vacancies.isLed(part, host.loop().nanos());
  }

  /** How long ago this node last heard from a sequencer that had its majority. */
  public long silenceNanos() {
    return vacancies.siteSilenceNanos(host.loop().nanos());
  }

  /**
   * Whether this node would speak for its site in an election. It must have caught up, the site
   * must not have stopped, and a census must have shown that version 14 is active.
   */
  public boolean mayKeepVigil() {
    return hasBeenCounted && log.ready() && !folded.fold().facts().stopped();
  }

  /** One of the newest records in this node's log, of any part, committed or not. */
  public Optional<byte[]> newestRecord() {
    for (int part = 0; part < parts && !log.ready(); part++) {
      Optional<byte[]> uncommitted = committed.newestUncommitted(folded.fold().part(part));
      if (uncommitted.isPresent()) {
        return uncommitted;
      }
    }
    return Optional.ofNullable(newestRecord).map(PartRecord::bytes);
  }

  /** Whether the log that this node has applied wants it as a member, and not in that team. */
  public boolean isDismissedFrom(int part) {
    return log.ready()
        && raft.replica().membership().goal().contains(self())
        && folded.fold().team(part).isPresent()
        && !teams.runs(self(), part);
  }

  /** Whether any part has logged that this node of another site has left that. */
  public boolean hasDeparted(NodeId far) {
    return (folded.fold().facts().departedFrom(far.site()) >>> far.number() & 1) != 0;
  }

  /** The node last appointed to lead the part, or nobody. This node need not run the part. */
  public int primary(int part) {
    return folded.fold().part(part).primary().node();
  }

  /** See {@link dev.escrow.raft.model.ReplicatedLog#fronts}. This node need not run the part. */
  public long fronts(int part) {
    Bulletin newest = bulletins.newest();
    return newest == null ? 0 : newest.beats().get(part).fronts();
  }

  /** Whether the part has logged that it has stopped at another site's word. */
  public boolean hasStopped(int part) {
    return folded.fold().part(part).facts().stopped();
  }

  /** The other sites that every part has fenced, one bit each. */
  public long fenced() {
    return folded.fold().facts().fenced();
  }

  public Vault.Status vault() {
    return vault.status();
  }

  /** Gives up the lead of every part and then of the site, and calls {@code done} after that. */
  public void handOver(Runnable done) {
    handOvers++;
    summarize();
    int[] pending = {feeds.size() + 1};
    Runnable afterEach =
        () -> {
          if (--pending[0] == 0) {
            log.handOver(() -> handedOver(done));
          }
        };
    for (Feed feed : feeds.values()) {
      feed.post(part -> part.handOver(() -> host.loop().execute(afterEach)));
    }
    afterEach.run();
  }

  private void handedOver(Runnable done) {
    handOvers--;
    abstainsUntilTick = ticks + ABSTAIN_TICKS;
    done.run();
  }

  private void tick() {
    host.loop().schedule(TICK_NANOS, this::tick);
    ticks++;
    if (!plannedFor.equals(raft.replica().members())) {
      reviewTeams();
    }
    if (!feeds.isEmpty()) {
      views
          .tick(teams)
          .ifPresent(view -> feeds.values().forEach(it -> it.post(to -> to.see(view))));
    }
    feeds.values().forEach(feed -> feed.tick(log.ready()));
    vault.tick();
    if (weighsDuties()) {
      headroom.tick();
    }
    summarize();
    pulseWhileLeadingParts();
    if (sequencer != null) {
      hearSelf(sequencer);
      sequencer.tick(weighsDuties());
      bulletins.renew(sequencer, self());
    }
  }

  private void hearSelf(Sequencer own) {
    Condition condition = raft.ownMachine().report().condition();
    rollOfThisTerm().hear(self(), summary, condition, host.loop().nanos());
    own.heardProcess(self());
  }

  private void summarize() {
    boolean mayLead = handOvers == 0 && ticks >= abstainsUntilTick && log.ready();
    List<Holding> holdings = new ArrayList<>();
    for (Feed feed : feeds.values()) {
      PartStatus status = feed.status();
      boolean volunteers = mayLead && status.volunteers() && feed.isNear();
      holdings.add(
          new Holding(
              feed.part,
              status.run(),
              volunteers,
              status.burden().hasOtherDuty(),
              isDismissedFrom(feed.part) ? 0 : status.savedIndex()));
    }
    int speedNanos = isShortOfProcessors() ? host.loop().referenceNanos() : 0;
    summary =
        new Summary(version, speedNanos, headroom.percent(), vault.stock(), holdings).encode();
  }

  /** A census shows that version 14 is active, which has headroom and exchanges. */
  private boolean weighsDuties() {
    return hasBeenCounted && isShortOfProcessors();
  }

  /** Whether it matters which machine has which duty. */
  private boolean isShortOfProcessors() {
    return log.members().size() >= Casting.LARGE_NODES && !host.loop().hasSpareProcessors();
  }

  /** So the sequencer can tell a busy primary from a dead one. Raft has its leader pulse to all. */
  private void pulseWhileLeadingParts() {
    boolean wanted = log.leader() != NOBODY && anyPart(PartStatus::leads);
    if (log.leader() != self() && (wanted || pulses)) {
      network.pulseWhileBusy(
          wanted ? List.of(new NodeId(host.self().site(), log.leader())) : List.of());
    }
    pulses = wanted;
  }

  private void publish(Bulletin bulletin) {
    long now = host.loop().nanos();
    published = bulletin;
    onProgress.run();
    vacancies.hear(bulletin, now);
    feeds.values().forEach(feed -> feed.post(part -> part.hear(bulletin, now)));
  }

  private Roll rollOfThisTerm() {
    if (roll == null || roll.term != raft.replica().term()) {
      roll = new Roll(raft.replica().term(), parts, host.loop().nanos());
    }
    return roll;
  }

  private Optional<List<Witness>> witnessesFor(List<NodeId> askers) {
    return sequencer == null ? Optional.empty() : sequencer.witnessesFor(askers);
  }

  private boolean anyPart(Predicate<PartStatus> test) {
    for (Feed feed : feeds.values()) {
      if (test.test(feed.status())) {
        return true;
      }
    }
    return false;
  }

  private long sumOfParts(ToLongFunction<PartStatus.Burden> figure) {
    long sum = 0;
    for (Feed feed : feeds.values()) {
      sum += figure.applyAsLong(feed.status().burden());
    }
    return sum;
  }

  /** A node that kept less log would have to copy its own parts after a restart. */
  private long neededAfter() {
    long index = Long.MAX_VALUE;
    for (int part = 0; part < parts; part++) {
      Feed feed = feeds.get(part);
      if (feed != null) {
        index = Math.min(index, feed.status().neededAfter());
      } else if (ticks < OPENING_TICKS && teams.runs(self(), part)) {
        index = 0;
      }
    }
    return index;
  }

  private void noteRecords() {
    for (int part = 0; part < parts; part++) {
      records.setRelease(part, folded.fold().records(part));
    }
    onProgress.run();
  }

  private int self() {
    return host.self().number();
  }

  /** A part that has been closed may have posted a few more tasks. */
  private @Nullable SitePort portOf(Feed feed) {
    if (!feed.equals(feeds.get(feed.part))) {
      return null;
    }
    return new SitePort() {
      @Override
      public void follow(long run, Lineage checkpoint, boolean isCopied) {
        feed.follow(run, checkpoint, isCopied);
        summarize();
      }

      @Override
      public void report(PartStatus status) {
        feed.hear(status);
      }

      @Override
      public void sendToSequencer(Note.OfPart note) {
        if (sequencer != null) {
          sequencer.receive(self(), note);
        } else if (log.leader() != self()) {
          network.send(log.leader(), note);
        }
      }

      @Override
      public void heeded(Word word, boolean hasApplied) {
        beats.heeded(feed.part, word.epoch(), word.advice().exchange(), word.cadence(), hasApplied);
      }

      @Override
      public void askVault(Request request, Consumer<Answer> reply) {
        vault.serve(feed.part, request, reply);
      }

      @Override
      public void askLeave(Runnable granted) {
        log.askLeave(granted);
      }
    };
  }

  private final class Arrivals implements NoteNetwork.Listener {
    @Override
    public void receive(int from, Note note) {
      if (log.hasLeft(from)) {
        return;
      }
      if (note instanceof Bulletin bulletin && bulletin.term() >= log.term()) {
        bulletins.hear(bulletin);
      } else if (note instanceof Note.WantSettings) {
        hasBeenCounted = true;
        network.send(from, new Note.Settings(ownSettings));
      } else if (note instanceof Note.Settings(byte[] bytes)) {
        rollOfThisTerm().noteSettings(from, bytes);
      } else if (note instanceof Note.OfPart ofPart) {
        Feed feed = feeds.get(ofPart.part());
        boolean isForPrimary =
            note instanceof Word || note instanceof Poll || note instanceof Note.Census;
        if (isForPrimary && feed != null) {
          feed.post(part -> part.receive(ofPart));
        } else if (!isForPrimary && sequencer != null) {
          sequencer.receive(from, ofPart);
        }
      }
    }

    @Override
    public void receiveParcel(int from, byte[] message) {
      if (!log.hasLeft(from)) {
        vault.receive(from, message);
      }
    }

    @Override
    public @Nullable Bulletin bulletinToPassOn() {
      if (sequencer != null) {
        bulletins.renew(sequencer, self());
      }
      return bulletins.newest();
    }

    @Override
    public void feltPulse(int node) {
      if (sequencer != null) {
        sequencer.heardProcess(node);
      }
    }

    @Override
    public void exited(int node) {
      bulletins.exited(node);
      if (roll != null) {
        roll.exited(node);
      }
      if (sequencer != null) {
        sequencer.exited(node);
      }
    }
  }

  private final class Machine implements StateMachine {
    @Override
    public void apply(byte[] entry) {
      List<Item> items = folded.apply(entry, raft.replica());
      noteRecords();
      for (Item item : items) {
        if (item instanceof PartRecord record) {
          newestRecord = record;
        } else if (item instanceof Team) {
          reviewTeams();
        }
      }
      if (sequencer != null) {
        sequencer.applied(items);
      }
      committed.add(new Step(raft.replica().committed(), items, entry.length));
      feeds.values().forEach(Feed::passOnRecent);
    }

    @Override
    public void leadershipChanged() {
      if (sequencer != null && (!log.leads() || sequencer.term() != log.term())) {
        sequencer.end();
        sequencer = null;
      }
      if (sequencer == null && log.leads()) {
        Sequencer next = new Sequencer(host, log, folded, rollOfThisTerm(), network, teams, plan);
        sequencer = next;
        hearSelf(next);
        bulletins.brief(next);
        host.loop().execute(() -> next.tick(weighsDuties()));
      } else if (log.leader() != NOBODY && log.leader() != self()) {
        bulletins.ledBy(log.leader());
      }
    }

    @Override
    public void heardLeader(long term, long leaderNanos) {
      if (term != heardTerm || leaderNanos - heardLeaderNanos > 0) {
        heardTerm = term;
        heardLeaderNanos = leaderNanos;
      }
    }

    @Override
    public byte[] summary() {
      return new Encoder(summary.length + 16)
          .count(heardTerm)
          .word(heardLeaderNanos)
          .blob(summary)
          .take();
    }

    @Override
    public void heardFollower(
        int node, boolean backs, byte[] bytes, MachineReport machine, DiskSpace space) {
      Roll heard = rollOfThisTerm();
      boolean isNewRound;
      try {
        Decoder in = new Decoder(bytes);
        long term = in.count();
        long round = heard.roundAt(in.word());
        heard.hear(node, in.blob(), machine.condition(), host.loop().nanos());
        heard.noteStarting(node, !backs);
        heard.noteSpace(node, space);
        isNewRound =
            backs
                && term == heard.term
                && round <= heard.roundAt(host.loop().nanos())
                && heard.answered(node, round);
      } catch (MalformedException e) {
        LOG.warn("{} dropped a report from node {}: {}", host.self(), node, e.getMessage());
        return;
      }
      if (sequencer != null) {
        sequencer.heardProcess(node);
        if (isNewRound) {
          sequencer.settleSoon();
        }
      }
    }

    @Override
    public boolean mayJoin(int newcomer) {
      return sequencer != null && sequencer.mayJoin(newcomer);
    }

    @Override
    public boolean mayLeave(int member) {
      return sequencer != null && sequencer.mayLeave(member);
    }

    @Override
    public Optional<Manifest> earlierStateToSave(Manifest saved) {
      return Optional.of(folded.chooseSavable(saved, neededAfter()));
    }

    @Override
    public void checkpoint(String folder, boolean inFull, Runnable done) {
      folded.save(folder, done);
    }

    @Override
    public void restore(@Nullable String folder) {
      long index = folded.restore(folder);
      committed.restartAfter(index);
      noteRecords();
      reviewTeams();
      views.refreshSoon();
      feeds.values().forEach(feed -> feed.restartAfter(index));
    }

    @Override
    public Set<String> namesIn(String folder) {
      return Set.of(StateFile.NAME);
    }

    @Override
    public void verify(String folder, Predicate<String> chosenNames, Consumer<Boolean> sound) {
      host.loop().execute(() -> sound.accept(StateFile.isSound(host.disk(), folder)));
    }

    @Override
    public boolean isNamedUniquely(String name) {
      return false;
    }

    @Override
    public long workingBytesExcept(Set<String> names) {
      return 0;
    }

    @Override
    public long imageBytes() {
      return sumOfParts(PartStatus.Burden::imageBytes);
    }

    @Override
    public long promisedBytes() {
      return sumOfParts(PartStatus.Burden::promisedBytes);
    }

    @Override
    public boolean congested() {
      for (Feed feed : feeds.values()) {
        if (feed.isCongested()) {
          return true;
        }
      }
      return false;
    }

    /** A part that runs elsewhere may be unable to wait, and this node would not know. */
    @Override
    public boolean cannotWaitForSpace() {
      return anyPart(status -> status.burden().cannotWaitForSpace())
          || (feeds.size() < parts && log.bytesUntilLow() <= 0);
    }

    @Override
    public boolean isCold() {
      return anyPart(status -> status.burden().isCold());
    }

    @Override
    public boolean isShared() {
      return true;
    }

    @Override
    public boolean isBranched() {
      return !weighsDuties() || (sequencer != null && sequencer.isHeavy());
    }

    @Override
    public int dutiesOf(int node) {
      return sequencer == null ? 0 : sequencer.dutiesOf(node);
    }

    /** A node that leads a part, or runs more than others do, should not order or relay. */
    @Override
    public boolean hasOtherDuty() {
      Members members = raft.replica().members();
      int clerks = Math.max(1, members.size() / NODES_PER_CLERK);
      return teams.isHeavierThan(clerks, members, self())
          || anyPart(status -> status.leads() || status.burden().hasOtherDuty());
    }
  }
}
