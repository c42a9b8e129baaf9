/**
 * Converts a stopped cluster's data from the previous release. Start at {@link
 * dev.escrow.server.migrate.Migration}, and see docs/migrating.md for the operator's view.
 */
package dev.escrow.server.migrate;
