package dev.escrow.simulator.planted;

import java.util.List;

/** Mistakes in reserving rights, and in freeing them again. */
final class HoldBugs {
  private static final TestClass HOLD_ORACLE = new TestClass("ledger/HoldOracleTest");
  private static final TestClass HOLDS = new TestClass("ledger/hold/HoldsTest");

  static final List<Bug> ALL =
      List.of(
          new Bug(
              "close-unheard",
              "A caller is told of a close while the steward still counts the hold",
              "ledger/hold/Holds",
              "unheard.add(account, hold);",
              "",
              HOLD_ORACLE),
          new Bug(
              "undeclared-holds-count",
              "A refusal counts holds whose closes will not wait for the steward",
              "ledger/holder/Holdings",
              "row.get(DECLARED), closedHold",
              "row.get(RESERVED), closedHold",
              HOLD_ORACLE),
          new Bug(
              "freed-rights-stay",
              "A site spends what a close has freed before the steward has heard of it",
              "ledger/holder/Holdings",
              "isElsewhere && freed > 0",
              "false",
              HOLDS),
          new Bug(
              "ceiling-omits-holds",
              "Rights in holds count as available, so nothing is refused for want of them",
              "ledger/steward/Book",
              "remainder() - sum(members(), this::declared)",
              "remainder()",
              HOLD_ORACLE),
          new Bug(
              "fenced-holds-count",
              "A fenced site's holds come off the ceiling as well as the remainder",
              "ledger/steward/Book",
              "sum(members(), this::declared)",
              "sum(members() | site.topology.roster().fenced(), this::declared)",
              HOLD_ORACLE),
          new Bug(
              "hold-compared",
              "A hold's grant waits for the index to find a charge that is never made",
              "ledger/model/Request",
              "id.minted() || isHold()",
              "id.minted()",
              HOLD_ORACLE),
          new Bug(
              "hold-key-shared",
              "A hold and a redemption of one ID are taken for each other's retries",
              "ledger/model/RequestId",
              "key.low() ^ 1",
              "key.low()",
              HOLD_ORACLE),
          new Bug(
              "capture-beside-ask",
              "A capture charges an ID whose redemption waits for a grant",
              "ledger/hold/Holds",
              "redemptions.isBeingDecided(call.redemption().key())",
              "false",
              HOLDS),
          new Bug(
              "capture-charges-again",
              "A capture charges an ID that its site has redeemed",
              "ledger/hold/Holds",
              "isPaid ? null : charge",
              "charge",
              HOLDS),
          new Bug(
              "capture-exceeds",
              "A capture may take more than was held",
              "ledger/hold/Holds",
              "call.amount() > hold.units()",
              "false",
              HOLD_ORACLE),
          new Bug(
              "timer-outlives-hold",
              "A hold that was closed times out too",
              "ledger/hold/Holds",
              "store.cancelTimer(hold); return close",
              "return close",
              HOLD_ORACLE),
          new Bug(
              "timeout-rounded-down",
              "A hold times out up to a second early",
              "ledger/hold/HoldStore",
              "Math.ceilDiv(site.nowMillis, 1000)",
              "site.nowSecond()",
              HOLD_ORACLE),
          new Bug(
              "extension-shortens",
              "An extension can shorten a hold",
              "ledger/hold/Holds",
              "deadline > hold.deadlineSecond()",
              "true",
              HOLD_ORACLE),
          new Bug(
              "open-hold-forgotten",
              "An open hold's record expires like a closed one's",
              "ledger/hold/HoldStore",
              "Math.min(site.nowSecond() - keptSeconds, least(TimerQueue::oldestSecond))",
              "site.nowSecond() - keptSeconds",
              HOLDS),
          new Bug(
              "cut-off-outlives-hold",
              "A kept cut_off is repeated after a site in reach has released enough",
              "ledger/holder/Holdings",
              "raise(row, COUNTED_WITH_HOLDS);",
              "",
              HOLDS));

  private HoldBugs() {}
}
