package dev.escrow.ledger.model;

/** Names a read barrier by the site that sent it, and by its number among that site's barriers. */
public record BarrierId(int origin, long number) {}
