package dev.escrow.ledger.billing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.holder.ParkedAttempts;
import dev.escrow.ledger.model.Answer.No;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.proto.FrozenRetriesState;
import dev.escrow.ledger.state.Component;
import java.util.ArrayDeque;
import java.util.function.ObjLongConsumer;

/**
 * The attempts that meet a freeze while an earlier attempt of their ID waits for rights. Such a
 * retry may not be charged, and cannot be called frozen yet. So it waits for the earlier one's
 * outcome.
 */
public final class FrozenRetries implements Component {
  private static final int MOST = 1_000;
  private static final long PATIENCE_MILLIS = 1_000;

  private record Retry(long ticket, Redeem request, long sinceMillis) {}

  private final LedgerContext site;
  private final ParkedAttempts parked;
  private final ArrayDeque<Retry> waiting = new ArrayDeque<>();

  public FrozenRetries(LedgerContext site, ParkedAttempts parked) {
    this.site = site;
    this.parked = parked;
  }

  /** Takes an attempt on a frozen account if it should wait, and tells whether it has. */
  public boolean keep(long ticket, Redeem request) {
    return parked.hasId(request.id().key())
        && waiting.size() < MOST
        && waiting.add(new Retry(ticket, request, site.nowMillis));
  }

  /** Hands on each retry whose ID has had its outcome, with its ticket. */
  public void flush(ObjLongConsumer<Redeem> decide) {
    for (int left = waiting.size(); left > 0; left--) {
      Retry retry = waiting.removeFirst();
      if (!parked.hasId(retry.request.id().key())) {
        decide.accept(retry.request, retry.ticket);
      } else if (site.nowMillis - retry.sinceMillis >= PATIENCE_MILLIS) {
        site.answer(retry.ticket, No.UNDECIDED);
      } else {
        waiting.addLast(retry);
      }
    }
  }

  @Override
  public boolean wantsTicks() {
    return !waiting.isEmpty();
  }

  @Override
  public FrozenRetriesState save() {
    var state = FrozenRetriesState.newBuilder();
    for (Retry retry : waiting) {
      state
          .addRetriesBuilder()
          .setTicket(retry.ticket)
          .setRequest(Encoder.pack(retry.request::encode))
          .setSinceMillis(retry.sinceMillis);
    }
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    for (FrozenRetriesState.Retry each : FrozenRetriesState.parseFrom(saved).getRetriesList()) {
      var request = (Redeem) Request.decode(new Decoder(each.getRequest().toByteArray()));
      waiting.add(new Retry(each.getTicket(), request, each.getSinceMillis()));
    }
  }
}
