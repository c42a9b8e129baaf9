# Starved nodes raised false alarms about UDP

**How it showed.** An independent tester saw overloaded nodes say that UDP was blocked. [The first fix](bug-steward-collapse.md) only made the sign last for 5 s, and a review noted that a longer starvation would still raise the alarm.

**Cause.** A node that is short of processor time loses datagrams, or reads them late, while its connections lose nothing. That is also what a firewall does.

**Fix.** The sign must now last while neither leader stands still for 200 ms, which this one sees by its ticks, and in the other by the times in its packets (`Symptom`). An alarm that has been raised stays until the sign goes. The alarm about long datagrams has the same rule.

**Test.** `BlockedConnectionTest.datagramsThatAreDroppedWhileANodeIsStarvedRaiseNoAlarm` starves either end for 20 s, and failed before. It was not run on real processes.

**Cost.** A port that really is closed is reported only once both leaders have run steadily for 5 s.

**An independent attempt to break it** blocked UDP between two real sites, once. Both raised the alarm in 7 s, and dropped it with the block. A leader that was stopped for 350 ms of every 400, for 20 s, caused none.
