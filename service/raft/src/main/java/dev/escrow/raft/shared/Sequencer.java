package dev.escrow.raft.shared;

import static dev.escrow.raft.RaftLog.TICK_NANOS;
import static dev.escrow.raft.model.ReplicatedLog.NOBODY;

import dev.escrow.host.Host;
import dev.escrow.host.NodeId;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.model.Cadence;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.model.Witness;
import dev.escrow.raft.shared.Appointments.Volunteer;
import dev.escrow.raft.shared.Item.Appoint;
import dev.escrow.raft.shared.Item.Team;
import dev.escrow.raft.shared.Note.Bulletin;
import dev.escrow.raft.shared.Note.Census;
import dev.escrow.raft.shared.Note.Offer;
import dev.escrow.raft.shared.Note.Poll;
import dev.escrow.raft.shared.Note.Resignation;
import dev.escrow.raft.shared.Note.Testimony;
import dev.escrow.raft.shared.Note.WantCensus;
import dev.escrow.raft.shared.Note.WantSettings;
import dev.escrow.raft.shared.Note.Word;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term as the leader of a shared log, from when all earlier terms have been applied. It orders
 * the primaries' records, appoints and backs those, and raises the floor.
 */
final class Sequencer {
  private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);

  /** The primaries need the rest of their time to find a new sequencer. */
  private static final long INHERITED_SILENCE_NANOS = 5 * TICK_NANOS;

  private static final long DESERTED_NANOS = 8 * TICK_NANOS;
  private static final int FRONTS_EVERY_TICKS = 8;

  /** By then a new sequencer has measured the traffic itself. */
  private static final int KEEP_FRONTS_TICKS = 400;

  /** A hand-over delays some callers, so those that only improve things come one at a time. */
  private static final int IMPROVE_EVERY_TICKS = 80;

  /** Up to so many bytes a second, a relay on one core can send nine copies of the log. */
  private static final long HEAVY_BYTES = 6_500_000;

  /** A change of relays reorders entries, so a heavy log stays so until it has fallen to this. */
  private static final long LIGHT_BYTES = 5_000_000;

  private static final int STAFF_EVERY_TICKS = 4;
  private static final int CENSUS_EVERY_TICKS = 40;

  private final Host host;
  private final ReplicatedLog log;
  private final Replica replica;
  private final FoldedLog folded;
  private final Roll roll;
  private final NoteNetwork network;
  private final Metronome metronome;
  private final Proposals proposals;
  private final Floors floors;
  private final List<Tenure> tenures = new ArrayList<>();
  private final long[] fronts;
  private final long[] inTouch;

  /** By part. Its records need a majority of the site's disks, and its state those of its team. */
  private final DiskSpace[] spaces;

  private final List<Staffing> staffings = new ArrayList<>();
  private Teams teams;

  /** The parts, one bit each, whose next team is in the log but has not been applied. */
  private long restaffed;

  private @Nullable Inquiry inquiry;

  private long ticks;
  private long tickedNanos;
  private long nextImprovementTick;
  private long nextCensusTick;
  private int knownVersion;
  private int exchange = NOBODY;
  private boolean isHeavy;
  private boolean isSettling;
  private boolean hasEnded;

  Sequencer(
      Host host,
      RaftLog log,
      FoldedLog folded,
      Roll roll,
      NoteNetwork network,
      Teams teams,
      TeamPlan plan) {
    this.host = host;
    this.log = log;
    this.folded = folded;
    this.roll = roll;
    this.network = network;
    this.teams = teams;
    replica = log.workings().replica();
    metronome =
        new Metronome(teams.byPart().size(), replica.members().size(), idlePercent(), now());
    proposals = new Proposals(host.loop(), log, metronome);
    floors = new Floors(replica, folded, roll, proposals, teams);
    tickedNanos = now();
    fronts = new long[teams.byPart().size()];
    spaces = new DiskSpace[fronts.length];
    Arrays.fill(spaces, log.majoritySpace());
    inTouch = new long[fronts.length];
    for (int part = 0; part < fronts.length; part++) {
      tenures.add(new Tenure(folded.fold().part(part), replica.committed(), now()));
      staffings.add(new Staffing(part, plan, roll));
    }
  }

  /**
   * A primary may have gone with the last sequencer, and its callers have waited long enough.
   *
   * @param exited the nodes that seem to have exited since that bulletin
   */
  void takeOver(Bulletin last, int lastSequencer, long silenceNanos, long exited) {
    long gone = exited | (silenceNanos >= DESERTED_NANOS ? 1L << lastSequencer : 0);
    for (Tenure tenure : tenures) {
      fronts[tenure.part] = last.beats().get(tenure.part).fronts();
      tenure.appointments.addSilence(Math.min(silenceNanos, INHERITED_SILENCE_NANOS));
      Members.ofBits(gone)
          .where(node -> !roll.hasHeard(node))
          .nodes()
          .forEach(tenure.appointments::hungUp);
    }
  }

  long term() {
    return roll.term;
  }

  void end() {
    hasEnded = true;
    proposals.end();
  }

  void setTeams(Teams next) {
    teams = next;
    floors.setTeams(next);
  }

  void receive(int from, Note.OfPart note) {
    Tenure tenure = tenures.get(note.part());
    switch (note) {
      case Offer offer -> {
        if (from == tenure.primary()) {
          metronome.hear(offer, now());
        }
        tenure.hear(from, offer, roll.roundAt(now()) + 1, now(), proposals::add);
        if (replica.members().size() == 1) {
          settleSoon();
        }
      }
      case Resignation it when from == tenure.primary() -> {
        tenure.appointments.resign(it.resign(), now());
        appointWhereDue();
      }
      case Testimony testimony when inquiry != null -> inquiry.hear(testimony);
      case WantCensus _ -> takeCensus(from, note.part());
      case Resignation _, Testimony _, Word _, Poll _, Census _ -> {}
    }
  }

  /** Every part is told the same, and the members are asked again once a second. */
  private void takeCensus(int primary, int part) {
    if (ticks >= nextCensusTick) {
      nextCensusTick = ticks + CENSUS_EVERY_TICKS;
      replica.members().nodes().forEach(node -> network.send(node, new WantSettings()));
    }
    network.send(primary, new Census(part, roll.settingsOf(replica.members())));
  }

  void heardProcess(int node) {
    long now = now();
    tenures.forEach(tenure -> tenure.appointments.heardProcess(node, now));
  }

  void exited(int node) {
    tenures.forEach(tenure -> tenure.appointments.hungUp(node));
    appointWhereDue();
  }

  /** Takes the items of an entry that count. */
  void applied(List<Item> items) {
    for (Tenure tenure : tenures) {
      if (items.stream().anyMatch(item -> item.isOf(tenure.part))) {
        tenure.applied(folded.fold().part(tenure.part), replica.committed(), now());
      }
    }
    for (Item item : items) {
      if (item instanceof Team team) {
        restaffed &= ~(1L << team.part());
      }
    }
    if (items.stream().anyMatch(item -> item instanceof Appoint || item instanceof Team)) {
      proposals.hurry();
    }
    settleSoon();
  }

  /** Once for all the reports and commits that have come together. */
  void settleSoon() {
    if (!isSettling) {
      isSettling = true;
      host.loop().execute(this::settle);
    }
  }

  private void settle() {
    isSettling = false;
    if (hasEnded) {
      return;
    }
    long now = now();
    if (tenures.stream().anyMatch(tenure -> tenure.appointments.awaitsGrant()) && log.backed()) {
      roll.answered(host.self().number(), Long.MAX_VALUE);
      long round = roll.roundOfAMajority(replica.members());
      tenures.forEach(tenure -> tenure.confirmed(round));
    }
    for (Tenure tenure : tenures) {
      if (tenure.hasWord(now)) {
        Cadence cadence = metronome.cadenceOf(tenure.part);
        Word word =
            tenure.takeWord(
                term(),
                log.paused(),
                spaces[tenure.part],
                knownVersion,
                inTouch[tenure.part],
                exchange,
                cadence,
                now);
        network.send(tenure.primary(), word);
      }
    }
    proposals.resume();
  }

  /**
   * @param mayExchange whether version 14 is active, and the machines have no time to waste
   */
  void tick(boolean mayExchange) {
    if (hasEnded) {
      return;
    }
    long now = now();
    // While this node is held up, or hears no majority, a primary's silence says nothing.
    long deafNanos = now - tickedNanos - (log.backed() ? 2 * TICK_NANOS : 0);
    tickedNanos = now;
    reviewDisks(now);
    knownVersion = roll.versionKnownTo(replica.members());
    metronome.tick(replica.members().size(), idlePercent(), now);
    Casting casting = casting();
    for (Tenure tenure : tenures) {
      int part = tenure.part;
      tenure.appointments.addSilence(-Math.max(0, deafNanos));
      List<Volunteer> volunteers = casting.volunteers(part);
      appointIfDue(tenure, casting, volunteers);
      if (tenure.review(casting, volunteers, ticks >= nextImprovementTick)) {
        nextImprovementTick = ticks + IMPROVE_EVERY_TICKS;
      }
      inTouch[part] = replica.members().where(node -> roll.isInTouch(node, part, now)).bits();
      if ((ticks + part) % FRONTS_EVERY_TICKS == 0 && roll.isAcquainted(now)) {
        int inherited = ticks < KEEP_FRONTS_TICKS ? Long.bitCount(fronts[part]) : 0;
        int count = Math.max(inherited, Casting.MIN_FRONTS + tenure.traffic.extraFronts());
        fronts[part] = casting.fronts(part, tenure.chosen(), count, fronts);
      }
    }
    if (ticks % FRONTS_EVERY_TICKS == 0 && roll.isAcquainted(now)) {
      isHeavy = peakBytes() >= (isHeavy ? LIGHT_BYTES : HEAVY_BYTES);
      chooseExchange(mayExchange && peakBytes() >= Traffic.BUSY_BYTES);
    }
    if (ticks % STAFF_EVERY_TICKS == 0 && log.backed()) {
      staff();
    }
    ticks++;
    floors.tick(isTight(), this::dutiesOf, now);
    settle();
  }

  private void chooseExchange(boolean isWanted) {
    int chosen = isWanted ? casting().exchange(exchange) : NOBODY;
    if (chosen != exchange && chosen != NOBODY) {
      LOG.info("{} has node {} carry the primaries' datagrams to other sites", host.self(), chosen);
    }
    exchange = chosen;
  }

  private double peakBytes() {
    double bytes = 0;
    for (Tenure tenure : tenures) {
      bytes += tenure.traffic.peakBytes();
    }
    return bytes;
  }

  /** Whether the log has too many bytes for one level of relays. */
  boolean isHeavy() {
    return isHeavy;
  }

  private void reviewDisks(long now) {
    ReplicatedLog.Progress progress = log.progress();
    long committedIndex = replica.committed().index();
    roll.noteSpace(host.self().number(), progress.ownSpace());
    progress
        .lagByMember()
        .forEach(
            (node, lag) -> roll.noteSynced(node, replica.lastIndex() - lag, committedIndex, now));
    Members atWork = replica.members().where(node -> roll.isAtWork(node, now));
    for (int part = 0; part < spaces.length; part++) {
      DiskSpace ofTeam = roll.spaceOfAMajority(teams.among(atWork, part));
      spaces[part] =
          progress.majoritySpace().isBetterThan(ofTeam) ? ofTeam : progress.majoritySpace();
    }
  }

  /** One team changes at a time, so that the next one's stand-ins are chosen by the new loads. */
  private void staff() {
    for (Tenure tenure : tenures) {
      int part = tenure.part;
      Team next =
          staffings
              .get(part)
              .next(
                  teams,
                  replica.membership(),
                  node -> canSpare(part, node),
                  this::dutiesOf,
                  STAFF_EVERY_TICKS,
                  now());
      Optional<Team> logged = folded.fold().team(part);
      boolean isDue =
          logged.isEmpty() ? !isRestaffed(part) : restaffed == 0 && !logged.get().equals(next);
      if (isDue && proposals.tryAtOnce(next)) {
        restaffed |= 1L << part;
        if (logged.isPresent()) {
          LOG.info(
              "{} gives part {} to nodes {}, of which {} are to leave it",
              host.self(),
              part,
              Members.ofBits(next.nodes()).nodes(),
              Members.ofBits(next.nodes() & ~next.staying()).nodes());
        }
      }
    }
  }

  private boolean isRestaffed(int part) {
    return (restaffed >> part & 1) != 0;
  }

  /** Whether a node that is leaving the part's team may now delete its files. */
  private boolean canSpare(int part, int node) {
    return restaffed == 0
        && !log.paused()
        && !teams.stays(node, part)
        && releases(part, node)
        && floors.spare(part, node);
  }

  private boolean releases(int part, int node) {
    Membership membership = replica.membership();
    return !isRestaffed(part)
        && tenures.get(part).releases(node, membership.goal(), teams)
        && (!teams.runs(node, part)
            || roll.isSilent(node, now())
            || staffings.get(part).isManned(teams, membership, now()));
  }

  private Casting casting() {
    IntStream leaders =
        IntStream.concat(
            IntStream.of(host.self().number()), tenures.stream().mapToInt(Tenure::chosen));
    return new Casting(roll, teams, replica.membership(), leaders, now());
  }

  private void appointWhereDue() {
    Casting casting = casting();
    tenures.forEach(tenure -> appointIfDue(tenure, casting, casting.volunteers(tenure.part)));
  }

  /** A sequencer that can log nothing would only choose by what it knew too early. */
  private void appointIfDue(Tenure tenure, Casting casting, List<Volunteer> volunteers) {
    int teamSize = Long.bitCount(teams.byPart().get(tenure.part).nodes());
    if (log.paused() || tenure.awaitsVolunteers(volunteers.size(), teamSize, now())) {
      return;
    }
    tenure
        .appoint(volunteers, now())
        .ifPresent(
            it -> {
              LOG.info(
                  "{} appoints node {} to lead part {} in epoch {}",
                  host.self(),
                  it.node(),
                  it.part(),
                  it.epoch());
              casting.addDuty(it.node());
              proposals.add(it);
              proposals.hurry();
            });
  }

  /** Whether the log should be trimmed as often as it can be, lest callers be turned away. */
  private boolean isTight() {
    return Arrays.stream(spaces).anyMatch(space -> space != DiskSpace.AMPLE)
        || log.bytesUntilLow() < log.marginBytes();
  }

  /** Leading or keeping the exchange weighs as much as being a front twice over. */
  int dutiesOf(int node) {
    int duties = node == host.self().number() || node == exchange ? 2 : 0;
    for (Tenure tenure : tenures) {
      duties += (tenure.chosen() == node ? 2 : 0) + (int) (fronts[tenure.part] >> node & 1);
    }
    return duties;
  }

  boolean mayJoin(int newcomer) {
    return floors.outlasts(replica.members().with(newcomer), now());
  }

  boolean mayLeave(int member) {
    return tenures.stream().allMatch(tenure -> releases(tenure.part, member))
        && floors.outlasts(replica.members().without(member), now());
  }

  /** Rule 15. Silence could allow a word, so it waits for every primary that may be backed. */
  Optional<List<Witness>> witnessesFor(List<NodeId> askers) {
    Inquiry asked = inquiry == null ? new Inquiry(host.loop(), askers) : inquiry;
    List<Tenure> awaited =
        tenures.stream()
            .filter(each -> !each.appointments.isQuiet(now()))
            .filter(each -> !asked.hasHeard(each.part, each.epoch()))
            .toList();
    awaited.forEach(each -> network.send(each.primary(), asked.pollOf(each.part)));
    inquiry = awaited.isEmpty() ? null : asked;
    return awaited.isEmpty() ? Optional.of(asked.witnesses()) : Optional.empty();
  }

  Bulletin bulletin() {
    long now = now();
    return new Bulletin(
        term(),
        now,
        log.backed(),
        folded.fold().floor(),
        floors.wantsCheckpoints(),
        tenures.stream().map(tenure -> tenure.beat(fronts[tenure.part], now)).toList());
  }

  private int idlePercent() {
    return Metronome.idlePercentOf(host.loop());
  }

  private long now() {
    return host.loop().nanos();
  }
}
