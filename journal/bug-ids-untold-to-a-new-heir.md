# A new heir was not told of its steward's earlier IDs

**Superseded** by [charge streams](carrying-charge-streams.md).

**How it showed.** An independent tester charged an own ID at a steward, and then changed its heir, once by adding a second site and once by fencing the first heir. All was counted and quiet when the steward was lost and fenced.
The ID's retry was charged again, and the first charge was in no write-off. With an added site, one loss was enough.

**Cause.** A steward told its heir of an ID only as it charged it. The census gave a new heir the sums, which include that spending, but not the IDs.

**Fix.** A steward keeps the own IDs that it has charged in a spool, for as long as they may be retried, since the store cannot list them (`PastPayments`). When the census that gave it a new heir has ended, it sends that heir all of them.
A new site's clock begins at its founding, so the heir keeps the true age of an older payment beside it, and does not replay an ID whose period has ended.

**Tests.** `SurvivorsKnowledgeTest.anHeirThatJoinsIsToldOfItsStewardsEarlierIds` and `anHeirThatReplacesALostOneIsToldOfThemToo` fail without the fix. The test between them failed with a first version that did not keep the age.

**Cost.** About 17 more bytes on each of a steward's disks for each own ID that its own site charges, for a retention period, even in a cluster of one site. A new heir is sent as much again, and stores the IDs. The format of checkpoints has changed.

**Since then** that resending has become part of [keeping each ID at three sites](bug-ids-lost-with-two-sites.md). So a steward that is lost before it has told a new heir no longer takes its IDs with it, if there was a third site.
An ID from before the heir's founding that is retried there is replayed until a period after that founding.

**An independent attempt to break it** reran both of the first cases on real processes, and they hold. It found a third that does not (2 of 2 runs). An heir charges an ID as a holder, inherits the account, and is lost too after that census has ended.
The retry is charged again, and the first charge is in no write-off, since `PastPayments` has only what a site charged as the account's steward. An ID that it charged after inheriting was replayed.

## IDs from before an inheritance

An independent tester charged an own ID at an account's heir, fenced the steward, and after that census had ended fenced the heir too. The retry was charged again, and the first charge was in no write-off.
A site spooled an ID only if it was the account's steward as it charged it, so the heir passed on the spending without the ID. That is [fixed](bug-ids-lost-with-two-sites.md).
