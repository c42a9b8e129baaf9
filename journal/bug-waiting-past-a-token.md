# A call that asked to wait could be charged a minute after its token was revoked

**How it showed.** An independent tester read it in the code, and a test confirmed that the door still told the node to keep trying. P119 says that a change of the keys takes effect in about a second.

**The cause.** A stream checks its token again and again, but an HTTP or unary call did so only on arrival, and may wait for 60 s.

**The fix.** The door checks the token of each such call every 250 ms (`Lobby.Session.offerAwaiting`). Once it is revoked or has expired, the node treats the caller as gone, and answers `unavailable`.
It does not answer 401, which would say "not charged", because a try that is under way may still count, as after a hang-up.

**The test** is `ExposedDoorsTest.butTheNodeStopsTryingIt`, with real doors and a scripted node.

**The cost.** A timer for each such call. A token that expires during a wait now ends the wait. Calls that are pipelined on the same HTTP connection at that moment may be answered `unavailable` too, whatever their tokens.

**An independent attempt to break it** retired a token's key on real processes while two forwarded calls waited out a cut, one at a leader and one at a follower. Both were told `unavailable` within a second, and neither was charged after the heal. With the key kept, both were charged. It did not try gRPC.

**An independent attempt to break it** revoked a token during a cut, on real processes, while HTTP, unary and library calls waited at a leader and a follower. All were answered `unavailable`, the HTTP ones within 1.3 s, and none counted after the heal. Another token's calls went through.
4,000 pipelined calls left no timer after a hang-up or a revocation. It found one cost: a connection remembers one token, so calls that alternate two are verified afresh at each check.
About 9,000 such calls took the node from 0.4 of a core to 0.8 or 0.9, and to 1.2 with long headers. On cores of its own, no other caller waited over 60 ms.
