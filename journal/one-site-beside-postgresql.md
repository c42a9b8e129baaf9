# One site beside PostgreSQL, on the new path

Status: a record. **Twice PostgreSQL's rate is missed.**

**Method.** A site of three and PostgreSQL 15 with two standbys took turns three times, each with its load on the same eight cores of a quiet AMD EPYC. The site ran `testing/tools/one-site throughput` at `76405f15`, with TLS and without an archiver. PostgreSQL took batches, without TLS. Every audit passed.
The site's figures are from the second spell of each kind, where there are two.

| | The site | PostgreSQL | The ratio in each turn |
|---|--:|--:|--:|
| A skewed flood, thousands a second | 621; 710; 677 | 427; 518; 553 | 1.46; 1.37; 1.22 |
| Its CPU seconds per million | 8.0; 7.2; 7.4 | 16.0; 13.8; 12.9 | |
| A flood on one account | 796; 949; 815 | 580; 806; 811 | 1.37; 1.18; 1.01 |
| Its CPU seconds per million | 6.4; 5.5; 6.3 | 8.8; 6.6; 6.5 | |
| p99.9 at 33,000 a second, ms | 8.3; 34.6; 7.4 | 7.8; 6.3; 4.0 | |
| p99.9 at 60,000 a second on one account, ms | 5.9; 6.1; 6.2 | 5.9; 6.7; 4.6 | |

At `ac67605f`, with its archiver, the ratios were 0.8 to 1.4 and 0.7 to 0.8, and p99.9 at 33,000 a second was 51 to 116 ms. The one spell of 34.6 ms is not traced. [Turns](followers-take-turns.md) and the shorter gap play no part here, since these nodes have processors to spare.

## What stands in the way

This is one profile of a skewed flood at 242,000 calls a second, on three cores of a slower machine.

| | µs a call |
|---|--:|
| The leader's loop: applying 1.0, looking IDs up and encoding the entry 0.5, sending and writing it 0.15 | 1.8 |
| The leader's listeners: two hashes 0.45, labels 0.2, checks 0.2, protobuf 0.2, TLS and HTTP/2 0.2 | 1.8 |
| The leader's readers, which test the filters | 0.4 |
| Two followers' loops | 2.7 |
| Files of IDs, on three nodes | 2.2 |
| The load and its library | 1.6 |

In the skewed floods above the nodes filled five of the eight cores, and the load takes about one more. So a loop that never limited the rate could add a third at most, which would give about 1.8 times PostgreSQL *(computed)*.
The next step is to draft and encode entries off the loop, which is a quarter of its work. Twice the rate also needs [less work on the followers](where-the-peak-goes.md#what-is-left).
