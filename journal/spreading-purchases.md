# When a purchase is spread

Status: current.

**The problem.** A purchase stayed with its buyer for a second, in case its caller wanted all of it. So the other sites had their shares only about 1.2 s after the yes, and the README's example, which cuts a site off just after a purchase, failed 6 times of 10.
A site that was cut off during a purchase got its share only at the account's next use, which could be in the next cut.

## The change

`Settling` now queues an account when its witnesses have the sale: at the steward's own yes, or when the steward hears of another site's sale. It does not go sooner, since rights that outlive every copy of their sale make a fence's books inexact.
The second remains as the longest wait. Our first version had none, and on a link of 50 KB/s it spread half as many accounts in 30 s (`BackgroundTrafficTest`).
Up to 100 accounts in each lap of `Congestion` go at once, and more wait for the paced batches as before. Without that allowance a purchase at a busy steward would wait out a lap, which is the longest round trip.

An account whose turn comes while a member is out of reach is remembered, and gets another turn when that member is back. A steward remembers the latest 40,000. Older ones are spread at their next use, as before.
A sweep over all books after each heal would need no list, but would read 2 million rows after every short cut.

In the simulator, with the demo's three sites, a site that is cut off 200 ms after the yes has its share, whichever site sold (`SpreadingPurchasesTest`).

A caller who redeems a whole purchase at once now waits for it to be gathered again. These are single runs of the simulator at scale 0.005, with one node a site and no faults. They include the change in the next section.

| | Before | After |
|---|--:|--:|
| `peak`: calls that waited on the WAN, %; transfers per 1,000 | 0.0929; 19.2 | 0.0933; 19.4 |
| `churn`: likewise | 6.19; 875 | 6.20; 927 |
| `churn`'s new accounts, which redeem all that they buy: median and longest wait, ms | 181; 360 | 235; 389 |

## `partition-2h` cannot reach 98.5%

The goal was to serve 98.5% of what one central counter would, where we served 96.9%. The simulator needs over half an hour for it at any scale, so these figures come from twelve real ledgers that exchange their messages every 4 s, with 200 accounts in each short group. It takes 30 s, and gives 96.5% where the simulator gave 96.4% to 96.9%.

| Served, % of a central counter | `enterprise` | `tight` | `topped` | All |
|---|--:|--:|--:|--:|
| Before: three hours of habit | 98.63 | 96.44 | 68.58 | 96.51 |
| **Eight hours of habit** | **99.76** | **96.95** | **68.57** | **96.85** |
| Three hours, and a review corrects errors of under half the size | 98.63 | 97.15 | 68.57 | 96.71 |
| Both | 99.76 | 97.54 | 68.54 | 97.02 |
| Three hours, and five times the weight for sites that the account has not used | 98.70 | 96.02 | 68.27 | 96.38 |
| **A bound:** each balance is split by the demand that the cut will bring | 100 | 100 | 77.44 | **98.45** |

The `topped` accounts live on purchases under own IDs, which only their steward may decide. The central counter takes them all, but a purchase that is cut off from its steward is `unavailable`, and the units of any other stay on the steward's side.
That alone loses 1.55%, counted in units, even for a policy that knows which site will be cut off and every request to come. A real policy has seen about 20 requests of each account.

We kept the eight hours. The simulator has not confirmed the gain, and we did not measure the units left idle. By the ample accounts' demand they should rise by under 0.1 points. The finer reviews gain another 0.17 points, but lend more often to every account in use, and the peak has almost no bytes to spare.
We had guessed that the losses came from sites that an account had not used yet, but giving those more made it worse.
