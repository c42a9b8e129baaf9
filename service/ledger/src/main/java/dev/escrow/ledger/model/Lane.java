package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import java.util.List;

/** The two numbered streams that run from each site to each other. */
public enum Lane {
  /**
   * Copies that guard against the loss of a site. Nothing that a caller needs waits behind them.
   */
  BULK,
  /** Rights, and everything that a caller may be waiting for. */
  URGENT;

  public static final List<Lane> ALL = List.of(values());

  public static Lane decode(Decoder in) {
    return ALL.get(in.below(ALL.size()));
  }
}
