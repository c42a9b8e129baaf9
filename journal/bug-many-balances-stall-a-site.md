# Balances that met a heal stalled their steward's site

**Who found it.** A tester, on real processes of release 1.1.0, as two bugs.

**How it showed.** With 100,000 duplicates returning and 100 balances of the account open, another customer's local redemptions waited for 32 s. With refunds on 40,000 accounts in a cut, and their balances read at the heal, they waited for 1.3 s.

**Cause.** Each waiting balance walked every duplicate since its poll, several times over, in every entry. And each kept promise of a refund walked all open reads.

**Fix.** A promise now looks only at its account's reads. A balance walks its duplicates once, when it is answered. Until then it looks for one void that is still due, from the newest backwards, which nearly always ends at once.

That leaves readers times duplicates in one entry, or 100 million steps. So from version 14 an entry stops tallying after 16,384 duplicates. The other balances wait for the next entry. One whose second is up gets an incomplete answer from running sums, with every duplicate since its poll as `unchecked`.

**Options that lost,** on paper.

- *Running sums for each read* cost readers times duplicates too, and as much memory.
- *One poll for an account's readers* makes those who just miss it wait for two round trips, in the usual case as well.
- *Starting a swamped read again* never completes a balance of an account that makes duplicates all the time.

**Cost.** Amid a heal's duplicates, some of many concurrent balances are incomplete where they would have been exact and very late.

**Test.** `ManyBalancesTest`. The cure of the walk over all reads changes only the time taken, so its test counts the bytes that a heal allocates. They were 22 KB for each balance with 800 accounts and with 8,000. With the walk put back they were 29 and 86 KB.
