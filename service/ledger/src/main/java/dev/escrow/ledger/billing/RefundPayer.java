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
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.ChargeRefunded;
import dev.escrow.ledger.model.Message.Keep;
import dev.escrow.ledger.model.Message.Poll;
import dev.escrow.ledger.model.Message.Prolong;
import dev.escrow.ledger.model.Message.RefundCharge;
import dev.escrow.ledger.model.Message.RefundOwed;
import dev.escrow.ledger.model.Message.RefundedInAll;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.RefundParts;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.model.Totals;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.proto.RefundPayerState;
import dev.escrow.ledger.purchase.Headroom;
import dev.escrow.ledger.state.Component;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies refunds to this site's charges, and replies to the sites that took the calls. Freed units
 * are {@linkplain Announcements announced}, and each reply that would show them waits for the
 * steward. Where this site owes other units than an order states, it tells every member.
 */
public final class RefundPayer implements Component {
  private record Reply(int receiver, ChargeRefunded message) {}

  private final LedgerContext site;
  private final Holdings holdings;
  private final RequestIds ids;
  private final RefundDebts debts;
  private final Headroom headroom;
  private final Announcements<List<Reply>> unheard;

  public RefundPayer(
      LedgerContext site, Holdings holdings, RequestIds ids, RefundDebts debts, Headroom headroom) {
    this.site = site;
    this.holdings = holdings;
    this.ids = ids;
    this.debts = debts;
    this.headroom = headroom;
    unheard = new Announcements<>(site);
  }

  void refundMinted(long ticket, Request.Refund request) {
    Key account = request.account();
    RefundEffect effect = ids.refundMinted(request.id().key(), request.totalUnits(), room(account));
    var reply =
        new ChargeRefunded(
            ticket, effect.earlierTotal(), effect.share(), effect.isFull(), RefundParts.NONE);
    conclude(account, request.id(), effect, new Reply(site.self, reply));
    tellWitnesses(account, ticket);
  }

  private long room(Key account) {
    return holdings.roomForRefunds(account, headroom.pendingSales(account));
  }

  /** It travels ahead of any rights that the refunds have freed. */
  private void tellWitnesses(Key account, long ticket) {
    if (site.requiresWitnesses()) {
      Totals totals = holdings.totals(account);
      site.sendToAll(
          site.uncutOthers(),
          new RefundedInAll(
              account, site.self, totals.mintedRefunds(), totals.ownIdRefunds(), ticket));
    }
  }

  public void onRefundCharge(int from, RefundCharge order, boolean isBinding) {
    pay(from, order, debts.onOrder(from, order, isBinding), isBinding);
  }

  /**
   * @param known this site's record of the ID before the order
   */
  private void pay(int from, RefundCharge order, RefundParts known, boolean isBinding) {
    Key account = order.account();
    RefundEffect effect = ids.refundOwn(order, isBinding ? Units.MAX : room(account));
    RefundParts own =
        ids.partsOfRefund(account, order.id(), order.generation(), order.totalUnits());
    RefundParts corrections = order.owed().parts().includes(own) ? RefundParts.NONE : own;
    debts.tellAll(account, order.id(), corrections);
    long earlierTotal = Math.max(effect.earlierTotal(), earlierTotalOfAbsent(from, order, known));
    if (earlierTotal > order.totalUnits() && site.requiresWitnesses()) {
      corrections = corrections.with(known.ofUse(order.generation())); // The call will rise to it.
    }
    var reply =
        new ChargeRefunded(
            order.ticket(), earlierTotal, effect.share(), effect.isFull(), corrections);
    if (effect.freed() > 0 && from != site.self) {
      copiesFor(order).forEach(copy -> site.sendToAll(keepersOf(account), copy));
    }
    conclude(account, RequestId.own(order.id()), effect, new Reply(from, reply));
    if (effect.freed() > 0) {
      tellWitnesses(account, RefundCharge.NO_REPLY);
    }
  }

  /**
   * What must travel ahead of any news of the refund. If that news outlived this site and the
   * charge did not, both the refund and the charge would be written off.
   */
  List<Keep> copiesFor(RefundCharge order) {
    return copiesOf(order.account(), order.id(), order.generation());
  }

  /** The steward will record the refund on the strength of this site's reply. */
  public void onPoll(int steward, Poll poll) {
    Key id = poll.id();
    if (id == null || steward == site.self) {
      return;
    }
    Charge charge = ids.find(RequestId.own(id));
    if (charge != null) {
      copiesOf(poll.account(), id, charge.generation())
          .forEach(copy -> site.sendToAll(keepersOf(poll.account()), copy));
    }
  }

  private List<Keep> copiesOf(Key account, Key id, long generation) {
    return site.upgrade.active() < ProtocolVersion.FOURTH || site.others() == 0
        ? List.of()
        : ids.unsettledChargesOf(account, id, generation).stream()
            .map(each -> new Keep(Keep.NO_REPLY, each))
            .toList();
  }

  /** The readers of this site's stream, which mostly have the charge, or all if one is cut off. */
  int keepersOf(Key account) {
    int readers = site.topology.readersOf(site.topology.slotOf(account), site.self);
    return (readers & ~site.uncutSites()) == 0 ? readers : site.uncutOthers();
  }

  /**
   * One site speaks for each payer that cannot reply, so that of two equal calls only one is a
   * replay. That is the called site for a payer that is cut off, and the recorder for a fenced one.
   */
  private long earlierTotalOfAbsent(int asker, RefundCharge order, RefundParts known) {
    Roster roster = site.topology.roster();
    int cutOff = asker == site.self ? roster.members() & ~site.uncutSites() : 0;
    int fenced = debts.speaksForFenced(order.account()) || cutOff != 0 ? roster.fenced() : 0;
    long generation = order.generation();
    RefundParts use =
        site.upgrade.active() >= ProtocolVersion.SECOND
            ? known.ofUse(generation)
            : known.between(generation - ChargeRecord.WINDOW, generation + ChargeRecord.WINDOW);
    return use.highestAt(cutOff | fenced);
  }

  /** Follows a void of this site's charge, which passes its refund on to an earlier payer. */
  public void onVoided(ChargeRecord charge) {
    debts.tellAll(charge.account(), charge.id(), ids.partsAfterVoid(charge));
  }

  /** Returns whether this site has a charge that now lasts longer. */
  public boolean onProlong(Prolong news) {
    debts.onProlong(news);
    boolean hasCharge = ids.prolong(news.earlier());
    if (hasCharge) {
      payWhatIsRecorded(news);
    }
    return hasCharge;
  }

  /** The duplicate's refund may have come while a new charge stood in this one's place. */
  private void payWhatIsRecorded(Prolong news) {
    ChargeRecord charge = news.earlier();
    long generation = news.later().generation();
    RefundParts known = ids.refundRecords.get(charge.id());
    long total = known.between(generation, generation).highestAt(1 << news.later().payer());
    if (total > 0) {
      var owed = new RefundOwed(charge.account(), charge.id(), known, site.self, 0, 0);
      var order = new RefundCharge(owed, generation, total, RefundCharge.NO_REPLY);
      pay(site.self, order, known, debts.recorded(charge.account()) <= Units.BINDING_SHARE);
    }
  }

  private void conclude(Key account, RequestId id, RefundEffect effect, Reply reply) {
    // A repeat finds the same total, and so the announcement that it must wait for.
    var key = new Key(id.key().high() ^ effect.total(), ~id.key().low());
    if (effect.freed() > 0
        && holdings.onRefund(account, id, key, effect.freed())
        && unheard.find(key) == null) {
      unheard.add(key, site.topology.stewardOf(account), new ArrayList<>());
    }
    if (reply.message.ticket() == RefundCharge.NO_REPLY) {
      return;
    }
    // A reply to the steward follows the announcement in its lane.
    boolean isForSteward = reply.receiver == site.topology.stewardOf(account);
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
