/**
 * Admits the listeners' calls to the node's loop, and counts them.
 *
 * <p>Invariant: the calls that wait are bounded, and a call that is turned away here has not been
 * charged.
 */
package dev.escrow.server.ingress;
