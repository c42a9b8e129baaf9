package dev.escrow.raft.shared;

import dev.escrow.host.NodeId;
import dev.escrow.raft.model.Cadence;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.shared.Backing.Ping;
import dev.escrow.raft.shared.Backing.Resign;
import dev.escrow.raft.shared.Item.Numbered;
import java.util.List;
import java.util.Optional;

/** What the nodes of a divided site say to each other, besides Raft's messages. */
sealed interface Note {
  /** It concerns one part, and passes between that part's primary and the sequencer. */
  sealed interface OfPart extends Note {
    int part();
  }

  /**
   * A ping, with any items that the primary has for the log.
   *
   * @param idlePercent see {@link Metronome#idlePercentOf}
   */
  record Offer(int part, Ping ping, int idlePercent, Release release, List<Numbered> items)
      implements OfPart {}

  /** The members that a part can do without, if the site's goal and its staying team are those. */
  record Release(long goal, long staying, long nodes) {
    static final Release NONE = new Release(0, 0, 0);
  }

  record Resignation(int part, Resign resign) implements OfPart {}

  /**
   * The sequencer's answer to a primary.
   *
   * @param next the part's next number, once the committed entry {@code at} has been applied
   * @param digest of the items before that number
   * @param taken the first number that this sequencer has neither logged nor queued
   */
  record Word(
      int part,
      long epoch,
      long term,
      long next,
      int digest,
      Position at,
      long taken,
      Optional<Ping> grant,
      Cadence cadence,
      Advice advice)
      implements OfPart {}

  /**
   * @param inTouch the nodes that run the part and have been heard lately
   * @param heir whom the primary should name if it hands over, or nobody
   * @param yields whether it should do so now
   * @param knownVersion the newest that every member of the site has said that it knows, or 0
   * @param exchange see {@link SharedLog.Beats}. It is nobody before version 14
   */
  record Advice(
      boolean paused,
      DiskSpace space,
      long inTouch,
      int heir,
      boolean yields,
      int knownVersion,
      int exchange) {}

  record Poll(int part, long number, List<NodeId> askers) implements OfPart {}

  /**
   * From a primary whose part has activated version 14. It and the next three are sent no sooner.
   */
  record WantCensus(int part) implements OfPart {}

  /** From a sequencer that has been asked for a census, to every member. */
  record WantSettings() implements Note {}

  @SuppressWarnings("ArrayRecordComponent")
  record Settings(byte[] bytes) implements Note {}

  /** See {@link dev.escrow.raft.model.ReplicatedLog#settingsOfSite}. */
  record Census(int part, List<byte[]> settings) implements OfPart {}

  record Testimony(int part, long epoch, long number, Sightings sightings) implements OfPart {}

  /**
   * What the sequencer tells every node. It travels with Raft's entries and heartbeats.
   *
   * @param nanos the sequencer's clock, which orders a term's bulletins
   * @param floor as committed, which a node that takes no entries cannot tell by its own log
   * @param wantsCheckpoints whether a change of members waits for checkpoints to reach the floor
   * @param beats one for each part
   */
  record Bulletin(
      long term, long nanos, boolean backed, long floor, boolean wantsCheckpoints, List<Beat> beats)
      implements Note {}

  /**
   * A primary's last ping, which stands for a heartbeat to its team.
   *
   * @param epoch 0 if the sequencer has heard none
   */
  record Beat(long epoch, long primaryNanos, long ageMillis, long fronts) {}

  /** From a backup to its primary, which also tests the way there and back. */
  record Report(long epoch, byte[] summary) implements Note {}

  record Receipt(long epoch, long primaryNanos) implements Note {}

  /** The primary of that epoch is about to resign in favour of this backup. */
  record Bequest(long epoch) implements Note {}

  /** The backup has begun the next epoch, so that it can date the briefing. */
  record Stood(long epoch) implements Note {}
}
