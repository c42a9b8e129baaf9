package dev.escrow.raft.vault;

import dev.escrow.raft.model.Members;
import dev.escrow.raft.vault.Parcel.Lacks;
import dev.escrow.raft.vault.Parcel.Listing;
import dev.escrow.raft.vault.Parcel.Piece;
import dev.escrow.raft.vault.Parcel.Stored;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The nodes that one spread is serving, and what each has yet to answer. A few pieces are on their
 * way at a time, so that the spread does not wait for every sync of the slowest node. A node that
 * answers nothing for some seconds is left out, and the sequencer has a later spread serve it.
 */
final class Targets {
  /** That is at most about 25 MB for all targets. */
  private static final int WINDOW_PIECES = 6;

  private static final int RESEND_TICKS = 20;
  private static final int PATIENCE_TICKS = 6 * RESEND_TICKS;

  private static final class Target {
    final Queue<Parcel> unanswered = new ArrayDeque<>();
    BitSet lacks = new BitSet();
    long sentPieces;
    int waitedTicks;
  }

  private final long pass;
  private final Parcel.Post post;
  private final Map<Integer, Target> byNode = new TreeMap<>();

  Targets(long pass, Parcel.Post post) {
    this.pass = pass;
    this.post = post;
  }

  /**
   * @param nodes one bit each
   */
  void announce(long nodes, Catalogue catalogue) {
    Parcel listing = new Listing(pass, catalogue);
    for (int node : Members.ofBits(nodes).nodes()) {
      byNode.computeIfAbsent(node, _ -> new Target()).unanswered.add(listing);
    }
    post.send(nodes, listing);
  }

  /** The nodes that want the catalogue's file of that number. */
  List<Integer> lacking(int file) {
    return nodes(target -> target.lacks.get(file));
  }

  private List<Integer> nodes(Predicate<Target> test) {
    return byNode.entrySet().stream()
        .filter(it -> test.test(it.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  void send(int node, Coding file, long stripe, byte[] bytes) {
    Target target = byNode.get(node);
    if (target != null) {
      Piece piece = new Piece(pass, target.sentPieces++, file, stripe, bytes);
      target.unanswered.add(piece);
      post.send(1L << node, piece);
    }
  }

  boolean haveAnswered() {
    return byNode.values().stream().allMatch(target -> target.unanswered.isEmpty());
  }

  boolean haveRoom() {
    return byNode.values().stream().allMatch(target -> target.unanswered.size() < WINDOW_PIECES);
  }

  void hear(int node, Lacks lacks) {
    Target target = byNode.get(node);
    if (lacks.pass() == pass && target != null && target.unanswered.peek() instanceof Listing) {
      target.unanswered.remove();
      target.lacks = lacks.files();
      target.waitedTicks = 0;
    }
  }

  void hear(int node, Stored stored) {
    Target target = byNode.get(node);
    if (stored.pass() == pass
        && target != null
        && target.unanswered.removeIf(it -> it instanceof Piece p && p.turn() < stored.pieces())) {
      target.waitedTicks = 0;
    }
  }

  /** Returns the nodes that are left out from now on. */
  List<Integer> tick() {
    byNode.forEach(
        (node, target) -> {
          if (!target.unanswered.isEmpty() && ++target.waitedTicks % RESEND_TICKS == 0) {
            target.unanswered.forEach(parcel -> post.send(1L << node, parcel));
          }
        });
    List<Integer> silent = nodes(target -> target.waitedTicks == PATIENCE_TICKS);
    silent.forEach(byNode::remove);
    return silent;
  }

  void clear() {
    byNode.clear();
  }
}
