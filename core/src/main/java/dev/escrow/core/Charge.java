package dev.escrow.core;

/**
 * What is remembered of a request that got a yes.
 *
 * @param site the site that said yes
 * @param second when, on the ledger's own clock; it fits in 32 bits
 */
public record Charge(long units, int site, long second) {}
