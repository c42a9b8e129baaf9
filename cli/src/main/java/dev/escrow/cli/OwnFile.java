package dev.escrow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.request.Translator;
import dev.escrow.server.config.ClusterFile;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/**
 * The operator's copy of the cluster file, which the nodes must bear out before money depends on
 * it. Nodes refuse a wrong file for themselves, but a command would read one without a murmur.
 *
 * @param statuses of some of the cluster's nodes. Those of release 1.1 and before lack the fields
 */
record OwnFile(ClusterFile file, Collection<JsonNode> statuses) {
  /** Tells whether one of these sites was an account's steward before any fence or move. */
  Predicate<String> firstStewardedBy(Collection<String> sites) {
    Cluster cluster = file.cluster();
    Topology topology = cluster.topology();
    List<String> stewards = topology.stewards().stream().map(topology.sites()::get).toList();
    if (!stewards.containsAll(sites) || !bearOut("identity", file.identityOfStewards())) {
      throw new IllegalArgumentException(
          "nothing was changed, since this cluster file has other stewards, parts or another secret than the nodes'; use a copy of theirs, in which stewards stays as it was founded");
    }
    var translator = new Translator(cluster);
    return account ->
        sites.contains(topology.sites().get(topology.firstStewardOf(translator.account(account))));
  }

  ClusterFile withTheNodesRetention() {
    if (!bearOut("retention_s", String.valueOf(file.topology().retentionSeconds()))) {
      throw new IllegalArgumentException(
          "nothing was changed, since this cluster file has another retention_s than the nodes'; use a copy of theirs");
    }
    return file;
  }

  /** One node's word will do, since an edit reaches one node at a time. */
  private boolean bearOut(String field, String value) {
    List<String> stated =
        statuses.stream().filter(it -> it.has(field)).map(it -> it.get(field).asText()).toList();
    return stated.isEmpty() || stated.contains(value);
  }
}
