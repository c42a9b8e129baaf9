# The library let one faulty node speak for its site

An independent tester found these cases on real processes.

**A node that had missed a new key** made 5 of 30 fresh clients return a final `unauthenticated`. A client took the first objection for the site's, if it had heard no other node yet.
It now dials all the nodes, and gives up only if most of them object, or if the rest have all failed (`Router.siteObjects`).
`DispatcherTest.oneNodeThatLacksTheKeyDoesNotSpeakForItsSite` failed before.
The cost is that a wrong token is reported a round trip later, or up to 3 s later if half of the nodes or more are silent.

**The same node still spoke for its site as an outage ended**, in 20 of 48 calls of a later independent test, because the other nodes' failures from the outage still counted.
A failure now counts only if its stream was opened after the node began to object. `DispatcherTest.oneNodeThatLacksTheKeyDoesNotSpeakForItsSiteAsAnOutageEnds` failed before.
The cost is that, while half of the nodes or more are down, a wrong token is first reported only after they have been dialled again: up to about a second later, or 3 s more if they are silent.

**It could still do so for half a second after the others were back,** as a review found, if it had objected all through their outage. Their last failures were then newer than its first objection.
A failure now counts against a call only if its stream was also opened after that call began. `DispatcherTest.oneNodeThatLacksTheKeyDoesNotSpeakForItsSiteJustAfterTheOthersReturn` failed before.
So while half of the nodes or more are down, each call with a wrong token waits for them to be dialled again, and one with a shorter timeout is `unavailable`.

**A follower that had just lost its link to the leader** held calls for 2.3 s, at a site of nine nodes. The follower still said that it was ready, so each retry went back to it.
A retry now has the client pass over the front that left its call undecided, for a second (`Router.avoid`). Only one front is avoided at a time, so a partition, in which all of them say `unavailable`, cannot crowd the calls on to one.
`LargeSiteTest.aRetryAvoidsTheFrontThatLeftItsCallUndecided` failed before. The cost is that the other fronts carry that one's share meanwhile.

**An independent attempt to break it** found the second case, on real processes. After its fix, 48 calls of 48 got their yes. The choice of a front for a retry was only read.
