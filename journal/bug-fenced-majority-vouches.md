# Sites that a minority had fenced vouched for old images

**Who found it.** A tester of [the leases](bug-old-images-overspend.md#fenced-sites), before release 1.0, which listed it as a known issue.

**How it showed.** One site of three fenced the two others with `--as-minority`, though they were only cut off. It grew from three nodes to seven, and its first machines then went back to old images.
The fenced sites were still a majority by their own rosters and had heard of no edit. So they vouched for the images, which could spend their site's rights again.

**The cause.** A lease proves that no *majority* has fenced its holder. Nothing ended the word of sites that a minority had fenced.

**The fix.** A leader vouches only for a site that has echoed one of its own packets in the last hour. A site makes no large edit without a site that was fenced with `--as-minority` until 61 minutes after every member has logged that fence.
By then each fenced site has either been out of touch for over an hour, or has been in touch and stopped. An ordinary fence still takes 4 s.

**Wrong guesses.** An earlier attempt used the lease's 3 s for both times, so every loss of power needed an operator. We then believed that longer times had to be in the log.
They need not be, since forgetting is safe at both ends: a new leader has reached nobody, and a restarted node begins its wait again. A logged time would also have had to trust wall clocks across restarts.
The kind of fence was in the log already (`Consent.waived`). So no message, file or decision of the ledger changes, and the rule needs no protocol version. It protects a cluster once every site runs it.

**What it costs.**

- A site needs `escrow confirm-nodes` if it has been out of touch for over an hour, or if every other site has changed its leader since.
- When all sites lose power, the command must name each of them, where a majority was enough.
- In a cluster that has ever had such a fence, a large edit waits until the leader's process has known of it for 61 minutes.

The operators of the simulator and the lab give the command only where no site can vouch, and now learn that from the leaders' `reached_lately`.

**The same mistake elsewhere.** Nothing else rests on that lease. Like the lease, the hour trusts that a machine is not suspended with both of its clocks.

**Tests.** `VouchingTest.oldImagesDoNotStartOnTheWordOfAMajorityThatAMinorityHasFenced` fails without the fix. `aSiteThatHasHadNoPowerForMinutesStartsByItself` and `whenEverySiteLosesPowerEachStartsOnceItIsConfirmed` show what does and does not need an operator.
