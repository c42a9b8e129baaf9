/**
 * The cluster as a node knows it, without addresses.
 *
 * <p>Invariant: these values never change. A new cluster file makes new ones.
 */
package dev.escrow.node.config;
