# A second import overlooks an emptied account

**Found by** a tester, who tried to break the fix for imports of a newer export.

**How it showed.** An account was imported with 900 units. A newer file in which it had none was imported under the same batch. The 900 stayed, and the command exited with 0. With one unit left, it named the account and exited with 3.

**Cause.** An export leaves out empty accounts, and an import visits only the accounts in its file.

**Fix and test.** Neither has been tried. An export could carry a line of 0 units for each such account.
