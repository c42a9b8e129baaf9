# A damaged frame length made a node allocate gigabytes

**How it showed.** A scrub of a run whose first frame claimed 32 MB allocated 68 MB before it refused the frame. Runs grow to gigabytes, so one bad sector could exhaust the heap at every start.

**Cause.** `FrameFile.read` sized its buffers by the length, which only the checksum of the whole frame vouches for.

**Fix.** A frame of over 256 KiB has its checksum verified in steps of that size first.

**Other lengths.** We read every other decoder of the disk. The log's records (`Seal`) must fit in the bytes that were already read, a run's pages, fences and filters have sizes that
come from the checksummed manifest, and `Decoder` bounds every count by the length of its message. A peer's frame has a length of 24 bits.

**Test.** `DamagedLengthTest` fails without the fix. The bug was shown by that test alone, so there is no case to rerun on real processes.

**Cost.** A long frame is read twice, the second time from the page cache. No format changes.
