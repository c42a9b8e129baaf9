package dev.escrow.ledger.billing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.holder.Announcements;
import dev.escrow.ledger.holder.Holdings;
import dev.escrow.ledger.ids.RefundEffect;
import dev.escrow.ledger.ids.RequestIds;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.ChargeRefunded;
import dev.escrow.ledger.model.Message.RefundCharge;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.proto.RefundPayerState;
import dev.escrow.ledger.state.Component;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies refunds to this site's charges, and replies to the sites that took the calls. Freed units
 * are {@linkplain Announcements announced}, and each reply that would show them waits for the
 * steward.
 */
public final class RefundPayer implements Component {
  private record Reply(int receiver, ChargeRefunded message) {}

  private final LedgerContext site;
  private final Holdings holdings;
  private final RequestIds ids;
  private final Announcements<List<Reply>> unheard;

  public RefundPayer(LedgerContext site, Holdings holdings, RequestIds ids) {
    this.site = site;
    this.holdings = holdings;
    this.ids = ids;
    unheard = new Announcements<>(site);
  }

  void refundMinted(long ticket, Request.Refund request) {
    Key id = request.id().key();
    long room = holdings.roomForRefunds(request.account());
    conclude(
        request.account(), id, ids.refundMinted(id, request.totalUnits(), room), site.self, ticket);
  }

  public void onRefundCharge(int from, RefundCharge order) {
    RefundEffect effect = ids.refundOwn(order, holdings.roomForRefunds(order.account()));
    conclude(order.account(), order.id(), effect, from, order.ticket());
  }

  private void conclude(Key account, Key id, RefundEffect effect, int asker, long ticket) {
    // A repeat finds the same total, and so the announcement that it must wait for.
    var key = new Key(id.high() ^ effect.total(), ~id.low());
    if (effect.freed() > 0
        && holdings.onRefund(account, id, key, effect.freed())
        && unheard.find(key) == null) {
      unheard.add(key, site.topology.stewardOf(account), new ArrayList<>());
    }
    if (ticket == RefundCharge.NO_REPLY) {
      return;
    }
    var reply =
        new Reply(
            asker,
            new ChargeRefunded(ticket, effect.earlierTotal(), effect.share(), effect.isFull()));
    // A reply to the steward follows the announcement in its lane.
    boolean isForSteward = asker == site.topology.stewardOf(account);
    List<Reply> waiting = isForSteward ? null : unheard.find(key);
    if (waiting == null) {
      send(List.of(reply));
    } else {
      waiting.add(reply);
    }
  }

  public void onHeard(Key announcement) {
    unheard.onHeard(announcement, this::send);
  }

  void endForMissingStewards() {
    unheard.endForMissingStewards(this::send);
  }

  private void send(List<Reply> replies) {
    replies.forEach(reply -> site.send(reply.receiver, reply.message));
  }

  @Override
  public RefundPayerState save() {
    var state = RefundPayerState.newBuilder();
    for (Announcements.Sent<List<Reply>> sent : unheard.all()) {
      var saved =
          state.addAnnouncementsBuilder().setKey(sent.key().toProto()).setSteward(sent.steward());
      sent.waiting()
          .forEach(
              reply ->
                  saved
                      .addReceivers(reply.receiver)
                      .addReplies(Encoder.pack(reply.message::encode)));
    }
    return state.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    for (RefundPayerState.Announcement saved :
        RefundPayerState.parseFrom(bytes).getAnnouncementsList()) {
      List<Reply> replies = new ArrayList<>();
      for (int i = 0; i < saved.getRepliesCount(); i++) {
        var in = new Decoder(saved.getReplies(i).toByteArray());
        replies.add(new Reply(saved.getReceivers(i), ChargeRefunded.decode(in)));
      }
      unheard.add(Key.of(saved.getKey()), saved.getSteward(), replies);
    }
  }
}
