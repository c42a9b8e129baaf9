package dev.escrow.workload.check;

/** Counts the moments when the units of distinct yes IDs exceed the purchases sent so far. */
final class Overspent {
  private final Books books;
  private final Verdicts verdicts;

  Overspent(Books books, Verdicts verdicts) {
    this.books = books;
    this.verdicts = verdicts;
  }

  /** Only a new charge can make such a moment. */
  void charged(Attempt attempt) {
    long redeemed = books.redeemed(attempt.request.account);
    long offered = books.offered(attempt.request.account);
    if (redeemed > offered) {
      verdicts.violation(
          Check.OVERSPENT, attempt, redeemed + " redeemed of " + offered + " bought");
    }
  }
}
