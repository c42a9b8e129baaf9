# An expiry that met a heal took lasting units

**Who found it.** A tester, on real processes. It is a race.

**How it showed.** A site's clock gained 5 s in a cut, and it redeemed 400 of 500 expiring units just before their expiry. After the heal the archiver sometimes withdrew 500.

**Cause.** Before it makes a replay final, the archiver catches up with the feeds and asks for a complete balance, which shows that the sites have compared their clocks. It did so in that order. If the cut ended between the two, the feeds had been read before they listed the error.

**Fix.** It asks first, and then catches up.

**Test.** `ExpiryAndAlertsTest.aClocksErrorThatIsFoundAtAHealIsReadBeforeAnythingIsFinal`.
