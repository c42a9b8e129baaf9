# An edit could retire a site down to one node

**Who found it.** A review. [It had been left as a limit](setup-and-alarms.md#a-site-of-one-node).

**How it showed.** By reading. A copy of a site's only node spends its rights again, so `escrow init` makes such a site only for a trial. But retiring all other nodes made one without a word.

**Cause.** The rule was in `init`, since a node must not refuse the file of a site that already has one node.

**Fix.** The log knows what the file cannot: how many members the site has now. Its leader ignores a list that would shrink the site to one, with an alarm. A site of one still starts, and may still replace its node.
The node sets that floor, and the log alone has none, so the log's own tests still pass through sites of one.

**A wrong guess.** We first meant to exempt sites that were founded with one node. That would exempt for ever a trial that has grown into production.

**Cost.** A site of two cannot become a site of one. `ReturningNodeIT` and `DismissalIT` did that to save a process, and now begin with three.

**Test.** `ShrinkingToOneTest`.
