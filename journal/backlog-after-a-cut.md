# A refusal waits for the IDs of a cut

**Partly superseded** by [charge streams](carrying-charge-streams.md): own IDs have left the bulk lane.

**The problem.** `partition-2h` had two late refusals, sent 0.80 and 0.86 s after the heal, and had had none a few commits earlier. We suspected the steward's ping, and loans that wait for a tick.
A trace showed neither. Pings were answered within 0.6 s. Each refusal left the moment that its account's last ID from the cut arrived, 1.2 to 1.5 s after the heal.

**It has to wait.** An ID charged in the cut may be a duplicate, whose units come back, and the contract forbids refusing what those could cover. A call sent in the first 0.75 s is told `unavailable` in time,
but after one second only a verdict will do. So the backlog has about 1.1 s, and at the worst 1.4.

**It was no regression, but a coin.** The window for IDs started at 8 KB and grew 2.6 to 4.6 times in a round trip. But if the connection had held a frame through the cut, that frame took two hours,
passed for the route's best time, and opened the window fully. Which links had that luck changed with any commit. It also flooded slow links.

Milliseconds from the heal to the last ID, over five runs of two simulated sites (`BacklogTest` has the story):

| | 90,000 IDs, 267 ms apart | 700,000, 111 ms | 1,600,000, 95 ms |
|---|--:|--:|--:|
| Before | 1,505 to 1,595 | 1,500 to 1,800 | 2,250 to 2,475 |
| A cut forgets what was in flight; the queue is measured, not assumed; 8 MB may be out, not 2 | 945 to 1,185 | 920 to 1,320 | 1,190 to 1,325 |
| And a frame is timed only if its own echo has come. A resent one had been credited with its first copy's arrival | 1,185 to 1,215 | 910 to 1,080 | 1,190 to 1,505 |
| **And a flight is timed against the route's round trip,** not the best seen since the heal | **915 to 945** | **820 to 885** | **1,090 to 1,225** |

The third row still flooded a link of 500 KB/s, since its best time was taken behind a queue. The last made frames too large for a link that then slowed down, so frames now follow what has really been in flight.

**It is not cured.** `partition-2h` then passed once, and at `7ceedff` had seven late answers. The five that it printed were sent 0.86 to 1.0 s after the heal, and answered at about 1.6 s.
We have not traced them. The first column, with 3 nodes a site, took 1,090 to 1,175 ms by then. Three things are suspect. A frame that a datagram has overtaken is not timed, so the window does not grow by it.
Among 12 sites a backlog may start by a relay. And fra takes in about 25 MB from all the others, at 128 KB an entry. The 0.75 s could also be nearer 1, which would have spared four of those five.

**Since a cut's gifts are [reported once for each account](bug-settling-after-a-cut.md),** a shortened `partition-2h` passes. It has 20 times the rate for a twentieth of the time, the usual rate around the heal, and one node a site.
Before, it had three late answers, and the two that it printed came 1.7 and 1.8 s after the heal. A still shorter form passes with one node a site and with three. Each is one run, and the full workload has not been run again.
The margin is thin: syd's IDs take four round trips as the window opens, and have crossed about 1.2 s after the heal. A first window of 64 KB made that 0.8 s, but failed a test of a link of 50 KB/s, and was not kept.

| Argued, and not built | Why not |
|---|---|
| Send the IDs of the account that is asked for first | It needs an index of the backlog by account, or a scan of up to 30 MB in the ledger |
| Have receipts for a backlog sent at once | A flag and more packets, for little beyond the last row |
| Start with a larger window | A queue cannot be taken back, and TCP starts at 14 KB anyway |

**The gain is the simulator's, and real networks still miss.** Its connections have no slow start, and its code takes no time. Over real TCP, 168 ms apart, [3.2 MB took 2 to 2.7 s](after-an-outage.md),
and a steward takes in about 1.1 million IDs a second. So a refusal for an account that spent under own IDs across a long cut can be late for some seconds after the heal, at rates far below those that the contract excuses.

## The retry of an ask that a cut ends
`churn` at full rate had one late answer in 18 million. gru declared iad cut 1.172 s after it died. A request had asked iad at 1.007 s, and its caller was told to retry 8 ms before the verdict.
The ask was withdrawn, nothing was fetched, and the retry had to begin again.

We first let the withdrawn attempt go on as a borrower. That charges a request which a lookup may have called uncharged, so it needed a guard; and `ReadsTest` then found a read
that counted the grant of a request that was refused. Now the attempt ends as before, and only its rights are fetched (`Borrowing.withdrawn`). The retry finds them, or a refusal.
