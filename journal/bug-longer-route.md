# An idle node turned a client away for good once its round trip had grown

**How it showed.** A relay added 65 ms each way to a client's route. From about 70 s on it got no yes, while a new client on the same route was served.

**Cause.** The node took the least age that a stream's batches had ever had for its distance, and the rest for a standing queue.

**Fix.** Only the last two spells of 2.5 s count (`Distance`). A spell begins only with a batch that neither the door's thread nor the stream's flow control has held up.
Without that condition a queue that stood for 5 s would pass for distance, and then grow by the same step again; that is argued, and was not tried.

**Tests.** `LongLivedStreamTest` and `DistanceTest`.

**Cost.** A caller whose delay jumps by over 100 ms can still be turned away for up to 5 s.

**Rerun** on a real node, with the library at 50 calls a second: seven laps of 20 s on the longer route each gave 1,000 yeses of 1,000.
