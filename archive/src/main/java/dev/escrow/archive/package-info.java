/**
 * The archiver. Start at {@link dev.escrow.archive.Archiver}, and see journal/archive.md.
 *
 * <p>Invariant: a site's events commit together with its cursor, so each is archived once. The
 * archiver is an ordinary client of the cluster, so no fault of its own can overspend.
 */
package dev.escrow.archive;
