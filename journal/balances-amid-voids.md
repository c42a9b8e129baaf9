# An exact balance while duplicates come and go

**Problem.** A complete balance must include every earlier yes, and no ID twice. The steward used to see each ID in its own log, so its ceiling had both properties.
Now it has only totals, which include duplicates until their payers have voided them. A busy account always has some that are unchecked or due.

| Option | Outcome |
|---|---|
| State the remainder | Counts a fresh duplicate twice (argued) |
| State the ceiling | Adds back a void whose own charge is not yet counted, and so hides an earlier yes (argued) |
| Poll again until no void falls within the read | Never ends on an account whose jobs are often retried elsewhere (argued) |
| Count each site's charges up to its poll, less every void of those | A retry after the poll can sort before the yes that it repeats, and void it. Planted: `VoidsTest` read 0 redeemed for 5, and `ReadsTest.inAnyOrder` failed at seed 190 |
| **The same, but a void counts only if both of its charges do** | Passes those tests |

**Chosen** (`Read`, `RecentVoids`). Polls and voids share a lane, so each reply includes every void that was sent before the read began, and none that was sent later.
The earlier ones concern two charges that both came before the read. For the later ones the steward keeps the matches, and `Voided` says how many units it returned.
The steward's own site is polled at once, like any other. It used to be polled last, which would now let a later void into its reply. For the same reason a read starts again when the configuration changes.

If the index has not passed the polled positions a second after the last reply, the balance has its totals, `complete: false` and `unchecked`.
In the library that is a `PartialBalance` with totals. A new kind of `Reply` would have broken callers' exhaustive switches.
The closing audit retries such a balance as it retried `unavailable`.

**What it costs.** Measured in `BalancesAmidDuplicatesTest`, where fra and sin both charge 100 jobs a second and the balance is read at iad. Over 86 reads, the mean rose from 247 ms at `d183e898` to 420 ms, and the worst from 248 to 489.
The read now waits for its voids to be answered. Counting a void when it is sent would save that trip, but the steward keeps no record of answered voids, so it could not tell a repeated one from a new one.

## Lookups

Each site's reply carries its largest charge of the ID, so a lookup no longer waits behind a backlog. Of two equal charges it names the one that has not been voided.

Only the index knows a fenced site's charges. So for 19 generations after a fence a lookup also opens an ask, as a redemption does.
The first version opened it together with the poll. The index repeats a match for as long as its ask is open, so it reported the same match in every entry until the last site had replied, and the test harness stopped on that.
The ask is now opened only once all replies are in and the slot is recovered, so that the report which answers it also closes it.
