# The quick tests waited on one core

Status: current.

`./mvnw verify` should take under 10 minutes on four cores and 8 GB, and took 13. It used only 24 minutes of processor time, so half of the machine stood idle.
Maven starts a module only once the modules that it uses have passed their tests, and each module ran its tests one at a time. The ledger's and the simulator's took 8 of the 13 minutes.

| Option | Result |
|---|---|
| Tag every test over 2 s as long | Not tried. It would move 81 tests and 7 minutes into the long tests, which are at their limit too |
| More JVMs for each module | Not tried. Each compiles the same code again and has its own heap, and it works only if Maven itself runs on JDK 25 |
| **Four classes at a time in one JVM,** in the four modules that keep virtual time | 9 min 10 s, with 27 minutes of processor time and 4.6 GB at the peak |

Both times are of one run from a fresh clone, on four cores of a busy machine. The first, 12 min 53 s, shared its cores with other builds, but matches the earlier figure of 13 minutes. In the second each JVM was told that the machine had 8 GB.

That was too little margin. With the eight slowest tests tagged as long and some new ones added, a run took 10 min 25 s while the machine's load was about 100 on 32 cores.
So seven classes were tagged too, which held about 40% of the simulator's time. The server's tests are now the longest path, at 3.5 minutes. They wait on real sockets and clocks, so they still run one at a time.
