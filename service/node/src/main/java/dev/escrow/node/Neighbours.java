package dev.escrow.node;

import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.node.leader.Leader;
import dev.escrow.raft.model.OtherSites;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Tells the log of the other sites, by the ledger's roster and the cluster file. */
final class Neighbours implements OtherSites {
  private final Node node;
  private final int ownSite;
  private final Predicate<NodeId> refused;
  private final FarNodes farNodes = new FarNodes();

  Neighbours(Node node, int ownSite, Predicate<NodeId> refused) {
    this.node = node;
    this.ownSite = ownSite;
    this.refused = refused;
  }

  @Override
  public List<Integer> sites() {
    return othersAmong(node.ledger().topology().roster().members());
  }

  @Override
  public List<Integer> fenced() {
    return othersAmong(node.ledger().topology().roster().fenced());
  }

  private List<Integer> othersAmong(int sites) {
    List<Integer> others = new ArrayList<>();
    for (int rest = sites & ~(1 << ownSite); rest != 0; rest &= rest - 1) {
      others.add(Integer.numberOfTrailingZeros(rest));
    }
    return others;
  }

  @Override
  public boolean haveHeardOfFences() {
    return node.ledger().fencesAreKnown();
  }

  @Override
  public boolean reachedMostWithin(long nanos) {
    Leader leader = node.leader();
    return leader != null
        && node.ledger().isQuorum(leader.links().sitesReachedWithin(nanos) | 1 << ownSite);
  }

  @Override
  public boolean reachedWithin(int site, long nanos) {
    Leader leader = node.leader();
    return leader != null && (leader.links().sitesReachedWithin(nanos) >> site & 1) != 0;
  }

  @Override
  public boolean hearsServingAlone(NodeId other) {
    Leader leader = node.leader();
    return leader != null
        && node.ledger().activeVersion() >= ProtocolVersion.SECOND
        && leader.links().hearsAsLeader(other)
        && node.cluster().members().get(other.site()).size() == 1;
  }

  @Override
  public boolean wasFencedByAMinority(int site) {
    return (node.ledger().fencedByAMinority() >> site & 1) != 0;
  }

  @Override
  public List<NodeId> someNodesOf(int site) {
    return farNodes.someOf(node.cluster(), site);
  }

  @Override
  public boolean refuses(NodeId sender) {
    return refused.test(sender);
  }

  @Override
  public List<Long> departed() {
    return IntStream.range(0, node.ledger().topology().size())
        .mapToObj(site -> site == ownSite ? 0L : node.ledger().departedFrom(site))
        .toList();
  }

  @Override
  public boolean hasStopped() {
    return node.ledger().stopped();
  }
}
