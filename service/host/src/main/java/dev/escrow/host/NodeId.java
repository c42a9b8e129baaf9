package dev.escrow.host;

/** A node: its site's position in the cluster file, and its own position in that site. */
public record NodeId(int site, int number) {}
