# How an account's numbers are kept

**Problem.** 20 million accounts were to fit a 4 GiB node, and 10 million did. A lone site stewards every account. It kept 48 bytes of holding and 64 of book for each,
in open-addressed arrays that were a third empty: 3.4 GB, in a heap of 2.4 GiB. The same arrays made opening 2 million accounts the slowest part of a simulated run.

**Chosen** (`Table`, `Chunk`, `Index`). Rows lie end to end in the order of their coming, 1,024 to a chunk. In each chunk a column takes as many bytes as its largest value there,
and a write that does not fit widens that chunk alone. A separate index of 8-byte slots holds the free space. An image is the chunks' bytes, so saving is a copy.

| Option | Bytes an account, at a lone site with 10¹² units in each | |
|---|--:|---|
| Eight-byte columns in the slots (`3270255`) | 170 | Ran out of memory |
| The same with one key for holding and book | 145 | Argued |
| Rows end to end, eight-byte columns, one key | 115 | Argued. It also ties the two tables together |
| Four-byte columns, and a side table for larger values | 80, or more than before if units are bytes | Argued |
| **Rows end to end, columns as wide as their values** | About 100 | 20 million fit |

    taskset -c 9-12 testing/tools/one-site accounts

Three nodes opened 20 million accounts, served 208,000 redemptions a second on four shared cores, and passed the audit. Each peaked at 2.60 GiB resident.
An earlier run had 2.62 GiB and 135,000 a second. A restart at that size was not tried, and the heap then has little room for the [filters of IDs](request-id-store.md).

**What it costs.** A lookup waits for the slot and then for the row, and for the head of each one's array; before, it waited for one array. Hints hide that for a batch:
a table gathers them, and loads all the slots and then all the rows. Every message between sites is now previewed for hints too, by its account's nickname.

| Simulated `peak`, on a busy machine | Before | After |
|---|--:|--:|
| Opening 2 million accounts on 36 nodes | About 300 s | About 150 s |
| A request under load | About 27 µs | About 27 µs |

So the guess that denser rows would also speed up redemptions was wrong. The second line is from before the simulator's other changes, and the two runs were minutes apart.
