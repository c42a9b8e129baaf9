# Two intact nodes of three wait for the third: no fix is possible

**How it shows.** Node C of three is dead, and B crashes and restarts. A and B have intact disks, but the site serves nothing until C returns or is declared lost.

**Why every design must wait.** A yes needs only a majority, and any minority of the disks may be rolled back without notice. Compare two histories.

1. Nothing more happened than is said above.
2. For a moment A was slow or cut off, and B and C acknowledged a redemption. Then C stopped, and B restarted on a disk that was rolled back to just before that redemption.

Only one disk is bad in the second, so its yes must stand. A and B hold the same bytes and get the same messages in both, and without a bound on delays A cannot rule out that it missed a moment.
So if they serve in the first history they serve in the second, where they spend those units again.

A design could escape only by giving up a promise: by waiting for all three nodes before each yes, or by trusting a disk, a clock or an operator. `escrow declare-lost` is the last of these.
A node that stops cleanly could first tell a peer how far it had come. That is not built, and would not help after a crash.

**Test.** `AdmittedLinkLimitsTest.twoIntactNodesOfThreeServe`, which is expected to fail.

**An independent attempt to break it** found no way round the argument when B loses power. If only B's process dies, A might infer from the orderly end of their connection that it has missed nothing of B's.
That is not built, and could not be relied on, since a killed process's connections are often reset instead.

## Trusting the machine's memory: modelled, and not adopted

`BootMemory` outlasts a process, and no image of a disk holds it. B could note there each vote and acknowledgement before making it. After a restart of its process, a disk that matches the note would be current, and B would count at once.
In the second history the note would be ahead of the disk, or gone, so B would wait as it does now.

But a hypervisor's snapshot can hold a machine's memory too. Restore one of B, and its note and its disk go back together and agree. That is the second history again, with the note among the bytes that are the same in both.
`testing/models/rejoin.pml` has the rule and the snapshots, for three nodes of which one may lose data. These cases search one term. The first row also held once for two, in 11.5 million states, and the second did not finish for two in 200 s.

| What happens to that node | Today's rule | Trusting the note |
|---|---|---|
| Restarts, losses of power, and old or empty disks | Safe | Safe |
| Also a snapshot of the whole machine, in which the process is started afresh | Safe | **A commit lacks its majority** |
| Also a snapshot whose process goes on running | **A commit lacks its majority** | Not searched, since the rule plays no part |

The second row is an ordinary procedure: stop the service, take a snapshot, upgrade, and later roll back. So the rule is less safe than today's, and it is left out.

| A way round that | Why it fails |
|---|---|
| Tie the note to the kernel's boot ID, or to its monotonic clock | A snapshot restores those too |
| Let the note expire by the wall clock | A restored guest's clock is old until something sets it |
| Use the hypervisor's generation ID | Not every platform changes it, and a node cannot tell whether its own does |
| Have A confirm B's last run and position | A missed exactly the moment in question |

The third row is a limit of today's rule: a process that is restored with its memory does not know that it has restarted. Restart the node before such a machine rejoins the network. [One case has since been cured](bug-restored-with-its-memory.md).

## A second reader's cure for restored snapshots

A second reader refuted the idea that no design survives a snapshot which is restored with its memory. Let commits, elections and reads need q of n nodes, where 2q - n exceeds the number that may have gone back. Any two quorums then share a node that remembers.
The log must also be chained by hashes, since a resumed leader can use an index twice. Of 20 nodes, 12 would tolerate three such snapshots, and a site of three would need all three. That is argued, and neither modelled nor built.
