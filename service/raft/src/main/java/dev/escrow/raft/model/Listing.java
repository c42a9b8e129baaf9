package dev.escrow.raft.model;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a node's cluster file says of its site: see {@link SiteLog#wantMembers}.
 *
 * @param fewest see {@link SiteLog#keepAtLeast}
 */
public record Listing(
    Members wanted, int listed, List<Integer> returned, List<Integer> passedOn, int fewest) {
  /** A site's first so many nodes each have a position that is new. */
  public static final int POSITIONS = Long.SIZE;

  public static final Listing NONE = new Listing(Members.NONE, 0, List.of(), List.of(), 1);

  /** The nodes that may have joined since a log took up so many nodes and so many returns. */
  public Members unknownTo(int knownNodes, int knownReturns) {
    Stream<Integer> added = IntStream.range(knownNodes, listed).mapToObj(this::positionAt);
    return Members.of(Stream.concat(added, returned.stream().skip(knownReturns)).toList());
  }

  /** The positions that have passed on since a log took up so many nodes. */
  public Members passedOnSince(int knownNodes) {
    return Members.of(passedOn.stream().skip(Math.max(0, knownNodes - POSITIONS)).toList());
  }

  /** The wanted nodes that are the first to have their positions. */
  Members firstHolders() {
    return wanted.where(node -> !passedOn.contains(node));
  }

  private int positionAt(int place) {
    return place < POSITIONS ? place : passedOn.get(place - POSITIONS);
  }
}
