package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;

import dev.escrow.api.Call;
import dev.escrow.api.Parts;
import dev.escrow.node.Node;
import dev.escrow.node.SiteMember;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.model.Members;
import dev.escrow.simulator.Story.Asked;
import dev.escrow.workload.faults.NodeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A {@link Story} with four parts, which each have an account, at iad, fra and sjc. */
final class DividedStory {
  static final int IAD = 0;
  static final int FRA = 1;
  static final int SJC = 2;
  static final int PARTS = 4;
  static final long UNITS = 900_000;

  final Story story;

  /** Fra has so many nodes, and the others three. The log is trimmed several times a second. */
  DividedStory(int nodes) {
    this(3, nodes);
  }

  DividedStory(int iadNodes, int nodes) {
    var usual = Node.Settings.DEFAULT;
    var settings =
        new Node.Settings(
            usual.placement(), RaftLog.Settings.DEFAULT.checkpointingEvery(1 << 14), usual.store());
    story = new Story(settings, PARTS, List.of(iadNodes, nodes, 3), "iad", "fra", "sjc");
    for (int part = 0; part < PARTS; part++) {
      story
          .ask(primary(FRA, part), Call.purchase(accountOf(part), "order", UNITS))
          .gets("yes", 500);
    }
    story.pass(15_000); // The sequencers spread the primaries meanwhile.
  }

  static String accountOf(int part) {
    return IntStream.iterate(0, n -> n + 1)
        .mapToObj(n -> "acme-" + n)
        .filter(name -> Parts.of(name, PARTS) == part)
        .findFirst()
        .orElseThrow();
  }

  NodeRef primary(int site, int part) {
    return new NodeRef(site, story.cluster.primary(site, part).orElseThrow());
  }

  NodeRef sequencer(int site) {
    return new NodeRef(site, story.cluster.sequencer(site).orElseThrow());
  }

  SiteMember member(NodeRef at) {
    return requireNonNull(story.cluster.node(at).running()).member();
  }

  Node node(NodeRef at, int part) {
    return requireNonNull(member(at).node(part));
  }

  /** The first node of fra that is none of these. */
  NodeRef otherThan(NodeRef... nodes) {
    return IntStream.range(0, 8)
        .mapToObj(number -> new NodeRef(FRA, number))
        .filter(node -> !List.of(nodes).contains(node))
        .findFirst()
        .orElseThrow();
  }

  /** The nodes that run the part, by the sequencer's log. */
  List<NodeRef> team(int site, int part) {
    long nodes = member(sequencer(site)).sharedLog().orElseThrow().team(part);
    return Members.ofBits(nodes).nodes().stream().map(node -> new NodeRef(site, node)).toList();
  }

  Asked redeem(NodeRef at, int part, String id, long units) {
    return story.ask(at, Call.redeem(accountOf(part), id, units));
  }

  /** Redeems a unit every 5 ms for so long, and returns the longest time without a yes. */
  long longestGapMillis(NodeRef at, int part, int millis) {
    List<Asked> open = new ArrayList<>();
    long longest = 0;
    for (int now = 0, lastYes = 0; now < millis; now++) {
      if (now % 5 == 0) open.add(redeem(at, part, story.ownId(), 1));
      story.pass(1);
      longest = Math.max(longest, now - lastYes);
      if (open.stream().anyMatch(asked -> asked.isAnswered() && asked.answer().equals("yes"))) {
        lastYes = now;
      }
      open.removeIf(Asked::isAnswered);
    }
    return longest;
  }
}
