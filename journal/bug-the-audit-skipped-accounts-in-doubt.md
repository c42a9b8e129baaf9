# The audit skipped accounts in doubt, and called right refusals wrong

**Who found it.** A tester, who had first seen 424 "wrong" refusals in a run of faults on many machines, and had found two of them right by the feeds.

**How it showed.** Two sites shared two accounts, and one site's answers stopped reaching the load. `bench` reported 536 times "insufficient with 3 left" on an account that was truly empty. The other account had been charged 1,000 units behind the load's back, and the report said `charged_twice 0`.

**The cause.** A request whose lookup stayed undecided was taken for uncharged. Its account was marked `unsettled`, and the audit skipped every such account, so one late answer was enough to hide its books. The busiest account was the likeliest to be skipped.
Stopped runs had the opposite fault. Every open call counted as charged, so a collapse could excuse nearly any refusal without a trace.

**The fix.** A request that is given up, in either kind of run, joins its account's `Doubts`.

- The balance is always read, from up to three sites if the first are silent. Each total must lie between what is known and that plus the doubts. The drain takes the least that can remain, and the overdraft asks for one unit over the most. With no doubt, these are the old calls.
- An account counts as `unsettled` once for its unanswered calls and once for its books. With one count, a leak of rights would still have hidden behind a late answer.
- A refusal that only a doubt explains is a `doubtful_refusal`. It keeps examples and fails the run. We chose that over an excuse, since an excuse is how the stopped runs went blind.
- If there is such a refusal, `bench` reads the feeds. A listed charge clears it. Only feeds that were all read to a recent end can make it wrong. The feeds list no open hold, so a hold stays in doubt.
- A doubt is the largest amount of an attempt that nothing has ruled out. It was 0 after any refusal, though a refusal at one site says nothing of an own ID's attempt at another.

**The result.** In the tester's scene the planted charge is found, and the 536 refusals are doubtful, since the silent site's feed cannot be read either. When we let its answers through after the audit, the feeds cleared all 536, by way of 27 requests in doubt.

**Could the refusals of [the starved runs](the-peak-on-the-new-path.md#wrong-refusals-in-stopped-runs) have been real?** We offered 15,000 redemptions a second on 900 small accounts to three sites of one node, on two shared cores. The run collapsed, and was stopped after 43 s with 49,605 refusals and 420,484 open requests. Some refusals were doubtful, in accounts with 38,085 requests in doubt, and the feeds cleared every one: none was wrong, and none stayed doubtful.
So a collapse does make right refusals that the first checker would have called wrong, and this run, with over a thousand times the refusals of the earlier repeats, found no real one. That supports the explanation without proving it for those runs, whose records are gone. It was one run, with no faults, no parts and no elections, so it says nothing about the 424 refusals of the run of faults. That run needs repeating.

**What it cost.** A run with doubtful refusals reads all feeds once, on each load machine that has any. An audit at a silent site takes up to half a minute longer. The report has a seventh counter under `violations`. Groups of 1,000 accounts or more are still audited by a sample, as `workloads/FORMAT.md` says.

**The tests** are `DoubtsTest`, which plants one unit beyond each bound, `StoppedRunTest` and `ListedChargesTest`.
