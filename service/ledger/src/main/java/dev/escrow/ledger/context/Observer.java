package dev.escrow.ledger.context;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.FlatRequests;
import dev.escrow.ledger.model.HoldStatus;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;

/** Hears what a ledger does. Every replica of a site tells its own observer the same story. */
public interface Observer {
  /** What follows, up to {@link #applied}, is the work of this entry. They count from 0. */
  default void applying(long number, Entry entry) {}

  default void applied() {}

  /**
   * Each request gets exactly one answer, in its own entry or a later one. Tickets number the
   * requests in the order of the log.
   */
  default void answered(long ticket, Answer answer) {}

  /**
   * Stands for the answers to the plain redemptions from one position of this entry up to another.
   * Each has been charged here, and gets a first yes.
   *
   * @param firstTicket that of the one at the first position
   */
  default void charged(long firstTicket, FlatRequests requests, int from, int to, int site) {
    for (int i = from; i < to; i++) {
      answered(firstTicket + i - from, new Answer.Yes(requests.units(i), site, false));
    }
  }

  /**
   * News of a purchase, by its ID, or of units that an account has got back, by the account, goes
   * into this entry's streams to the sites that want it.
   */
  default void toppedUp(Key subject) {}

  /** This site keeps a copy of another's charge, so that a lookup may show it. */
  default void kept(ChargeRecord charge) {}

  /** Rights left for another site. */
  default void transferred(int to, Key account, long units) {}

  /** So many more units of this site's charge have come back, since it was a duplicate. */
  default void returned(ChargeRecord charge, long units) {}

  /**
   * This refund of an own ID has been sent to every member, so it may count whatever its answer.
   */
  default void refundOrdered(long ticket) {}

  /** A refund has freed so many more units of this site's charge at that position. */
  default void refunded(Key id, long position, long units) {}

  /** The hold with this key has closed. Its caller may be told only later. */
  default void holdClosed(Key account, Key hold, HoldStatus status) {}

  /** A redemption could not be answered in its own entry. */
  default void waited(Request.Redeem request) {}
}
