/**
 * Small clusters on one machine: their layout, ports and credentials, and the three that warm a
 * node's JVM, {@link dev.escrow.local.Training}, {@link dev.escrow.local.Rehearsal} and {@link
 * dev.escrow.local.WarmUp}. The demo and the bench build on these.
 *
 * <p>Invariant: production nodes ship this package, so it uses nothing of the simulator, the
 * workloads or the bench. From {@code testing} it takes only the in-memory hosts of {@code world}.
 */
package dev.escrow.local;
