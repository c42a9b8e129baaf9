# A waiting read of the feed outlived its token and its caller

**Who found it.** Testers, on real processes of release 1.0.

| How it showed | Cause | Fix |
|---|---|---|
| A revoked token got events that were made up to a minute later | Each door checked the token only as the read arrived | `FeedReads`, which both doors now use, checks it again before the reply |
| After one caller had abandoned 270 waiting reads, every reader got 429, the archiver too | Nothing told `FeedReader` that a caller had gone | Each poll of a wait asks whether the connection or call is still open |
| One caller could also keep its connections open, to the same effect | The 256 places were one pool | The places are shared by token, as those of calls are |

**The same mistake elsewhere.** Writes that wait and gRPC streams already check their tokens again. Surveys wait two seconds at most.

**A choice.** HTTP cannot tell a closed socket from one that has only ended its sending side. So such a read ends as if its time were up, with a valid page, and is not dropped.

**Cost.** Each read verifies its token's signature, since a connection's cached check is not for other threads. A node can now hold 512 reads and 16 for each further token, so that one token keeps the 256 that it had. Callers that share a token, or a cluster without tokens, still share places.

**Tests.** The three tests of waiting reads in `AccessBugsIT`.
