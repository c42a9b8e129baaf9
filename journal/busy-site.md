# Keeping a busy site's nodes at work

**Problem.** At its limit a site of 3 left half of its 8 cores idle, and even the leader's loop, which sets the pace, worked only 70 to 80% of the time.
Figures are from `testing/tools/one-site`'s load (24,000 calls open) on a machine whose other work moves them by a quarter from run to run.

**Cause** (read from the code, and borne out by the cure). A node applied every committed entry before it looked at its sockets again. So the leader applied a whole round of calls,
then sent the next round at once; and the followers, who learn of commits with new entries, applied the last round before they acknowledged the new. They worked in turn.

| | Leader's loop busy | Skewed, a second | One account |
|---|--:|--:|--:|
| 3 entries of 8,192 in flight | 71% | 514,000 | 668,000 |
| 12 of 2,048 | 68% | 352,000 | 473,000 |
| 24 of 1,024 | 68% | 499,000 | 671,000 |
| 12 of 2,048, and the `Applier` (`86e9d65`) | 96% | 768,000 | 1,043,000 |
| The same with 1,024 | 96% | 916,000 | 1,004,000 |
| Later, with a cheaper ledger: 2,048 | 92% | 698,000; 897,000; 953,000 | 789,000; 1,035,000; 1,154,000 |
| **4,096** (`35d58d8`) | 92% | 839,000; 1,003,000; 1,041,000; 1,090,000 | 1,010,000; 1,224,000; 1,243,000; 1,264,000 |
| 8,192 | 84% | 779,000; 813,000 | 916,000; 978,000 |

Smaller entries alone were a wrong guess: the same rounds came in more pieces. What helps is the `Applier`, which goes round the sockets after each large entry.
It puts nothing off for more than two ticks, so a successor has at most 50 ms of the leader's work left to do.

Simulated work takes no time, so we once made it yield for up to 12 ms after every entry. The log's random faults then showed a leader changing the members
before it had applied what the old ones had committed. It now applies first; 3,000 such storms and 300 seeds then passed.

## Followers that apply, or only store
`3216db7` has followers that skip the ledger, which bounds what any such design could gain. One run each:

| | Skewed, a second | CPU s per million | One account | CPU |
|---|--:|--:|--:|--:|
| **They apply** | 821,000 | 5.4 | 993,000 | 4.5 |
| They only store | 817,000 | 3.7 | 927,000 | 2.9 |

Storing saves a third of the CPU and adds no throughput. But a successor would first have to load a checkpoint and replay the log, which takes seconds, where we have 500 ms.
Applying lazily would only move the same work. Large sites could keep a few warm followers and let the rest store; that is not built.

## One log, or several
We did not build a site with two logs. To bound the gain we ran two whole sites on the same 8 cores, each with half the accounts and half the calls.
Together they did 1,242,000 a second with the cores full, and one log did 821,000 just before. So on these cores a second log would give at most half as much again, and nothing to one hot account.
It would double the syncs and packets that make up most of the cost at ordinary loads, and the streams between sites. The customer's busiest site needs a small part of one log.

## Pacing
At 33,000 a second, most of a call's wait was our own pacing, at the client and at the leader. Two windows of one run each:

| Between a client's batches; between entries | p50 | p99 ms | CPU s per million |
|---|--:|--:|--:|
| **1 ms; 2 ms, stretched while commits queue** (under four processors) | 3.5; 3.4 | 8.3; 5.7 | 26; 23 |
| 0.5 ms; 0.5 ms, stretched | 2.3; 2.4 | 4.6; 6.7 | 45; 29 |
| About 0.25 ms each, fixed (`5afbf39`; four or more) | 1.3; 1.4 | 2.3; 2.3 | 65; 57 |
| The same, with two entries in flight (two runs) | 1.5; 1.1 | 4.0; 1.8 | 74; 67 |

Two milliseconds cost two and a half times the CPU. That is worth it only where the processors would otherwise idle, so their number decides (`Loop.hasSpareProcessors`).
With four or more, both gaps are now [about a millisecond](cpu-per-redemption.md#at-33000-a-second), which keeps most of the gain for two thirds of the CPU. Someone who pays for CPU by use can have the thrifty pace with `-XX:ActiveProcessorCount=3`.
