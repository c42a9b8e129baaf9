/**
 * A real loop, disk and sockets behind {@code Host}, with the process's limits.
 *
 * <p>Invariant: a failed write or sync is never reported as done.
 */
package dev.escrow.server.machine;
