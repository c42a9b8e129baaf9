# After a busy cut, an account takes over 10 s to settle

**Partly superseded** by [charge streams](carrying-charge-streams.md): own IDs no longer pass through the steward's log.

The first of these is **open**, and the second is fixed. Neither gives a wrong answer: a request for all that remains is `unavailable` until the backlog has crossed, and the books are then exact. Each has a story in `SettlingAfterACutTest`, on simulated one-core machines.

## Behind the cut's own IDs
**How it shows.** The steward of an account that spends 60,000 own IDs a second is cut off for four minutes. On real processes, the rest could be redeemed only 17 s after the load had stopped. The contract excuses that only after over 10 minutes at over 100,000 a second.

**The cause.** Any of those IDs may be a duplicate, whose units come back. Each passes through the steward's log, at about 0.9 million a second. They are all the one account's, so no reordering helps.

**What waits, and what does not.** A request that the balance covers without a returned duplicate does not wait, since rights take the urgent lane.
A read used to wait for the holder's whole bulk lane, so even an idle account of that steward had no complete balance until the backlog had crossed. **That part is fixed:** a holder notes where each account's last ID lies in the lane, and a read waits only for that.
It costs a column of each holding. `ReadsTest.aBacklogOfIdsHoldsUpOnlyWhatADuplicateCouldChange` shows both.
What still waits is the complete balance, the refusal and the returned duplicates of an account that has an ID in the backlog. A lane is in order, so that includes small accounts whose IDs lie among the hot one's.

**Where the promise ends.** It holds for as many IDs as one steward takes in 9 s. That is about 7 million on real processes, or two minutes of the hot account, and 3.5 million on simulated one-core machines. The contract's limit is 60 million.
A cut of 100 s (6 million) settled in 8.7 s. A busy host does worse: the cut of four minutes took 63 s on one whose processors and disk were shared with other work.

**Attempts that failed.**

| Attempt | What it showed |
|---|---|
| While nobody calls, keep six entries of IDs in flight instead of two, with no gap between them | The cut of 100 s settled in 7.3 s against 8.7, in one run each. The steward's thread is the limit, so it was taken out again |
| Look the IDs up outside the log, and log only the matches | It was sized by a profile, and not built. Looking IDs up is already 37% of the steward's thread in a backlog, and applying them 42%. So it could gain at most 2.7 times, where 8 are needed. Every later payment would also have to be compared with IDs that no replica has yet |
| Have the sites in reach compare their IDs during the cut | Argued, and not built. An ID may repeat one from before the cut, which only its payer and the steward know. So every site would look up all of the steward's IDs, 60,000 a second for the hot account. And it does nothing for a holder that is cut off alone |

**How far it can be cured.** To tell whether two sites' sets of IDs intersect takes communication in proportion to their size (set disjointness: Kalyanasundaram and Schnitger, 1992). So no design settles every cut in 10 s.
But 60 million IDs are within a fast link's reach, so this case is not impossible. It needs the comparison spread over many machines.

### A design that would cure it

This is worked out, but neither built nor measured. It rests on one observation: a settled account needs only to know *which* waiting payments are duplicates. Storing the others can take as long as it likes.

1. **Fix the backlog.** When a lane's backlog is long, its holder tells the steward where it ends, and the sum of each account's payments up to there. The steward logs that, with its own position in its log.
2. **Screen it outside the log.** Each of the steward's nodes has the whole store of IDs, so the holder streams each waiting ID to one of them, chosen by the ID's hash.
   That node looks the ID up in its store, and in a table in memory of the IDs that it has been streamed, which finds the duplicates between two backlogs. It then adds the ID to that table, with its payer and its place in the lane.
3. **Log only the matches.** The payers send the matching payments ahead in the urgent lane, with their dates, and `Payments` judges them as it does now. The steward notes their places, and skips them when the bulk lane brings them again.
4. **Book the rest by their sums.** Once every node has reported on its share, one entry lowers each ceiling by its account's sum, less what step 3 has booked. Reads, refusals and audits no longer wait for that part of the lane. Its IDs are stored as they come, and move no units.
5. **Keep screening until the lane has caught up.** The leader looks up every new own ID in the tables too, and the entry carries what it found, as it does for the store. A match goes to step 3.
   If a node fails, its share is streamed again, since the holders keep the backlog until it is stored. The accounts wait meanwhile, as they do now.

**Its size.** Looking IDs up is 37% of a thread that takes 0.9 million a second, so one node could screen about 2.4 million. Twenty would screen the contract's 60 million in under 2 s, with 3 million in each table.
The limit is then the network: at 16 bytes an ID, 60 million in 9 s need about 0.9 Gbit/s. The hot account's 432 million of a two-hour cut need 6 Gbit/s, and a longer cut needs more under any design.
The same steps cure [the balances of a steward whose disks are full](bug-incomplete-while-connected.md#what-is-left), for as long as its nodes' memory holds the tables.

**Why it is not built.** It gives a payment a third state, booked but not stored, and each of these must learn of it: the dates by which IDs lapse, the heir's copies, and a census's recount.
A slip in any of them would return a duplicate twice, and so make rights. The present fault costs only time, and ends by itself.

## Behind the cut's purchases
**How it shows.** A steward is cut off while other sites take millions of minted purchases: 4 million on real processes, which is 550 a second for two hours. After the heal even an idle account of that steward cannot be drained for 12 s or more.

**The cause.** Each purchase adds a `Bought` to the urgent lane, and every later `Ask`, `Return` and `Pong` waits behind them. So does a `Report` for each borrowing.

**The fix** (`Deferrals`). While a steward is cut off, a holder adds up its minted purchases by account, and reports no gift. A witness keeps only the latest total of each seller,
since its copies would otherwise fill the bulk lane, which a complete balance waits for. After the heal the totals leave 4,000 to an entry, and sooner with any other news of their account.
The `Pong` waits for the last of them, so nobody is refused too early. A census waits for them too, and nothing is deferred while a site is strict.
A site's first sale to an account still goes by itself, since it brings the account's name. So a cut leaves at most three urgent messages for each account and site, however long it lasts.

**Tests.** `SettlingAfterACutTest.anAccountThatWasIdleCanBeDrainedTenSecondsAfterTheHeal` failed without the fix. `DeferralsTest` has the bound, the pong and both fences.

**What it cost.** A message (`Sold`), two columns of a holding, a table at each witness, and a new version of the rules.

**The rerun.** On real processes, after 4 million purchases, the idle account was drained 5.3 s after the load had stopped, and had an exact balance at 5.9 s. The load's own calls took 4.5 s of that to end.

**What is left** grows with the accounts. On a simulated one-core steward, a million accounts that each bought in the cut settled in 8.4 s, or in 12.8 s if all were new.
With 2 million accounts, each of five stewards has 400,000, so each account can buy at two or three sites before promise 3 is at risk.

**An independent attempt to break it** found no purchase that the deferral loses. A link carries no records while it is called cut, even one way, and the totals begin to leave in the entry that ends the cut.
But the table of deferred sales had a row for each account and receiver, and rows never go: 634 MB of heap for a lone site of twelve that sells to 2 million accounts. It now has one for each account and seller, which measured 66 MB (`DeferralsTest.aSaleThatWaitsForManySites…`).
