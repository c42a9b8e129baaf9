# A caller that had finished sending lost answers

**How it showed.** An independent tester pipelined purchases and then shut the sending side of the socket, as `nc -N` does. Of 300, 256 were answered. Of 1,000, 716 were answered and 768 credited.

**Two causes.** A connection stops decoding while 256 requests are unanswered, and the end of the input discarded what it had not decoded.
And Netty 4.2.21 takes a socket out of its epoll set once that waits for nothing, but never puts it back. So the next wait for room to write failed, and closed the connection.

**The fix.** `HttpConnection` closes only when it has decoded and answered everything. Those calls keep the date of their arrival, and their caller counts as gone, so none is charged after a refusal.
`StayingRegistered` keeps such a socket in the set. It can go when Netty is mended. A TLS `close_notify` still closes both directions, as TLS 1.2 requires.

**A sibling.** A target in absolute form, such as `GET http://host/v1/...`, got status 404 even for a charged ID. `Router` now accepts it, as RFC 9112 requires.

**Tests.** `HttpDoorTest.andAllOfItsCallsThoughTheyFillThePipeline`, `.andThoughItIsSlowToReadThem` and `.takesATargetInAbsoluteForm`. The fixes cost nothing that we could name.

**An independent attempt to break it** found nothing. On real processes, half-closed pipelines of 200 to 5,000 purchases were answered and credited in full, and a target in absolute form was served. TLS was not tried.
