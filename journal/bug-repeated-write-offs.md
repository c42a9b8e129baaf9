# A second fence repeated the first one's write-off events

Status: current.

**Who found it.** A review, and then a tester on real processes of release 1.0.

**How it showed.** A site was fenced, and then the account's steward. The feeds had write-offs of 223 and 529 units, where 529 were written off in all.
The review also found the opposite: a refund that enlarged a write-off just after a move had no event.

**The cause.** An event is for the rise since the last one, and only the steward knew how much it had listed. An heir assumed nothing, and a steward after a move assumed everything.

**The fix.** With each event the steward sends every member the total that is listed (`WriteOffListed`). It sends all of its totals again after a join, and when protocol version 12 becomes active.
They travel ahead of the markers for which a new steward waits, so neither assumption is needed.

**An option that lost** (argued). The heir could work out the write-off as it stood before the second fence. But that depends on transfers which only the lost steward had counted.

**What it cost.** For each account with a write-off, every member gets one bulk message and keeps one row. The events come more slowly while a link has a queue.

**Tests.** The stories of `WriteOffEventsTest` fail under version 11.

**It came back** when the heir was cut off as the steward listed its last event. Other survivors had the total, but nobody passed it on. Every member now restates its totals to each new steward, and `WriteOffEventsTest.soItDoesIfItHasNotHeardOfTheStewardsLastEvent` shows that.

**What is left.** A steward can be lost after an event and before any survivor has the total. The heir then repeats the event, since it cannot know that there was one. Telling the others first would instead lose events.
`WriteOffEventsTest.soItDoesIfNoSurvivorHasHeardOfThatEvent` reproduces that, and is expected to fail.

No order of messages cures it while an event states a change. The steward may be destroyed just before or just after the entry with the event, and the survivors have received the same in both cases. So they repeat it in one, or omit it in the other.
An event that stated the total would let a reader drop the repeat, but every reader would have to change.
