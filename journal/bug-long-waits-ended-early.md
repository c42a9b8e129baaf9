# `Prefer: wait=60` ended after half a minute

**Superseded** by [asking only the caller](only-the-caller-revives.md).

**How it showed.** An independent tester read it in the code. In the simulator, a redemption that waited for a very slow holder was told `unavailable` after 32 s, though the units came at 50 s.

**The cause.** A site remembered its refusals and lookups for 3 s, so at a site that had any, an older attempt was stale. A steward gives an ask up after 3 s, so each try was that old, and needed [a round trip to its caller](bug-lost-hang-up.md). HTTP allows only nine.

**The fix.** They are remembered for 10 s (`RecentRefusals`), so a minute takes about seven. `WaitingInAPartitionTest.norDoesOneWhoseEveryTryIsParkedAtASiteThatAnswersLookups` fails without it.

**What the fix cost.** Every node holds over three times as many refusals and lookups in memory, and saves them in each checkpoint. The bound of 65,536 is unchanged, but a site now reaches it at 6,500 a second, not 22,000, and its checkpoints are then some 2 MB larger.
These figures follow from the constants, and were not measured. The change alters the ledger's decisions, so nodes from before and after it cannot share a log. It adds no message and no wait.

## What remains
From about 17,000 refusals and lookups a second, that bound makes every try stale again (`norAmidAFloodOfThem`, which is expected to fail). The answer is then an early `unavailable`, and its retry starts afresh. gRPC's probes have no limit.

**An independent attempt to break it** had two calls with `Prefer: wait=60` wait through a cut of 50 s on real processes, amid lookups and refusals. Both got their yes at the heal. A slow holder, as in the first case, was not tried.
