# A newer export under the same batch bought a line twice

**Who found it.** A tester, on real processes, in 2 of 2 runs.

**How it showed.** An account of 1,050 units had 2,000 after two exports of different ages were imported under one name.

**Cause.** A line's ID was its place among its account's lines, and the lines were sent together. A new first line moved the old one to a fresh ID.

**Fix.** `AccountImport` looks up what the batch has bought for the account. All of that must be among the file's lines. It then buys the others under the free numbers, one at a time, and stops at the first failure. So an account never gets more than one file gives it.
A lookup tells no expiry. Where two lines have the same size and only one was bought, the feed says which, and the account is refused if no feed does.

**What was rejected.** An ID made of the line's expiry needs no lookups. But it adds two files up when the newer one has lost a line and gained another, and it would buy everything again in a rerun of an import that release 1.0 began.

**Cost.** At least three lookups for each account, one after another, with 2,000 accounts in flight. An import needs all sites in reach.

**Test.** `AccountImportTest`, and `ImportIT` on real nodes.
