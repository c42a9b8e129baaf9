package dev.escrow.ledger.steward;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Message.Remainder;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.RemainderHintsProto;
import dev.escrow.ledger.state.Component;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Keeps further oversized requests from moving rights. Once one has done so, the steward tells
 * every site the account's remainder, and no site sends {@link Message.Help} for more. The steward
 * repeats that when the remainder rises, and for as long as it goes on refusing requests. A wrong
 * hint costs only time. See journal/oversized-requests.md.
 */
public final class RemainderHints implements Component {
  private static final long KEEP_MILLIS = 10_000;
  private static final long RENEW_MILLIS = 1_000;
  private static final int MAX_KEPT = 65_536;

  private record Hint(long units, long millis) {}

  private final LedgerContext site;

  /** As a steward, oldest first. */
  private final SequencedMap<Key, Hint> given = new LinkedHashMap<>();

  /** As an asker, oldest first. */
  private final SequencedMap<Key, Hint> received = new LinkedHashMap<>();

  public RemainderHints(LedgerContext site) {
    this.site = site;
  }

  /** Gives the hint, unless that has just been done. */
  void give(Book book) {
    Hint last = given.get(book.account);
    if (last == null || site.nowMillis - last.millis >= RENEW_MILLIS) {
      given.putLast(book.account, tell(book, site.nowMillis));
    }
  }

  /** A request has been refused. An empty account needs no hint, since it has no rights to move. */
  void renew(Book book) {
    if (given.containsKey(book.account) && book.available() > 0) {
      give(book);
    }
  }

  /** Corrects a hint that a change of the book has made too low. */
  void review(Book book) {
    Hint hint = given.isEmpty() ? null : given.get(book.account);
    if (hint != null && book.available() > hint.units) {
      given.put(book.account, tell(book, hint.millis));
    }
  }

  private Hint tell(Book book, long sinceMillis) {
    var hint = new Hint(Math.max(0, book.available()), sinceMillis);
    site.sendToAll(
        site.uncutSites(), new Remainder(book.account, hint.units, site.nowMillis - sinceMillis));
    return hint;
  }

  public void onRemainder(Remainder news) {
    received.putLast(news.account(), new Hint(news.units(), site.nowMillis - news.ageMillis()));
  }

  /** Whether a request for so many units is likely to be refused. */
  public boolean ruleOut(Key account, long units) {
    Hint hint = received.get(account);
    return hint != null && units > hint.units && site.nowMillis - hint.millis <= KEEP_MILLIS;
  }

  /** A steward's copy must outlast the askers', which began a trip later. */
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

  /** A new steward does not know which hints to correct. */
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
      hints.put(Key.of(each.getAccount()), new Hint(each.getUnits(), each.getMillis()));
    }
  }
}
