/**
 * Holds: rights that a site sets aside for one job, until the job's cost is known.
 *
 * <p>Invariant: a hold never leaves its site, and closes once, so one log orders its capture, its
 * release and its timeout. Every open hold has one record in the ID store and one live timer. Both
 * lie on disk, and memory holds one bit for each timer.
 */
package dev.escrow.ledger.hold;
