package dev.escrow.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.raft.model.ReplicatedLog.Restriction;
import dev.escrow.server.peer.SiteSize;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Holds a node back while its cluster file may be older than its site.
 *
 * <p>A machine image brings back an old cluster file together with an old disk. A minority of a
 * site's machines may be all the nodes that such a file lists, and their roll call would then start
 * a second copy of the site. Only a peer can tell them that the site has grown.
 *
 * <ul>
 *   <li>A node completes no roll call until its peers have had time to connect to it. If another
 *       site vouches for its members, it waits only until each has dialled once.
 *   <li>It completes none while a peer's file lists more nodes of its site. A working site is not
 *       disturbed by that, since a new file reaches one node at a time.
 *   <li>It is suspended if a node has joined its site that neither its file nor its log names. A
 *       majority's logs name every node that joins, so this never suspends a site's real majority.
 *   <li>It is suspended if, before it has served, a node of its site lists the nodes in another
 *       order, until most of the site agrees with it. It might send to the wrong addresses, and
 *       take the silence for a cut.
 * </ul>
 */
final class StaleFileCheck {
  static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  /**
   * Peers dial at least once a second, and the rest is for a handshake on a cold machine. Time is
   * counted in ticks, so that a stall of this node does not use it up.
   */
  static final int LISTEN_TICKS = 60;

  static final int DIAL_TICKS = 20;

  private int ticks;
  private boolean fileIsStale;
  private boolean hasServed;

  /** How many nodes had joined when this node was suspended, or 0 if it is not. */
  private int unknownJoined;

  private Optional<String> dispute = Optional.empty();

  /**
   * Runs once a tick, from when the peers' port is open.
   *
   * @param own what this node's file lists, and what its log names
   * @param reported the most that any peer has said of the site
   */
  void tick(SiteSize own, SiteSize reported, boolean ready) {
    ticks = Math.min(ticks + 1, LISTEN_TICKS);
    hasServed |= ready;
    fileIsStale = Math.max(reported.listed(), reported.joined()) > own.listed();
    if (reported.joined() > Math.max(own.listed(), own.joined())) {
      unknownJoined = reported.joined();
    } else if (!hasServed || own.joined() >= unknownJoined) {
      // A node that has served may have a history of its own, which no new file would mend.
      unknownJoined = 0;
    }
  }

  /** A node that has served has been borne out by its site, so the peer is the one at fault. */
  void noteDispute(Supplier<Optional<String>> unsettled) {
    if (!hasServed || dispute.isPresent()) {
      dispute = unsettled.get();
    }
  }

  Restriction restriction() {
    if (unknownJoined > 0 || dispute.isPresent()) {
      return Restriction.SUSPENDED;
    }
    if (fileIsStale || ticks < DIAL_TICKS) {
      return Restriction.NO_ROLL_CALL;
    }
    return ticks < LISTEN_TICKS ? Restriction.ONLY_IF_VOUCHED : Restriction.NONE;
  }

  /** A node that is ready raises none, since the new file is probably on its way. */
  Optional<String> alarm(boolean ready) {
    if (dispute.isPresent()) {
      return Optional.of(
          "this node does not serve, because %s; put the nodes back in order in whichever cluster file is wrong, delete positions.json in that node's data folder, and restart that node"
              .formatted(dispute.get()));
    }
    if (unknownJoined == 0 && (ready || !fileIsStale)) {
      return Optional.empty();
    }
    return Optional.of(
        "this node does not serve, because its site has nodes that it has not heard of;"
            + " keep its data folder, and restart it with the current cluster file;"
            + " but if it was restored from an image, leave it off until its site serves without it");
  }
}
