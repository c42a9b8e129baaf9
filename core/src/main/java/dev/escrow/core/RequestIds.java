package dev.escrow.core;

import static java.util.Objects.requireNonNullElse;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one kind that this site has said yes to, and the callers' own IDs that it has
 * heard of as their steward. One record serves both: an ID's first charge, made here or elsewhere.
 * The rare ID that is then charged for more elsewhere gets a second, so that a yes given here
 * always replays.
 *
 * <p>They are forgotten by the ledger's own clock, so a wrong wall clock can never drop one early.
 * And no minted ID is accepted unless it is newer than all that were forgotten, so a wrong wall
 * clock can never have one charged again.
 */
final class RequestIds {
  private static final int MARKS_PER_RETENTION = 64;

  /** No ID charged before this second was minted after this time. */
  private record Mark(long second, long newestMintedMillis) {}

  private final Site site;
  private final IdKind kind;
  private final Shelf.Charges charges;

  private final ArrayDeque<Mark> marks = new ArrayDeque<>();
  private long newestMintedMillis;
  private long forgottenMintedMillis;
  private long wallMillis;

  RequestIds(Site site, IdKind kind, Shelf shelf) {
    this.site = site;
    this.kind = kind;
    charges = shelf.charges(kind);
  }

  private long retentionSeconds() {
    return kind.retentionSeconds(site.topology.retentionSeconds());
  }

  /** The least time between two marks, which is the step in which IDs are forgotten. */
  long markMillis() {
    return 1000 * (retentionSeconds() / MARKS_PER_RETENTION + 1);
  }

  void advance(long wallMillis) {
    this.wallMillis = wallMillis;
    long keptSeconds = kind.keptSeconds(site.topology.retentionSeconds());
    charges.keepFor(keptSeconds);
    long now = site.nowSecond();
    while (!marks.isEmpty() && now - marks.getFirst().second > keptSeconds) {
      Mark mark = marks.removeFirst();
      charges.forgetBefore(mark.second);
      forgottenMintedMillis = mark.newestMintedMillis;
    }
    if (marks.isEmpty()
        || now - marks.getLast().second > retentionSeconds() / MARKS_PER_RETENTION) {
      marks.add(new Mark(now, newestMintedMillis));
    }
  }

  @Nullable Charge charge(RequestId id) {
    return charges.get(id.key());
  }

  /** The answer that the ID alone decides, or null if it is new. */
  @Nullable Answer settled(RequestId id, long units) {
    Charge charge = charge(id);
    if (charge != null) {
      return Answer.replay(
          charge.units() == units ? charge : paymentOf(id.key(), units, charge), units);
    }
    if (expired(id)) {
      return Answer.No.EXPIRED;
    }
    long toleranceSeconds = IdKind.toleranceSeconds(site.topology.retentionSeconds());
    boolean future = id.minted() && id.mintedMillis() > wallMillis + 1000 * toleranceSeconds;
    return future ? Answer.No.MINTED_IN_THE_FUTURE : null;
  }

  /** At its steward an ID replays for any amount that was paid, even one that has since risen. */
  private Charge paymentOf(Key id, long units, Charge first) {
    Charge largest = laterCharge(id, first);
    if (largest == null) {
      return first;
    }
    for (int payer = 0; payer < site.topology.size(); payer++) {
      Charge smaller = voided(id, payer);
      if (smaller != null && smaller.units() == units) {
        return smaller;
      }
    }
    return largest;
  }

  boolean expired(RequestId id) {
    long horizonMillis = Math.max(forgottenMintedMillis, wallMillis - 1000 * retentionSeconds());
    return id.minted() && id.mintedMillis() <= horizonMillis;
  }

  void remember(RequestId id, long units, int chargedAt) {
    newestMintedMillis = Math.max(newestMintedMillis, id.mintedMillis());
    charges.put(id.key(), new Charge(units, chargedAt, site.nowSecond()));
  }

  /**
   * What a caller's own ID costs across all sites. This lapses before any site's own record does,
   * so that an ID reused after the retention period is not taken for a duplicate.
   */
  @Nullable Charge anywhere(Key id) {
    Charge first = charges.get(id);
    if (first == null) {
      return null;
    }
    Charge latest = requireNonNullElse(laterCharge(id, first), first);
    return lapsed(latest) ? null : latest;
  }

  void rememberAnywhere(Key id, long units, int chargedAt) {
    Charge first = charges.get(id);
    Key key = first == null || lapsed(first) ? id : laterKey(id);
    charges.put(key, new Charge(units, chargedAt, site.nowSecond()));
  }

  /** The site's payment for the ID, if that is known to be {@linkplain Payments void}. */
  @Nullable Charge voided(Key id, int payer) {
    Charge payment = charges.get(payerKey(id, payer));
    return payment == null || lapsed(payment) ? null : payment;
  }

  void rememberVoided(Message.Voided payment) {
    int payer = payment.payer();
    charges.put(
        payerKey(payment.id(), payer), new Charge(payment.units(), payer, site.nowSecond()));
  }

  /** What this site itself paid for a caller's own ID, or 0. */
  long paidHere(Key id) {
    Charge first = charges.get(id);
    return first == null || first.site() != site.self || lapsed(first) ? 0 : first.units();
  }

  /** Keeps a purchase's own ID from being credited here, for the retention period. */
  void block(RequestId id) {
    charges.put(blockedKey(id.key()), new Charge(1, site.self, site.nowSecond()));
  }

  boolean isBlocked(RequestId id) {
    return charges.get(blockedKey(id.key())) != null;
  }

  private static Key blockedKey(Key id) {
    return new Key(~id.high(), id.low());
  }

  /** The keys that are usually looked up once an ID's first charge has been found. */
  static List<Key> keysFollowing(Key id, Charge first) {
    return List.of(laterKey(id), payerKey(id, first.site()));
  }

  private static Key payerKey(Key id, int payer) {
    return new Key(Long.rotateLeft(id.high(), payer + 1), ~id.low());
  }

  private @Nullable Charge laterCharge(Key id, Charge first) {
    Charge charge = charges.get(laterKey(id));
    return charge != null && charge.second() >= first.second() ? charge : null;
  }

  private boolean lapsed(Charge charge) {
    return site.nowSecond() - charge.second() > retentionSeconds();
  }

  private static Key laterKey(Key id) {
    return new Key(~id.high(), ~id.low());
  }

  void save(Encoder out) {
    out.count(newestMintedMillis).count(forgottenMintedMillis);
    out.all(marks, mark -> out.count(mark.second).count(mark.newestMintedMillis));
  }

  void load(Decoder in) {
    newestMintedMillis = in.count();
    forgottenMintedMillis = in.count();
    marks.addAll(in.all(() -> new Mark(in.count(), in.count())));
  }
}
