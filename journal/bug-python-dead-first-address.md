# Python failed every call if a name's first address was dead

**Who found it.** A tester of the libraries' fixes, on real processes. Release 1.0 does not have it.

**How it showed.** A name had the addresses of a site's three nodes, and the first was off the network. Every call was `unavailable` after 10 s, though the site served.

**The cause.** An attempt's deadline had come to cover its connecting. The first address used that time up. The second connected, had a millisecond to answer and was closed, so each retry began again.

**The fix.** An attempt whose connecting has taken nearly all of its time sends nothing, and leaves the connection for the next.

**What it costs.** Each new connection to such a name still takes one attempt and one retry.

**Test.** `test_a_connection_that_took_a_whole_attempt_serves_the_next` fails without the fix.
