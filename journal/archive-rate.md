# The archiver's rate, and what it keeps in memory

Status: current. **It misses the targets for the rate,** for summaries and for many purchases with one expiry time.

## The problem

[The Parquet archive](archive-in-parquet.md#the-rate) stored 225,000 events a second on three cores and 264,000 on six, against targets of 400,000 and 800,000. A summary took 1.6 ms, where the target is 0.1 ms.

A profile of 20 million events on three cores of a Xeon gave these processor seconds, of 232 in all. 400,000 a second allows 150.

| Work | Seconds |
|---|--:|
| The collector | 44 |
| Writing each commit's file, **within the writer's turn** | 29 |
| Sweeping the lots, on one thread, nearly all of it reading the new files back | 33 |
| Decoding pages and making lines | 30 |
| Merging | 14 |
| The rest of the writer's turn | 11 |
| The compilers | 14 |
| DuckDB's own threads, which the profiler does not see | 55 |

So more cores did not help, since the file and the sweep each had one thread to wait for. The last row was found only by subtraction, and made DuckDB's share look half its size at first.

## The design

**Files are written ahead of the turn,** for up to three groups of 300,000 events at once. A row has its position, which only the turn can give. So the writer guesses that nobody else will append meanwhile, and the turn compares the guess with what it has done. If an adjustment, a fence or a duplicate of a withdrawal has come between, the file is written again. To reserve positions would have let a later commit have earlier ones, which the totals and the statements' pages rely on never happening.

**The newest events stay in memory,** at about 24 bytes each and 400 MB in all (`RecentEvents`). Each points to its account's event before it, so the writer makes one lookup for each account of a page, which it already made for the totals. Sweeps, expiry and summaries read from there. It answers a snapshot only if it can prove that the files would say the same, and otherwise they are read as before.

**The feed that is furthest behind goes first** while the writer is busy. With equal shares the quiet sites' backlogs ended long before the busy ones', so the time up to which every site had been read lagged, and nothing could be swept or forgotten.

**Readers keep their SQLite connections,** and with them the answers that are the same for every account, until the next commit. The file of token keys was read for every request, and is now read once a second, as at the nodes.

## Each step

Each row is one profiled run of 20 million events on three cores. The fourth and fifth ran side by side on quiet cores, and the others on a crowded machine.

| Version | Stored after | Merged and swept after | µs for each event | The collector's seconds |
|---|--:|--:|--:|--:|
| Before | 78.9 s | 95.1 s | 11.6 | 44 |
| Files ahead of the turn, and recent events with each purchase as an object, under G1 | 70.5 s | 94.5 s | 12.5 | 67 |
| Purchases as bytes, lines without a `StringBuilder` and with nine fields for 14, no page kept by a waiting copier, and the parallel collector with half of the heap young and huge pages | 50.5 s | 76.4 s | 9.6 | 13 |
| The feeds in step | 48.8 s | 71.0 s | 9.2 | |
| The same, sorted in Java | 48.1 s | 70.8 s | 9.1 | 15 |
| Without that sort, with a sweep on three threads that pauses by its processor time, and with the last sweep beside the last merge | 58.5 s | 67.2 s | 9.6 | |

That is 210,000 events a second before, and 282,000 after. The last row gave 297,000. Its third change is one of the tool, which used to end them one after the other. The version that sorts in Java gave 438,000 on six cores, where it had stored everything after 30.2 s and ended after 45.7.

A run of 30 million merges 85% of its events, against 64% in one of 20. Two such runs side by side, with one thread for the sweep and the nodes' limits on inlining, gave 263,000 and 270,000 at 10.4 and 10.7 µs. One on six cores had stored everything after 40.1 s and ended after 60.0, which is 500,000 a second. Those limits seemed to slow the copiers by more than they saved the compiler, so the archiver does not have them. The version before was not timed at that size.

**Three cores allow 7.5 µs, so no scheduling reaches the target.** About half of what is left is DuckDB's: 2.6 µs to write an event and 1.5 for each merge, of which a day at the peak has three. The copiers take 1.4, the sweeps 1 to 1.3 and the collector 0.7. On full cores a sweep on one thread got too small a share, and read part of its events from the files. The sweep on several threads has not been timed on six cores. The next steps are:

1. Write the first files from the batches' columns with a Parquet library, which saves the text and its parsing.
2. Write a merge's files side by side, and take a sweep's list of accounts from memory, which saves 0.25 µs.

## The sweep on several threads, by itself

A sweep divides its accounts into ranges, and up to four threads each replay a range on a snapshot of their own. A later snapshot is as good as the first, since a late event drops its account's checkpoint, and a save that began before that drop does nothing.

`archive-rate` ran 30 million events on three cores, with the two builds in turns. The machine's other cores were full, and its disk was shared.

| The sweep | Events a second | µs for each event |
|---|--:|--:|
| On one thread | 260,000; 255,000 | 10.8; 10.6 |
| **On three** | **309,000; 295,000; 289,000** | 9.1; 9.6; 9.7 |

So it gains about 15%, and still misses 400,000. We had expected it only to shorten the last sweep, but it also saves processor time. We take it that fewer events have left memory before they are swept, but did not profile that.
Up to four ranges of 20,000 accounts are now in memory at once, within the same heap.

## What failed

- **Sorting in Java.** DuckDB's sort costs 1.0 µs of a file's 2.6, and almost nothing if its input is sorted. But to rank 70,000 account names and copy the lines in that order missed the cache as often, and cost 0.8 µs. The fourth and fifth rows above ran side by side. The code is in [a patch](archive-presort.patch).
- **DuckDB's settings.** On three threads a file cost 2.80 µs an event. With no compression it cost 2.80, with small dictionaries 2.74, and with smaller buffers 2.80. Fewer fields gave 2.61, and one thread 2.56. Only the fewer fields were kept.
- **Memory was first never used.** A million purchases as objects filled it, and then the feeds drifted apart, and then the sweeper paused for twice as long as its last sweep had taken. On full cores most of that time was waiting, so the pause now follows its processor time. Each of these only showed in a profile, since the files gave the right answer.
- **One query for each account.** A sweep whose snapshot was older than the totals' checkpoint asked the files for each new lot's balance by itself, and did not end in two minutes. It again asks for 20,000 at once.

## Reading

`testing/tools/archive-reads` makes a merged month and calls the archiver over HTTP with a token. Its one caller shares the cores. Each figure is from one run, and each time is a median.

| Task | 100,000 accounts, one core | The same, two cores | 2 million accounts, three crowded cores | Target |
|---|--:|--:|--:|--:|
| Summaries a second, after 15 s | 7,000 | 8,000 | 6,700 | 10,000 |
| An ordinary account's statement | 135 ms | 77 ms | 88 ms | 100 ms |
| Its usage by day | 65 ms | 40 ms | 50 ms | |
| The month's invoices | 1.0 s | 0.7 s | 6.8 s | 60 s |
| The process's most memory | | | 3.7 GiB | 4 GiB |

The month of 2 million accounts has 400,000 events a day, so its totals are several times smaller than the peak's. The statement's code has not changed.
On crowded cores, summaries went from about 600 a second to 3,600 with the recent events and the kept connections. The remembered answers then halved their median, from 0.19 ms to 0.11. Usage took 159 ms while it made a query for each day.

Expiry was timed once on a real node with TLS, which shared three crowded cores with its archiver:

| Case | Before | Now | Target |
|---|--:|--:|--:|
| An idle account, 12 s after another's burst of 3.6 million | 672 to 1,052 s | 2.1 s | 10 s |
| 100,000 purchases with one expiry time | 208 s | 27 s | 10 s |

The figures before are from another machine. Each step of the expirer waits once for the feeds, so a step now grows from 1,000 accounts to 16,000 while the cluster answers quickly. Such a step takes 3 s, most of it the expirer's own replays and SQLite's writes, and the steps do not overlap.

## Tests

`RecentEventsTest` compares old and new snapshots' answers from memory with those from the files. `LotCheckpointsTest` also runs without kills, so that its replays come from memory. `PageWriterTest` has the wrong guesses.
