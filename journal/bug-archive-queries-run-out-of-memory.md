# Invoices, merges and sweeps ran out of memory

**Who found it.** A review, by running the queries on made files, and two testers on real processes.

**How it showed.** `escrow invoices` printed nothing for a million accounts on twelve days. A day of 23 million events was never merged, and so got no totals. After one site's outage under load the archiver ended within seconds of each start. With two processors all three passed.

**Cause.** Each was one `GROUP BY account` or `DISTINCT account` over all its files. With three threads or more, DuckDB keeps a partial group for each account in each run, and expects to spill. It had 2 GiB and no folder to spill into. The benchmark's month had only 400,000 events a day, so we never saw it.
That limit and a heap of 2.5 GiB also added up to more than the 4 GiB that the manual stated.

**Fix.** [Ranges of accounts, and one budget](archive-memory.md). Two more readers had the same fault, and go by ranges too: the start and the export, which sum the events since the checkpoint, and the list of accounts, whose page had every account that the checkpoint lacked.

**Test.** `AccountRangesTest`, and at full size `testing/tools/archive-memory`.
