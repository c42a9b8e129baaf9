package dev.escrow.simulator.planted;

import static dev.escrow.simulator.planted.TestClass.ORACLE;

import java.util.List;

/** Mistakes in the proof that a balance is too small. */
final class RefusalBugs {
  static final List<Bug> ALL =
      List.of(
          new Bug(
              "past-ceiling-keeps-a-grant",
              "A past ceiling goes on counting a grant that may never be spent",
              "ledger/steward/Claims",
              "line.pastCeilings.raiseFrom(grant.grantedAt, asker, grant.units);",
              "",
              new TestClass("ledger/TopUpsDuringABarrierTest")),
          new Bug(
              "match-leaves-twins",
              "A match answers only the ask that its replica had seen",
              "ledger/steward/Claims",
              "if (charge.generation() >= Position.generation(claim.position) - ChargeRecord.WINDOW)",
              "if (claim.position == match.ask())",
              new TestClass("ledger/TwinAsksTest")),
          new Bug(
              "count-unchecked-spending",
              "Insufficient counts spending that the index has yet to compare",
              "ledger/steward/Book",
              "get(SPENT, at) - checkedSpent(at)",
              "0",
              ORACLE),
          new Bug(
              "checked-ignores-generations",
              "Spending counts while another site's older generation is unread",
              "ledger/context/Comparisons",
              "Position.generation(position) <= lowestGeneration(slot)",
              "true",
              new TestClass("ledger/context/ComparisonsTest")),
          new Bug(
              "ceiling-omits-due",
              "Insufficient leaves out a duplicate whose void is on its way",
              "ledger/steward/Book",
              "+ books.voids.dueTo(holders & members(), account)",
              "",
              ORACLE),
          new Bug(
              "voided-without-totals",
              "A payer answers a void without reporting what it has taken back",
              "ledger/holder/Holdings",
              "report(charge.account());",
              "",
              ORACLE),
          new Bug(
              "totals-overtake-confirm",
              "A grant counts as a claim and as spent, because its confirmation lags",
              "ledger/holder/Holdings",
              "site.streams.sendTogether(granter, List.of(takeReport(account, row), confirm));",
              "site.send(granter, takeReport(account, row));"
                  + " site.streams.send(granter, dev.escrow.ledger.model.Lane.BULK, confirm);",
              ORACLE),
          new Bug(
              "ceiling-omits-lost-net",
              "Insufficient leaves out the rights that came from fenced sites",
              "ledger/steward/Book",
              "available() + unchecked(members())",
              "available() + unchecked(members()) - netFromFenced()",
              ORACLE),
          new Bug(
              "no-barrier",
              "Insufficient is judged before the other sites' purchases and charges arrive",
              "ledger/steward/AskBatch",
              "(members & ~passed) == 0",
              "true",
              ORACLE),
          new Bug(
              "no-barrier-for-minted-ids",
              "Only the refusal of an own ID waits for its barrier",
              "ledger/steward/AskBatch",
              "(members & ~passed) == 0",
              "own.isEmpty() || (members & ~passed) == 0",
              new TestClass("ledger/holder/BarriersTest")),
          new Bug(
              "old-barrier-counts",
              "A reply to one of the asker's earlier barriers counts for a later one",
              "ledger/holder/Barriers",
              ">= barrier.number()",
              ">= 1",
              new TestClass("ledger/holder/BarriersTest")),
          new Bug(
              "no-wait-for-positions",
              "An ID is refused before the index has the charges from before its barrier",
              "ledger/steward/InsufficiencyProof",
              "batch.position(member) > compared.of(member)",
              "false",
              ORACLE),
          new Bug(
              "no-wait-for-ask-watermark",
              "An ID is refused before the index has looked it up",
              "ledger/steward/InsufficiencyProof",
              "claim.position <= compared.asks()",
              "true",
              ORACLE),
          new Bug(
              "unchecked-claim-counts",
              "A grant counts as spent before the index has looked for its ID",
              "ledger/steward/InsufficiencyProof",
              "&& site.comparisons.isAskChecked(slot, grant.position)",
              "",
              ORACLE),
          new Bug(
              "claim-outlives-match",
              "A grant counts as spent though its ID has another charge",
              "ledger/steward/InsufficiencyProof",
              "!grant.matched &&",
              "",
              new TestClass("ledger/holder/BarriersTest")),
          new Bug(
              "unbound-grant-counts",
              "Another site's grant counts as spent though that site has promised nothing",
              "ledger/steward/InsufficiencyProof",
              "if (grant.bound)",
              "if (true)",
              ORACLE),
          new Bug(
              "hasty-loser",
              "The loser of a race is refused while the winner may still withdraw",
              "ledger/steward/InsufficiencyProof",
              "if (grant.confirmed)",
              "if (true)",
              ORACLE),
          new Bug(
              "own-claim-counts",
              "A retry is refused for want of the units that were granted to its own ID",
              "ledger/steward/InsufficiencyProof",
              "!grants.ofId(claim.id).isEmpty()",
              "false",
              ORACLE),
          new Bug(
              "hasty-purchase",
              "A minted purchase is acknowledged before the steward has heard of it",
              "ledger/purchase/Purchases",
              "hold(waiting, ticket, answer);",
              "site.answer(ticket, answer);",
              ORACLE));

  private RefusalBugs() {}
}
