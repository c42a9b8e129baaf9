# A shorter manual

## The problem

The pages for callers and operators had grown to 207 KB at `b1a99179`, in a manual of 356 KB. Each change had added its sentences wherever it seemed to belong, so one fact stood in up to four places, and the copies had drifted. The aim was 110 KB, with no limit, step or promise dropped.

## What was cut

The sentences were already short, so rewording gained little. These kinds of text went, and the sizes are of the whole pages.

| Kind | Where it stands now | Example |
|---|---|---|
| Commands' options and exit codes | `--help`, which lies beside the code | `commands.md`, 9.0 to 2.5 KB |
| Members of requests and responses | `openapi.yaml`, which a test holds against real responses | `api.md`, 11.7 to 5.7 KB, with the Java library moved to `libraries.md` |
| Metrics on which no operator acts, and the archiver's alerts | `/metrics`, the code of the counters, and the rules' own annotations | A table each in `sizing.md`, `parts.md` and `archive.md` |
| How a node does something that needs no operator | The internals, and this journal | `parts.md`, 9.9 to 4.6 KB |
| Past runs, and tables that `escrow size` prints | The benchmarks, and [the runs of a day's IDs](a-day-of-ids.md) | `sizing.md`, 19.1 to 7.4 KB |
| "From protocol version 12", on some thirty sentences | The changelog. The contract says once that the manual describes version 13 | `billing.md`, 7.0 to 4.7 KB |
| Alarms and refusals quoted in full, which say what to do anyway | The messages | `recovery.md`, 15.3 to 9.5 KB |

That gave 133 KB, and so **missed the aim by a fifth.** What is left is the contract (13 KB, nearly word for word), the cases in which the promises end (6 KB), and procedures in which each step guards money.

## Options that lost

- **Four files, or four folders.** Released builds name pages and headings in their alarms and errors, and operators will read those for as long as such a node runs. So the names stayed, and the README's table gives the four parts.
- **Moving prose into `openapi.yaml` or `--help`.** That would have met the figure and shortened nothing. Only what those already said was dropped.
- **Dropping the rare procedures,** such as machine images, replacing the authority and migrating. They come to about 9 KB, and whoever needs one has no other source.

## What following the pages found

The pages were followed once on real processes, from the unpacked package: the README's example, every call of the API, the archive's commands, a divided demo, and a cluster of three sites with TLS. That cluster was founded by `ac67605f`, upgraded by the changelog's steps, and then had a node replaced, its stewardship moved, its steward fenced, credited and reopened, a site added and drained, and a node declared lost. Every step did what its page says. Four faults showed:

- The README asks only for a JDK, but `./escrow demo` stopped with "install Maven". The launcher now falls back on the wrapper, with which a fresh clone built in three minutes on three cores.
- Both releases and this build all called themselves 1.0.0. The documented upgrade would have unpacked the new package over the running one, which is also the way back, and `escrow status` showed one version in the middle of a roll. The build is now 1.1.0.
- `escrow help` was an unknown command, which suggested `escrow cancel`.
- The launcher did not rebuild after a change in `archive/`.
