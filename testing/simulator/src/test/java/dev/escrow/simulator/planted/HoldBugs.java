package dev.escrow.simulator.planted;

import java.util.List;

/** Mistakes in reserving rights, and in freeing them again. */
final class HoldBugs {
  private static final TestClass HOLD_ORACLE = new TestClass("ledger/HoldOracleTest");
  private static final TestClass HOLDS = new TestClass("ledger/hold/HoldsTest");
  private static final TestClass CLOSES = new TestClass("ledger/hold/ClosesAndRefusalsTest");

  static final List<Bug> ALL =
      List.of(
          new Bug(
              "close-unheard",
              "A caller is told of a close while the steward still counts the hold",
              "ledger/hold/Holds",
              "unheard.add(close);",
              "addEvent(close);",
              HOLD_ORACLE),
          new Bug(
              "close-shown-locally",
              "A local balance shows a close of which the steward has not heard",
              "ledger/hold/Holds",
              "return unheard.units(account);",
              "return 0;",
              CLOSES),
          new Bug(
              "capture-shown-early",
              "A lookup or a replay shows a capture of which the steward has not heard",
              "ledger/hold/Holds",
              "close == null || close.charge() == null",
              "true",
              CLOSES),
          new Bug(
              "replay-overtakes-close",
              "A steward replays a capture, and still counts its hold",
              "ledger/steward/Steward",
              "book.noteReplayed(match.charge());",
              "",
              CLOSES),
          new Bug(
              "pass-outlives-silence",
              "A steward refuses by the holds of a site that it no longer hears",
              "ledger/steward/Refusals",
              "site.view.notUp() | catchingUp()",
              "catchingUp()",
              CLOSES),
          new Bug(
              "pass-outlives-heal",
              "After a heal, a steward refuses by holds that closed in the cut",
              "ledger/steward/Refusals",
              "site.view.notUp() | catchingUp()",
              "site.view.notUp()",
              CLOSES),
          new Bug(
              "undeclared-holds-count",
              "A refusal counts holds whose closes will not wait for the steward",
              "ledger/holder/Holdings",
              "row.get(DECLARED), row.get(PROMISED)",
              "row.get(RESERVED), row.get(PROMISED)",
              HOLD_ORACLE),
          new Bug(
              "freed-rights-stay",
              "A site spends what a close has freed before the steward has heard of it",
              "ledger/holder/Holdings",
              "if (freed > 0)",
              "if (false)",
              HOLDS),
          new Bug(
              "ceiling-omits-holds",
              "Rights in holds count as available, so nothing is refused for want of them",
              "ledger/steward/Book",
              "remainder() - declaredAt(~0)",
              "remainder()",
              HOLD_ORACLE),
          new Bug(
              "fenced-holds-count",
              "A fenced site's holds come off the ceiling as well as the remainder",
              "ledger/steward/Book",
              "sum(holders & members(), this::declared)",
              "sum(holders & (members() | site.topology.roster().fenced()), this::declared)",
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
              "earlier == null ? charge : null",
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
              "store.cancelTimer(hold); close(close);",
              "close(close);",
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
              "Math.min(site.nowSecond() - keptSeconds, needed)",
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
