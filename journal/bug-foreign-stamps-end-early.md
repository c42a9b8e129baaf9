# A healthy node dropped stamped writes early while connections kept coming

**Who found it.** A tester of the fix that applies `within` to another node's stamp, on real processes. That fix brought it out.

**How it showed.** Callers took a stamp from one node and wrote at another, each time on a new connection, at 200 to 500 writes a second on a crowded machine. With `within=350`, 2 to 34% were `unavailable` well before their time, and 1% with the libraries' 1,500.

**Cause.** A new connection is dated by when its port was last found empty. Netty on epoll accepted one connection on each trip, so only a trip with none showed that, and a busy port had no such trip.

**Fix.** Netty's loop stops early because it compares the new descriptor's number with the one byte that it pretends to have asked for. `respectMaybeMoreData(false)` has it accept until the queue is empty, or 16 times. A port is then dated like any other socket, and its special case in `Arrivals` is gone.
The tester's script then had 24,814 writes on new connections, and none was `unavailable`.

**What was rejected** (argued). A bound from the length of the backlog lets the date lag by thousands of connections, which is seconds at these rates.

**Cost.** One more `accept` call for each trip that takes a connection.

**Test.** `ArrivalsTest.connectionsThatKeepComingAreNotDatedFromBeforeTheFirst` failed before. `PausedDoorsTest` guards the other side, that no queued connection is dated too late.
