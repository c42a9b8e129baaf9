# An unfreeze just after its freeze was `unavailable` at a follower

**Who found it.** A tester listed it as a lead. It was what the tester's script still showed once [passed calls](bug-passed-calls.md) were mended.

**How it showed.** With no fault, a plain HTTP unfreeze that followed its freeze's yes was `unavailable` 4 times of 20 in an undivided site of three, and 4 of 10 in a divided one.

**Cause.** A follower dates a call by the entries that it knows to be committed. After a refusal the leader proposes one more entry at once, which tells every follower. A freeze overtakes calls in the same way, but has its own record, and so asked for no such entry. In a cluster of several sites, the others' replies usually bring one.

**Fix.** Applying a freeze now asks for it too (`Staleness.noteFreeze`). No decision or snapshot changes, so it needs no version.

**Cost.** One more entry after a freeze at an otherwise idle site.

**Test.** `UnfreezeAtAFollowerTest` failed before, in a cluster of one site.
