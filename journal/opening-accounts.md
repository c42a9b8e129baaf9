# Where the opening's time goes

Status: current. The goal of 15 s for 2 million accounts is missed, and nothing here has been changed to reach it.

## Measurements

Four sites of 3 opened 2 million accounts on 16 cores of a quiet 32-core machine, with TLS, at `7d6f368d` and `960d853c`. The rate was flat from the fifth second on, at about 43,000 a second.

| The driver halves its window after an answer slower than | Seconds, in turns | The nodes' CPU seconds in their loops | In compilers | In collectors | In other threads |
|---|--:|--:|--:|--:|--:|
| 500 ms, as shipped | 52.7, 57.0, 46.4 | 250 to 298 | 56 to 75 | 34 to 38 | About 70 |
| 900 ms | 49.6, 44.8, 49.6 | 242 to 270 | 55 to 66 | 32 to 36 | About 65 |

So a purchase takes about 135 µs of the twelve loops. Only half of the cores were busy, so the limit is probably the busiest leader's one thread, which we did not measure apart.

In the simulator, with warm code and no sockets, the four leaders take 41 µs between them. The profile is flat:

| Part | µs |
|---|--:|
| Deciding the purchase, with its requests to witnesses | 5.5 |
| Placing its rights | 4.6 |
| Receiving copies and attests, and the witnesses' replies | 7 |
| Decoding, loans and other receiving | 4.5 |
| Links and forwarded calls | 5 |
| Lookups and batching | 2.3 |
| Background writes | 2.7 |
| The log, the clients and the rest | 9 |

The first four rows run on all three replicas. With twelve sites, every one of 36 nodes adds a book, a holding, a name, an ID and two list entries for each purchase, at about 4.5 µs. That alone is 10 s of 32 cores.

## Wrong guesses

- **That the driver's window was the limit.** A purchase with two witnesses takes up to about 400 ms, so the slightest queue halves the window. But the simulator opens 400,000 accounts in under 4 s with that rule, and a longer limit gained under 10%, within the runs' spread. We kept 500 ms.
- **That one step was to blame.** The needless work that we found comes to about 12%: bulk frames are read once more for IDs that they never name, a witness is sent both an attest and a copy, each kept copy is encoded again, and every open forwarded call is visited at each tick.

## What would reach the goal

A site that is neither the steward nor a witness would have to store a batch of copies unopened, and a purchase would have to lend to fewer than all sites. The first lengthens a fence, and the second makes more [first redemptions wait](waits-on-the-wan.md).

## The closing audit

In the same runs it read its 10,000 accounts within 3 s, and ended within 5, with 1,617 to 7,538 late answers and nothing unsettled. `audited_after_s` includes the 10 s of quiet before it.
On four cores with six nodes it took 7 s. There the compilers and collectors had 39% of the CPU, since nothing had gathered or refused in bulk before, and `Reads.flush` had 1%. We had suspected that method, because it visits every waiting read in each entry.
Nothing in it is quadratic: in the simulator, without the optimising compiler, its profile is flat too. Each account costs a poll, a gathering and a refusal, which every node applies, and the audit starts 10,000 a second at any scale.
