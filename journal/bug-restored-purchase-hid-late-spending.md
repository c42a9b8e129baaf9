# A restored purchase hid the spending of expired units

**Who found it.** [The oracle](an-oracle-for-expiry.md), in 1 of 10,000 fresh stories (seed 1082).

**How it showed.** After a gap, an account ended 3 lasting units short.

**Cause.** A purchase whose event is lost is restored from its witness, and dated as early as it can have been made. That was thought to favour the customer, since it then pays for every debit that it may have paid for. But a job that had really spent expired units was booked on it. So those stayed due, and a later job, which the purchase had really paid for, was booked on lasting units.

**Fix.** When the replay asks whether a debit must have had expired units, a restored purchase counts as later than any debit. A lot that wrong clocks backdate was already treated so.

**Cost.** Until that account's next expiry, up to the purchase's size of later spending may be booked on expired units, which then last.

**Test.** `ExpiryAndAlertsTest.itHidesNoEarlierSpendingOfExpiredUnits`.
