package dev.escrow.raft.recovery;

import static java.util.Objects.requireNonNull;

import dev.escrow.raft.model.CrashVector;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.wire.Message.Present;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The answers to this run's roll calls: those of this round and the last, and each node's latest.
 */
final class RollAnswers {
  /** A node that has not answered for this long is shown to operators as silent. */
  private static final int SILENT_TICKS = 40;

  private record Heard(Present answer, int tick) {}

  private final RandomGenerator random;
  private final Map<Integer, Heard> latest = new TreeMap<>();
  private long round;
  private Map<Integer, Present> answers = new TreeMap<>();
  private Map<Integer, Present> earlierAnswers = new TreeMap<>();

  RollAnswers(RandomGenerator random) {
    this.random = random;
  }

  void beginRun() {
    latest.clear();
    answers.clear();
    nextRound();
  }

  long round() {
    return round;
  }

  void nextRound() {
    round = random.nextLong();
    earlierAnswers = answers;
    answers = new TreeMap<>();
  }

  /** Returns whether the answer is to this round. */
  boolean add(int node, Present answer, int nowTicks) {
    latest.put(node, new Heard(answer, nowTicks));
    if (answer.round() == round) {
      answers.put(node, answer);
    }
    return answer.round() == round;
  }

  int countInRound() {
    return answers.size();
  }

  /** This round's answers with this node's own, less those of runs that have been superseded. */
  Map<Integer, Present> ofRound(int self, Present own) {
    answers.put(self, own);
    answers
        .entrySet()
        .removeIf(answer -> own.runs().supersedes(answer.getKey(), answer.getValue().run()));
    return answers;
  }

  /** The runs in which these nodes have answered this round. */
  CrashVector runsOf(Members nodes) {
    return CrashVector.from(nodes, node -> requireNonNull(answers.get(node)).run());
  }

  boolean knows(int node, CrashVector runs) {
    return requireNonNull(answers.get(node)).runs().covers(runs);
  }

  boolean sameRunAsEarlier(int node) {
    Present earlier = earlierAnswers.get(node);
    Present now = answers.get(node);
    return earlier != null && now != null && earlier.run() == now.run();
  }

  boolean hasAnswered(int node) {
    return latest.containsKey(node);
  }

  boolean heardLately(int node, int nowTicks) {
    Heard heard = latest.get(node);
    return heard != null && nowTicks - heard.tick() < SILENT_TICKS;
  }

  Stream<Present> latest() {
    return latest.values().stream().map(Heard::answer);
  }

  /** Forgets the nodes that have fallen silent, and returns the latest answers of the rest. */
  Map<Integer, Present> recent(int self, Present own, int nowTicks) {
    Map<Integer, Present> recent = new TreeMap<>(Map.of(self, own));
    latest.values().removeIf(heard -> nowTicks - heard.tick() >= SILENT_TICKS);
    latest.forEach((node, heard) -> recent.put(node, heard.answer()));
    return recent;
  }
}
