# The console misled in eleven small ways

**Found by** a tester of release 1.0, in a real browser. The totals themselves were always right.

| How it showed | Cause | Fix |
|---|---|---|
| One account's figures stood under another name | The input field was their only label | The heading names the account, and the field tells its format |
| A frozen account had a green verdict | The local balances' `frozen` was not read | The verdict names the sites that have frozen it |
| A tab with a revoked token said that no node answers, and made other consoles flag healthy sites | A refusal was taken for silence, and nothing ended the polling | Once as many nodes refuse the token as accept it, `Cluster` says so and sends nothing more |
| The demo's buttons polled an invalid name, with the same effect | They passed by the form's check | They use it |
| Refunds and withdrawals passed for purchases and redemptions, and events had no sign or reference | They were not drawn | They are shown as the commands show them |
| With the first site cut off, the healthy ones were blamed | The first ready node was always asked | The site that reaches the most others is asked |
| A token with curly quotes, or a silent node, gave the browser's own error | `fetch`'s errors were passed on | Each has a message |
| A reload lost the account, and a second tab missed the load | The first was not kept, and the second was read once | They are kept, and polled |
| An offline browser showed "0 of 3" and rates of 0 | No samples added up to 0 | It shows dashes |
| The line under the demo's buttons told of a cut that a command had since healed | Only the buttons wrote it | The demo counts its orders, and the page replaces the line after any later one |
| On a phone, the table's headings ran together | They had no padding | They have |

**What was rejected.** Signing out at the first refusal would let one node with a wrong clock lock every operator out.

**What remains.** A global balance has no field for a freeze, so `escrow balance` shows one only in a local balance.

**Cost.** None.

**Tests.** `ConsoleAccountIT`, and `ConsoleIT.aBrowserThatIsOfflineBlamesNoNode`. The padding, the message about a silent node and the polling of the load have none.
