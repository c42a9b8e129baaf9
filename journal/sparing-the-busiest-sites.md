# The busiest sites need not be stewards

**Problem.** Stewards were chosen by their round trips alone. On the customer's network that gave iad, ord, dub, fra and dxb. iad and fra also have 20% and 15% of the demand, so their leaders were the fullest threads at the peak, at 59 to 70%. An earlier trial on nine nodes had taken iad's leader from 34% of a core to 23% by making it no steward.

Only six sites pass the two tests of centrality: those five and sjc. pnq gathers quickly enough (382 ms), but its longest round trip is 307 ms, and the limit is 292.

## Options

Each row is one run of `escrow simulate` with three nodes at each site, in virtual time, so it shows travel and not load. `racers.json` is a storm of races for the last units, and has late answers under every choice.

| Stewards | `racers.json`: late of 216,000 | `hot-drain.json` at 0.1: slowest refusal, ms | `peak.json` at 0.02: slowest refusal, ms | Its calls that wait for another site |
|---|--:|--:|--:|--:|
| iad, ord, dub, fra, dxb, as before | 366 | 398 | 402 | 0.096% |
| **ord, sjc, dub, dxb** | 274 | 436 | 404 | 0.099% |
| Those and pnq | 424 | 411 | 402 | 0.099% |

`hot-drain.json` and `peak.json` had no late or wrong answer under any choice.

## The choice

`StewardChoice` drops the busiest central site while it has over 1.5 times the mean demand. At first it kept only four, which gave the second row, and it now [keeps five](#five-stewards-after-all). We had expected to need pnq, so that each steward would keep a fifth of the accounts and not a quarter. But its races were late more often, and taking it would have meant loosening a limit that protects the 500 ms.

`init` and `size` take `--demand`, and `bench` works the demand out from its workload. `simulate` keeps the old choice, since its seeds draw their faults around the stewards. A cluster file with no list of stewards gets the same ones as before.

This is a change of configuration, and makes no code faster. It has two costs:

- Each steward has a quarter more to do. sjc, with 12% of the demand, is now the busiest of them.
- The share of calls that wait for another site rises to 0.099%, because fewer purchases are made at their own steward. At 0.1% those calls decide the p99.9.

## Five stewards after all

With four stewards, the peak's closing audit had 1,200 to 4,000 late answers, against 0 to 173 with five. The old build had them too once it was given the four, so the choice is the cause.

- **The routes do not explain it.** A refusal's three hops take 317 ms on average and 385 at most with the four, against 313 and 382 with the old five (computed).
- **The work does.** The audit reads, drains and overdraws 10,000 accounts in about a second, and each step brings a steward a message from every site. In a profile of 12 sites of one node, a steward's loop spent two thirds of its time in the ledger, mostly on reviewing books and taking in those messages.
  That code has hardly run before, and the compilers took more time than the loops. A quarter more accounts for each steward therefore lengthens a queue that has only about 100 ms to spare (argued).

`StewardChoice` now spares a busy site only while five central ones remain. That gives ord, sjc, dub, fra and dxb, and still spares iad.
In a profile of the peak, being one of four stewards added about 21% of a core to a leader's process. As one of five, fra's should go from 68 to 85%, and sjc's from 86 to 82, beside iad's 83. So the busiest leader is no busier (computed).

**That did not end the late answers.** One run with these five had 1,431 in its audit, and one with the four had 6,269. Other work filled the machine in both, and the builds and the threads' priorities differed too. A later profile [puts them down to compiling](opening-and-audit.md#the-audit-on-cold-nodes), on stewards and other sites alike.
