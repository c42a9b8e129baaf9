package dev.escrow.ledger.steward;

import dev.escrow.ledger.context.Congestion;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.proto.BooksState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * The accounts whose purchases {@link Placement} has yet to spread, oldest first. Each is queued
 * once the witnesses of its sale have replied. Spreading may send a loan to every site. So a few
 * accounts in each lap of {@link Congestion} go at once, and more go in batches, one a lap, that
 * grow until a link queues. An account that is spread while a site is out of reach gets another
 * turn when that site is back.
 */
public final class Settling {
  /** A purchase waits no longer than this for its witnesses, whose links may be slow. */
  public static final long MILLIS = 1_000;

  private static final int MIN_BATCH = 100;

  /** Every request in an entry waits for its batch. */
  private static final int MAX_BATCH = 4_000;

  /** Beyond this many, memory matters more than the links. */
  private static final int MAX_WAITING = 40_000;

  /** When each account is queued at the latest. */
  private final SequencedMap<Key, Long> unwitnessed = new LinkedHashMap<>();

  private final SequencedSet<Key> waiting = new LinkedHashSet<>();

  /**
   * The sites that missed each account's turn, a bit each. Beyond {@link #MAX_WAITING} the oldest
   * are forgotten, and such an account is spread at its next use.
   */
  private final SequencedMap<Key, Integer> missed = new LinkedHashMap<>();

  private long takenInLap;

  void add(Key account, long dueMillis) {
    unwitnessed.putIfAbsent(account, dueMillis);
  }

  void onWitnessed(Key account) {
    if (unwitnessed.remove(account) != null) {
      waiting.add(account);
    }
  }

  /** These sites are back in reach. */
  void onReturned(int sites) {
    if (sites != 0) {
      missed.forEach(
          (account, missedBy) -> {
            if ((missedBy & sites) != 0) {
              waiting.add(account);
            }
          });
      missed.values().removeIf(missedBy -> (missedBy & sites) != 0);
    }
  }

  boolean isEmpty() {
    return unwitnessed.isEmpty() && waiting.isEmpty();
  }

  /**
   * Hands over the accounts for which the links have room.
   *
   * @param absent the members that are out of reach, a bit each
   */
  void take(long nowMillis, Congestion congestion, int absent, Consumer<Key> taker) {
    while (!unwitnessed.isEmpty() && unwitnessed.firstEntry().getValue() <= nowMillis) {
      waiting.add(unwitnessed.pollFirstEntry().getKey());
    }
    long allowed = congestion.queued() ? 0 : MIN_BATCH;
    if (congestion.lapIsOver()) {
      long next = congestion.queued() ? takenInLap / 2 : takenInLap * 3 / 2;
      allowed = Math.clamp(next, MIN_BATCH, MAX_BATCH);
      takenInLap = 0;
    }
    for (; takenInLap < allowed && !waiting.isEmpty(); takenInLap++) {
      taker.accept(takeFirst(absent));
    }
    while (waiting.size() > MAX_WAITING) {
      taker.accept(takeFirst(absent));
    }
  }

  private Key takeFirst(int absent) {
    Key account = waiting.removeFirst();
    if (absent != 0) {
      missed.putLast(account, absent);
      if (missed.size() > MAX_WAITING) {
        missed.pollFirstEntry();
      }
    }
    return account;
  }

  void save(BooksState.Builder state) {
    state.setSettledInLap(takenInLap);
    unwitnessed.forEach(
        (account, millis) ->
            state.addUnwitnessedBuilder().setAccount(account.toProto()).setMillis(millis));
    waiting.forEach(account -> state.addSettling(account.toProto()));
    missed.forEach(
        (account, sites) -> state.addMissedBuilder().setAccount(account.toProto()).setSites(sites));
  }

  void load(BooksState state) {
    takenInLap = state.getSettledInLap();
    state
        .getUnwitnessedList()
        .forEach(each -> unwitnessed.put(Key.of(each.getAccount()), each.getMillis()));
    state.getSettlingList().forEach(account -> waiting.add(Key.of(account)));
    state.getMissedList().forEach(each -> missed.put(Key.of(each.getAccount()), each.getSites()));
  }
}
