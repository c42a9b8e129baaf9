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

## Again, on a busy Xeon

The same method ran at `eccc0002` on eight cores of a Xeon virtual machine. Its other 24 cores were full of builds and tests, which shared the disk and the memory, so the tails say little. The host took under 2%, and every audit passed.

| | The site | PostgreSQL | The ratio in each turn |
|---|--:|--:|--:|
| A skewed flood, thousands a second | 545; 567; 577 | 337; 358; 312 | 1.62; 1.58; 1.85 |
| Its CPU seconds per million | 8.8; 8.7; 8.2 | 20.1; 19.0; 16.3 | |
| A flood on one account | 608; 726; 653 | 545; 600; 583 | 1.12; 1.21; 1.12 |
| Its CPU seconds per million | 7.4; 6.7; 7.4 | 9.5; 8.8; 7.4 | |
| p99.9 at 33,000 a second, ms | 11.9; 189; 10.6 | 7.8; 6.4; 14.4 | |
| p99.9 at 60,000 a second on one account, ms | 39.9; 13.8; 8.6 | 39.5; 8.7; 9.7 | |

PostgreSQL's third turn came 26 minutes late, and other tests could use its cores, so the third ratios may flatter the site. **Nothing was changed on the flood's path,** so the higher first ratio is the machine's. The spell of 189 ms is not traced.

The first version, `cb9b9be`, ran once straight after that turn, with the load generator of `a9bec722`. It carried 144,000 skewed calls a second at 19.2 CPU seconds per million, and 122,000 on one account at 19.4. Its p99.9 at 33,000 a second was 9.7 ms. Our time limit ended it before its audit had.

A skewed flood of `b8699f99` was profiled on the same cores at 550,000 a second. **The leader's loop is the limit:** it ran for 82% of the time and waited for a core for 11%, while the cores were 21% idle.

| The leader's loop | Share |
|---|--:|
| Applying entries, of which the IDs take 15, loading rows 12 and the feed 5 | 56% |
| Writing an entry, of which encoding takes 6 and decoding it again 5 | 15% |
| Looking its IDs up in the tables that are in memory | 11% |
| Sending it | 7% |

No method has over 5%, and the largest are loads that miss the caches. The readers and writers of the files of IDs take 28% of the three nodes' time, and the leader's listeners 20%.

| What we considered | At most *(argued)* | Why it was not built |
|---|--:|---|
| The leader keeps an entry's columns as it encodes them | 5% of the loop | It is within the runs' spread, and the leader would no longer apply the same bytes as its followers |
| Lookups skip the tables in memory, which applying probes anyway | 9% of the loop | Admission reads the findings, and a follower that had already written such a table would read the disk on its loop |
| Quicker checks of names and IDs | 2% of the nodes' time | It is not on the loop |
| Drafting and encoding on a second thread | A quarter of the loop | It changes when calls are dated and admitted. The idle cores would cap the gain at about a quarter too |

The last would give about twice PostgreSQL's skewed rate on this machine, and 1.5 times on one account *(computed)*.
