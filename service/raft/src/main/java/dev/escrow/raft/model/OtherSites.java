package dev.escrow.raft.model;

import dev.escrow.host.NodeId;
import dev.escrow.raft.recovery.Vouching;
import java.util.List;
import java.util.Optional;

/** What a site's log must know of the rest of its cluster: see {@link Vouching}. */
public interface OtherSites extends Witness {
  /** The other sites that are not fenced, by the entries that this node has applied. */
  List<Integer> sites();

  /** The other sites that are fenced, by the same entries. */
  List<Integer> fenced();

  /** Whether so many sites have logged those fences that no fenced site can renew its lease. */
  boolean haveHeardOfFences();

  /**
   * Those whose links to the other sites decide what these askers are told. A leader repeats the
   * call until it has them, and the next call is for the next askers.
   */
  default Optional<List<Witness>> witnessesFor(List<NodeId> askers) {
    return Optional.of(List.of(this));
  }

  /** Whether a minority has fenced the site, so that fenced sites may keep up its lease. */
  boolean wasFencedByAMinority(int site);

  /** A few of a site's nodes, which in time include each. Any of them passes a message on. */
  List<NodeId> someNodesOf(int site);

  /** Whether the node has been retired, so that nothing it says counts. */
  boolean refuses(NodeId sender);

  /** By site, the nodes that are known to have left it, one bit each. Only a part is asked. */
  default List<Long> departed() {
    return List.of();
  }

  /** Whether this site has been told that it is fenced, or that its data is old. */
  boolean hasStopped();
}
