package dev.escrow.server.config;

import static dev.escrow.node.config.Cluster.MAX_NODES_PER_SITE;

import dev.escrow.server.config.ClusterFile.Member;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * All the nodes that a site has ever listed, and their positions.
 *
 * <p>A node's <em>place</em> is its index in this list, and no other node ever has it. Its
 * <em>position</em> is its number in the site's log, and there are only 64. The first 64 nodes have
 * their places for positions. Each later one takes the position of the next name in {@code
 * retired}, and is then that position's <em>holder</em>.
 */
public final class NodeList extends AbstractList<Member> {
  private final List<Member> all;
  private final Map<String, Integer> positionByName = new HashMap<>();
  private final List<Integer> positionByPlace = new ArrayList<>();
  private final List<Integer> placeByPosition = new ArrayList<>();

  NodeList(List<Member> nodes, List<String> retired) {
    all = List.copyOf(nodes);
    for (int place = 0; place < all.size(); place++) {
      int position = place;
      if (place < MAX_NODES_PER_SITE) {
        placeByPosition.add(place);
      } else {
        position = freePosition(all.get(place), retired, place - MAX_NODES_PER_SITE);
        placeByPosition.set(position, place);
      }
      positionByPlace.add(position);
      positionByName.put(all.get(place).name(), position);
    }
  }

  private int freePosition(Member newcomer, List<String> retired, int turn) {
    Integer position = turn < retired.size() ? positionByName.get(retired.get(turn)) : null;
    if (position == null || !holderOf(position).name().equals(retired.get(turn))) {
      throw new SetupException(
          "a site has %d positions, and none is free for %s; each later node takes that of the next name in retired, which must be an earlier node's and appear once"
              .formatted(MAX_NODES_PER_SITE, newcomer.name()));
    }
    return position;
  }

  @Override
  public Member get(int place) {
    return all.get(place);
  }

  @Override
  public int size() {
    return all.size();
  }

  /** How many positions have been given out. */
  public int positions() {
    return placeByPosition.size();
  }

  public Member holderOf(int position) {
    return all.get(placeOf(position));
  }

  /** The place of the position's holder. */
  public int placeOf(int position) {
    return placeByPosition.get(position);
  }

  /** The position that the node at this place has, or once had. */
  public int positionAt(int place) {
    return positionByPlace.get(place);
  }

  /** The position that a listed node has, or once had. */
  int positionOf(String name) {
    return positionByName.getOrDefault(name, -1);
  }

  /** The positions of the nodes after the first 64. */
  List<Integer> passedOn() {
    return List.copyOf(positionByPlace.subList(positions(), size()));
  }

  /** The last place, up to the given one, whose node has had one of these positions. */
  public int lastPlaceAmong(Set<Integer> positions, int upTo) {
    int place = Math.min(upTo, size() - 1);
    while (place >= 0 && !positions.contains(positionAt(place))) {
      place--;
    }
    return place;
  }
}
