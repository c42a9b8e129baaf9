package dev.escrow.node.dedup;

import static java.util.Comparator.comparing;

import dev.escrow.ledger.dedup.IndexInput;
import dev.escrow.ledger.dedup.Ranges;
import dev.escrow.node.config.Ownership;
import dev.escrow.raft.model.ReplicatedLog;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Where one slot's index belongs among a site's members. The slot ranks them by rendezvous hashing,
 * and the first three owners of each slice are that slice's <i>home</i> nodes.
 *
 * @param ranking all members, in the slot's order of preference
 */
record IndexLayout(List<Integer> ranking, List<Share> shares) {
  static final int REPLICAS = 3;

  /** One slice's ranges, and its owners in the order of the ranking. */
  record Share(int ranges, List<Integer> owners) {
    long home() {
      return firstOwners(-1L);
    }

    /** The first three owners among these nodes, a bit each. */
    long firstOwners(long among) {
      long first = 0;
      for (int node : owners) {
        first |= Long.bitCount(first) < REPLICAS ? among & 1L << node : 0;
      }
      return first;
    }
  }

  static IndexLayout of(int slot, List<Integer> members) {
    return of(slot, members, members, ReplicatedLog.NOBODY);
  }

  static IndexLayout of(int slot, List<Integer> members, ReplicatedLog log) {
    return of(slot, members, members, log.usualLeader());
  }

  /**
   * @param owning the members among which the slices are divided. The others are about to leave
   * @param last see {@link ReplicatedLog#usualLeader}
   */
  static IndexLayout of(int slot, List<Integer> members, List<Integer> owning, int last) {
    List<Integer> ranking =
        members.stream()
            .sorted(
                comparing((Integer node) -> node == last)
                    .thenComparingLong(node -> new SplittableRandom(slot * 64L + node).nextLong()))
            .toList();
    List<List<Integer>> owners = Ownership.of(owning).ownersBySlice();
    return new IndexLayout(
        ranking,
        IntStream.range(0, owners.size())
            .mapToObj(
                slice ->
                    new Share(
                        Ranges.ofSlice(slice, owners.size()),
                        ranking.stream().filter(owners.get(slice)::contains).toList()))
            .toList());
  }

  /** The members among which the site divides its index now. */
  static List<Integer> owning(ReplicatedLog log, IndexInput input) {
    return input.guardsCopies() ? log.stayingMembers() : log.members();
  }

  /** The home nodes of all slices, a bit each. */
  long home() {
    return shares.stream().mapToLong(Share::home).sum();
  }

  /** Whether the node is the first of its slice's home nodes. */
  boolean isFirstOwner(int node) {
    return shares.stream().anyMatch(share -> share.owners.indexOf(node) == 0);
  }
}
