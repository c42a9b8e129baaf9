package dev.escrow.host;

/**
 * A few bytes that outlast a process, but not a restart of its machine. No image of a disk holds
 * them, so they never go back to an earlier value.
 */
public interface BootMemory {
  /** What was last written since the machine started, or no bytes. */
  byte[] read();

  /** Replaces the bytes at once. If that cannot be done, none are left. */
  void write(byte[] bytes);
}
