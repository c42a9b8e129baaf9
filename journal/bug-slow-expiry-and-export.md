# A month of history slowed each expiry and export

**Who found it.** A tester, who passed a month on a node's clock.

**How it showed.** One account had an event in every minute. The export of 500 idle accounts with expiring purchases then took 56 s, and their expiry 64 s. In another run, 30,000 purchases with one expiry time took 110 s to expire.

**Cause.** An account's replay visited every minute in which any account had an event, since `minutes` is keyed by the minute first. And the expirer takes 1,000 accounts for each round of catching up.

**Fix.** The table `hours` says in which hours an account has events, so a month takes 720 steps in place of 43,200. A trigger fills it, so it stays right even if release 1.0 writes to the file again.
The same run now expires in 5 s and exports in 4 s. An old archive gets the table at its first start, and an export of one makes a temporary copy.

**What was rejected.** An index by account needs no steps at all. But each account's first event of a minute would be a random write into an index that grows for ever, and an archiver that falls behind loses events.

**Cost.** The first start reads all of `minutes` once. Storing 2 million events of skewed accounts took 5.8 and 6.0 µs each with the table, and 5.9 and 6.0 without, on a busy machine.

**What is left.** Tens of thousands of purchases with one expiry time still expire late. Each takes two global balances, [a hold](bug-expiry-took-a-top-up.md) and a withdrawal, so larger rounds alone would not reach 10 s. With that hold, the last of 30,000 took 140 s, with three nodes and the archiver on three cores of a crowded machine. The month's run took 5.7 s there. With [the new replay](bug-turnover-beside-a-late-hold.md) they took 116 s and 5.3 s.

[Larger steps](archive-rate.md#reading) have since cut 100,000 to 27 s. The test now has that many, since 50,000 might take less than 10 s on an idle machine.
That left no test that held any number to the promise, so `ExpiryRateIT` does so for 10,000. On six cores of a busy machine those took 4.2 s in one run, and 50,000 missed the 10 s in another.

The table `hours` has since given way to [Parquet files](archive-in-parquet.md).

**Test.** `ExpiryAndAlertsTest.anExportDoesNotWalkThroughOtherAccountsMinutes`. `ArchiveBugsIT` has what is left.
