/**
 * Reads and edits the cluster file and the secret files beside it.
 *
 * <p>Invariant: a file is used whole or not at all, and a mistake in it is named.
 */
package dev.escrow.server.config;
