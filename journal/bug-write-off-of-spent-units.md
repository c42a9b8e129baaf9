# A fence wrote off units that had been spent

**Partly superseded** by [write-offs from totals](write-offs-from-totals.md): there is no census.

**How it showed.** A steward spent 900,000 units in 90 requests and was lost a day later. The write-off was 962,637 units instead of 62,637, and `credit --all` would have given them away.
When a steward was lost during any census, the write-off included all that the other sites had spent, and `purchased` lacked their sales. A second lost site's spending was written off too. Some losses were not listed.

**Causes.** A steward told its heir of its own spending only if one report covered 16 requests. A holder zeroed its tally when it handed it in, so for a while the steward had the only copy.
And an account's name was kept only at a purchase that found `purchased` at zero.

**Fix.**
- A tally is now a site's running total of what it has sold and spent, as in a grow-only counter. The site never gives it up, and the steward and the heir keep the highest that they have heard (`Estates`).
  So no copy is ever the only one, and nothing has to be confirmed.
- A steward hands in its own total with each report and grant. Every site also sweeps its holdings ten minutes after it has spent anything, and hands in the totals that have changed (`Holdings.sweep`).
  The steward passes them on, so a holder that is lost with its steward has only its last minutes written off.
- Every sale carries the account's name, and a flag says whether it has been kept.

**Tests.** `SurvivorsKnowledgeTest` (the stories on sums, on what the lost site had time to tell, and on a second loss). `RosterInAnyOrderTest.aSecondLossWritesOffNothingThatASurvivorHasSpent` loses a second site in mid-census.
`LossesBounded` no longer excuses a steward that is lost in a census.

**Cost.** A steward keeps a second row for each of its accounts, with two columns for each site, and an heir's rows have grown alike. A site sends one more small message for each account that it has spent from in ten minutes,
and the steward another to its heir. Neither was measured at full scale. The formats of messages and checkpoints have changed.

**What remains** is [what only the lost sites knew](bug-what-only-a-lost-site-knew.md).

**Rerun.** On real processes, `testing/blackbox/spot steward_lost_in_a_joins_census` holds. It depends on timing, and was run once.

## A steward and its heir

**How it showed.** An independent tester lost a steward together with its heir. Only those two knew what they had spent, so all of it was written off, however old, and a credit would have given it away.

**Fix.** Ten minutes after a steward has heard of new spending, it sweeps its accounts and sends their totals to every other site that is up (`Estates`, `Sweep`). A site that is cut off gets only the latest, in a later sweep.
The totals now include the duplicates that a steward has made void, or the write-off would be too small by those. After a second loss, each member passes on what it knows of the lost sites, so one survivor that has heard is enough.

**Tests.** `SurvivorsKnowledgeTest.whatTheyHadSpentIsNotWrittenOff` and the test after it fail without the sweep.

**Cost.** For each account that has been spent from in ten minutes, its steward sends each site a message of about 20 bytes, and 6 to 10 more for each site that has used the account.
Every site's row for an account grows by a column for each site that has spent of it. Neither was measured at full scale, and the fix was not run on real processes. The formats of messages and checkpoints have changed.

**What remains.** The spending of the last two sweeps is still written off, as that of the last one is after a single loss. A local yes waits for no other site, so no design can make that nothing.
If both sites are lost within seconds of a sweep, a duplicate of those seconds can be listed although it was returned.

**An independent attempt to break it** only read the sweep for a steward and its heir, and its tests, and found no fault. No run waited the ten minutes.
