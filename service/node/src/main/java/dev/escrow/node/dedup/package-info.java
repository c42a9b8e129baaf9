/**
 * Runs the duplicate index on a site's nodes, and moves its records between sites outside their
 * logs.
 *
 * <p>Every node has an {@link dev.escrow.node.dedup.IndexHost}. The leader also has an {@link
 * dev.escrow.node.dedup.IndexRouter}, which chooses each slot's replicas, sends this site's charge
 * streams, passes messages between replicas and other sites, and gathers reports for the log.
 *
 * <p>Invariant: nothing here is durable. All of it is rebuilt from the replicas' cursors, so a lost
 * or repeated message costs only time.
 */
package dev.escrow.node.dedup;
