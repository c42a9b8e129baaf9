package dev.escrow.ledger.model;

/** How one site sees another. */
public enum Reach {
  /** Messages pass both ways, perhaps through a third site. */
  UP,
  /** They have stopped, but too lately to tell a cut from a hiccup. */
  SILENT,
  CUT
}
