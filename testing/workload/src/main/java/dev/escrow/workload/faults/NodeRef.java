package dev.escrow.workload.faults;

/** A node, by the position of its site and its number in that site. */
public record NodeRef(int site, int node) {}
