package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.node.Node;
import dev.escrow.node.config.Cluster;
import dev.escrow.raft.model.Members;
import dev.escrow.world.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A {@link Rig} with two parts, seen from the first part of its first site, the steward. */
final class TeamRig {
  static final int IAD = 0;
  static final int FRA = 1;
  static final int PARTS = 2;
  static final long UNITS = 1_000_000;
  static final String ACCOUNT = accountOf(0);

  final Rig rig;
  private int jobs;

  /** The sizes are those of iad and, if there is a second, of fra. */
  TeamRig(Integer... sizes) {
    String[] names = sizes.length == 1 ? new String[] {"iad"} : new String[] {"iad", "fra"};
    rig = new Rig(1, PARTS, List.of(sizes), names);
    rig.pass(8_000); // The sequencers spread the primaries meanwhile.
    for (int part = 0; part < PARTS; part++) {
      assertThat(rig.insist(IAD, Call.purchase(accountOf(part), "order", UNITS))).isEqualTo("yes");
    }
  }

  static String accountOf(int part) {
    return IntStream.iterate(0, n -> n + 1)
        .mapToObj(n -> "acme-" + n)
        .filter(name -> Parts.of(name, PARTS) == part)
        .findFirst()
        .orElseThrow();
  }

  List<Integer> regulars() {
    return rig.file.team(IAD, 0, 0);
  }

  List<Integer> outsiders() {
    return rig.file.members().get(IAD).stream().filter(it -> !regulars().contains(it)).toList();
  }

  /** By the sequencer's log. */
  List<Integer> standIns() {
    long team = rig.member(IAD, rig.leader(IAD)).sharedLog().orElseThrow().team(0);
    return Members.ofBits(team).where(outsiders()::contains).nodes();
  }

  int primary() {
    return rig.primary(IAD, 0);
  }

  Node leadingNode() {
    return rig.node(IAD, primary());
  }

  /** So many regulars, beginning with the primary. */
  List<Integer> primaryAndOthers(int count) {
    List<Integer> nodes = new ArrayList<>(regulars());
    nodes.removeAll(List.of(primary()));
    nodes.addFirst(primary());
    return nodes.subList(0, count);
  }

  void losePower(List<Integer> nodes) {
    nodes.forEach(node -> rig.machine(IAD, node).losePower());
  }

  /** Gives those of iad's nodes, if they run, a file with these figures. */
  void handOut(List<Integer> nodes, long retentionSeconds, long feedBytes) {
    Cluster file = rig.file;
    Cluster edited =
        new Cluster(
                Scenario.withRetention(file.topology(), retentionSeconds),
                file.secret(),
                file.listedCounts(),
                file.members(),
                file.returned(),
                feedBytes)
            .withParts(PARTS);
    for (int node : nodes) {
      rig.machine(IAD, node).execute(() -> rig.member(IAD, node).reconfigure(edited));
    }
  }

  /**
   * Shrinks the disks until each node can write about so much before it is low on space. That takes
   * several steps, since a small disk has smaller margins.
   */
  void leaveRoom(List<Integer> nodes, long bytes) {
    for (int step = 0; step < 40; step++) {
      for (int node : nodes) {
        MemoryDisk disk = rig.machine(IAD, node).disk();
        long roomBytes = rig.member(IAD, node).siteLog().bytesUntilLow();
        disk.setCapacity(disk.totalBytes() - roomBytes + bytes);
      }
      rig.pass(250);
    }
  }

  String redeem(String id) {
    return rig.insist(IAD, Call.redeem(ACCOUNT, id, 1));
  }

  /** Sends a part's primary a batch of new jobs every 20 ms, and returns the answers. */
  List<String> work(int site, int part, int batches, int size) {
    List<List<Reply>> replies = new ArrayList<>();
    for (int batch = 0; batch < batches; batch++) {
      int primary = rig.primary(site, part);
      for (int call = 0; call < size; call++) {
        replies.add(rig.send(site, primary, Call.redeem(accountOf(part), "job-" + jobs++, 1)));
      }
      rig.pass(20);
    }
    rig.pass(2_100);
    return replies.stream().map(it -> Rig.text(requireNonNull(it.getFirst()))).toList();
  }
}
