package dev.escrow.ledger.feed;

/** What an event records. The order is part of the feed's format. */
public enum EventType {
  PURCHASE,
  REDEMPTION,
  DUPLICATE,
  REFUND,
  WITHDRAWAL,
  CREDIT,
  WRITE_OFF,
  HOLD_TIMED_OUT,
  THRESHOLD,
  FREEZE
}
