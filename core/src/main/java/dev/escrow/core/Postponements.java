package dev.escrow.core;

import dev.escrow.core.Message.Charged;
import dev.escrow.core.Message.Dated;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;

/**
 * The reports that a steward leaves unbooked until it has heard every member's clock.
 *
 * <p>If a steward and a payer have both lost time, only a third site's clock can show whether two
 * charges of an ID are one use or two. Neither verdict can be taken back. So a report whose verdict
 * such a clock could change is treated as if it were still on its way: nothing returns for it, the
 * ceiling still has its units, and its payer keeps it for a census.
 *
 * <p>A site's payments for an ID are still booked in their order. Later reports wait behind the
 * first. Other news that relies on that order, such as a reply to an inquiry, ends the wait.
 */
final class Postponements {
  /** Every request in an entry waits for so many, whose records have not been read ahead. */
  private static final int PER_ENTRY = 200;

  /**
   * @param date the date before it in its payer's bulk lane
   * @param previous the number of the ID's last postponed report before it, or -1
   */
  private record Report(int payer, Charged charged, Dated date, long previous) {
    byte[] encode() {
      Encoder out = new Encoder().count(payer);
      charged.account().encode(out);
      charged.id().encode(out);
      date.encode(out.count(charged.units()));
      return out.signed(previous).take();
    }

    static Report decode(byte[] record) {
      var in = new Decoder(record);
      return new Report(
          in.below(Topology.MAX_SITES),
          new Charged(Key.decode(in), Key.decode(in), in.count()),
          Dated.decode(in),
          in.signed());
    }
  }

  private final Site site;
  private final RequestIds ids;
  private final Shelf.Spool reports;
  private final CatchUps catchUps;
  private final BiConsumer<Integer, Charged> booking;

  /** When a report was last postponed for its own sake. */
  private long newestMillis;

  Postponements(
      Site site,
      RequestIds ids,
      Shelf.Spool reports,
      CatchUps catchUps,
      BiConsumer<Integer, Charged> booking) {
    this.site = site;
    this.ids = ids;
    this.reports = reports;
    this.catchUps = catchUps;
    this.booking = booking;
  }

  /** Books the report that is being received, or postpones it. */
  void onCharged(int payer, Charged charged) {
    Dated date = site.clocks.bulkDateOfArrival(payer);
    long previous = lastOf(charged.id());
    if (date == null || (previous < 0 && !awaitsAClock(payer, charged, date))) {
      bookEarlierOf(payer, charged.id());
      booking.accept(payer, charged);
      return;
    }
    newestMillis = previous < 0 ? site.nowMillis : newestMillis;
    site.postponedPayers |= 1 << payer;
    ids.setLastPostponed(charged.id(), reports.end());
    reports.append(new Report(payer, charged, date, previous).encode());
  }

  /**
   * Charges that seem over a period apart may be one use, if the payer was out of touch and both
   * sites were suspended. And they pass for one while the outages between them are in doubt.
   */
  private boolean awaitsAClock(int payer, Charged charged, Dated date) {
    if (site.strict || haveAllSpoken()) {
      return false;
    }
    Clocks.Dating dating = site.clocks.arrival(payer);
    Key id = charged.id();
    return ids.seemsApartFromOthersUses(id, payer, charged.units(), dating.made())
        && (site.clocks.isOutOfTouch(date) || ids.anywhere(id, dating.lapsedSecond()) != null);
  }

  /** Each member's answer to a ping lies behind its newest dates. */
  private boolean haveAllSpoken() {
    return catchUps.areCompleteFor(site.topology.roster().members());
  }

  private long lastOf(Key id) {
    return site.postponedPayers == 0 ? -1 : ids.lastPostponed(id);
  }

  boolean holds(Key id) {
    return lastOf(id) >= 0;
  }

  /** Comes before the booking of another of that site's payments for the ID. */
  void bookEarlierOf(int payer, Key id) {
    if ((site.postponedPayers >> payer & 1) != 0) {
      bookAllOf(id);
    }
  }

  void bookAllOf(Key id) {
    if (!holds(id)) {
      return;
    }
    var oldestFirst = new ArrayDeque<Report>();
    for (long number = lastOf(id); number >= 0; number = oldestFirst.getFirst().previous) {
      oldestFirst.addFirst(Report.decode(reports.read(number)));
    }
    ids.setLastPostponed(id, -1);
    for (Report report : oldestFirst) {
      site.clocks.asIfArriving(
          report.payer, report.date, () -> booking.accept(report.payer, report.charged));
    }
  }

  boolean areDue() {
    return site.postponedPayers != 0 && (haveAllSpoken() || catchUps.cover(newestMillis));
  }

  /** Follows an entry's frames. */
  void bookSomeIfDue() {
    if (!areDue()) {
      return;
    }
    long end = Math.min(reports.end(), reports.start() + PER_ENTRY);
    for (long number = reports.start(); number < end; number++) {
      bookAllOf(Report.decode(reports.read(number)).charged.id());
    }
    reports.trim(end);
    if (end == reports.end()) {
      site.postponedPayers = 0;
    }
  }

  void save(Encoder out) {
    out.count(site.postponedPayers).count(newestMillis);
  }

  void load(Decoder in) {
    site.postponedPayers = (int) in.count();
    newestMillis = in.count();
  }
}
