package dev.escrow.ledger.read;

import com.google.protobuf.ByteString;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Message.Polled;
import dev.escrow.ledger.model.Message.Polled.Cost;
import dev.escrow.ledger.model.Message.Polled.Exchange;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.RefundPart;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.model.Totals;
import dev.escrow.ledger.proto.ReadsState;
import dev.escrow.ledger.steward.Book;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * One balance or lookup at its steward, and the figures that follow from the replies to its poll.
 */
final class Read {
  /**
   * @param number its place in the order of polls, replies and {@link RecentVoids}
   */
  record Reply(long number, Polled polled) {}

  /** Identifies the poll. A read that starts again keeps its ticket, and gets a new number. */
  final long number;

  final long ticket;
  final Request request;
  final Map<Integer, Reply> replies = new TreeMap<>();
  int awaitedSites;

  /** Whether every member has replied or is still awaited. */
  boolean reachesAll;

  long lastReplyMillis;

  /** When the request had the age that it states, if it states one. */
  long agedMillis;

  /** The position of the ask by which a lookup searches the duplicate index, if it does. */
  long ask = Position.START;

  /** The largest charge that this search has found. It never says whether that was voided. */
  private Cost indexed = Cost.NONE;

  /** The largest charge that no longer replays, but that smaller ones have kept remembered. */
  private Cost linked = Cost.NONE;

  /** Whether the search for fenced sites' charges has ended. */
  boolean hasSearched;

  /** The units of the largest charge that a site other than its payer has kept for this lookup. */
  long keptUnits;

  Read(long number, long ticket, Request request, int awaitedSites, boolean reachesAll) {
    this.number = number;
    this.ticket = ticket;
    this.request = request;
    this.awaitedSites = awaitedSites;
    this.reachesAll = reachesAll;
  }

  /** The request, with the age that it has by then. */
  Request requestAt(long nowMillis) {
    long ageMillis = request.ageMillis();
    return ageMillis == 0 ? request : request.withAge(ageMillis + nowMillis - agedMillis, 0);
  }

  /** Whether the charge came before its site's poll. An imported one or a fenced site's did. */
  boolean counts(ChargeRecord charge) {
    Reply reply = replies.get(charge.payer());
    return reply == null
        || charge.kind() == ChargeRecord.Kind.IMPORTED
        || charge.position() <= reply.polled.totals().position();
  }

  void onIndexed(ChargeRecord charge, Roster roster) {
    onFound(
        new Cost(charge.units(), charge.payer(), charge.generation(), /* voided= */ false), roster);
  }

  /** A refund's record shows that its payer had charged at least so many units. */
  void onRecorded(RefundPart part, Roster roster) {
    onFound(new Cost(part.upTo(), part.payer(), part.generation(), /* voided= */ false), roster);
  }

  void onLinked(RefundPart part) {
    linked = new Cost(part.covered(), part.payer(), part.generation(), /* voided= */ false);
  }

  private void onFound(Cost found, Roster roster) {
    if (indexed(roster).orLarger(found).equals(found)) {
      indexed = found;
    }
  }

  /**
   * A member's charge may have followed its poll. If not, its reply knows whether it has stood. The
   * roster cannot have changed since the match, because every read then starts again.
   */
  private Cost indexed(Roster roster) {
    boolean mayBeVoided = indexed.units() > 0 && roster.has(indexed.site());
    return new Cost(indexed.units(), indexed.site(), indexed.generation(), mayBeVoided);
  }

  List<Cost> charges(Roster roster) {
    List<Cost> found =
        Stream.concat(
                Stream.of(indexed(roster)),
                replies.values().stream().map(each -> each.polled.charged()))
            .filter(charge -> charge.units() > 0)
            .toList();
    return linked.units() > found.stream().mapToLong(Cost::units).max().orElse(0)
        ? Stream.concat(found.stream(), Stream.of(linked)).toList()
        : found;
  }

  Cost largestCharge(Roster roster) {
    return charges(roster).stream().reduce(Cost.NONE, Cost::orLarger);
  }

  long indexedUnits() {
    return indexed.units();
  }

  /** Whether a log other than its payer's has this charge, or one as large. */
  boolean isKeptElsewhere(Cost charge) {
    return keptUnits >= charge.units()
        || replies.entrySet().stream()
            .filter(reply -> reply.getKey() != charge.site())
            .anyMatch(reply -> reply.getValue().polled.charged().units() >= charge.units());
  }

  /**
   * A position that the charge does not exceed. The index may have found one from after the poll.
   */
  long boundOf(Cost charge) {
    Reply reply = replies.get(charge.site());
    long endOfGeneration = Position.of(charge.generation() + 1, 0);
    return reply == null || reply.polled.charged().units() < charge.units()
        ? endOfGeneration
        : Math.min(endOfGeneration, reply.polled.totals().position());
  }

  /** What was in holds as each site was polled. */
  long reserved() {
    return replies.values().stream().mapToLong(each -> each.polled.reserved()).sum();
  }

  boolean mayYetBeCharged() {
    return replies.values().stream().anyMatch(each -> each.polled.undecided());
  }

  /** The book's remainder, without what each site has spent or taken back since its poll. */
  long remainder(Book book) {
    return book.remainder() - riseSincePoll(book, totals -> totals.unspent() - totals.sold());
  }

  /** How far a figure of the sites' totals has risen in the book since they replied. */
  long riseSincePoll(Book book, ToLongFunction<Totals> figure) {
    long rise = 0;
    for (var reply : replies.entrySet()) {
      rise +=
          figure.applyAsLong(book.totals(reply.getKey()))
              - figure.applyAsLong(reply.getValue().polled.totals());
    }
    return rise;
  }

  /**
   * Says where these units are. A gift on its way is listed under its giver, and whatever else no
   * site had at its poll is listed under the steward.
   */
  List<Long> allot(Book book, long units) {
    long left = Math.max(0, units);
    List<Long> held = new ArrayList<>(Collections.nCopies(book.sites(), 0L));
    for (var reply : replies.entrySet()) {
      int holder = reply.getKey();
      held.set(holder, Math.min(left, heldAt(holder, reply.getValue().polled, book)));
      left -= held.get(holder);
    }
    for (var reply : replies.entrySet()) {
      int giver = reply.getKey();
      long given =
          Math.clamp(left - book.pool(), 0, onItsWay(giver, reply.getValue().polled, book));
      held.set(giver, held.get(giver) + given);
      left -= given;
    }
    held.set(book.steward(), held.get(book.steward()) + left);
    return held;
  }

  /**
   * The rights of the sites that have replied, for a balance that lacks the others.
   *
   * @param heldAtSteward as of now, since its pool may have lent to its own holding since the poll
   */
  List<Long> heldAsReported(Book book, long heldAtSteward) {
    List<Long> held = new ArrayList<>(Collections.nCopies(book.sites(), Answer.Balance.UNKNOWN));
    replies.forEach((holder, reply) -> held.set(holder, heldAt(holder, reply.polled, book)));
    held.set(book.steward(), heldAtSteward);
    return held;
  }

  /** A loan that was sent after the poll may still be on its way, so it is not the holder's yet. */
  private static long heldAt(int holder, Polled polled, Book book) {
    Totals then = polled.totals();
    Totals now = book.totals(holder);
    return Math.min(
        book.out(holder) + book.inHolds(holder) + now.spent() - then.spent(),
        polled.held() + now.sold() - then.sold());
  }

  /**
   * What the site had given by its poll and its receivers had not got by theirs, with the
   * duplicates that it has taken back since.
   */
  private long onItsWay(int giver, Polled polled, Book book) {
    long units = book.totals(giver).returned() - polled.totals().returned();
    for (Exchange given : polled.gifts()) {
      Reply receiver = replies.get(given.site());
      if (receiver != null) {
        long got =
            receiver.polled.gifts().stream()
                .filter(e -> e.site() == giver)
                .mapToLong(Exchange::got)
                .sum();
        units += Math.max(0, given.gave() - got);
      }
    }
    return units;
  }

  ReadsState.Read save() {
    Encoder out = new Encoder();
    request.encode(out);
    var state =
        ReadsState.Read.newBuilder()
            .setNumber(number)
            .setTicket(ticket)
            .setRequest(ByteString.copyFrom(out.lend()))
            .setAwaitedSites(awaitedSites)
            .setReachesAll(reachesAll)
            .setLastReplyMillis(lastReplyMillis)
            .setAgedMillis(agedMillis)
            .setAsk(ask)
            .setLinkedUnits(linked.units())
            .setLinkedPayer(linked.site())
            .setLinkedGeneration(linked.generation())
            .setHasSearched(hasSearched)
            .setKeptUnits(keptUnits)
            .setIndexedUnits(indexed.units())
            .setIndexedPayer(indexed.site())
            .setIndexedGeneration(indexed.generation());
    replies.forEach(
        (site, reply) -> {
          reply.polled.encode(out);
          state.addReplies(
              ReadsState.Reply.newBuilder()
                  .setSite(site)
                  .setNumber(reply.number)
                  .setPolled(ByteString.copyFrom(out.lend())));
        });
    return state.build();
  }

  static Read load(ReadsState.Read state) {
    Request request = Request.decode(new Decoder(state.getRequest().toByteArray()));
    var read =
        new Read(
            state.getNumber(),
            state.getTicket(),
            request,
            state.getAwaitedSites(),
            state.getReachesAll());
    read.lastReplyMillis = state.getLastReplyMillis();
    read.agedMillis = state.getAgedMillis();
    read.ask = state.getAsk();
    read.linked =
        new Cost(
            state.getLinkedUnits(),
            state.getLinkedPayer(),
            state.getLinkedGeneration(),
            /* voided= */ false);
    read.hasSearched = state.getHasSearched();
    read.keptUnits = state.getKeptUnits();
    read.indexed =
        new Cost(
            state.getIndexedUnits(),
            state.getIndexedPayer(),
            state.getIndexedGeneration(),
            /* voided= */ false);
    for (ReadsState.Reply each : state.getRepliesList()) {
      Polled polled = Polled.decode(new Decoder(each.getPolled().toByteArray()));
      read.replies.put(each.getSite(), new Reply(each.getNumber(), polled));
    }
    return read;
  }
}
