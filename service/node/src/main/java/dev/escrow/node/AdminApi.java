package dev.escrow.node;

import dev.escrow.node.parts.PartOrders;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The same as {@link PartOrders}, and what only a node that runs the part can be asked. */
public interface AdminApi extends PartOrders {
  /**
   * Lets this node start its site without another of the site's nodes. It needs no leader. A
   * divided cluster takes this and the next order only through {@link SiteMember}.
   *
   * @return the reason if that is refused
   */
  Optional<String> declareLost(int node);

  /**
   * Lets this node start its site without another site's word, if its cluster file gives the site
   * these very members. It needs no leader.
   *
   * @return the reason if that is refused
   */
  Optional<String> confirmMembers(Set<Integer> members);

  /**
   * Tells whether this node's replica has caught up with all that its site had done by this call.
   * The two surveys below read that replica.
   */
  void catchUp(Consumer<Boolean> done);

  Survey writtenOff(long from);

  /** About what a fence of that site would write off, or null if it is no member. */
  @Nullable Survey lastHeldAt(String site, long from);

  @Override
  default void survey(@Nullable String site, long from, Consumer<Surveyed> done) {
    catchUp(
        isCurrent -> {
          if (isCurrent) {
            done.accept(
                new Surveyed(true, site == null ? writtenOff(from) : lastHeldAt(site, from)));
          } else {
            done.accept(Surveyed.BEHIND);
          }
        });
  }
}
