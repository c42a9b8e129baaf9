package dev.escrow.node.wan;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.host.Host;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.channel.Streams;
import dev.escrow.ledger.context.Objections;
import dev.escrow.ledger.dedup.ChargeSource.Agreement;
import dev.escrow.ledger.dedup.StreamMark;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Receipt;
import dev.escrow.node.config.Millis;
import dev.escrow.node.dedup.IndexRouter;
import dev.escrow.node.wire.Packet;
import dev.escrow.node.wire.Packet.Envelope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Lets a stopped site find out whether an {@linkplain Objections objection} is the word of another
 * site's log, or only of one node.
 *
 * <p>The stopped site's leader sends the objecting site a nonce. That site's leader commits an
 * entry, and then responds with the nonce and with what its log remembers of the challenger. So a
 * response is newer than the objection, and cannot come from a leader that has been deposed. A site
 * that has really fenced the challenger never responds. Neither packet counts as a sign of life, so
 * the stopped site still looks cut off to the others.
 */
public final class Challenges {
  private static final long REPEAT_NANOS = Millis.toNanos(100);

  /** A challenge that may be answered once this leader has committed so many entries. */
  private record Unanswered(long nonce, long dueAtCommit) {}

  private final Host host;
  private final Ledger ledger;
  private final SiteLinks links;
  private final IndexRouter router;

  /** The nonce that each objecting site must repeat. */
  private final Map<Integer, Long> nonces = new HashMap<>();

  private final Map<Integer, Unanswered> unanswered = new TreeMap<>();
  private int fencedBy;
  private int withdrawnBy;
  private int contradictedBy;
  private long challengedNanos;
  private long proposals;
  private long commits;

  public Challenges(Host host, Ledger ledger, SiteLinks links, IndexRouter router) {
    this.router = router;
    this.host = host;
    this.ledger = ledger;
    this.links = links;
    challengedNanos = host.loop().nanos() - REPEAT_NANOS;
  }

  /** A response that is already on its way may be older than this news, so its nonce is dropped. */
  public void receiveFenced(int site) {
    fencedBy |= 1 << site;
    nonces.remove(site);
  }

  /** See {@link Packet#chargesHeld}. */
  public void receiveChargesHeld(int site, List<StreamMark> cursors) {
    if (router.check(site, cursors) == Agreement.CONTRADICTS) {
      contradictedBy |= 1 << site & ~ledger.objections().contradictedBy();
    }
  }

  public void receiveChallenge(int site, Decoder in) {
    unanswered.putIfAbsent(site, new Unanswered(in.word(), proposals + 1));
  }

  public void receiveResponse(int site, Decoder in) {
    long nonce = in.word();
    boolean agrees = true;
    for (Lane lane : Lane.ALL) {
      var receipt = new Receipt(site, lane, in.count(), in.checksum(), in.count());
      agrees &= !ledger.streams().contradicts(receipt);
    }
    agrees &= router.check(site, in.all(() -> StreamMark.decode(in))) == Agreement.AGREES;
    if (agrees && nonces.remove(site, nonce)) {
      withdrawnBy |= 1 << site;
    }
  }

  public void tick(long nowNanos) {
    if (!ledger.stopped()) {
      nonces.clear();
    } else if (nowNanos - challengedNanos >= REPEAT_NANOS) {
      challengedNanos = nowNanos;
      for (int rest = ledger.objections().sites(); rest != 0; rest &= rest - 1) {
        int site = Integer.numberOfTrailingZeros(rest);
        long nonce = nonces.computeIfAbsent(site, _ -> host.loop().random().nextLong());
        links.sendAside(site, begin(Envelope.Kind.CHALLENGE, site).word(nonce).take());
      }
    }
  }

  public boolean needAnEntry() {
    return (fencedBy | withdrawnBy | contradictedBy) != 0
        || (!unanswered.isEmpty()
            && unanswered.values().stream().anyMatch(each -> each.dueAtCommit > proposals));
  }

  /** Returns the news for an entry that is being proposed. */
  public Objections.News propose() {
    proposals++;
    var news = new Objections.News(fencedBy, withdrawnBy, contradictedBy);
    contradictedBy = 0;
    fencedBy = 0;
    withdrawnBy = 0;
    return news;
  }

  /** The oldest entry in flight has been committed and applied. */
  public void committed() {
    commits++;
    for (var each = unanswered.entrySet().iterator(); each.hasNext(); ) {
      var challenge = each.next();
      if (challenge.getValue().dueAtCommit <= commits) {
        respond(challenge.getKey(), challenge.getValue().nonce);
        each.remove();
      }
    }
  }

  private void respond(int site, long nonce) {
    Streams streams = ledger.streams();
    if (streams.isFenced(site)) {
      return;
    }
    Encoder out = begin(Envelope.Kind.RESPONSE, site).word(nonce);
    for (Lane lane : Lane.ALL) {
      out.count(streams.cursor(site, lane))
          .checksum(streams.checksum(site, lane))
          .count(streams.outbox(site, lane).start());
    }
    links.sendAside(site, out.all(router.chargesHeld(site), cursor -> cursor.encode(out)).take());
  }

  private Encoder begin(Envelope.Kind kind, int to) {
    return new Envelope(kind, host.self().site(), to).encode(new Encoder());
  }
}
