package dev.escrow.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The kinds of draw that random scenarios are made of. */
record Dice(RandomGenerator random) {
  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  /** Both ends are included. */
  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  double upTo(double most) {
    return random.nextDouble() * most;
  }

  /** Log-uniform, so that every order of magnitude gets its turn. */
  double scale(double least, double most) {
    return least * StrictMath.pow(most / least, random.nextDouble());
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  <T> List<T> someOf(List<T> choices, int count) {
    List<T> shuffled = new ArrayList<>(choices);
    Collections.shuffle(shuffled, random);
    return List.copyOf(shuffled.subList(0, count));
  }

  List<Integer> someBelow(int bound, int count) {
    return someOf(IntStream.range(0, bound).boxed().toList(), count);
  }
}
