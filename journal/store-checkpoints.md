# Checkpoints, spools and damage in the store

**Checkpoints are hard links** to files that never change, so their cost does not grow with the IDs
kept. A file's name is random, since files travel between nodes. Each restore works in a new folder,
so that background work left over from before it can harm nothing. Files are synced every 2 MiB as
they are written, rather than all at the checkpoint, so that the log's syncs never wait behind a
gigabyte (argued, not compared).

**Damage.** A restore reads all of a checkpoint up to 256 MiB. Of a larger one it checks the sizes,
filters, fences and image, because reading 60 GB would keep a node away for minutes. A page found bad
later stops the node and leaves a mark, and the next restore then reads everything and refuses the
checkpoint. We first thought of truncating the bad file, but it may be the last copy. A page that nobody
asks for is found by [a slow patrol](bug-unread-rot.md), within hours.

We thought a bad page harmless meanwhile, until an independent review copied such a page to a wiped node: one retry then
stopped two nodes of three for good. So **every copy is read in full** (`Scrub`), off the loop and before
the node gives up its own state. Its source, told of damage, saves a new checkpoint and scrubs that. If
that is bad too, the damage is in a run that all its checkpoints share, so it reloads with the mark set and
copies from a peer. Reloading at the first complaint would be simpler, but one copier with a bad disk
could then keep a healthy node away. The price: if a site of three has lost one machine and a second proves
damaged in this way, it stops until the lost one's replacement, under the same name, answers the roll call.

**A restore needs no room.** It links the checkpoint's files into the working folder, and a full disk
refuses even that. The log took the refusal for damage, and the site stayed down after room was made.
Now a file is read under the checkpoint's name, and is linked by the next checkpoint at the latest.

**Spools** keep their tail in memory, and write it in the background past 4 MiB. We argued that the
tail could not outrun the disk. `StoreBenchmark`, spooling 2 GB flat out, ran out of heap twice: first
in the checkpoint, which copied the whole tail at once, and after that was mended, in the tail itself.
Now a tail of 16 MiB is written on the loop, unsynced, which holds back whatever is filling it.
The 2 GB then pass through a heap of 600 MB. Reading those 10 million records back took 2.2 s, from
the page cache on a busy machine.

A backlog's files are [kept closed](bug-long-backlog.md), and each lists its own blocks.

**Tests.** `RandomHistoryTest` holds the store to plain collections through checkpoints, restores,
full disks and losses of power. It caught each of six planted bugs within 20 seeds: no file sync, no
name sync, forgetting during a checkpoint, the older of two charges winning a merge, results heard
from before a restore, and a cover that misses keys.
