/**
 * Connections and datagrams between nodes.
 *
 * <p>Invariant: the node hears only peers that have proved who they are, unless the cluster runs
 * without TLS.
 */
package dev.escrow.server.peer;
