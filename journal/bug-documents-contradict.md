# The documents contradicted each other, and the packages lacked what they name

**Who found it.** A reader who listed release 1.0's promises, and a tester who followed the manual from the packages.

**Cause.** A fact stood in two places, and a change rewrote one. The packages held `docs` but not the files that those pages use.

| Contradiction | How it is settled |
|---|---|
| An account's characters, the list of roles, what `refund` and `withdraw` may read, and who may read the status | The code was right. The `.proto`, `security.md`, `openapi.yaml` and `api.md` now say what it does |
| An incomplete refund's units "are back" | They come back after the heal if their payer is cut off, since no message reaches it |
| A shared name needs a restart | It needs none |
| More nodes add no speed, or much | They add little on real machines |
| A capture needs no other site | It is decided without one, but may wait for a steward in reach. Otherwise that steward could refuse units that a caller knows to be free |
| The deadline of a library's attempt; an hour's clock error; a failover of 3.5 s; the caught racer | The stronger wording stands, in the contract or the checks, and each shortfall is among the known issues |

**The packages** now hold the round trips for `init`, the examples, both HTTP libraries, the `.proto` files, the archive's schema and the journal. Links into the Java sources and `testing` still lead nowhere there.

**Cost.** The packages are larger by the journal's text.

**Test.** `PackagesIT` runs `init` with the node package's own round trips. No test compares the documents.
