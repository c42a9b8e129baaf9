# A frozen account spent at a new site

Status: current.

**How it showed.** On real processes, an account was frozen everywhere and a site was then added by the manual's steps. The new site spent all 900 units. The manual told operators to repeat every freeze.

**The cause.** A freeze travelled only with its call. For the same reason the feeds, and so an export, lacked the freezes of version 11.

**The fix** (`StandingFreezes`, version 13). Each member walks its freezes and names them to a new site, 2,000 rows in each lap of the links. The new site answers new redemptions and holds `unavailable` until it has one member's whole list.
The first part travels in the first record that the site is sent, so a short list costs no wait. The same walk runs once when version 13 becomes active, for the feed and for the sites that joined earlier.

| Option (argued) | Why it lost |
|---|---|
| Also forward each change until the join has settled | It is not needed. A reply's header tells the called site of the newcomer, so a call that any member applies after it began its list cannot be complete without the newcomer |
| Wait for every member's list | One cut just after the join would stop the new site, and any one list has every complete freeze |
| Have the steward refuse rights to a frozen account | Rights also come by gifts and loans, and a withdrawal needs them |
| Go by the new site's own active version | Its log begins at version 11, and it can park a redemption before it takes up 13. It goes by the versions in its members' headers instead |

**What is left.** A freeze of version 11 whose account never bought anything has no name at any site, so no feed can show it. It still holds, at new sites too, and [is shown once the account buys](bug-freeze-of-a-nameless-account.md).

**Tests.** `StandingFreezesTest` has a long list, both upgrades, and 300 random histories of calls, joins and cuts.
