package dev.escrow.simulator.planted;

import java.util.List;

/** Mistakes in moving slots and retiring sites. */
final class MoveBugs {
  private static final TestClass MOVE_ORACLE = new TestClass("ledger/MoveOracleTest");

  static final List<Bug> ALL =
      List.of(
          new Bug(
              "former-pool-stays",
              "A former steward keeps its pool out of reach",
              "ledger/holder/Holdings",
              "books.read(account).emptyPool()",
              "0",
              MOVE_ORACLE),
          new Bug(
              "former-pool-unreported",
              "A former steward leaves out its pool's transfers with fenced sites",
              "ledger/holder/Holdings",
              "net + books.read(account).poolsNetFrom(sites)",
              "net",
              MOVE_ORACLE),
          new Bug(
              "earlier-loans-forgotten",
              "A steward that gets a slot back counts its earlier loans again",
              "ledger/holder/Holdings",
              "fromStewards.takeLoans(account, steward)",
              "0",
              MOVE_ORACLE),
          new Bug(
              "retired-with-holds",
              "A site leaves while it has open holds",
              "ledger/LedgerParts",
              "holdStore.openHolds() > 0 || ",
              "",
              MOVE_ORACLE));

  private MoveBugs() {}
}
