# Which late answers the network forces

**The problem.** We called five causes of [late answers](late-answers.md) limits, and named one whenever its fault was near. That hid flaws of ours, and two of the five were no limits at all.
A limit needs two histories that look the same to a site for as long as an attempt may wait, and that demand different answers. `Lookalikes` now looks for the second history, attempt by attempt.

Below, L is when a site's last news arrives. "Slowness is not a partition" has no bound in the contract; we promise to [sit out 700 ms](../docs/guarantees.md#when-a-site-is-called-cut).

| Cause | What happened | What looks the same | It applies to an attempt only if |
|---|---|---|---|
| `delay_step` | Every route to some site grew longer. `unavailable` is late | Every route was cut. Silence is late | No route brings news until 200 ms after both L and the attempt's start |
| `far_cut` | A cut, whose first second is over. Only `cut_off` is in time | A step in delay. `cut_off` is wrong | The site was connected before, and the attempt's 200 ms end before L + 700. So news takes over 500 ms, which needs added delay or a detour |
| `wider_cut` | A site could hear others, who could not hear it. Then it stopped hearing them. Only `cut_off` is in time | The cut healed, and a step in delay holds up the news. `cut_off` is wrong | It has no other cut to go by, and the attempt was sent between L + 200 and L + 500 |

`wider_cut` rests on how the check reads the contract. It allows `cut_off` after a heal for the round trip as it was at the heal, and it does not take a cut that closes for a new one.
Were either read the other way, those answers would not be late. We changed neither.

On seeds 5,001 to 10,000, those late for a cause on this page, or `long_delay` or `unexplained`, went from 114 at `6836501` to 82 at `126a990`.
Seeds named for the three limits went from 19, 6 and 38 to 8, 2 and 28, by cures and by the narrower test.

## What is ours
- **`slack`**: within 80 ms of one of those three. We answer at 140 to 160 ms, not at 200, and heartbeats are 20 ms apart. Falling silent at 170 put 10 of 96 late seeds on time. We keep the slack, since [a busy machine needs it](cut-or-hiccup.md).
- **`far_decider` is no limit below a round trip of 400 ms.** A partitioned site that forwards a minted ID cannot repeat a refusal, since the decider may have sold or charged since. But the decider could hold back each such yes until the
  asker had heard, and each has 200 ms to spend. That would slow purchases to the limit in every partition, so we did not build it. Instead the decider leases its refusal, and a retry whose last refusal came too late waits 186 ms, not 150. That serves round trips up to about 175 ms. [The lease is described here](far-refusals.md).
- **A step on one link** is no limit if a third site is near enough to vouch for the far end. We built that (`11ee3da`). It put 3 of the 96 on time, and we took it out. These are `link_step`. Beacons vouch about 190 ms later than the network could, since they are 50 ms apart on each leg.
- **`stall`** was [our transport's](round-a-stall.md).

## What the tracing found
| Hidden under | Flaw | Cure |
|---|---|---|
| `far_cut` | The cut was declared in time, but that told the waiting requests to retry | The leader runs them again |
| `wider_cut` | The doubt lasted up to 900 ms, and even while another site was surely cut off | 700 ms, and none then |
| `stall` | After any hiccup, requests were given up at 460 ms although added delay allowed them seconds | The leader measures the delay |

Each has a story in `TroubledLinksTest`.
