/**
 * A caller's attempt while it waits at a node.
 *
 * <p>Invariant: each attempt is answered once, and in time.
 */
package dev.escrow.node.request;
