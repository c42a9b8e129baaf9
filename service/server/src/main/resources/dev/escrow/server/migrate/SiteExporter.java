package dev.escrow.core;

import dev.escrow.exporter.Fields;
import dev.escrow.ledger.proto.IntervalProto;
import dev.escrow.ledger.proto.SiteExport;
import dev.escrow.ledger.proto.TimedIdsState;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Set;

/** Exports a ledger's small parts, and what shows whether it was at rest. */
public final class SiteExporter {
  /**
   * These move no rights and decide no request. Each is about clocks or lanes, or copies what its
   * sender exports anyway. Every other message must have arrived.
   */
  private static final Set<Class<?>> DISPENSABLE =
      Set.of(
          Message.Absent.class,
          Message.Bequest.class,
          Message.Clock.class,
          Message.Dated.class,
          Message.IdCopy.class,
          Message.Paid.class,
          Message.Ping.class,
          Message.Pong.class,
          Message.Read.class,
          Message.Settled.class,
          Message.Subscribe.class,
          Message.Subscribed.class,
          Message.Tally.class,
          Message.ToppedUp.class,
          Message.ToppedUpEarlier.class,
          Message.Trace.class,
          Message.Undated.class,
          Message.Unsubscribe.class,
          Message.Voided.class);

  private final Ledger ledger;
  private final Site site;
  private final SiteExport.Builder out = SiteExport.newBuilder();

  public SiteExporter(Ledger ledger) {
    this.ledger = ledger;
    site = Fields.get(ledger, "site");
  }

  public SiteExport export() {
    exportTopology();
    exportFences();
    out.setNowMillis(Math.max(site.nowMillis, 1000 * site.nowSecond()))
        .setWallMillis(site.clocks.wallMillis())
        .setMintedIds(expiryOf(Fields.get(ledger, "redemptionIds")))
        .setPurchaseIds(expiryOf(Fields.get(ledger, "purchaseIds")));
    for (int other = 0; other < Topology.MAX_SITES; other++) {
      out.addDepartedNodes(ledger.departedFrom(other));
      if (other != site.self && site.topology.roster().has(other)) {
        for (Lane lane : Lane.ALL) {
          exportLane(other, lane);
        }
      }
    }
    listObstacles();
    return out.build();
  }

  private void exportTopology() {
    Topology topology = site.topology;
    out.setSelf(site.self)
        .addAllSites(topology.sites())
        .setFounders(topology.founders())
        .addAllStewards(topology.stewards())
        .setRetentionSeconds(topology.retentionSeconds());
    for (int[] row : topology.rttMillis()) {
      out.addRoundTripsBuilder().addAllMillis(Arrays.stream(row).boxed().toList());
    }
    out.getRosterBuilder().setSize(topology.size()).setFenced(topology.roster().fenced());
  }

  private void exportFences() {
    Consent consent = Fields.<Census>get(ledger, "census").consent();
    out.getConsentBuilder()
        .setAgreed(ledger.fencesAreKnown() ? site.topology.roster().fenced() : consent.agreed())
        .setWaived(consent.waived());
    out.setLostBooks(ledger.lostBooks());
    Map<Integer, Long> sinceMillis = Fields.get(ledger, "suspensions", "sinceMillis");
    for (int firstSteward : ledger.suspended()) {
      out.addSuspensionsBuilder()
          .setSlot(site.topology.stewards().indexOf(firstSteward))
          .setSinceMillis(sinceMillis.get(firstSteward));
    }
    if (site.hasFencedLately()) {
      out.setLostIdsEndMillis(site.fencedMillis + 1000 * (site.clocks.retentionSeconds() + 1));
    }
  }

  private static TimedIdsState expiryOf(RequestIds ids) {
    var state =
        TimedIdsState.newBuilder()
            .setOpenMark(
                markOf(Fields.get(ids, "openMark")).setEarly(Fields.get(ids, "markIsEarly")))
            .setMarkedWallMillis(Fields.get(ids, "markedWallMillis"))
            .setEndedSecond(Fields.get(ids, "endedSecond"));
    Fields.<Collection<?>>get(ids, "marks").forEach(mark -> state.addMarks(markOf(mark)));
    Fields.<Map<Long, Long>>get(ids, "forgottenMintedMillis", "lastByFirst")
        .forEach((first, last) -> state.addForgottenMintedMillis(interval(first, last)));
    for (Object batch : Fields.<Collection<?>>get(ids, "early", "batches")) {
      Shelf.Seconds charged = Fields.get(batch, "charged");
      state
          .getEarlyBuilder()
          .addBatchesBuilder()
          .setChargedSeconds(interval(charged.first(), charged.last()))
          .setMintedMillis(
              interval(Fields.get(batch, "oldestMillis"), Fields.get(batch, "newestMillis")));
    }
    return state.build();
  }

  private static TimedIdsState.Mark.Builder markOf(Object mark) {
    return TimedIdsState.Mark.newBuilder()
        .setEndSecond(Fields.get(mark, "endSecond"))
        .setOldestMillis(Fields.get(mark, "oldestMillis"))
        .setNewestMillis(Fields.get(mark, "newestMillis"))
        .setEarly(Fields.get(mark, "early"));
  }

  private static IntervalProto interval(long first, long last) {
    return IntervalProto.newBuilder().setFirst(first).setLast(last).build();
  }

  private void exportLane(int peer, Lane lane) {
    Outbox outbox = site.streams.outbox(peer, lane);
    SiteExport.LanePair.Builder pair =
        out.addLanesBuilder()
            .setPeer(peer)
            .setLane(lane.ordinal())
            .setConfirmed(outbox.start())
            .setSent(outbox.end())
            .setSentChecksum(outbox.checksum())
            .setReceived(site.streams.cursor(peer, lane))
            .setReceivedChecksum(site.streams.checksum(peer, lane));
    for (long number = outbox.start(); number < outbox.end(); number++) {
      long end = number + 1;
      MessageCodec.skim(
          outbox.frame(number, 0).records().getFirst(),
          message -> {
            if (!DISPENSABLE.contains(message.getClass())) {
              pair.setNeeded(end).setLastNeededKind(message.getClass().getSimpleName());
            }
          });
    }
  }

  private void listObstacles() {
    note(ledger.stopped(), "has stopped at another site's word");
    note(site.counting, "is still settling a fence or a join");
    note(hasAny("redemptions", "parked"), "has undecided redemptions");
    note(
        hasAny("purchases", "unheard") || hasAny("headroom", "waiting"), "has undecided purchases");
    note(hasAny("claims", "byAsker"), "has open claims");
    note(hasAny("holdings", "pledges"), "has open pledges");
    note(
        site.postponedPayers != 0
            || hasAny("inquiries", "early")
            || hasAny("inquiries", "secondHand"),
        "has charges that it has not compared");
    note(
        !Fields.<Deferrals>get(ledger, "deferrals").isEmpty(),
        "holds news back for a cut-off site");
  }

  private boolean hasAny(String part, String map) {
    return !Fields.<Map<?, ?>>get(ledger, part, map).isEmpty();
  }

  private void note(boolean applies, String obstacle) {
    if (applies) {
      out.addObstacles(obstacle);
    }
  }
}
