# A lot was known only by its request's ID

**Who found it.** A tester, on real processes, as two finds.

**How it showed.** With a seller's clock one second fast, a late expiry took 150 units of a later, lasting purchase. And a purchase under an own ID that the cluster had forgotten after 40 days never expired, if the first one had not expired yet.

**Cause.** A lot's name was its `ref`. A `witnessed` event has that too. Dated before the purchase, it took the purchase's place in the replay, whose balance then counted the units twice. A second purchase with that `ref` was ignored as a repeat.

**Fix.** A lot is named by its `ref` and the time of its event, and no event without a change enters a replay. The same `ref` within 29 days still makes no second lot, since a restored purchase has another time than its original. A witness tells of a new purchase only if the expiry differs too. By time alone, a witness that repeats itself a month later could have restored a purchase that was long spent.

A name of site, part and `seq` lost: a `seq` recurs after a shorter log, and neither a witness nor a restored purchase has one.

**Cost.** Format 6 rekeys the lots and drops their checkpoints, so each account's next replay starts at its oldest lot.

**Test.** `ExpiryAndAlertsTest.aWitnessThatIsDatedBeforeItsPurchaseHidesNoLateSpending`, `anIdBuysASecondLotOnlyOnceItCanHaveBeenForgotten` and `soDoesOneUnderAForgottenId`.
