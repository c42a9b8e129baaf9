# In a cut, TypeScript kept sending local calls to a paused node

**Who found it.** A tester, on real processes.

**How it showed.** One site was cut off, a follower at home was paused, and 4 calls a second needed the far site. Of 600 local redemptions, up to 208 took over a second.

**Cause.** A far call's deadline cuts its last attempt short, which marks a healthy node as silent. Once all nodes were marked, the library took the one that had failed longest ago. That was the paused one, since the others kept answering `unavailable`. Python had the same rule, and fails the same test, though the script did not show it there. Java showed no delay.

**Fix.** Among silent nodes, both libraries take the one that has missed the fewest attempts since its last answer. Two other ideas were dropped on paper. Not counting a shortened attempt would hide a paused node from any caller whose timeout is under 1.5 s. Preferring the node that was heard last would keep such a caller on one that has just died.

**Cost.** One counter for each node.

**Test.** "a node that missed one attempt goes before one that answers none", in both libraries. In the tester's script, none of the 600 now takes over a second.
