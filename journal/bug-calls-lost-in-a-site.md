# A call that was lost inside a site was never sent again

**How it showed.** In `OneCallGameTest`, a leader was cut off from its followers too briefly for an election. Calls made meanwhile were `unavailable` when their whole wait ended, which with `Prefer: wait` can be a minute.

**The cause.** A follower sent its calls again only to a new leader. But a connection that breaks loses what was written to it, calls or answers.

**The fix.** The batches and answers between a follower and its leader are numbered, and each end names those that it lacks (`Resending`). A message is taken once, so to the ledger a copy is only a slow message.
A follower that has waited for 60 ms without sending anything sends an empty batch, which is answered at once, so that a last message's loss shows too. Those pauses double up to 500 ms.

**An option that lost** (argued). Sending each call again after a timeout, as between sites, needs a record of every call at the leader, and gives an overloaded leader more to do.

**Tests.** `LostInASiteTest` fails without the fix. `OneCallGameTest` no longer excuses such calls. We did not run this on real processes.

**What it cost.** Each such message has about 15 more bytes, and is kept until the other end has it or its calls' deadlines have passed. A follower whose calls wait for another site sends up to 16 empty batches a second.

**An independent attempt to break it** ran 140 random seeds in which each follower's calls and answers were also lost, for 2 to 50% of the time, in spells of 4 ms to 4 s. None had a wrong answer, a call that entered a log after its deadline, or an unsettled request.
By reading, a copy keeps its deadline and its age, so a refusal makes it stale as it does any slow attempt, and what is kept is bounded by the follower's window. It was not tried under overload.
