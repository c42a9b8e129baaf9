# A fence made a 404 or a refusal untrue

**How it showed.** After a holder's fence, a lookup said 404 of an ID that the lost site had charged. And when a fence closed a grant that a survivor shared with the lost site,
the survivor charged the ID and told its retry `cut_off`, or charged it after a lookup's 404.

**Cause.** Lookups were careful only on a lost steward's accounts. A site passed on the steward's refusal without looking whether it had charged the ID meanwhile.

**Fix.** For a retention period after any fence, the lookup of an own ID that no survivor knows is `unavailable` (`Reads`). A site that gets a refusal for an ID that it has charged replays the yes (`Redemptions`).

**Tests.** `SurvivorsKnowledgeTest.aLookupDoesNotDenyTheYesOfALostHolder`, and the two stories there on a shared grant.
The independent check had reported that 503 as `fence_lookup_cannot_know`, although the contract allows it. It now accepts a 503 only for an ID with no yes but those of the lost site's last moments,
which is stricter than before on a lost steward's accounts.

**Cost.** For that period no own ID gets a 404. No design can avoid that, since an ID that only the lost site charged looks unused to every survivor.

**Rerun.** On real processes, `testing/blackbox/spot lookup_after_a_fence` holds.
