# A second import overlooks an emptied account

**Found by** a tester, who tried to break the fix for imports of a newer export.

**How it showed.** An account was imported with 900 units. A newer file in which it had none was imported under the same batch. The 900 stayed, and the command exited with 0. With one unit left, it named the account and exited with 3.

**Cause.** An export left out empty accounts, and an import visits only the accounts in its file.

**Fix.** Both kinds of export write a line of 0 units for an account that has spent everything. The import treats it as any other line that lacks what the batch has bought, so it names the account and exits with 3.
We first thought of having the import list the cluster's accounts. But a file may be imported in parts under one batch, and each part would then fail for the others' accounts.

**Cost.** One line and three lookups for each empty account. The import of release 1.0 refuses such a file, and a file that it has exported still lacks those lines.

**Test.** `AccountImportTest.aLineOfNothingBuysNothingAndExposesWhatAnOlderFileBought`, and `ExpiryIT.anImportOfANewerExportNamesAnAccountThatHasBeenEmptied` on real nodes.
