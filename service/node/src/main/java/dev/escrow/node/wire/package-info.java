/**
 * The packets between sites, and their encoding.
 *
 * <p>Invariant: nodes exchange these only if their {@code Formats} agree.
 */
package dev.escrow.node.wire;
