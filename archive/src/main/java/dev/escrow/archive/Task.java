package dev.escrow.archive;

import java.time.Duration;

/** Work that the archiver repeats on a thread of its own. An exception stops the archiver. */
interface Task {
  /** Does some of the work, and returns how long to pause before the next call. */
  Duration step() throws InterruptedException;
}
