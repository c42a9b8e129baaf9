package dev.escrow.ledger.steward;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.proto.ClaimProto;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * One attempt that a steward has been asked to pay for. It waits, and is then refused or granted.
 */
final class Claim {
  /** The site that asks, and the ticket that it gave to the attempt. */
  record Asker(int site, long ticket) {}

  /** Equal claims keep their order, so that a retry is never refused before its first attempt. */
  static final Comparator<Claim> LARGEST_FIRST =
      (a, b) ->
          a.units != b.units ? Long.compare(b.units, a.units) : Long.compare(a.arrival, b.arrival);

  final Key account;
  final Key id;
  final Asker asker;
  final long units;

  /** Its place among the slot's own-ID asks, or {@link Position#START} if its ID is minted. */
  final long position;

  /** Its place among all the claims that this steward has had. */
  final long arrival;

  /** When the verdict must leave, give or take a constant, to reach the asker in time. */
  final long dueMillis;

  /** Set only while it waits. */
  @Nullable AskBatch batch;

  /** Whether its {@link ClaimQueue} takes the account's rights to be enough for it. */
  boolean covered;

  /** Whether the sites that could beat it have been told of the race. */
  boolean announced;

  /** Whether its asker has promised to charge the ID if it is granted. */
  boolean bound;

  /** When its confirmation can be expected at the earliest, if it is stale, and otherwise 0. */
  long confirmsMillis;

  /** How many claims had come when it was granted. No earlier past ceiling counts its grant. */
  long grantedAt;

  /** Whether its asker has been asked to give the grant back. */
  boolean yielded;

  /** The sites that have been sent a copy of its grant. */
  int copiedTo;

  /** Whether the winner of its ID has been asked to send it the charge. */
  boolean referred;

  /** Whether its asker has made a charge from the grant. */
  boolean confirmed;

  /** Whether the duplicate index has found a charge of its ID since it was granted. */
  boolean matched;

  Claim(Key account, Key id, Asker asker, long units, long position, long arrival, long dueMillis) {
    this.account = account;
    this.id = id;
    this.asker = asker;
    this.units = units;
    this.position = position;
    this.arrival = arrival;
    this.dueMillis = dueMillis;
  }

  int site() {
    return asker.site;
  }

  boolean minted() {
    return position == Position.START;
  }

  boolean waiting() {
    return batch != null;
  }

  /** Whether its asker may still give the grant up, and has not been asked to. */
  boolean mayYield() {
    return !bound && !confirmed && !yielded;
  }

  ClaimProto toProto() {
    return ClaimProto.newBuilder()
        .setAccount(account.toProto())
        .setId(id.toProto())
        .setSite(asker.site)
        .setTicket(asker.ticket)
        .setUnits(units)
        .setPosition(position)
        .setArrival(arrival)
        .setDueMillis(dueMillis)
        .setCovered(covered)
        .setAnnounced(announced)
        .setBound(bound)
        .setConfirmsMillis(confirmsMillis)
        .setYielded(yielded)
        .setCopiedTo(copiedTo)
        .setConfirmed(confirmed)
        .setMatched(matched)
        .setGrantedAt(grantedAt)
        .setReferred(referred)
        .build();
  }

  static Claim of(ClaimProto saved) {
    var claim =
        new Claim(
            Key.of(saved.getAccount()),
            Key.of(saved.getId()),
            new Asker(saved.getSite(), saved.getTicket()),
            saved.getUnits(),
            saved.getPosition(),
            saved.getArrival(),
            saved.getDueMillis());
    claim.covered = saved.getCovered();
    claim.announced = saved.getAnnounced();
    claim.bound = saved.getBound();
    claim.confirmsMillis = saved.getConfirmsMillis();
    claim.yielded = saved.getYielded();
    claim.copiedTo = saved.getCopiedTo();
    claim.confirmed = saved.getConfirmed();
    claim.matched = saved.getMatched();
    claim.grantedAt = saved.getGrantedAt();
    claim.referred = saved.getReferred();
    return claim;
  }
}
