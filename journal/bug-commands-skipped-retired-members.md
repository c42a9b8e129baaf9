# The operator's commands skipped members that the file retires

**How it showed.** An independent tester handed out an edit that moved a site to new machines, and did not start those. `fence` then took the site for stopped, although it was serving in a cut, and a purchase that it went on to acknowledge was lost.
`confirm-nodes` and `declare-lost` could not start such a site after an outage.

**The cause.** The commands asked only the nodes that the file does not retire. A retired node stays a member until the newcomers have joined.

**The fix.** They now ask retired nodes too (`Operator`). Such a machine may be long gone or have an old file, so its refusal is ignored, and so is a status by which it has left. If another node of its site has answered, it is awaited for only a second more.
A dismissed machine is still sent nothing, since its certificate is not trusted.

**The tests.** `RetiredMembersTest.aSiteIsNotFencedWhileARetiredMemberAnswers` and `.anOrderReachesARetiredMember` failed before.

**The cost.** A retired address that drops packets delays each round of a command by that second. A retired machine that runs and has missed its own removal must be stopped before its site is fenced.

**An independent attempt to break it** found nothing. On real processes, the three cases above now hold, and `confirm-nodes` started a site in under 5 s beside a retired address that dropped packets. It did not try TLS.
