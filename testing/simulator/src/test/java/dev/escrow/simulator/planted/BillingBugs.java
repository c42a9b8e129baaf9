package dev.escrow.simulator.planted;

import java.util.List;

/** Mistakes in cancels, refunds, withdrawals and freezes. */
final class BillingBugs {
  private static final TestClass BILLING_ORACLE = new TestClass("ledger/BillingOracleTest");
  private static final TestClass CANCEL_ORACLE = new TestClass("ledger/CancelOracleTest");
  private static final TestClass REFUNDS = new TestClass("ledger/billing/RefundsTest");
  private static final TestClass FREEZES = new TestClass("ledger/billing/FreezesTest");

  static final List<Bug> ALL =
      List.of(
          new Bug(
              "cancel-ignores-parked",
              "A cancel does not wait for an ask on which a refusal may rest",
              "ledger/holder/Redemptions",
              "parked.hasId(id.key())",
              "false",
              CANCEL_ORACLE),
          new Bug(
              "cancel-without-tombstone",
              "A cancel ends only the attempts that have arrived",
              "ledger/holder/Redemptions",
              "ids.cancel(request);",
              "",
              CANCEL_ORACLE),
          new Bug(
              "capture-ignores-cancel",
              "A capture charges an ID that was cancelled",
              "ledger/hold/Holds",
              "earlier instanceof No",
              "earlier instanceof No && earlier != No.CANCELLED",
              CANCEL_ORACLE),
          new Bug(
              "refund-adds",
              "A repeated refund is added to the last",
              "ledger/ids/ChargeNote",
              "Math.max(refunded, units)",
              "refunded + units",
              BILLING_ORACLE),
          new Bug(
              "void-ignores-refund",
              "A void gives back units that a refund has given back already",
              "ledger/ids/ChargeNote",
              "Math.max(0, refunded - voided)",
              "refunded",
              BILLING_ORACLE),
          new Bug(
              "refund-above-duplicate",
              "A smaller duplicate is refunded by the whole total",
              "ledger/ids/OwnIds",
              "Math.min(order.totalUnits(), charge.units())",
              "order.totalUnits()",
              BILLING_ORACLE),
          new Bug(
              "minted-refund-forgotten",
              "A minted ID is refunded again by each retry",
              "ledger/ids/MintedRefunds",
              "stored == null ? 0 : stored.units()",
              "0",
              BILLING_ORACLE),
          new Bug(
              "refund-exceeds",
              "A refund may be for more than was charged",
              "ledger/billing/Refunds",
              "request.totalUnits() > chargedUnits",
              "false",
              BILLING_ORACLE),
          new Bug(
              "one-witness-is-enough",
              "A purchase or a refund has its yes with one witness in a large cluster",
              "ledger/model/Roster",
              "Math.min(2, Integer.bitCount(members()) / 2)",
              "Math.min(1, Integer.bitCount(members()) / 2)",
              BILLING_ORACLE),
          new Bug(
              "refund-skips-cut-sites",
              "A payer that is cut off never hears of a refund",
              "ledger/billing/Refunds",
              "members & ~site.uncutSites()",
              "0",
              REFUNDS),
          new Bug(
              "refund-of-any-use",
              "A refund also gives back an earlier use of its ID",
              "ledger/ids/OwnIds",
              "foundGeneration - ChargeRecord.WINDOW",
              "0",
              REFUNDS),
          new Bug(
              "refund-unheard",
              "A refund is acknowledged before the steward has heard of it",
              "ledger/billing/RefundPayer",
              "waiting == null",
              "true",
              BILLING_ORACLE),
          new Bug(
              "imported-charge-refundable",
              "A refund of a migrated charge is acknowledged and paid",
              "ledger/context/Generations",
              "firstIsImported && generation == 0",
              "false",
              new TestClass("ledger/LedgerImportTest")),
          new Bug(
              "refund-counted-at-both",
              "A balance counts the refund of a duplicate twice",
              "ledger/read/Reads",
              "unsettled + tally.due() == 0 && tally.reclassifies()",
              "false",
              REFUNDS),
          new Bug(
              "lost-refunds-from-totals",
              "A write-off has only the refunds that the lost site had reported",
              "ledger/steward/Book",
              "owed.get(OWED_UNITS) - paid",
              "0 * paid",
              BILLING_ORACLE),
          new Bug(
              "shared-refund-written-off",
              "A refund is written off although a member has paid it too",
              "ledger/billing/RefundDebts",
              "(payers & ~fenced()) == 0",
              "(payers & fenced()) != 0",
              BILLING_ORACLE),
          new Bug(
              "payer-keeps-its-part",
              "A payer that an order does not name tells nobody what it owes",
              "ledger/billing/RefundPayer",
              "order.owed().parts().includes(own)",
              "true",
              BILLING_ORACLE),
          new Bug(
              "void-keeps-its-part",
              "A refund that a void takes back is not recorded at the earlier payer",
              "ledger/ids/OwnIds",
              "note.refunded() == 0",
              "true",
              REFUNDS),
          new Bug(
              "refunds-not-passed-on",
              "A lost site's order stays with the members that happened to get it",
              "ledger/billing/RefundDebts",
              "owed.origin() != site.self",
              "false",
              REFUNDS),
          new Bug(
              "refund-uncopied",
              "A refund is acknowledged while only its own site has recorded it",
              "ledger/billing/RefundCall",
              "isWitnessed && Integer.bitCount(repliedSites) > 1",
              "true",
              REFUNDS),
          new Bug(
              "ceiling-omits-promises",
              "A refusal overtakes a refund that was acknowledged in a cut",
              "ledger/steward/Book",
              "unchecked(members()) + promised()",
              "unchecked(members())",
              REFUNDS),
          new Bug(
              "balance-omits-promises",
              "A complete balance overtakes a refund that was acknowledged in a cut",
              "ledger/read/Reads",
              " + book.promised()",
              "",
              REFUNDS),
          new Bug(
              "lost-origin-trims",
              "A passed-on message trims its lost origin's spool backwards",
              "ledger/context/LazyBroadcast",
              " && site.topology.roster().has(origin)",
              "",
              REFUNDS),
          new Bug(
              "duplicate-stays-withdrawn",
              "A voided withdrawal still counts as withdrawn",
              "ledger/holder/Holdings",
              "row.add(WITHDRAWN, -effect.withdrawn());",
              "",
              BILLING_ORACLE),
          new Bug(
              "freeze-stops-withdrawals",
              "A frozen account cannot be withdrawn from",
              "ledger/RequestRouter",
              "&& !redeem.withdrawal()",
              "",
              BILLING_ORACLE),
          new Bug(
              "freeze-spares-holds",
              "A frozen account makes new holds",
              "ledger/hold/Holds",
              "objection != null ? objection : shortage",
              "shortage",
              BILLING_ORACLE),
          new Bug(
              "stale-freeze-applies",
              "An order that a cut has held up undoes a later one",
              "ledger/billing/Freezes",
              "order.version() == version",
              "order.version() >= 0",
              FREEZES),
          new Bug(
              "freeze-ignores-its-age",
              "A call that has waited at a paused node undoes a later one",
              "ledger/billing/Freezes",
              "if (mayUndoALaterCall(request))",
              "if (false)",
              FREEZES),
          new Bug(
              "open-freeze-outlives-rival",
              "A call that is still open undoes a later one that was complete",
              "ledger/billing/Freezes",
              "ticketsByRequest.getOrDefault(opposite, Set.of())",
              "Set.<Long>of()",
              FREEZES));

  private BillingBugs() {}
}
