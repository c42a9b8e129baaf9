package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.Map;
import java.util.TreeMap;

/**
 * One account's requests that the steward has refused because it is cut off from sites that this
 * one reaches. This site borrows from those, in one round at a time, and asks the steward again.
 */
final class Errand {
  /** What each request of the open round lacked at the steward, by ticket. */
  final Map<Long, Long> sent = new TreeMap<>();

  /** The same for those that wait for the next round. */
  final Map<Long, Long> waiting = new TreeMap<>();

  /** The sites that the steward has missed, a bit each. */
  int sites;

  long round;

  /** The sites that have yet to answer the round. */
  int awaited;

  /** Whether one that has answered has rights left. */
  boolean moreToCome;

  boolean has(long ticket) {
    return sent.containsKey(ticket) || waiting.containsKey(ticket);
  }

  void remove(long ticket) {
    sent.remove(ticket);
    waiting.remove(ticket);
  }

  /** Begins a round for those that wait, and returns what they lack. */
  long open(long newRound) {
    round = newRound;
    awaited = sites;
    moreToCome = false;
    sent.putAll(waiting);
    waiting.clear();
    return sent.values().stream().reduce(0L, Units::addWants);
  }

  void answered(int giver, Message.Gift gift) {
    if (gift.round() == round) {
      awaited &= ~(1 << giver);
      moreToCome |= gift.left().units() > 0;
    }
  }

  void save(Encoder out) {
    out.count(sites).count(round).count(awaited).flag(moreToCome);
    out.all(sent.entrySet(), each -> out.count(each.getKey()).count(each.getValue()));
    out.all(waiting.entrySet(), each -> out.count(each.getKey()).count(each.getValue()));
  }

  static Errand load(Decoder in) {
    Errand errand = new Errand();
    errand.sites = (int) in.count();
    errand.round = in.count();
    errand.awaited = (int) in.count();
    errand.moreToCome = in.flag();
    in.repeat(() -> errand.sent.put(in.count(), in.count()));
    in.repeat(() -> errand.waiting.put(in.count(), in.count()));
    return errand;
  }
}
