# Own IDs expire by generations

**The problem.** Clocks decided whether two charges of one ID were one request. A ledger's clock stands still while its site is off or suspended, so sites dated their lanes and inferred
how much time each had lost ([the earlier design](bug-late-duplicates.md)). Each inference had exceptions, and some of those were open wrong answers. `RequestIds` had grown to 1,014 lines, mostly notes of dates and of earlier uses.

**The rule** (`Generations`). A site that has spent a 16th of the retention period in a generation sends `Ready`. It enters the next generation once it has every member's `Ready`.
Two charges at most 17 generations apart are duplicates, and an ID replays for as long. Lost time can only lengthen a generation, so nothing has to measure it.
`Clocks`, `Timeline`, `Absences`, `Age` and `Previews` (1,283 lines) and five kinds of message went.

## Choices

| Question | Chosen | Why (argued) |
|---|---|---|
| Whose period sets a generation's length? | Each site's own | Every member must be ready, so the longest period prevails without any agreement on it |
| How fast does the tick run? | One for each microsecond, and one for each charge | In milliseconds, a site with 100,000 charges a second would run a hundred times as fast as an idle site during a cut, and the busy site's duplicates would nearly always count as the later ones |
| What do minted IDs keep of the clocks? | The median wall clock and the longest period (`WallClock`) | A delayed reading makes its sender look slow, which only keeps IDs longer. So the correction for delay went too |
| Do purchases' IDs age while their site is off? | No | That was the last use of the timeline, and remembering a purchase for longer credits nothing twice |

## How long an ID lasts

It lasts between 17 and 18 generations, which is 25.5 to 27 hours by default, plus one trip between the sites for each generation. Those trips show only under a short period.
**Measured** in the simulator, with a period of 20 s and sites in Virginia, Frankfurt and Singapore, an ID was new after 1.23 periods (`LostTimeTest`).

**A wrong guess.** `Ready` first waited for a heartbeat's packet, since no caller waits for it. But that delay is paid 18 times. In one of the nine stories of `LostTimeTest`, an ID was still free 1.25 periods after a heal.
`Ready` now leaves at once, and all nine pass. An idle ledger also asks for an entry at the moment when its generation ends.

## The tests

Three games reuse IDs amid cuts and outages. They assumed that an ID is new 52 hours after its first use, whatever has happened, and five of their variants failed on seed 0 for that reason.
They now have an exact oracle (`IdHistory`), which predicts every answer and the final cost from the generations of the charges. They keep their check in true time that no use costs twice.
The old games allowed a range of costs under suspensions, wrong clocks and full disks, and the new ones allow none. The game in which every site is suspended was expected to fail, and passes.

Faults hold the generations back, so two more games add a calm day after each heal, and require that IDs do expire and are paid for again.
`GenerationsTest` checks in true time that 17 generations span a period.
