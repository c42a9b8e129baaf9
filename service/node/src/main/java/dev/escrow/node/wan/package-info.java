/**
 * The links between this site's leader and the other sites' leaders.
 *
 * <p>Invariant: a frame is sent again until the other site's log has it. A packet may be lost,
 * repeated or reordered.
 */
package dev.escrow.node.wan;
