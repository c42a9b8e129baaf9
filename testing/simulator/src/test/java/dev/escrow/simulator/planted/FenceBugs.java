package dev.escrow.simulator.planted;

import static dev.escrow.simulator.planted.TestClass.ORACLE;

import java.util.List;

/** Mistakes in what follows a fence, a join or a change of steward. */
final class FenceBugs {
  static final List<Bug> ALL =
      List.of(
          new Bug(
              "replays-not-recovered",
              "A recovery misses the charges that survivors have only replayed",
              "ledger/ids/ReplayedCharges",
              "found.add(charge);",
              "",
              new TestClass("ledger/SurvivorsKnowledgeTest")),
          new Bug(
              "joiner-serves-at-once",
              "A new site serves before every member knows of it",
              "ledger/context/Reconfiguration",
              "|| heardFromAll;",
              "|| true;",
              ORACLE),
          new Bug(
              "joiner-ignores-ticks",
              "A new site ignores the ticks in the headers that admit it",
              "ledger/membership/Membership",
              "header.tick()",
              "site.reconfiguration.isActive() ? header.tick() : 0",
              new TestClass("ledger/context/GenerationsTest")),
          new Bug(
              "refuse-before-restated",
              "A steward says insufficient before every member has restated",
              List.of(
                  new Bug.Edit(
                      "ledger/steward/InsufficiencyProof",
                      "&& site.reconfiguration.isComplete(site.topology.slotOf(batch.account))",
                      ""),
                  new Bug.Edit(
                      "ledger/membership/Membership", "site.reconfiguration.newlyFenced() |", "")),
              new TestClass("ledger/holder/BarriersTest")),
          new Bug(
              "restate-before-copies",
              "A site restates while the copy of a grant may be on its way to it",
              "ledger/membership/Quorum",
              "awareOfFences() == site.topology.roster().members()",
              "true",
              new TestClass("ledger/RacesTest")),
          new Bug(
              "refuse-before-recovered",
              "A steward says insufficient before a fenced payer's charges are compared",
              List.of(
                  new Bug.Edit(
                      "ledger/steward/InsufficiencyProof",
                      "countsOwnIds && !site.comparisons.isRecovered(slot)",
                      "false"),
                  new Bug.Edit(
                      "ledger/steward/InsufficiencyProof",
                      "&& site.comparisons.isRecovered(slot)",
                      "")),
              ORACLE),
          new Bug(
              "recovered-under-any-config",
              "The recovery after one fence counts for the next",
              "ledger/context/Comparisons",
              "site.topology.configuration().equals(least[slot].recoveredUnder())",
              "least[slot].recoveredUnder() != null",
              new TestClass("ledger/context/ComparisonsTest")),
          new Bug(
              "recover-from-one-node",
              "An index asks only one node of each site for a fenced payer's charges",
              "ledger/dedup/SourceReads",
              "finishedByMember[member] |= 1L << node;",
              "finishedByMember[member] = ~0L;",
              ORACLE),
          new Bug(
              "recover-before-fence-is-known",
              "An index serves a recovery before it has heard of the fence",
              "ledger/dedup/DuplicateIndex",
              "!request.configuration().equals(recovery.configuration())",
              "false",
              ORACLE),
          new Bug(
              "only-steward-recovers",
              "A fenced payer's charges are copied again only to the steward",
              "ledger/dedup/DuplicateIndex",
              "reads(Integer.numberOfTrailingZeros(roster().fenced()))",
              "input.topology().stewardOfSlot(slot) == input.self()",
              ORACLE),
          new Bug(
              "no-suspension",
              "An heir credits an own ID that the lost steward may have credited",
              "ledger/purchase/Suspensions",
              "if (isOpen(slot)) {",
              "if (slot >= 0) {",
              ORACLE),
          new Bug(
              "token-ahead-of-ids",
              "A slot's token overtakes the IDs of its purchases",
              List.of(
                  new Bug.Edit("ledger/purchase/Suspensions", "Lane.BULK", "Lane.URGENT"),
                  new Bug.Edit(
                      "ledger/purchase/Suspensions",
                      "holdsToken(slot) && !awaitsIds(slot)",
                      "holdsToken(slot)")),
              new TestClass("ledger/purchase/SuspensionsTest")),
          new Bug(
              "sale-untold",
              "An heir takes no note of its steward's sale",
              "ledger/purchase/Sales",
              "book.learnSold(sale.seller(), sale.sold());",
              "",
              new TestClass("ledger/BooksInAnyOrderTest")),
          new Bug(
              "write-off-omits-due",
              "A duplicate that a lost payer never took back is left out of the write-off",
              "ledger/membership/Recount",
              "units - paidBefore",
              "units",
              ORACLE));

  private FenceBugs() {}
}
