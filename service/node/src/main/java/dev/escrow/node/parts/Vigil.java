package dev.escrow.node.parts;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.node.config.Millis;
import dev.escrow.raft.shared.SharedLog;
import java.util.List;

/**
 * Finds out whether a divided site that has lost its sequencer still has a majority, and so is only
 * electing. A team could not tell, since most of it may be down in a site that is well.
 *
 * <p>The lowest member that misses the sequencer asks who else does. An answer is as old as its
 * question, since either may have waited out a pause.
 */
final class Vigil {
  /** A busy sequencer is often silent for less. */
  private static final long MISSED_NANOS = Millis.toNanos(150);

  /** So many members ask at first, and as many more after each further step. */
  private static final int ASKERS_PER_STEP = 16;

  private static final long STEP_NANOS = Millis.toNanos(100);
  private static final long DEFER_NANOS = Millis.toNanos(150);

  /** A majority that cannot elect in this time is no better than none. */
  private static final long LONGEST_ELECTION_NANOS = Millis.toNanos(5_000);

  private final Host host;
  private final SharedLog shared;
  private final Runnable onMajority;
  private long askedNanos;
  private long precededNanos;

  /** Those that have answered the last question, until they are a majority. One bit each. */
  private long present;

  /**
   * @param onMajority run once for each question that a majority answers
   */
  Vigil(Host host, SharedLog shared, Runnable onMajority) {
    this.host = host;
    this.shared = shared;
    this.onMajority = onMajority;
    precededNanos = host.loop().nanos() - DEFER_NANOS;
  }

  void tick() {
    present = 0;
    if (!missesSequencerFor(MISSED_NANOS) || host.loop().nanos() - precededNanos < DEFER_NANOS) {
      return;
    }
    List<Integer> members = shared.log().members();
    int rank = members.indexOf(host.self().number());
    if (rank >= 0 && missesSequencerFor(MISSED_NANOS + rank / ASKERS_PER_STEP * STEP_NANOS)) {
      askedNanos = host.loop().nanos();
      present = 1L << host.self().number();
      members.stream()
          .filter(node -> node != host.self().number())
          .forEach(node -> send(node, /* isQuestion= */ true, askedNanos));
    }
  }

  private boolean missesSequencerFor(long nanos) {
    long silenceNanos = shared.silenceNanos();
    return silenceNanos >= nanos && silenceNanos < LONGEST_ELECTION_NANOS && shared.mayKeepVigil();
  }

  void receive(int from, Decoder in) {
    boolean isQuestion = in.flag();
    long nanos = in.word();
    List<Integer> members = shared.log().members();
    if (!members.contains(from) || !missesSequencerFor(MISSED_NANOS / 2)) {
      return;
    }
    if (isQuestion) {
      precededNanos = from < host.self().number() ? host.loop().nanos() : precededNanos;
      send(from, /* isQuestion= */ false, nanos);
    } else if (present != 0 && nanos == askedNanos && host.loop().nanos() - nanos < DEFER_NANOS) {
      present |= 1L << from;
      if (Long.bitCount(present) > members.size() / 2) {
        present = 0;
        onMajority.run();
      }
    }
  }

  private void send(int node, boolean isQuestion, long nanos) {
    byte[] message = new Encoder().flag(isQuestion).word(nanos).take();
    host.network().send(new NodeId(host.self().site(), node), Channel.BEACON, message);
  }
}
