package dev.escrow.node.config;

import static java.util.Comparator.comparingInt;

import dev.escrow.store.lsm.Slice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which members keep the filters of which slice of the request IDs. It follows from the list of
 * members alone, so the nodes agree on it without a message. While they differ, lookups are slower.
 *
 * <p>A node's slice follows from its number, and not from its place in the list, so that a change
 * of members makes few nodes load other filters. When a growing site divides its slices, each node
 * keeps one part of its old slice.
 *
 * @param ownersBySlice each list is in the order of the nodes' numbers, but for borrowed nodes
 */
public record Ownership(List<Integer> members, List<List<Integer>> ownersBySlice) {
  /** Any two nodes can be lost, and every slice still has its filters in memory somewhere. */
  private static final int LEAST_OWNERS = 3;

  /** Each number divides the next. More slices would save memory, but each costs messages. */
  private static final List<Integer> SLICE_COUNTS = List.of(1, 3, 6);

  public static final int MOST_SLICES = SLICE_COUNTS.getLast();

  /** Into how many slices a site of this size divides its IDs. */
  public static int sliceCount(int nodes) {
    for (int i = SLICE_COUNTS.size() - 1; i >= 0; i--) {
      if (SLICE_COUNTS.get(i) * LEAST_OWNERS <= nodes) {
        return SLICE_COUNTS.get(i);
      }
    }
    return 1;
  }

  public static Ownership of(List<Integer> members) {
    int count = sliceCount(members.size());
    List<List<Integer>> owners =
        Stream.<List<Integer>>generate(ArrayList::new).limit(count).toList();
    members.stream().sorted().forEach(node -> owners.get(usualSlice(node, count)).add(node));
    // Retired nodes leave gaps among the numbers.
    for (List<Integer> few : owners) {
      while (count > 1 && few.size() < LEAST_OWNERS) {
        few.add(Collections.max(owners, comparingInt(List::size)).removeLast());
      }
    }
    return new Ownership(List.copyOf(members), owners);
  }

  /** Neighbours by number get different slices, since they may share a rack. */
  private static int usualSlice(int node, int count) {
    int slice = 0;
    for (int step = 1; step < SLICE_COUNTS.size() && SLICE_COUNTS.get(step) <= count; step++) {
      int coarser = SLICE_COUNTS.get(step - 1);
      int parts = SLICE_COUNTS.get(step) / coarser;
      slice = slice * parts + node / coarser % parts;
    }
    return slice;
  }

  public int sliceCount() {
    return ownersBySlice.size();
  }

  /** A node that is not yet a member gets the slice that it will most likely own. */
  public Slice sliceOf(int node) {
    for (int slice = 0; slice < sliceCount(); slice++) {
      if (ownersBySlice.get(slice).contains(node)) {
        return new Slice(slice, sliceCount());
      }
    }
    return new Slice(usualSlice(node, sliceCount()), sliceCount());
  }
}
