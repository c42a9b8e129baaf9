# A node that ran out of memory hung if its log was blocked

**Who found it.** A review of [the fix for a blocked log](restricted-machines.md#a-blocked-log), by reading.

**How it showed.** With a heap of 8 MB and a full pipe as its output, a node was still there after 25 s. Its last line came only once the pipe was read.

**Cause.** `-XX:+ExitOnOutOfMemoryError` writes a line to standard output before it exits. That is usually the pipe which the log has filled.

**Fix.** If standard output is a pipe or a socket, the launcher passes it through `cat`. The log goes to standard error, so it cannot fill that new pipe.

**What was rejected.** `-XX:-DisplayVMOutput` would hide why a JVM has stopped or cannot start. Without the first flag a library could catch the error, and the node would run on half-changed state.

**Cost.** Such a node has one idle child process. Thread dumps use the same pipe, so a few of them could fill it while the log is blocked.

**Test.** `RestrictedMachineIT.aNodeThatRunsOutOfMemoryExitsThoughItsLogIsBlocked` has that scene.
