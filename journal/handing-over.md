# Handing over

**The problem.** A leader hands over in each rolling restart, and when its disk is slow. Inside the site that took 6 ms, so we thought it free. But the contract excuses nothing for it,
and one test allowed it 1,000 ms. Once the simulator had leaders hand over at random, most seeds were late: all that the old leader knew of the other sites had gone with it.

Each row is seeds 1 to 600, with a handover somewhere every 400 ms. No row had a wrong answer.

| What the successor gets | Seeds with a late answer | With one while nothing was wrong |
|---|--:|--:|
| Frames not yet in the log, the beacons' ages, and packets that come between the two leaders | 369 | 169 |
| **The whole conversation** (`Briefing`), and the cures below | 80 | 5 |

Of those 80, 44 have racers that a cut caught, which no service could help. A fifth of all seeds now have a handover about every second.

**A reign outlives a term.** Other sites know a leader by its *reign*: a number and a clock. A successor that is briefed carries both on, with the state of each link and each call
that is open or was lately answered. So the others notice only that another node speaks, and what they send to the old one is passed on and still good. Without that,
a call on its way was dropped and sent again: a purchase from sin to gru took 702 ms, and now under 400.

This is safe because the two never speak at once, and a briefing is for the very next term alone, which has one leader at most. It is all or nothing: a leader gives none
unless all its entries are committed and its majority is answering, and a successor takes none that is over 60 ms old. Then the successor starts a reign of its own,
as after a crash, and [attempts are sent twice](sending-twice.md).

| Also found | Cure |
|---|---|
| A declared cut became doubtful for a round trip, and one that began just then was noticed after 351 ms | The briefing |
| A new steward pinged every site before it refused anyone, in case it had missed a cut | The briefing says whether one was missed |
| A caller's 150 ms began again at the new leader | They run from the first copy |
| A retry that was parked beside its twin was told `unavailable` | An attempt that is taken over by its ticket is no second copy |
| A call that had only waited was told `unavailable` if a twin was charged meanwhile | Entries [list their attempts' numbers](sending-twice.md); this came after the table above |
| MicroRaft ignores entries that start below a follower's commit, which cost 25 ms; two successors were called at once | Both mended |
| With two handovers within a round trip, a far site's call went to the first leader, which passed it to the second, which dropped it (seed 70002562 at `6394f50`: a purchase took 527 ms) | A node that has handed over passes on to its successor even what was passed to it |
| The old leader stopped after 100 ms, while far sites still sent to it | It stays for 400 |

**Not chosen.** Announcing the successor a round trip ahead only moves the wait, since calls must still go to one of the two. Having the successor accept calls that were meant
for its predecessor, without knowing which it had answered, could charge one that had been refused.

**What is left.** Seeds 20,001 to 24,500 with a handover every 300 ms had no wrong answer, and 8 a late one while nothing was wrong. In three of the six that we looked at, a site had handed over twice in 25 ms. If the old leader dies within a round trip, the
site is silent for the rest of it.

## Two late seeds that are not cured
At `30e40c5`, `./escrow simulate --seed 20004829` and `--seed 20006101` fail on `late` with no fault near. (The seeds' loads have since changed, so they show this only at that commit.)
We traced both and left them, since each costs one caller a round trip or a retry, and no answer is wrong.

| Seed | What happens | What a cure would take |
|---|---|---|
| 20004829 | A follower's call is refused in the old leader's last entry. That follower has just stood for the next term, so it drops the refusal: it is about to send the call again, and that copy could be charged. The new leader asks the steward again, 345 ms away and back, and `insufficient` comes after 731 ms | The follower would have to hold its calls until the old leader's last answers are in, which delays every call at every handover. Or the briefing would carry those answers |
| 20006101 | A site hands over twice in 15 ms. The middle leader applies three yeses before the follower has sent their calls to it, and keeps them in memory only (`Ticketing`). The third leader finds the IDs charged, [cannot tell by which attempt](sending-twice.md), and says `unavailable`. A retry gets the yes | The briefing would carry the answers that no call has claimed. A rolling restart never hands over twice so quickly |

Our first guesses were wrong for both: no packet was dropped between two successors, and no call to another site was missing from a briefing.
