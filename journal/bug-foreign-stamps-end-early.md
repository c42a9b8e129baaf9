# A healthy node drops stamped writes early while connections keep coming

**Who found it.** A tester of the fix that applies `within` to another node's stamp, on real processes. It is open, and that fix caused it.

**How it showed.** Callers took a stamp from one node and wrote at another, each time on a new connection, at 200 to 500 writes a second on a crowded machine. With `within=350`, 2 to 34% were `unavailable` well before their time, and 1% with the libraries' 1,500. With keep-alive none was, nor at release 1.1.0.

**Cause, by reading.** The time now counts from the earliest that the call can have reached the machine. For a new connection that is when its port was last found empty, and `Arrivals` learns that only from a trip that accepts nothing.

**Why the fix stays.** The bug that it cured let a given-up call undo a confirmed threshold. This one only makes a caller retry.

**A cure that is untried.** Bound the port's date by the length of its backlog, as `BufferAge` does for bytes, or empty the queue on each trip.

**Test.** There is none yet.
