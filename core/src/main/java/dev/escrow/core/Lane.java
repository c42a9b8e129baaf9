package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import java.util.List;

/** The two numbered streams that run from each site to each other. */
public enum Lane {
  /**
   * The IDs that a site has charged. A long cut leaves a great many, so nothing waits behind them.
   * It comes first so that, when both lanes arrive together, the IDs are known before the rest.
   */
  BULK,
  /** Rights, and everything that a caller may be waiting for. */
  URGENT;

  public static final List<Lane> ALL = List.of(values());

  public static Lane decode(Decoder in) {
    return ALL.get(in.below(ALL.size()));
  }
}
