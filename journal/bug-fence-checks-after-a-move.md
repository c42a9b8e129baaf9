# The checks of a fence went by an account's first steward

Status: current.

**Who found it.** Fresh seeds on release 1.0: `./escrow simulate --moves` with `--seed 73000056`, `74000524` and `74001472`.

**How it showed.** After a fence, an account's purchases "came to 76, and not 80 to 81", or 71 and not 72. In the third run, 73 rights were at no site.

**The cause.** The checker was wrong in all three. Each account had moved to another steward before the site was lost, and `LossesBounded` and `RightsInFlight` still asked the founding topology for its steward.

- In 73000056 and 74001472, the lost site sold while it was cut off from all others, which the fault model of that release allowed it to forget. The checker takes a sale to be known once the steward has the seller's urgent lane as far as it went at the sale.
  It looked at the lane to the first steward. Nothing had been put there since the cut, so all of it had "arrived".
- In 74000524, the steward lent 73 units to a site that had already pledged 443 back, and whose pledge never arrived. The checker keeps a loan in flight for that very reason, but did not take a transfer from the new steward for a loan. The service had written the 73 off, which is right.

**A wrong guess.** The first two looked like a yes that was given before the seller knew that it was alone. The views in its log showed every other site cut off in the entry of each yes.

**The fix.** Both checks ask the ledger that acted who its steward was. They are as strict as before where nothing has moved. After a move they now hold the real steward to what they held the first one to.

**What it cost.** Nothing.

**Tests.** `LossesAfterAMoveTest` has both stories, and each fails with the first steward put back. The three seeds passed on release 1.0 with only the checker changed.
