# The simulator, and what it found

`world` gives nodes machines, disks and wires in virtual time. `simulator` runs the shipped node and client on them, and `workload`
drives and checks them as it does real processes. Code takes no time there, unless the machines [charge for it](charging-for-work.md).
All figures are from a busy machine.

## Choices (argued, not compared)
- **One history for each site.** The first replica to apply an entry writes it down, and every later one must give the same answers and
  send the same bytes. Comparing states at the end would miss a replica that was wrong for a while.
- **Conservation without reading messages.** Held plus spent never exceeds bought, and equals it once an account has been still while
  every stream drained four times. Adding up what is in flight would have repeated the ledger's logic, and so its mistakes.
  Neither of these two checks has fired yet.
- **Ambushes.** A step of a transfer lasts a millisecond, so crashes wait for their step instead of coming at random.
- **Wires behave like TCP:** a lost packet stalls those behind it. A cut heals within 200 ms, though, where a real redial takes two round trips.

## Bugs found
Those with a star are retold in `FoundBySeedsTest`. None overspent or lost a yes.

| Seen as | Cause | Cure |
|---|---|---|
| `unsettled`* | Lost frames were resent only on a link idle for 20 ms, so a busy one stalled for good | Look on every tick |
| A charged ID told `insufficient`* | It was paid from a purchase that the steward had not heard of | An own ID waits for that news |
| `id_reused` for an ID never charged* | The rival was refused for a grant that was then withdrawn | It waits for the confirmation. That made 6 of 1,500 seeds late, so at first it waited only while partitioned, but a cut can end first |
| `cut_off` while connected* | A new leader repeated its predecessor's cut; an election hid a heal; a heal counted only once both ways were proven | Each now makes the site silent, not cut |
| `cut_off` on a lossy link* | Stalls outlasted the 690 ms that made a cut | A link that has held packets back gets 3 s. Seeds with a wrong refusal fell from 9 of 600 to 1 of 800, and late ones rose from 10% to 14% |
| `cut_off` in a link's first stall, on a detour, or at a new leader* | No connection showed that the network still worked | [Beacons](cut-or-hiccup.md) |
| `charged_twice`: refused, and yet charged* | A new leader took a refusal that was meant for the old one, while its own copy was on its way | Answers count only for the term that they name |
| A charged ID told `insufficient` (10 of about 6,900 seeds) | The steward discounted a late purchase that had been spent, which cancelled the units of a charge that it had not heard of | It discounts only what the buyer has kept |
| `late`* | A minority spoke for its site for 1.5 s, and a deserted leader for 0.5 s | `Spokesman` speaks only for a majority |
| `late`* | A brief cut or a detour pushed a request past 500 ms | `unavailable` at 460 ms (480 was too late on two cores) if any link has just broken or healed |
| `late`* | A request waited for a purchase made after it; an offer overtook its ask and was lent back | The steward discounts the one and holds the other |
| `late`* | A node that had been unplugged refused calls at once | It holds or forwards them |
| `late`* | A forwarded request's refusal always came too late | It is remembered for the retry |

## Corrections to the tests themselves
- Ambushes dropped packets after the load had ended, and clients gave up at 600 ms, before reads and detours are due.
- A stalled link backed off for up to 25 s, and outlived its fault. It now gives up and redials, as the server does.
- An ID sent again for *more* units is not a retry. To answer `id_reused` instead of a true `insufficient`, the steward would have to
  poll every holder before each refusal.
- A link heals when its loss ends. An excuse for slow, lossy links was added too, and taken out again: beacons mended the system instead.
- One cut ended in the same millisecond as another began. `FaultSchedule` healed the link and cut it again, which let held packets through while its timeline
  showed one unbroken cut. So the check blamed a true `cut_off` (seed 4874 at `3300ba6`). Links are now set once for each instant.

## What the seeds draw
Two to twelve sites, every fault of `FORMAT.md`, and a crash at each of a transfer's five steps; `SimulationTest` holds the first 300 to that. In a fifth, leaders also hand over. They block UDP only with `--block-udp`. Each seed also has [a second scenario](operations-in-the-seeds.md) that fences a site, adds one or changes members.
[Late answers](late-answers.md) has the results. A wrong `id_reused` once took until seed 14,729 to show, so more seeds may well find more.
