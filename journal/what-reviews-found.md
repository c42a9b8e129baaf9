# What reviews found that the seeds did not

**The problem.** At `1834556`, 10,000 seeds and the independent check showed no wrong answer without a fence. Five reviews by fresh eyes then confirmed about
thirty faults, two of them overspends. Nearly all lay where no random test had ever been.

| Where no test went | The worst that was there | What goes there now |
|---|---|---|
| Beyond the retention period | A long cut had [one charge refunded twice](request-ids.md) | `AnyViewsTest`, `RetentionTest` |
| Sites that disagree on who is cut off | `cut_off`, and then a charge; a lookup's 404, and then a charge | `AnyViewsTest` |
| Reads while rights move between holders | A complete balance called a gift redeemed | `ReadsTest` |
| Duplicates across a fence | [Books off by one ID](losing-a-site.md) | `BooksInAnyOrderTest` |
| Replacing all of a site's nodes in one edit | [The site was founded again](voting-after-restart.md), blank | `FoundingTest` |
| Full and damaged disks during a copy | [A flipped bit spread](catch-up.md) to the next node | `DiskStormTest` |
| A token that expires in mid-call | The client said "not charged" of a charge | `RetrierTest` |
| Host names, and streams that are never read | A link that never dialled again; a node out of memory | `LinkTest`, `GrpcDoorTest` |

**What worked** was a small random game on one module, with an exact oracle. `AnyViewsTest` plays 2,000 games a second, where the simulator plays about one for each core.
The simulator's checks must also allow for all that a client cannot know, and an oracle need not. More seeds of the same kind had stopped finding these things.

**What we take from it.** Every review found something, including the last, of that day's cures. So there are probably more, and the place to look is whatever the random tests hold fixed.

**A test can stop testing.** The test of a flooded node failed once the node was faster than its flood, which made UUIDs under one lock. It had been passing only when
a probe met the node's cold start: 12 of 417 probes were turned away, and with cheaper IDs 87% are.
