# Bounding what one account can cost the others

**Decision.** Every queue of calls that wait for another site shares its room among accounts (`Quota`). An entry examines only the first 64
claims that it leaves waiting in an account's line (`Line`, `Borrowing`), and an ID may wait at its steward with only 8 rival attempts.
A call that finds no room gets `overloaded`, or `unavailable` if the ledger has accepted an attempt with its ID. [The bounds](../docs/guarantees.md#one-tenant-beside-others).

## The problem

Every replica applies every entry on one thread, so a slow entry stops a whole site. Reading the code found three ways for a tenant to harm others.

| What the tenant does | Why it hurt | Before | Now |
|---|---|--:|--:|
| With a site down, sends 30 IDs with about 1,000 amounts each | After each refusal, all of the ID's other amounts asked again | 10.3 s for one entry | 0.3 s; 0.6 s with one amount |
| The same with one ID and 396 amounts, in steps | | 15.1 million | 0.24 million, as with one amount |
| Sends 4,096 purchases while 100,000 claims wait | Each purchase walked the whole line | 2.3 s for one entry | 0.02 s |
| The same with 20,000 claims, in steps | | 416 million | 4.8 million, as with 100 claims |
| Reads one balance 150,000 times a second | Its reads filled the window of calls to the steward | 10 of another account's 15 balance reads got `overloaded`, and its local redemptions took up to 190 ms | All are answered; 5 ms |

Times are from a busy machine, and the first includes the other 11 simulated sites. A *step* is a branch or a return in the bytecode of `core`,
which `Steps` counts. Tests use steps because they are the same in every run, and include loops that nobody thought to count.
In 16 random games that mix seven hostile tactics, the worst game cost 44,026 steps a request before, and costs 2,414 now. In 150 games the worst is 2,902, and the
worst entry takes 11.9 million steps.

## Why no bound can cause a wrong answer

- A claim behind the front of its line is only examined later, at the next tick (250 ms) at the latest. Rights are recalled for it at once, from a running sum.
- A purchase is withheld only from claims at the front. One further back may be paid from it, which is right, since the two calls overlapped.
- A claim or a rival that finds no room was never granted, so nobody was refused on the strength of it. It gets `unavailable`, since the ID may be charged for another attempt.

## Options

| Option | Result | Kept |
|---|---|---|
| An account may take as much room as it leaves free | Twenty accounts, each taking half of the rest, fill the queue | With 16 places for every account beyond the shared room |
| 8,192 shared places for reads | One account's 4,096 fill a new window between two sites. Other accounts' calls took 866 ms, or were turned away, until it had widened | No: 2,048 |
| One poll of the sites for all of an account's reads in an entry | Built. The quota bounds the polls without it, and it changed the checkpoint's format | No |
| A rate limit for each token | Argued only: no one rate suits all tenants, and a few calls a second could build a long line | No |

**A wrong guess.** The first test asked that another account's balance take at most 500 ms from sin. It takes 482 ms on idle links, since it needs two round trips
to the steward, and up to 524 ms beside a harmless 1,000 purchases a second, since a busy link gathers messages for 15 ms. The test now
allows each call its idle time plus that gathering: 546 ms for a balance, 273 ms for a purchase and 20 ms for a local redemption.

## Not done

- The ledger knows accounts, not tenants. A tenant that floods several hundred accounts at once gets 16 places for each, and can still fill a new window.
- A flood of writes that exceeds a site's capacity is [shed without regard to accounts](overload.md).
- A tick examines every waiting claim. The quotas bound that work, but it is not constant.
