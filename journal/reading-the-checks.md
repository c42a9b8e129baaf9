# Reading the checks

The contract defines six counters in a few lines each. Where it leaves a point open, `workload`'s
checks take the strictest reading that a service could physically meet. The readings are argued, not
measured. Most have a test with a legal history and a wrong one a millisecond or a unit apart.

## Who is partitioned
- A site is partitioned if it lacks a path in either direction to some other site. A path is direct, or
  through one third site that is up. So while one site is isolated, **every** site has the 200 ms limit.
- A site is down while no majority of its nodes is running, plugged in and, after a restart, ready.
  A link that loses every packet is cut. Slow disks and wrong clocks partition nobody.
- A site may **feel** cut off until the network's longest round trip plus 200 ms after a heal: only an
  exchange shows a link to work both ways, and 200 ms is the contract's time to act on what a site knows.
  After a site's majority returns it is at least the contract's 1 s for an election. No added delay is a cut.
  `cut_off` at these times is counted as `heal_unheard`; later it is wrong.
- Delay that is added within 50 ms after a site's heal counts in that round trip, which still runs from the heal. This excuses `cut_off` alone:
  it does not lengthen the time in which a purchase may go unheard. A detour that begins in those 50 ms does not count.

## `overspent`, `lost`, `charged_twice`
- An ID counts once, at the largest amount that had a yes or that a lookup found. A purchase covers spending from
  when it is sent, at the largest amount sent until its yes says which one counted.
- After a yes, the site that must remember it (any site, for a minted ID or a purchase) may not refuse it or answer
  `replayed: false`: `lost`. Two overlapping fresh yeses from one decider, or yeses for two amounts, are `charged_twice`.
- Two sites may both accept an own ID, so there only the audit's balance tells: too much is `charged_twice`, too little `lost`.
- Every ID with an unresolved attempt for more than its yeses is looked up, in every account. A purchase has no lookup,
  so its amounts are replayed. The audit also replays a sample of yeses, with each site's last 8 before every change in
  the faults, and looks up a sample of refusals. The retention period is taken to outlast the run.
- **A refusal is final.** An attempt that was told `unavailable` is *ruled out* by a call sent after that answer: by `insufficient` or `cut_off` for the same units
  (for an own ID, at the same site), or by a lookup's 404, which covers every site and any units. A lookup or a replay that reveals a charge is `charged_twice`
  if every attempt for those units was refused or ruled out. An attempt that got no reply at all is not ruled out, since the contract does not say so.
- A 404 after a yes is `lost` at any time. A lookup that finds less than a yes is `lost` only in the audit, since two sites may have accepted different amounts.
- Callers must be made to meet this rule. With the random seeds' earlier callers it caught a service that charged stale forwards in 1 of 300 seeds. Some callers now resubmit
  a large request at another site and then at the first, and some look an ID up and stop at a 404. With them it caught the same service in 8 of 500.

## `wrong_refusal`
- `insufficient`: a charge dates from its first attempt that was not refused. A duplicate charge explains nothing.
- "Only what the site could have heard of" cuts two ways:
  - A purchase acknowledged by a site that felt cut off counts elsewhere once a path has been open for its travel time
    plus 200 ms (`purchase_unheard` until then).
  - A charge beyond a cut proves nothing, so an `insufficient` that is true only by luck is wrong.
- "`cut_off` with enough local rights" can be seen only at a site that hears no other, since that one gains no rights except by a
  purchase made there. If it later spends as much, or its local balance shows as much, it had enough. Each shard
  reads up to 10 local balances a second to find out. For sites that still have neighbours, see `needless_cut_off_share`.
- Also wrong: `id_reused` when no other amount was sent, and `insufficient` or `cut_off` for a purchase.

## `late`
- Every attempt of the load is timed from when it was sent, warm-up and repeats included, and so are the audit's redemptions.
  The opening, reads and replays are not. A fault excuses an attempt only if it came before the attempt was already late.
- The 500 ms grow by a minted ID's round trip to its site, and by the most that detours and delays add to two round trips
  (asking a site, which asks another). The 200 ms never grow.
- `unavailable` within 200 ms is an answer for an attempt sent in a cut's first second; for a minted ID whose site is out of reach;
  for an own-ID purchase whose steward is, which the runner names; and at a site with a reachable neighbour, until 500 ms
  after the request's first such answer there was asked for. No site can promise that a fetch will succeed and still share its rights,
  so a retry that is then refused is not late; it is counted as `fetched_in_vain`.
- [A racer that a cut leaves undecided](racers.md) is late. We excused it for a time, as one whose deciding site is out of reach, but the contract says which site decides.
- A client cannot see which other sites its attempt needed. The simulator tells the check of redemptions that needed no rights from another site.
  For any other attempt, a failover or a lossy link excuses it at all sites that can hear of it, but those are counted apart, as `failover_elsewhere` and `packet_loss_elsewhere`. **This is the loosest point.**
- `backlog` excuses `unavailable` only after a cut of over 10 minutes at over 100,000 a second, and only on an account with an own ID
  tried at two sites. The audit then waits for at most as long as the cut lasted, and `audited_after_s` says how long it took.

## A wrong guess
The first reference service for the tests was one counter that every site could read even across a cut. It failed `wrong_refusal`
(1,356 times on `partition-2h` at scale 0.005), by refusing on the strength of charges that no site could have heard of. The check was right
and stayed. The reference now sits at one site and answers `cut_off` to the others while they cannot reach it.
