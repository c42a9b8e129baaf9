/**
 * Runs a node on a real machine, with its listeners, logging and alarms.
 *
 * <p>Invariant: nothing on the node's loop waits for a log, a console or a name server.
 */
package dev.escrow.server;
