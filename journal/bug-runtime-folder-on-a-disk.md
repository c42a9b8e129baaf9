# A runtime folder on a disk let old images start

**Who found it.** A review of release 1.0, by reading.

**How it showed.** If `--runtime` named a folder on a disk, a machine's image brought its mark back. The restored nodes then took themselves for restarted processes, and needed nobody's word to spend their site's rights again.

**Cause.** Only the manual said that the folder must be in memory.

**Fix.** `RuntimeFile` stamps the file with the kernel's ID of the boot, and ignores one with another stamp. The stamp follows the mark, where release 1.0 does not look, and a file without one is believed. So neither an upgrade nor a rollback counts as a loss of power.

**Why the folder is not refused.** The demo, the benchmark and the tests on real processes keep it beside their data, and macOS has no tmpfs. The stamp makes such a folder safe on Linux, and breaks none of them.

**What is left.** The stamp does not help with an image that release 1.0 wrote, a volume that is restored under a running kernel, or a system other than Linux. Refusing the folder would cover those.

**Cost.** About 50 bytes.

**Test.** `RuntimeFileTest.aFileThatOutlastsARestartOfTheMachineIsNotBelieved` fails without the comparison.
