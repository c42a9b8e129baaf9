/**
 * Converts a stopped cluster's data from the previous release. Start at {@link
 * dev.escrow.server.migrate.Migration}, and see docs/migrating.md for the operator's view.
 *
 * <p>Invariant: each step can be interrupted and repeated, and what cannot be converted is left
 * untouched.
 */
package dev.escrow.server.migrate;
