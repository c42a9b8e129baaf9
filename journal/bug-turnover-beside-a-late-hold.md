# Turnover makes a late capture use expired units

**Who found it.** A tester, on real processes.

**How it showed.** An account had 1,000 lasting units, and 100 expired ones that were not yet withdrawn. It held 100, bought and redeemed 2,000, and captured. The 100 never expired.

**Cause.** To find what a hold can have reserved, the replay took every inflow since the hold off the balance, even those that had been spent.

**Fix.** It takes off only what is left of them, where each debit takes the newest units that it can have had (`Inflows`).
The lowest balance since the hold was the first guess, and would take top-ups. It includes what other open holds have reserved, and what an expiry has withdrawn since.

**Cost.** A replay is repeated if it meets a late hold from before its start.

**Test.** `ExpiryAndAlertsTest.turnoverBesideALateHoldLeavesTheExpiredUnitsDue` failed before, and the test after it has the case against the first guess. On real processes the account now ends with 900.
