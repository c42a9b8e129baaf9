# An upgrade is two facts in each lane header

Status: current.

## The problem

Every change to a rule, a message or a file meant stopping the whole cluster, because nodes compared one checksum of all their formats and refused each other if it differed.
A service whose purpose is to answer during a cut cannot stop twelve sites for each release. The mechanism has to be in 1.0, since the older of two releases must already tolerate the newer.

The refusal was also misleading. A new node among two of the previous release advised declaring them lost, and the cause was in one log line a minute.

## What was built

There is one version for rules, messages and files, and a release knows a range of versions. Each site's ledger holds two numbers.

- **Accepted** is the highest first byte of any entry. A leader raises it once every member has said that it knows the next version. An older release halts at that entry, as it always did at an unknown one.
- **Active** follows once every site has accepted. Code tests only this one. A node then writes it into `owner.json` and into its handshake.

Both travel in the lane header. A site that hears of another's acceptance accepts too, so the operator's first order is the commit point. No kind of request or message was added.
While a cluster is at 1.0's version, no entry, header or acknowledgement is a byte longer, so no pinned seed moved.

## The options

Only the last was built. The others fell to argument.

| Option | Why not |
|---|---|
| One phase: the command activates each site in turn | A site must hold back the frames of one that is ahead. If its turn is delayed by a dead node or an interruption, that is a cut which the upgrade made |
| Two phases, both driven by the command | The command becomes a coordinator with state. An interruption leaves sites apart until someone repeats it, and a stray call to activate cuts off sites that have not accepted. A new site needs its own run |
| Finalize by itself once all nodes are new | The last restart would end the way back, just when the release first meets the whole load |
| A version for each format, agreed on each connection | There are seven such numbers, and the combinations cannot be tested. Datagrams and files have no connection |
| **One order; the ledgers activate** | It costs a ledger component and a leader's class of about 100 lines each |

A dead node blocks the finalize until it is started or retired. Letting a majority decide would be as safe, since an old node halts. But a node that then came back would stay down, and the operator would not have been told.

## What it costs

The checksum of the formats is no longer part of the datagrams' keys, since two releases need the same key. A datagram now begins with its sender's version.
Two unreleased builds that claim the same versions still refuse each other's connections, but would open each other's datagrams.

A new cluster begins at its release's oldest version, so a later release will need a finalize after founding. Beginning at the newest would be wrong for a site that joins, whose file can mistake it for a founder.

## Wrong guesses

- The first idea for the handshake was to append the versions to it. The previous release would then have logged that a frame was too long, in place of naming the release. They now take the old checksum's place, and two spare bytes.
- Packets began with the rules' version. Left so, two releases that share a version would have refused each other's packets. That byte now changes only with the packets' own format.
- An empty ledger took its release's oldest version. Two releases with different oldest versions would then replay one log differently, so the log's first entry decides.

## Evidence

`UpgradeIT` builds this tree with a patch that changes a rule, a message and a snapshot's header. Two sites of three nodes serve the Java library throughout.
One site rolls forward, saves a checkpoint and rolls back. All nodes then roll forward, and the finalize meets a dead node, a cut, an interruption and a killed leader.
Every call gets a yes, and the books show exactly those. The class takes 138 s on four cores, 8 s of it for the build.
The library retries within a call, and the test asserts no time. In one run with a timer added, 1.84 million redemptions in 109 s crossed 15 restarts, and none took over 500 ms.

The patch was then spoiled, to see whether the test notices.

| The second build | Result |
|---|---|
| Applies its rule at once | Its first node halted within 10 s, since its digest differed |
| Writes its snapshots' new header at once | **The test passed.** The node that went back took its checkpoint for damaged, and recovered without it |

A service that heals itself hides a wrong format. The test now also reads the nodes' logs, and fails on that build.

## The fixture

`ReleasedFilesTest` starts three simulated sites on disks that 1.0 wrote, with an open hold, a frozen account and a duplicate behind a cut. They take 100 KB. A real node's folder would take over 8 MB before its first checkpoint.
The logs hold the digests that 1.0 had, so their replay checks the rules too. Comparing freshly written bytes would also check the writers, but would fail at every change of timing.

Five unversioned changes were planted: a rule's constant, a snapshot's tag, the store's format, the size of a block of events, and a component's name.
The last passed at first, again because a node recovered without its checkpoint. The test now forbids that, and catches all five. It does not cover the archiver's file, which has a version of its own.
