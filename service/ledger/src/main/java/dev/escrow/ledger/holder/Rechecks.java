package dev.escrow.ledger.holder;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Recheck;
import dev.escrow.ledger.model.Message.Rechecked;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.proto.RechecksProto;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Brings {@code insufficient} to a caller whose timeout is shorter than a refusal's three hops.
 *
 * <p>When a slow attempt is retried, this site <em>watches</em> the request. It asks every member
 * for the account's <em>mark</em>, just ahead of the retry's barrier and again with each retry.
 * Once the steward has refused that retry, a later one is refused as soon as all of these hold:
 *
 * <ul>
 *   <li>Every member has answered a recheck that left after the later retry had come.
 *   <li>No mark has changed, and the steward's books have had the same marks throughout.
 *   <li>The steward's ceiling, which shows any release, is still too small.
 * </ul>
 *
 * The later retry also asks the steward as usual, so a watch can only hasten an answer. Time ends a
 * watch, but never keeps a refusal. {@code testing/models/recheck.pml} needs each of the rules.
 */
public final class Rechecks {
  /** An attempt that takes this long may miss a timeout of 350 ms. */
  private static final long SLOW_MILLIS = 300;

  /** Callers pause for up to three seconds between attempts. */
  private static final long PATIENCE_MILLIS = 4_000;

  /** All fit in one small record, and so cost no more packets than one does. */
  private static final int MAX_WATCHED = 24;

  private static final int MAX_SLOW = 1_000;

  private final LedgerContext site;
  private final ParkedAttempts parked;
  private final Map<Key, WatchedRefusal> watchedById = new LinkedHashMap<>();

  /** When each ID last had a slow refusal, oldest first. */
  private final SequencedMap<Key, Long> slow = new LinkedHashMap<>();

  private long newestTicket;

  /** This lasts only until the end of an entry. */
  private boolean hasNewRetry;

  Rechecks(LedgerContext site, ParkedAttempts parked) {
    this.site = site;
    this.parked = parked;
  }

  /** Comes just before a parked attempt asks its steward. */
  void beforeAsk(Attempt attempt) {
    expire(); // An idle site may have had no entry since the last retry.
    WatchedRefusal watched = watchedById.isEmpty() ? null : watchedById.get(attempt.id());
    if (watched != null && watched.units == attempt.units()) {
      hasNewRetry = true;
    } else if (mayWatch() && followsASlowOne(attempt) && isTooFar(attempt)) {
      var item =
          new Recheck.Item(attempt.ticket(), attempt.account(), !attempt.request().hasOneSite());
      watched = new WatchedRefusal(item, attempt.units());
      watchedById.put(attempt.id(), watched);
      send(List.of(item));
    } else {
      return;
    }
    watched.retriedMillis = site.nowMillis;
    newestTicket = attempt.ticket();
  }

  private boolean mayWatch() {
    return isAvailable() && watchedById.size() < MAX_WATCHED;
  }

  /**
   * Whether distance alone makes a refusal slow, and one round trip would be quicker. Where a fault
   * or an overload has made it slow, a watch would only add to the messages that wait.
   */
  private boolean isTooFar(Attempt attempt) {
    int steward = site.topology.stewardOf(attempt.account());
    long farthestMillis = 0;
    long threeHopsMillis = 0;
    for (int rest = site.topology.roster().members(); rest != 0; rest &= rest - 1) {
      int member = Integer.numberOfTrailingZeros(rest);
      long there = rttMillis(site.self, member);
      long around = there + rttMillis(member, steward) + rttMillis(steward, site.self);
      farthestMillis = Math.max(farthestMillis, there);
      threeHopsMillis = Math.max(threeHopsMillis, around / 2);
    }
    return threeHopsMillis >= SLOW_MILLIS && threeHopsMillis > farthestMillis;
  }

  private long rttMillis(int from, int to) {
    return from == to ? 0 : site.topology.rttMillis(from, to);
  }

  private boolean isAvailable() {
    return site.upgrade.active() >= ProtocolVersion.THIRD
        && site.upSites() == site.topology.roster().members()
        && !site.partitioned();
  }

  private boolean followsASlowOne(Attempt attempt) {
    return (!slow.isEmpty() && slow.containsKey(attempt.id()))
        || parked.twinOf(attempt.request(), this::isSlow) != null;
  }

  private boolean isSlow(Attempt attempt) {
    return site.nowMillis - attempt.sinceMillis() >= SLOW_MILLIS;
  }

  /** The steward has called the balance too small for the attempt. */
  void onRefused(Attempt attempt) {
    WatchedRefusal watched = watchedById.isEmpty() ? null : watchedById.get(attempt.id());
    if (watched != null
        && attempt.ticket() >= watched.item.number()
        && attempt.units() == watched.units) {
      watched.refused = true;
    }
    if (isSlow(attempt) && isAvailable()) {
      slow.putLast(attempt.id(), site.nowMillis);
    }
  }

  public void onRechecked(int member, Rechecked reply) {
    for (Rechecked.Item item : reply.items()) {
      watchedById
          .values()
          .removeIf(
              watched ->
                  watched.item.number() == item.number()
                      && !watched.hear(
                          member,
                          member == site.topology.stewardOf(watched.item.account()),
                          item,
                          reply.ticket()));
    }
  }

  /** Sends a recheck if one is due, and returns the retries that may now be refused. */
  List<Attempt> flush() {
    if (watchedById.isEmpty()) {
      return List.of();
    }
    if (hasNewRetry) {
      send(watchedById.values().stream().map(watched -> watched.item).toList());
    }
    hasNewRetry = false;
    List<Attempt> refusable = new ArrayList<>();
    int members = site.topology.roster().members();
    watchedById.forEach(
        (id, watched) ->
            parked.withId(id).stream()
                .filter(retry -> watched.holdsFor(retry, members))
                .forEach(refusable::add));
    return refusable;
  }

  private void send(List<Recheck.Item> items) {
    var recheck = new Recheck(newestTicket, items);
    for (int rest = site.topology.roster().members(); rest != 0; rest &= rest - 1) {
      int member = Integer.numberOfTrailingZeros(rest);
      site.send(member, recheck);
      site.streams.rush(member, 0);
    }
  }

  /** A silence, a new leader's clock or a new configuration could each hide a change. */
  public void endWatches() {
    watchedById.clear();
  }

  void viewChanged() {
    if (!isAvailable()) {
      endWatches();
    }
  }

  void expire() {
    if (!watchedById.isEmpty()) {
      watchedById.values().removeIf(it -> site.nowMillis - it.retriedMillis > PATIENCE_MILLIS);
    }
    while (slow.size() > MAX_SLOW
        || (!slow.isEmpty() && site.nowMillis - slow.firstEntry().getValue() > PATIENCE_MILLIS)) {
      slow.pollFirstEntry();
    }
  }

  /** It is empty under the versions that have no rechecks. */
  RechecksProto save() {
    var saved = RechecksProto.newBuilder().setNewestTicket(newestTicket);
    watchedById.forEach((id, watched) -> saved.addWatched(watched.toProto(id)));
    slow.forEach((id, millis) -> saved.addSlowBuilder().setId(id.toProto()).setMillis(millis));
    return saved.build();
  }

  void load(RechecksProto saved) {
    newestTicket = saved.getNewestTicket();
    saved
        .getWatchedList()
        .forEach(it -> watchedById.put(Key.of(it.getId()), WatchedRefusal.of(it)));
    saved.getSlowList().forEach(each -> slow.put(Key.of(each.getId()), each.getMillis()));
  }
}
