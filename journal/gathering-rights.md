# Gathering rights within 500 ms

**The problem.** A request that no one site covers needs rights from all of them, and must hear yes
or no in 500 ms on a network whose longest round trip is 338 ms. That leaves three hops: asker to
holder, holder to steward, steward to asker. The prototype took 520 to 603 ms when a loan was still on
its way out, and relied on stewards hearing of all spending at once.

These choices were argued from the delays in `wan-12.json`. Their safety is checked in
`testing/models/escrow.pml`, and their timing by the `late` counter in the simulator.

**A loan on its way out.** The holder has nothing to give when the call for help comes, and waiting
for the loan to arrive and go back is a fourth hop.

| Option | Outcome |
|---|---|
| The holder returns the loan when it arrives | No faster than a recall |
| The holder voids every loan until the steward replies | Three hops, but two dry sites on a hot account void each other's top-ups for ever |
| **The holder pledges only what it lacked, out of loans on their way** | Three hops, and a top-up loses only what was asked for |

The steward takes the pledge from what it lent before reading the offer. Streams keep their order, so
those are exactly the loans that reach the holder before the steward's release. Without the holder's
half of that rule, Spin finds copied rights in 84 states.

**The order of waiting claims.** First come, first served makes a far asker wait for a near one's
recall: 137 + 275 + 137 ms at worst. Letting small claims pass starves large ones. Earliest deadline
first does neither, because a claim that goes ahead has had its own shortfall recalled too.

**When a grant counts** has [an entry of its own](racers.md).

**What proves `insufficient`.** The design compared the request with the pool plus what is out. That
is wrong once balances may overtake ID reports, since a duplicate may yet come back; the model finds
it (`-DNO_CEILING`). The steward keeps a ceiling instead: purchases less the distinct charges that it
has heard of. Lateness only raises it. This also means that spending need not be reported at all
until someone asks, so there is no backlog of balances after a cut. Reads poll the sites instead.

A steward says `insufficient` only after hearing from every site, as a cut-off one may have taken a
minted purchase. During a cut an empty account is therefore told `cut_off`.

**The asker's own rights** follow the same rule as any holder's: they go to the steward at once only
if a recall would be too slow. So an oversized request just after a cut strands rights only at sites
far from the steward, and only until the silence is noticed.

**Slack for real machines.** On a busy machine whole-balance drains took 557 to 667 ms. These sums are argued.
Each site on the path costs an entry, up to 4 ms of gap and 10 ms of commit, and a busy link gathered messages for 15 ms a hop.

| Worst path on `wan-12.json` | Travel | Entries | Waiting for packets | Sum |
|---|---|---|---|---|
| Help, before | 381 | 56 | 45 | 482 |
| Help, now | 381 | 56 | 9 | 446 |
| Recall, before | 360 | 70 | 60 | 490 |
| Recall, now | 330 | 70 | 48 | 448 |

Help, offers, recalls and verdicts now wait for a third of what their request can spare of 390 ms, between 3 and 15 ms, and help is
called from 330 ms on. An entry that has to wait for the one before it adds up to 10 ms more at each site.
