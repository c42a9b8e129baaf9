package dev.escrow.raft.shared;

import dev.escrow.host.Loop;

/**
 * How much more work this node's machine could take on without stalling, in hundredths of a
 * processor. Unlike a speed, it shows what the node's duties and its host leave under the real
 * load.
 */
final class Headroom {
  static final int MOST = 100;

  /** With less, a machine stands still for 50 ms or more every few seconds. */
  static final int FULL = 12;

  /** Leading a part, being a front or keeping the exchange takes about so much. */
  static final int DUTY = 25;

  /** A host takes its time in long spells, and takes more from a busier machine. */
  private static final int STOLEN_WEIGHT = 2;

  /** The figure follows a change in about a second, and is renewed five times in that. */
  private static final int SMOOTHED_READINGS = 5;

  private static final int READ_EVERY_TICKS = 8;

  private final Loop loop;
  private double percent = MOST;
  private long ticks;

  Headroom(Loop loop) {
    this.loop = loop;
  }

  void tick() {
    if (++ticks % READ_EVERY_TICKS == 0) {
      double spare = loop.idleProcessors() - STOLEN_WEIGHT * loop.stolenProcessors();
      percent += (100 * spare - percent) / SMOOTHED_READINGS;
    }
  }

  int percent() {
    return Math.clamp(Math.round(percent), 0, MOST);
  }
}
