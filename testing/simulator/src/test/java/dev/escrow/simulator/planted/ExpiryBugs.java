package dev.escrow.simulator.planted;

import static dev.escrow.simulator.planted.TestClass.ORACLE;

import java.util.List;

/** Mistakes in the generations by which callers' own IDs expire. */
final class ExpiryBugs {
  static final List<Bug> ALL =
      List.of(
          new Bug(
              "evict-without-reading-on",
              "A full index evicts records that it has not compared with the backlog",
              "ledger/dedup/Overflow",
              "matcher.compareWithStored(batch.recordsAfter(cursor.position()));",
              "",
              TestClass.INDEX_GAME),
          new Bug(
              "evict-one-early",
              "A full index evicts a generation that the next batch could still match",
              "ledger/dedup/Overflow",
              "- 1 - ChargeRecord.WINDOW",
              "- ChargeRecord.WINDOW",
              TestClass.INDEX_GAME),
          new Bug(
              "evict-before-matches-are-logged",
              "A full index evicts a record whose match is only in its memory",
              "ledger/dedup/Overflow",
              "matcher.earliestUnloggedGeneration() - 1",
              "Long.MAX_VALUE",
              TestClass.EVICTION),
          new Bug(
              "evict-before-lookups-finish",
              "A full index evicts a record while a lookup of it is under way",
              "ledger/dedup/Overflow",
              "&& matcher.hasFinished(goal.lookups)",
              "",
              TestClass.INDEX_GAME),
          new Bug(
              "eviction-outlives-configuration",
              "An index does not fetch its evicted records again after a fence",
              "ledger/dedup/DuplicateIndex",
              "!missing.configuration().equals(configuration)",
              "false",
              new TestClass("ledger/dedup/EvictionTest")),
          new Bug(
              "window-too-short",
              "The window has no generation to spare for a site that is one ahead",
              "ledger/context/Generations",
              "ChargeRecord.WINDOW - 1;",
              "ChargeRecord.WINDOW;",
              new TestClass("ledger/context/GenerationsTest")),
          new Bug(
              "majority-advances",
              "A generation ends once a majority is ready",
              List.of(
                  new Bug.Edit(
                      "ledger/context/Generations",
                      "private void leaveIfAllAreReady() {",
                      "private void leaveIfAllAreReady() { int missing = 0;"),
                  new Bug.Edit(
                      "ledger/context/Generations",
                      "readyBySite[Integer.numberOfTrailingZeros(rest)] < current",
                      "readyBySite[site.self] < current ||"
                          + " (readyBySite[Integer.numberOfTrailingZeros(rest)] < current && 2 *"
                          + " ++missing > Integer.bitCount(site.others()))")),
              new TestClass("ledger/context/GenerationsTest")),
          new Bug(
              "settle-with-open-voids",
              "A generation is settled while one of its voids is unanswered",
              "ledger/membership/Settlement",
              "voids.earliestOpenGeneration(slot)",
              "Long.MAX_VALUE",
              ORACLE),
          new Bug(
              "settle-before-recovered",
              "A generation is settled before a fenced payer's charges are compared",
              "ledger/membership/Settlement",
              "&& site.comparisons.isRecovered(slot) && recount.isFinished(slot)",
              "",
              new TestClass("ledger/context/ComparisonsTest")),
          new Bug(
              "settled-ahead-of-sweep",
              "Members hear that a generation is settled before they have its totals",
              "ledger/membership/TotalsSweep",
              "waiting.put(slot, generation);",
              "site.sendInBulk(site.others(), new Settled(slot, generation));",
              new TestClass("ledger/WriteOffsTest")),
          new Bug(
              "forget-one-early",
              "Payers and indexes forget charges one generation too soon",
              List.of(
                  new Bug.Edit(
                      "ledger/context/Generations",
                      "settledBySlot[slot] - ChargeRecord.WINDOW",
                      "settledBySlot[slot] + 1 - ChargeRecord.WINDOW"),
                  new Bug.Edit(
                      "ledger/dedup/DuplicateIndex",
                      "input.settled(slot) - ChargeRecord.WINDOW",
                      "input.settled(slot) + 1 - ChargeRecord.WINDOW")),
              ORACLE),
          new Bug(
              "forget-by-generation",
              "A payer forgets old charges, whether or not they are settled",
              "ledger/context/Generations",
              "settledBySlot[slot] - ChargeRecord.WINDOW",
              "Math.max(settledBySlot[slot], current - 3) - ChargeRecord.WINDOW",
              ORACLE));

  private ExpiryBugs() {}
}
