# Late answers from six seeds and three real runs

The random seeds and an independent check found these. No answer was wrong. Each case that is open has an expected failure in `TracedLateAnswersTest`, beside a twin that lacks the cause and passes.

| Where it showed | What the trace shows |
|---|---|
| Seeds 6100362, 6200470 and 6201235, and 6200319 with `--operations` | [A duplicate's units go to its payer first](#a-duplicates-units-go-to-its-payer-first) |
| Seed 6200676 | [A handover taken for a suspension](bug-late-near-faults.md#a-handover-taken-for-a-suspension): a follower at an idle site believes that it has missed 8.9 s |
| Seed 93035 with `--operations` | [A stale far attempt wins the last units](bug-stale-forward.md#what-is-left), and its losers wait 340 ms for its confirmation. The change of members comes four seconds later |
| Run 64104 | Probably [a woken leader that read old datagrams late](bug-woken-leader-lifts-a-cut.md#it-came-back) |
| Run 42008 | Probably [a stall during a handover](#a-stall-during-a-handover) |
| Run 42005 | Perhaps [a slow connection after a failover](#a-slow-connection-after-a-failover) |
| Run 42002 | [A slow start after all had lost power](#a-slow-start-after-all-had-lost-power) |

In each seed we traced the call that was late with no fault near, and not every late call.

## A duplicate's units go to its payer first

**Gone since,** and its test passes. A steward [lends a duplicate's units to one of its payers](bug-duplicates-before-a-fence.md#reports-that-were-free-to-leave), even while a request waits for them, and must then recall them. That adds a round trip to a request that needs the whole balance.
It also delays the refusal of an own ID, which waits until all that remains is in the pool. A pledge that meets such a loan is undone, and the units are recalled again, so a stream of requests can add several round trips. The longest took 1,250 ms.
`soItDoesJustAfterItHasChargedADuplicate` takes 600 ms, and its twin 301.

That loan is what lets an heir return a duplicate without overspending, so we left it. A recall that followed each loan at once would save the later round trips, but not the first, which is enough to make a far site late.

## A stall during a handover

**[Cured since](unnoticed-failures.md#the-briefing-came-after-the-election).** All four late answers of the rolling restart were sent within 0.2 s of each other, just before one handover. The old leader logged a stall of 53 ms then, and its successor three of about 45 ms.
A successor [takes no briefing that is over 60 ms old](handing-over.md), and without one the calls that cross sites start again. `norDoesOneWhoseSuccessorStallsFor70Millis` takes about 700 ms, as the slowest real one did.
The real record does not say whether the briefing was dropped. We did not raise the limit, since a briefing's times are only as exact as it is fresh.

## A slow connection after a failover

**The simulated case is [cured](unnoticed-failures.md#the-briefing-came-after-the-election), but the real one's cause is not proven.** For 6 s after a steward's leader was killed, [calls that needed another site took up to 1.8 s](bug-peak-after-the-fixes.md#after-a-stewards-leader-was-killed). No node logged a stall of over 130 ms meanwhile.
The same background load, cuts and kill make no such answer in the simulator, with any of three kinds of machine. But the simulator has no congestion windows, and the cuts may have shrunk the real ones.

So we delayed the new leader's connections by a second. Under steady load nothing was late, since datagrams carried all that callers waited for. After a burst, that news takes the connection, however slow it is.
The steward's purchases were then `unavailable` after 1.76 s, like the two slowest real ones, but they were prompt again within about a second. `soItDoesThoughItsNewLeadersConnectionsAreSlow` is that case.
A link could stay with datagrams while they are the faster way, as it does when TCP is blocked. It now does.

## A slow start after all had lost power

Three sites served 44 to 55 s after nine nodes on full cores had lost power. The three nodes whose logs we read took 15 to 21 s to start and to ask for `confirm-nodes`. The first word of it reached a node after 36 s, since the check started one command for each site on the same cores.
At one site the word then came every 8 s, and lapsed after 3 s each time. That is [a bug that has since been fixed](bug-old-images-overspend.md#a-confirmation-after-a-fence), whose test is `ConfirmNodesCommandTest.aHungNodeDoesNotKeepTheWordFromTheOthers`.

We ran `testing/blackbox/run --lab --disks --seed 42002 --faults blackout --duration 70 --rate 40` with nine nodes and their load on three cores. After its second loss of power the nodes took 25 to 34 s to start and to ask, and the commands about 9 s more to start.
Each site then served within 0.6 s of its first word, and no word lapsed. The check still reported the nodes as stuck and not ready, since it allows 30 s in all. So what remains is the time that so many Java processes need to start on too few cores.
