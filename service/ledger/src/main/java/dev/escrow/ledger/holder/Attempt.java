package dev.escrow.ledger.holder;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.proto.AttemptProto;

/**
 * One sending of a redemption, as this site's log has it.
 *
 * @param toppedUp its account's {@link LateRefusals#toppedUp} as it began to wait
 * @param received its account's {@link Gifts#received} as it last asked the steward
 * @param stale whether a refusal of its ID may have overtaken it: see {@link Redemptions}
 */
record Attempt(
    long ticket, Redeem request, long sinceMillis, long toppedUp, long received, boolean stale) {
  Key id() {
    return request.id().key();
  }

  Key account() {
    return request.account();
  }

  long units() {
    return request.units();
  }

  /** The last time at which its caller is known to have waited for it. */
  long awaitedMillis() {
    return sinceMillis - request.ageMillis();
  }

  Attempt withReceived(long units) {
    return new Attempt(ticket, request, sinceMillis, toppedUp, units, stale);
  }

  Attempt renewed() {
    return new Attempt(ticket, request, sinceMillis, toppedUp, received, false);
  }

  AttemptProto toProto() {
    return AttemptProto.newBuilder()
        .setTicket(ticket)
        .setRequest(Encoder.pack(request::encode))
        .setSinceMillis(sinceMillis)
        .setToppedUp(toppedUp)
        .setReceived(received)
        .setStale(stale)
        .build();
  }

  static Attempt of(AttemptProto saved) {
    return new Attempt(
        saved.getTicket(),
        (Redeem) Request.decode(new Decoder(saved.getRequest().toByteArray())),
        saved.getSinceMillis(),
        saved.getToppedUp(),
        saved.getReceived(),
        saved.getStale());
  }
}
