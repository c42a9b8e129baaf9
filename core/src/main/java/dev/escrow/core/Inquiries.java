package dev.escrow.core;

import static java.util.Objects.requireNonNull;

import dev.escrow.core.Clocks.Made;
import dev.escrow.core.Message.Answered;
import dev.escrow.core.Message.Found;
import dev.escrow.core.Message.Inquired;
import dev.escrow.core.Message.Inquiry;
import dev.escrow.core.Message.Probe;
import dev.escrow.core.Message.Unpaid;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Finds the payments that a lost steward had heard of. Its heir has no record of most of them, but
 * each payer has its own. So for a retention period the heir asks every member about each own ID
 * that is new to it, and a member that paid for the ID says so.
 *
 * <p>The others do not reply. Instead the inquiries of one entry form a <em>round</em>, and each
 * member says when it has answered all of those.
 *
 * <p>A refusal waits only for the rounds that asked about its own ID and about its account's
 * payments. For far members that would be a fourth hop, so the asker sends them a {@link Probe},
 * and one that knows of no payment tells the heir so.
 */
final class Inquiries {
  /**
   * A reply that cannot be used yet. If it has overtaken its sender's bulk lane, its round is the
   * last that was answered before it.
   */
  private record Early(Found found, Made made, long round) {
    void encode(Encoder out) {
      found.account().encode(out);
      found.encode(out);
      made.encode(out);
      out.count(round);
    }

    static Early decode(Decoder in) {
      return new Early(Found.decode(Key.decode(in), in), Made.decode(in), in.count());
    }
  }

  /** The members that have said that they know of no payment for an ID, and since when. */
  private record Denial(int sites, long millis) {}

  /** By then the inquiry itself has been answered, over any link that works. */
  private static final long DENIAL_MILLIS = 1_000;

  /** For each account, the last round that may find a duplicate of something in its book. */
  final Table rounds = new Table();

  private final Site site;
  private final RequestIds ids;

  // The last round that each site has been sent, and the last that it has answered.
  private final long[] asked = new long[Topology.MAX_SITES];
  private final long[] answered = new long[Topology.MAX_SITES];

  /** By site, oldest first. None is empty. */
  private final Map<Integer, ArrayDeque<Early>> early = new TreeMap<>();

  /**
   * By payer, the replies that keepers have given for a member, with the last round that it had
   * been asked. They are used only once it is fenced. A member that lives must know of every heir
   * that has heard of its charges, or they could pay for a second {@linkplain Refunds refund}.
   */
  private final Map<Integer, ArrayDeque<Early>> secondHand = new TreeMap<>();

  /** By ID, oldest first. */
  private final SequencedMap<Key, Denial> denials = new LinkedHashMap<>();

  private long round;

  // These last only until the end of an entry.
  private boolean roundIsOpen;
  private boolean hasNews;

  Inquiries(Site site, RequestIds ids) {
    this.site = site;
    this.ids = ids;
  }

  // As an heir.

  /**
   * Asks about an ID in the bulk lane, since there may be one for every request, and returns the
   * round.
   */
  long inquire(Key account, Key id, long lapsedSecond) {
    sendToMembers(new Inquiry(account, id, lapsedSecond, site.missingSites()));
    if (site.counting) {
      ids.markInquired(id, lapsedSecond); // A recount may overtake the reply.
    }
    return openRound();
  }

  /** The account's ceiling may be too low until that round has been answered. */
  void doubtUntil(Key account, long awaited) {
    Table.Row last = rounds.findOrAdd(account);
    last.set(0, Math.max(last.get(0), awaited));
  }

  /** Asks in no round, but ahead of a lookup's poll, whose replies then follow the answers. */
  void inquireForLookup(Key account, Key id) {
    if (site.inheritedLately(account) && ids.anywhere(id) == null) {
      long lapsedSecond = site.clocks.lapsedFor(site.self, Lane.URGENT);
      site.sendToAll(
          site.uncutSites(),
          new Inquiry(account, id, lapsedSecond, site.topology.roster().fenced()));
    }
  }

  private void sendToMembers(Message message) {
    for (int member = 0; member < site.topology.size(); member++) {
      site.streams.send(member, Lane.BULK, message);
    }
  }

  long openRound() {
    if (!roundIsOpen) {
      roundIsOpen = true;
      round++;
    }
    return round;
  }

  /**
   * The round by which every inquiry about the account's payments so far will have been answered.
   */
  long lastRoundFor(Key account) {
    return site.topology.isInherited(account) ? rounds.findOrBlank(account).get(0) : 0;
  }

  boolean isAnswered(long awaited) {
    return isAnsweredBy(site.topology.roster().members(), awaited);
  }

  /** The same as far as this ID goes. */
  boolean isAnswered(long awaited, Key id) {
    Denial denial = denials.isEmpty() ? null : denials.get(id);
    int members = site.topology.roster().members();
    return isAnsweredBy(denial == null ? members : members & ~denial.sites, awaited);
  }

  boolean isAnsweredBy(int members, long awaited) {
    if (awaited == 0) {
      return true;
    }
    for (int rest = members; rest != 0; rest &= rest - 1) {
      int member = Integer.numberOfTrailingZeros(rest);
      ArrayDeque<Early> waiting = early.get(member);
      long done = waiting == null ? answered[member] : waiting.getFirst().round;
      if (done < Math.min(awaited, asked[member])) {
        return false;
      }
    }
    return awaited < round || !roundIsOpen;
  }

  /** Ends the open round, if there is one. */
  void flush() {
    while (!denials.isEmpty()
        && site.nowMillis - denials.firstEntry().getValue().millis > DENIAL_MILLIS) {
      denials.pollFirstEntry();
    }
    if (roundIsOpen) {
      roundIsOpen = false;
      sendToMembers(new Inquired(round));
      for (int member = 0; member < site.topology.size(); member++) {
        asked[member] = round;
      }
    }
  }

  void onAnswered(int from, Answered news) {
    answered[from] = news.round();
    ArrayDeque<Early> superseded = secondHand.get(from);
    while (superseded != null
        && !superseded.isEmpty()
        && superseded.getFirst().round <= news.round()) {
      superseded.removeFirst();
    }
    hasNews = true;
  }

  /** Whatever that site pays from now on is reported to this one like any payment. */
  void onUnpaid(int from, Unpaid news) {
    denials.merge(
        news.id(),
        new Denial(1 << from, site.nowMillis),
        (first, next) -> new Denial(first.sites | next.sites, first.millis));
    hasNews = true;
  }

  /** Whether a round may have been answered since this was last asked. */
  boolean takeNews() {
    boolean had = hasNews;
    hasNews = false;
    return had;
  }

  /**
   * A payment that was made after the fence is reported in one lane or the other. Its reply waits
   * for both, so a payment that is still unknown by then was made before the fence.
   */
  void onFound(int from, Found found, BiConsumer<Found, Made> booker) {
    Made made = site.clocks.arrival(from, found.age()).made();
    int payer = found.payer();
    if (payer != from && site.topology.roster().has(payer)) {
      if (answered[payer] < round) {
        secondHand
            .computeIfAbsent(payer, _ -> new ArrayDeque<>())
            .add(new Early(found, made, round));
      }
      return;
    }
    early
        .computeIfAbsent(from, _ -> new ArrayDeque<>())
        .add(new Early(found, made, answered[from]));
    catchUpWith(from, booker);
  }

  /** Follows each of the site's frames. */
  void catchUpWith(int from, BiConsumer<Found, Made> booker) {
    ArrayDeque<Early> waiting = early.get(from);
    if (waiting == null) {
      return;
    }
    long cursor = site.streams.cursor(from, Lane.BULK);
    while (!waiting.isEmpty() && waiting.getFirst().found.bulkEnd() <= cursor) {
      Early reply = waiting.removeFirst();
      booker.accept(reply.found, reply.made);
      hasNews = true;
    }
    if (waiting.isEmpty()) {
      early.remove(from);
    }
  }

  /** Books what keepers had said for payers that have been fenced since. */
  void catchUpWithLostPayers(BiConsumer<Found, Made> booker) {
    for (int payer : secondHand.isEmpty() ? List.<Integer>of() : List.copyOf(secondHand.keySet())) {
      if (site.topology.roster().isFenced(payer)) {
        requireNonNull(secondHand.remove(payer))
            .forEach(reply -> booker.accept(reply.found, reply.made));
        hasNews = true;
      }
    }
  }

  /** The replies that wait for these sites' bulk lanes will never be usable. */
  void giveUpOn(int fenced) {
    early.keySet().removeIf(from -> (fenced >> from & 1) != 0);
  }

  // As a member.

  /**
   * A payment of any age is told of, since the heir judges that. {@link Keepers} answer for the
   * payers that the heir misses.
   */
  void onInquiry(int heir, Inquiry inquiry) {
    for (RequestIds.Use copy : ids.copiesOf(inquiry.id(), inquiry.missing())) {
      // The reply's date cannot precede the heir's first moment, as the copy's may.
      if (heir != site.self || copy.made().latestSecond() >= inquiry.lapsedSecond()) {
        reply(heir, inquiry, copy.payer(), copy.units(), site.clocks.ageOf(copy), 0);
      }
    }
    List<RequestIds.Use> uses = heir == site.self ? List.of() : ids.paidHere(inquiry.id());
    for (RequestIds.Use ours : uses) {
      site.heirsTold |= 1 << heir;
      Age age = site.clocks.ageOf(ours);
      reply(heir, inquiry, site.self, ours.units(), age, site.streams.bulkEnd(heir));
    }
  }

  void onProbe(int asker, Probe probe) {
    if (ids.paidHere(probe.id()).isEmpty()
        && ids.copiesOf(probe.id(), probe.missing() | site.missingSites()).isEmpty()) {
      int heir = site.topology.stewardOf(probe.account());
      site.send(heir, new Unpaid(probe.id()));
      site.rushIfFar(heir, site.topology.helpMillis(asker, heir, site.self));
    }
  }

  private void reply(int heir, Inquiry to, int payer, long units, Age age, long bulkEnd) {
    var found = new Found(to.account(), to.id(), payer, units, age, bulkEnd, to.lapsedSecond());
    site.streams.send(heir, Lane.URGENT, found);
  }

  void save(Encoder out) {
    out.count(round);
    out.all(
        denials.entrySet(),
        e -> e.getKey().encode(out.count(e.getValue().sites).count(e.getValue().millis)));
    for (int member = 0; member < site.topology.size(); member++) {
      out.count(asked[member]).count(answered[member]);
      out.all(early.getOrDefault(member, new ArrayDeque<>()), reply -> reply.encode(out));
      out.all(secondHand.getOrDefault(member, new ArrayDeque<>()), reply -> reply.encode(out));
    }
  }

  void load(Decoder in) {
    round = in.count();
    in.repeat(
        () -> {
          var denial = new Denial((int) in.count(), in.count());
          denials.put(Key.decode(in), denial);
        });
    for (int member = 0; member < site.topology.size(); member++) {
      asked[member] = in.count();
      answered[member] = in.count();
      for (var replies : List.of(early, secondHand)) {
        List<Early> waiting = in.all(() -> Early.decode(in));
        if (!waiting.isEmpty()) {
          replies.put(member, new ArrayDeque<>(waiting));
        }
      }
    }
  }
}
