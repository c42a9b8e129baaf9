/**
 * The messages between a site's nodes, and their encoding.
 *
 * <p>Invariant: a message that is lost or repeated costs time, and never a committed entry.
 */
package dev.escrow.raft.wire;
