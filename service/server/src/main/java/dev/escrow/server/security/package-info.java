/**
 * Tokens, roles, certificates and keys.
 *
 * <p>Invariant: a call is allowed only by a valid token whose role and accounts cover it.
 */
package dev.escrow.server.security;
