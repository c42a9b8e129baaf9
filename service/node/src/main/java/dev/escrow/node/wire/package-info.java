/**
 * The packets between sites, and their encoding.
 *
 * <p>Invariant: nodes exchange these only if each knows the version of the protocol that the other
 * is at.
 */
package dev.escrow.node.wire;
