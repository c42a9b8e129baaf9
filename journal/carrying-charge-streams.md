# Carrying charge streams outside the log

Each site's stream of own-ID charges must reach three index replicas at each of two readers, without
entering either site's log. A refusal may be waiting for the newest record, and a cut may leave
millions behind it. All figures below are from the simulator unless they are marked as argued.

## Options

| Option | WAN copies for each reader | Why not (argued) |
|---|--:|---|
| Each replica fetches from any node of the payer | 3 | It needs its own detours, couriers, authentication and fallback for blocked TCP. The leaders' link has all of those. |
| A third lane, with the readers' cursors in every heartbeat | 1 | One cursor cannot describe a replica that is being rebuilt, and recovery needs other messages anyway. |
| The newest records are pushed, and replicas pull the gaps | 1 to 3 | Three replicas pull the same backlog, unless the leader merges their requests. |
| **A pipe between the leaders, and a feed for each replica** | 1 | Chosen. |

`Pipe` is a channel in memory, which `LaneSender` paces and repairs as it does a lane. The payer's
leader keeps a `Feed` for each replica, and addresses a batch to all the feeds that it continues. The
reader's leader passes the bytes on unopened. The cost is that the payer's leader reads and encodes
each record once for each reader.

A record first took 21 bytes, or 37 if its account was new in the batch. [It is now packed](packing-charge-streams.md)
into 13 to 15, or 29 if its account has not been charged lately.

## No timer guesses at a loss

Messages between a leader and its nodes are numbered. A replica that sees a gap starts a new *epoch*,
and a fetch with a new epoch sends the feed back to the replica's cursor. A poll every 250 ms reveals
a gap at the end. Repeating all cursors every second would have been simpler, but idle links would
then carry loads for ever.

Two stalls in this were found by reading. A batch that found no room was dropped without a new epoch,
because the site's own records could use up the room after it had been checked. Two attempts to
reproduce that in the simulator failed, so it has no test. And a node that became a replica again did
not fetch from a payer that had changed its leader meanwhile (`IndexReplicasTest`).

A new leader knows no cursors, and asking for them costs a round trip. So it first sends the last
750 ms of the stream unasked. Stand-in readers are served by the same code.

## What had to be tuned

| Problem | Change | Result |
|---|---|---|
| A refusal 1 s after a heal, behind 700,000 IDs, took 1,124 ms | Acknowledge every 256 KiB instead of at each poll, and fill the pipe as far as its window is open (made together) | 413 ms |
| The link gathered for 100 ms whenever it had drained the pipe, which the sender refills only at each tick | No gathering with over 32 KiB waiting | Within the test's 400 ms |
| At 4,000 IDs a second, a batch of 250 ms is 21 KB, which holds up a 50 KB/s link for over 400 ms | Gather at most 128 records | No late refusal |
| After a cut of 20 s at 100,000 own IDs a second, 220,447 attempts were late on one-core machines | `BacklogPace` spaces full batches by the sender's idle time | 152,743 |
| That first guess missed that the saturated leader was also a reader, and passed each byte on three times | Acks carry the receiver's idle time, and a leader's own replica bypasses the network (made together) | 0 |
| On a 50 KB/s link, copies of sales in the bulk lane held back loans: 16,114 of 20,000 accounts were spread in 30 s | The bulk lane aims at a queue of 40 ms instead of 100 | All 20,000 |
| With a quarter of the datagrams lost, 12 runs had a mean of 521 yeses and 322 `unavailable` | Repeat forwarded calls sooner on a troubled link | 564 and 200 |

The price of pacing is that between saturated leaders a backlog goes at only about 1.5 times the rate
at which its stream grows, so it takes about twice as long as the cut to clear (argued).

For the last row, putting off the back-off alone gave 535 and 297, which is within the runs' spread.
Repeating twice as many bytes of the urgent lane gave 540 and 266, and was not kept.

## Reports and the gap between entries

A report that adds to the log gets an entry at once. The exception is one that tells only of the
steward's own charges, with nobody waiting: it goes at the next poll, or each entry would cause another.

The plan was to shorten a busy site's gap for entries with asks, barriers or reports. It was not
needed. These are refusals at jnb with ord as steward, while syd charges the account every 17 ms, on
one-core machines without stalls. The travel is 347 ms.

| Nodes a site | Own IDs a second at each site | Median, ms | Worst, ms | Median for a minted ID and an empty account |
|--:|--:|--:|--:|--:|
| 3 | 0 | 370 | 377 | 363 |
| 3 | 20,000 | 381 | 391 | 378 |
| 20 | 0 | 383 | 396 | 380 |
| 20 | 20,000 | 399 | 410 | 398 |

The simulator charges for the streams' packets, but not for encoding or comparing their records.

## A site that has gone back in time

Own-ID charges used to be in the bulk lane, whose receipts showed a restored site that it had lost
some. Packets then said only how far the sender's indexes had the receiver's streams. That missed a site
which had charged more than it forgot, so [a cursor now has a checksum](stream-checksums.md).
