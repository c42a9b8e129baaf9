/**
 * The HTTP listener, the operator's routes and the console.
 *
 * <p>Invariant: a request that could be read in two ways is refused, and changes nothing.
 */
package dev.escrow.server.http;
