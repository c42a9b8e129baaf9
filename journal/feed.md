# The feed is one more spool

Status: current.

A provider could not bill from the service, because nothing recorded what each account had been charged for. The ledger knew only fingerprints.
The feed had to be the same at every replica, commit with each change, stay within a limit, and cost a redemption at most 5%.

## Where the events lie

| Option | What it needs |
|---|---|
| Segments of its own beside the log | Its own syncing, a rule that the log is trimmed only behind it, a way to send it to an emptied node, checksums, scrubbing, and an index by number |
| Keep the log, and derive events when they are read | A replay of the ledger from a checkpoint for each reader, since an entry does not say what was decided |
| **A spool of the ledger's storage** | A way to read a spool off the loop, which is 60 lines |

A spool is already part of the replicated state. Checkpoints link its files, a node that catches up downloads them, the scrubber reads them, and the replicas' digest covers each record.

A record is a block of exactly 64 events, and the unfinished block is part of the ledger's snapshot. So an event's number gives its record's, and there is no index.

## Text

Only the node that takes a call knows its account and ID. It packs both into a `Label`, which every replica copies without looking at it.
A UUID, a TypeID or hex digits at the end of a text are packed into their bits.

- **`ref` is not stored.** It is the request's fingerprint, which the reader computes again from the label. That saves 12 bytes of each event.
- **Each event repeats its account's name.** A number in its place would save about 6 bytes. But it would cost every replica a lookup for each redemption, and each reader a random read or a cache of two million names.
- **A duplicate comes as a message with keys only.** Its event has the position of the account's name in the spool of names, and the reader fetches that in a second turn.
  Rights can reach a site before the copy of their sale does, so a site also learns the name from its first charge.

## Short disks

Each node tells its leader how large a feed its file and its disk allow, and each entry states what a majority allows.
A trimmed file stays until the next checkpoint, so a node counts the feed from its latest checkpoint's start. Otherwise each trim would free nothing and call for another.

The first rule left half a margin between the feed and the level at which a site refuses new IDs. In `FeedTest` that site did turn callers away. The feed now leaves a whole margin.

## A migrated cluster

The steward's feed opens with one event for each account that has units left. It is a `credit`, because an invoice run would bill a `purchase` a second time.
An empty feed was the other choice, but then no statement would add up until an archiver had adjusted every account.

## An idle site

An idle log can go 20 minutes without an entry, and a follower may be behind. So a read that reaches the feed's end first sends a barrier through the log.
That gives it every acknowledged event and a fresh `through`, for one small entry. A full page needs no barrier.

## What it costs

One site of three nodes and its load driver had 16 cores of a quiet 32-core machine. They ran `fra`'s share of `peak.json` over TLS: 300,000 accounts, 8 s of warm-up, and 60,000 calls a second for 42 s.
`85f8e3e1`, without the feed, and `dd11fd2c`, with it, ran in turns. Nobody read the feed. Processor time and bytes are for all three nodes, and the bytes are the device's own count.

| | Three runs without the feed | Three runs with it | Change in the median |
|---|---|---|---|
| CPU seconds for a million calls | 40.65, 40.57, 39.34 | 41.27, 39.84, 40.57 | None |
| p50, ms | 3.3, 3.4, 3.1 | 3.5, 3.1, 3.3 | None |
| p99, ms | 6.8, 6.7, 6.1 | 7.9, 6.9, 7.1 | +6% |
| p99.9, ms | 11.1, 10.0, 10.0 | 12.1, 11.3, 11.8 | **+18%** |
| Bytes written for each call | 711, 770, 775 | 990, 1,015, 1,033 | **+32%** |
| Late answers | 0, 0, 0 | **3,940**, 0, 0 | |

**At this load, processor time meets the target of 5%. The tail of the waits and the bytes written grow by more.** The pairs differ in processor time by +1.5%, -1.8% and +3.1%.
Each run checked 2,725,950 answers and found none wrong. One run failed for its late answers. Its longest wait after the warm-up was 20 ms, so we infer that they fell in the warm-up, but their cause is unknown.

An earlier single pair, at 107,000 a second on four cores of a busy machine, gave 17.6 and 21.4 CPU seconds, or 21% more. The old build also took 21.4 in other runs there, so that may have been noise.
But a call costs half as much on those full cores, so the feed's share may be larger there. That load has not been repeated on a quiet machine.

The processes' own counts of bytes, which those commits report, were five to seven times the device's: 4,795 to 5,111 without the feed, and 4,930 to 5,453 with it.

By its format, a label adds about 27 bytes to the log and an event takes about 30, yet each node wrote 82 more. Two causes are likely, and neither has been measured by itself:

- Checkpoints are spaced by the log's bytes, so they now come about 1.6 times as often, and each cuts a file of IDs short. `CheckpointSchedule`'s two intervals could grow by as much.
- Each checkpoint writes the spool's tail of up to 4 MiB, which the spool later writes again.

## Checks

`escrow bench workloads/peak-holds.json --nodes 1 --scale 0.01 --check-feeds` found that 582,042 events add up to all 20,001 balances. Its 12 nodes were starved on four cores, so it had 437,000 late and 10,519 unsettled requests, and no wrong answer.
It has not been run at full scale. The simulator compares the feeds with complete balances in every seed without a fence, and the four bugs in `FeedBugs` are caught.
