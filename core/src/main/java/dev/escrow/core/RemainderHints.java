package dev.escrow.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.core.Message.ToppedUp;
import dev.escrow.core.proto.RemainderHintsProto;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The remainders that recent refusals have stated. An asker sends no {@link Message.Help} for more
 * than that, so the retries of an oversized request move no rights. The steward tells it when the
 * remainder rises. A wrong hint costs only time.
 */
final class RemainderHints implements Component {
  private static final long KEEP_MILLIS = 10_000;
  private static final int MAX_KEPT = 65_536;

  /**
   * @param sites those that have the hint
   */
  private record Hint(long units, int sites, long millis) {
    Hint plus(long more) {
      return new Hint(Units.addWants(units, more), sites, millis);
    }
  }

  private final Site site;

  /** As a steward: the least figure that any site has. The oldest comes first. */
  private final SequencedMap<Key, Hint> given = new LinkedHashMap<>();

  /** As an asker. */
  private final SequencedMap<Key, Hint> received = new LinkedHashMap<>();

  RemainderHints(Site site) {
    this.site = site;
  }

  void onStated(Key account, int asker, long remainder) {
    Hint earlier = given.getOrDefault(account, new Hint(remainder, 0, 0));
    long least = Math.min(remainder, earlier.units);
    given.putLast(account, new Hint(least, earlier.sites | 1 << asker, site.nowMillis));
  }

  /** Corrects the hints that a change of the book has made too low. */
  void review(Book book) {
    Hint hint = given.isEmpty() ? null : given.get(book.account);
    long rise = hint == null ? 0 : book.remainder() - hint.units;
    if (hint != null && rise > 0) {
      given.put(book.account, hint.plus(rise));
      site.sendToAll(hint.sites, new ToppedUp(book.account, rise));
    }
  }

  void onRefused(Key account, long remainder) {
    received.putLast(account, new Hint(remainder, 1 << site.self, site.nowMillis));
  }

  void onToppedUp(ToppedUp news) {
    received.computeIfPresent(news.account(), (_, hint) -> hint.plus(news.units()));
  }

  /** Whether a request for so many units is likely to be refused. */
  boolean ruleOut(Key account, long units) {
    Hint hint = received.get(account);
    return hint != null && units > hint.units;
  }

  /** A steward's copy must outlast the asker's, which began a trip later. */
  void expire() {
    expire(received, KEEP_MILLIS);
    expire(given, KEEP_MILLIS + Topology.TRAVEL_BUDGET_MILLIS);
  }

  private void expire(SequencedMap<Key, Hint> hints, long keepMillis) {
    while (hints.size() > MAX_KEPT
        || (!hints.isEmpty()
            && site.nowMillis - hints.firstEntry().getValue().millis > keepMillis)) {
      hints.pollFirstEntry();
    }
  }

  /** A new steward does not know whom to tell of a rise. */
  @Override
  public void onReconfigured(Topology before) {
    received
        .keySet()
        .removeIf(account -> before.stewardOf(account) != site.topology.stewardOf(account));
  }

  @Override
  public RemainderHintsProto save() {
    return RemainderHintsProto.newBuilder()
        .addAllGiven(toProto(given))
        .addAllReceived(toProto(received))
        .build();
  }

  private static List<RemainderHintsProto.Hint> toProto(SequencedMap<Key, Hint> hints) {
    return hints.entrySet().stream()
        .map(
            each ->
                RemainderHintsProto.Hint.newBuilder()
                    .setAccount(each.getKey().toProto())
                    .setUnits(each.getValue().units)
                    .setSites(each.getValue().sites)
                    .setMillis(each.getValue().millis)
                    .build())
        .toList();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    RemainderHintsProto saved = RemainderHintsProto.parseFrom(bytes);
    fill(given, saved.getGivenList());
    fill(received, saved.getReceivedList());
  }

  private static void fill(SequencedMap<Key, Hint> hints, List<RemainderHintsProto.Hint> saved) {
    for (RemainderHintsProto.Hint each : saved) {
      hints.put(
          Key.of(each.getAccount()), new Hint(each.getUnits(), each.getSites(), each.getMillis()));
    }
  }
}
