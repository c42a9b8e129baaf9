# Packaging a node without the simulator

Status: current.

**Decision.** The build makes two tarballs from one `escrow.jar` and one launcher. The one for nodes leaves out four jars: the simulator, the bench, the workloads' driver, and the commands that front them. It keeps `world`, the in-memory hosts.

**The problem.** To install, an operator copied four paths out of a checkout, and the result printed errors unless a variable was set. Nothing said which version a node ran.
Every node also carried the simulator and the bench, including the code that kills processes and cuts links. They could not just be deleted, since a node used both: `Training` was in the bench and `Rehearsal` in the simulator, and [a start depends on them](cold-starts.md).

## Keeping the warm-up

These options were argued, but for the figures, which are from that entry.

| Option | Verdict |
|---|---|
| Train on the build machine, and ship the cache | The cache is valid for one JDK build alone, and the package is meant to run on any JDK 25. It would also add 108 MB |
| Train with the full package, and run with the small one | The JVM refuses a cache whose class path differs |
| Drop the rehearsal, and with it `world` | A new node's mean wait in its first half second was 19 to 86 ms without it, against 15 |
| **Move both into a module that nodes ship, `service/local`** | Chosen. They needed only `world` and five small classes of the bench, which now takes those from there |

## Where the testing commands go

We first put each command into the module that it fronts. That failed to compile, since `simulate` silences the server's logging. A dependency of the simulator on the server would have made every simulator test wait for the server's build, so these commands have a module of their own, `testing/commands`.

`cli` depends on it only at run time, so the compiler rejects any use of it. `Main` finds them by name. A `ServiceLoader` would have been more usual, but could not tell a missing command from a mistyped one, and so could not say which package has it.

Both packages have the same manifest, and the JVM skips the jars that are absent. We feared that the start-up cache would object to those. It does not: from the unpacked package for nodes, training took 36 s on four cores, and the next node started with the cache.

## What it gains

Almost no space: the two tarballs take 55.9 and 56.5 MB. Third-party jars are nearly all of it, led by gRPC's shaded Netty for the client (10.9 MB), Bouncy Castle for `init` (7.3) and fastutil (6.6).
The gain is that a production machine has no command that injects faults, and that the build keeps production code from using the simulator.

`PackagesIT` unpacks each tarball outside the checkout, into a path with a space, and runs it with only `PATH` and `JAVA_HOME` set. It does not train, which would double its time.

## The version

It comes from the build, through one filtered resource. The jar's manifest would have needed no resource, but tests run from folders of classes and would have seen none.
It is for people alone. Whether two nodes may talk still depends on the numbers of their rules and formats.
