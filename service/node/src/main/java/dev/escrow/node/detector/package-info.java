/**
 * The failure detector, which says which sites are in reach and by which route.
 *
 * <p>Invariant: a site is called cut off only on the evidence of beacons, and never for being slow.
 * No right depends on that verdict.
 */
package dev.escrow.node.detector;
