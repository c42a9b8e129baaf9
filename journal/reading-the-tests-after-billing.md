# A second reading of the tests that changed with billing, the sliced index and instant failover

Status: current.

A fault test may be replaced only by one that is as strict. A tester who wrote none of these changes read the altered tests, checkers, simulated machines and models from `25a7267b` to `39e51451`. That leaves out new test files and the bench's own code, and four classes of which only the removed lines were read.
**Four checks had been loosened. Two are mended, one is mended in part, and one stays weaker.** No test was disabled, no test that passed is now expected to fail, and no promise of the contract was narrowed.

## Loosened

| Test or check | The change | Verdict |
|---|---|---|
| `ReplicationTest`, `RetiringLeaderTest`, `BrokenLinksInASiteTest`, `FanOutTest` and one case of `RolesTest` | None in their text. But the simulated `kill` now closes connections, so a leader is replaced in 15 ms. Limits such as a median outage of 400 ms no longer tested an election by timeout | **Mended.** They use `killSilently`, which is the old fault and which no test had used. All pass. The storms have both kinds of death, since a loss of power is silent |
| The oracle's holds | A call about a hold could be undecided for ever once its close had been announced | **Mended.** It may be so only while the close is hidden. That failed none of 4,000 games |
| `FoundByTheCheckTest`, the race for a purchase | Its limit of 300 ms for the winner was kept only under a placement that lends nothing. With the real placement it became 500 ms | **Weaker.** Spreading a purchase at its yes has slowed the winner to 328 ms. The limit is now 350 ms, and the contract's is 500 |
| `RolesTest`, a slow leader's handover | It ran on machines of uneven speed, and now runs on even ones | **Weaker.** A starved leader now stays if another node has led lately, so that the lead does not wander under overload. A leader that starves soon after a move for speed is no longer replaced in 2 s |

The first shows that a change to the simulated world can weaken tests whose own text is untouched.

## Weaker, and no fault test

- **`RolesTest`** wanted the three fastest followers as relays, and now wants the fastest two among them, since fronts keep their roles. Its slow disks take 45 ms instead of 60, because at 60 a node now reports itself. New cases cover 60.
- **`MachineSpeedTest`** wants the figure to ignore a change of a twentieth, where it was a tenth.
- **`UnresolvedTest`** lets the library remember a failed write for twice as long.
- **`workloads/peak-holds.json`** refunds one job in twenty instead of releasing one hold in twenty. So its figures do not compare with earlier ones, and it releases nothing.

## As strict, with a narrower reach

| Test or check | The change | Why it stands |
|---|---|---|
| The oracle's refusals | What a hold has freed during the call does not count, if the hold's site is fenced during it too | Without that, one billing game of 2,000 fails (seed 1318), and no game of holds. It is the rule that already held for the other sites' holds |
| The oracle's books | A refunded charge is exempt from "an ID cost too little" | `TrueBilling` checks those at rest, but only in games that lose no site. So the oracle does not see [the refunds that a fence loses](checking-billing.md#refunds-that-a-fence-loses) |
| The workload checker's refusals | Only a complete refund counts against a refusal | No older workload has refunds. But the contract says that any acknowledged refund counts at once |
| `TightDisksTest`, two cases | One holds the disks at their level for 25 s, and one keeps no feed | Dropping the feed frees room, so neither reached the state that it tests. Their assertions are the same |
| `ReplicaChoiceTest` | One case of a growing site became a walk from 3 nodes to 21 and back | It wants every range to be reportable at every poll |

## As strict, or stricter

- **`EnoughRights` and `RefusalsFounded`** judge accounts with holds again, which closes [a gap of the last reading](reading-the-tests-after-holds.md#as-strict-with-a-narrower-reach).
- **The oracle** counts a hold only until its site shows the close, and no longer until a caller has been told. Its old games keep their seeds, and the sliced and billing games are added to them. So are `IndexGameTest`'s.
- **Three tests that were expected to fail** must now pass, with the same bodies. They are in `TracedLateAnswersTest` and `StaleFreezeTest`.
- **`rejoin.pml`** has the same steps unless one of its new options is given. The planted bugs that quote changed text plant the same faults.

## The promises

The contract gained sections on refunds, withdrawals, freezes and the feed. Its one changed sentence leaves frozen accounts out of the unchanged promises, and no account could be frozen before.

- **A limit in the guarantees reaches further.** After a fence, refusals waited while two of an index's three nodes were down. They now wait for two of any slice's three, and a large site has six slices.
- **The contract lists too few reasons for `expired`.** A refund also gets it once its payer is fenced, even if it repeats one that was complete. The known issues say so, with the right advice.
- **A model shows a loss that the contract's wording may cover.** A whole machine that is restored with its node still running can lose an acknowledged call. It is among the known issues, and only the model shows it.

## Changes that this reader made

They need a reader of their own: the three mends above, and [the black-box judges of holds and billing](checking-billing.md#what-the-check-got-wrong).
