# A runtime folder on a disk let old images start

**Who found it.** A review of release 1.0, by reading.

**How it showed.** If `--runtime` named a folder on a disk, a machine's image brought its mark back. The restored nodes then took themselves for restarted processes, and needed nobody's word to spend their site's rights again.

**Cause.** Only the manual said that the folder must be in memory.

**The first fix.** `RuntimeFile` stamps the file with the kernel's ID of the boot, and ignores one with another stamp. The stamp follows the mark, where release 1.0 does not look, and a file without one is believed. So neither an upgrade nor a rollback counts as a loss of power.

We chose that because the demo, the benchmark and the tests kept the folder beside their data. But the stamp does not help with an image that release 1.0 wrote, a volume that is restored under a running kernel, or a system other than Linux.

**The second fix.** `escrow node` refuses a folder whose file system is not in memory, before it touches its data. Programs that run many nodes on one machine give each a folder in `/dev/shm` (`MachineMemory`).
The stamp stays, for a container whose tmpfs is saved and restored after a reboot.

**A bug that the first fix bred.** By reading, a demo could not resume after its machine had restarted, since all of its sites then waited for an operator. Its memory now ends with every run, and it confirms its own nodes when it resumes (`DemoIT`).

**Cost.** A node whose `--runtime` is on a disk no longer starts. On macOS no file can be kept, so every restart counts as one of the machine.

**Test.** `RuntimeFileTest.aFileThatOutlastsARestartOfTheMachineIsNotBelieved` fails without the comparison, and `FoundingIT.aRuntimeFolderOnADiskIsRefused` without the refusal.
