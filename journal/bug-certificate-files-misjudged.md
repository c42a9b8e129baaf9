# Three checks of certificate files judged by a stand-in

**Found by** a tester, on real processes, who tried to break the fixes for [misread input](bug-misread-input.md) and [an authority's expiry](bug-authority-and-keys.md). Each check had looked at something that was near to hand, in place of the thing that mattered.

| How it showed | Cause | Fix | Test in `KeyFormsTest` |
|---|---|---|---|
| An addition was called off after `nodes.pem` had been handed out. Nodes then refused every later list, so a dismissed node went on giving yeses | A list had to be as long as the last one | A list is refused only if it has lost a node that the cluster file names. The count is gone | `aDismissalCountsAfterAnAdditionThatWasCalledOff` |
| The metric gave 730 days, 25 s before callers failed with "certificate has expired". `ca.pem` held a successor with the authority's name, or an intermediate that outlasted its root | An issuer was found by its name, and the search stopped at the first | `ChainExpiry` follows signatures as far as the root, once for each edition of the files | `aSuccessorWithTheSameNameDoesNotHideTheAuthoritysEnd`, `aTrustedIntermediateDoesNotHideItsRootsEnd` |
| A command with `--ca <(cat ca.pem)` ended as `unavailable` | One reading of the file was checked, and another was used, which found the pipe empty | The file is read once, and the client is given the result | `aCommandReadsItsAuthoritiesOnceSinceTheyMayComeFromAPipe` |

The tester also saw a file of authorities refused because it held a CRL. That block is now passed over, as keys are (`aRevocationListMayShareTheAuthoritysFile`).

**Cost.** The JDK trusts an intermediate in `ca.pem` whatever its root's date, and OpenSSL does not. The metric takes the stricter view, so it can warn a cluster whose callers are all in Java.
