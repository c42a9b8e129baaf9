# Moving the files into packages by subsystem

Status: current.

## The problem

After the ledger was rebuilt, `core` had 131 classes in one package, `node` 73, `log` 49 and `store` 48. Every class could reach every other's fields, nothing said which part might use which, and the log depended on the whole ledger for an encoder and one constant. Many names were private words: a `Shelf`, a `Lookout`, a `Canvass` with a `STRAW` poll. The move had been put off twice, because there was always a branch that it would break.

## The options

| Option | Cost | Why not |
|---|---|---|
| Move by hand, and mend what the compiler rejects | About 1,800 declarations need `public`, and javac shows 100 errors at a time | Hours, during which nothing else can land |
| Make every member public with a regular expression | Minutes | It would publish members that no other package uses, and so lose the boundary that the move is for |
| A throwaway program on javac's own tree API | 21 s a run | **Chosen** |

The program attributed all sources at once, and took a table of old and new names. It renamed classes by symbol, which matters for names such as `Site`, `Run`, `Table` and `Link` that several classes shared. It widened a declaration only if a reference to it now crossed a package, if it was the static type of such an expression, or if it overrode one that did. The result compiled at the first try, with Error Prone and NullAway on.

It also wrote out the graph of references, so a proposed split could be judged before anything moved. An exact search over the orders of each module's packages gave the order with the fewest backward references. The first split had 29 pairs of classes that pointed back: 18 in the ledger, 4 in the node, 4 in the log and 3 in the store. Moving eight classes left 22. Ten of those use only a constant, which the compiler inlines and ArchUnit therefore cannot see. The other twelve are listed in `PackagesTest`, which fails if one is added, and also if one is removed but stays listed.

## What it cost

- About 1,800 declarations became public, many of them fields of `LedgerContext` and of the steward's rows. Java has no visibility between a package and the world, short of JPMS modules. That is a real loss: before, the store and the node could not see the ledger's insides at all.
- Some of those are public only for tests, which stayed in their module's root package unless they were named after one class.
- Three pinned checksums of encodings changed, since they hash the records' `toString`. No byte on the wire or on disk did.

## Wrong guesses

- We expected the cycle of 57 classes to make any order impossible without surgery. The rebuilt ledger was already nearly layered. Its one real knot is `Barriers`, which both the holder and the steward use, and which itself calls `Holdings`.
- We expected `placement` to lie below `steward`. The policy reads books and the steward knows only the `Placement` interface, so it lies above.
- Making `base` free of every library failed at once: `Encoder` hands out Protocol Buffers' `ByteString`.
- We took the renaming of variables for harmless. The migration passes the old log's head to the new code as JSON, so the record component `ballot` was a format. The quick tests passed, and `MigrationIT` caught it.

## The build's time

A clean build with the linters took 13.5 processor minutes, more than all the quick tests together. Each module forks two compilers, and the JVM optimised each as if it would run for long. With `-XX:TieredStopAtLevel=1` and the serial collector, building the ledger took 71 processor seconds in place of 136 (one run each, on four busy cores, where the elapsed times of 53 and 45 s say nothing). The same flags for Maven's own JVM saved 7 s more, too little to keep a file for. `-Dquick` drops the linters for the inner loop.

About 240 tests had names that continued the one before, such as `orAMinuteLater`. Each now stands by itself. Older entries in this journal may cite the former names of classes; `git log --follow` finds them.
