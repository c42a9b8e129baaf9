# An idle node turned a client away for good once its round trip had grown

**How it showed.** A relay added 65 ms each way to a client's route. From about 70 s on it got no yes, while a new client on the same route was served.

**Cause.** The node took the least age that a stream's batches had ever had for its distance, and the rest for a standing queue.

**Fix.** Only the last two spells of 2.5 s count (`Distance`). A spell begins only with a batch that neither the door's thread nor the stream's flow control has held up.
Without that condition a queue that stood for 5 s would pass for distance, and then grow by the same step again; that is argued, and was not tried.

That still turned a caller away for up to 5 s after its delay had jumped by over 100 ms. So a batch's age is taken for the distance at once if the node read it as it came,
under 32 KiB had been ahead of it on its stream, and the age is below the default timeout of 2 s. A busier caller's window narrows until that is so.

**Tests.** `LongLivedStreamTest`, whose two cases of a longer route each failed before their fix, and `DistanceTest`.

**Cost.** A queue of under 32 KiB on a slow link no longer narrows its caller's window.

**Rerun** on a real node, with the library at 50 calls a second: seven laps of 20 s on the longer route each gave 1,000 yeses of 1,000. So did three laps after the second fix.

**An independent attempt to break it,** by reading only, found that distance steers nothing but the caller's window, and that a queue in the node, its socket or the stream's flow control still counts as one.
