# Statements were refused, or turned incomplete

**Who found it.** Testers, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a site that never joined was fenced, no past month could be invoiced | Its gap began where it had last been read, which was 1970 | A site that is new to the archive counts as read up to where all the others are | `ArchiveTest.fencingASiteThatNeverJoinedLeavesEarlierStatementsComplete` |
| `escrow statement` failed for an account with a vertical bar | The path was not encoded | It is | `ArchiveIT` |
| A token with the role `withdraw` could read a balance, but no statement | The check asked for a local balance, which that role lacks | It goes by the right to a balance | `ArchiveIT`, with keys and by asking |

**What is left.** The archive cannot tell that a fenced site never served, so the time from its listing to its fence stays incomplete. A gap that release 1.0 recorded from 1970 is not mended.

**Cost.** A refused reader costs a second call to a node.

**The fix bred a bug,** which a tester found by reading. A new site now began at the others' time, but a time of 0 was also how the archive knew that it had never read a site. An export would have called itself complete without that site. The row now says so apart from its time (`theBooksDoNotAddUpUntilASiteThatIsListedLaterHasBeenRead`).
