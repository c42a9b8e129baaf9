package dev.escrow.ledger.steward;

import dev.escrow.ledger.model.BarrierId;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.AskBatchProto;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The waiting claims that one site sent for one account in one entry. They share their barriers:
 * the asker's, and one that the steward sends. A member's reply to either counts.
 */
final class AskBatch {
  final Key account;

  /** The asker's barrier. */
  final BarrierId barrier;

  final long dueMillis;

  /** The {@link Claim#arrival} of its first claim. */
  final long firstArrival;

  // These are kept apart because only own IDs wait for the duplicate index.
  final NavigableSet<Claim> minted = new TreeSet<>(Claim.LARGEST_FIRST);
  final NavigableSet<Claim> own = new TreeSet<>(Claim.LARGEST_FIRST);

  /** The number of the steward's barrier, or 0 if it has sent none to the present members. */
  long stewardsBarrier;

  private int passed;
  private final long[] positions = new long[Topology.MAX_SITES];

  AskBatch(Key account, BarrierId barrier, long dueMillis, long firstArrival) {
    this.account = account;
    this.barrier = barrier;
    this.dueMillis = dueMillis;
    this.firstArrival = firstArrival;
  }

  int site() {
    return barrier.origin();
  }

  NavigableSet<Claim> claimsLike(Claim claim) {
    return claim.minted() ? minted : own;
  }

  boolean isEmpty() {
    return minted.isEmpty() && own.isEmpty();
  }

  /** The units of its largest claim, or 0 if it is empty. */
  long mostUnits() {
    return Math.max(
        minted.isEmpty() ? 0 : minted.first().units, own.isEmpty() ? 0 : own.first().units);
  }

  /** The members that have sent their totals since the asks were made, a bit each. */
  int passed() {
    return passed;
  }

  boolean isPassedBy(int members) {
    return (members & ~passed) == 0;
  }

  /** The position of the member's last own-ID charge to the account, as it passed. */
  long position(int member) {
    return positions[member];
  }

  void pass(int member, Book book) {
    passed |= 1 << member;
    positions[member] = book.position(member);
  }

  AskBatchProto toProto(int sites) {
    var saved =
        AskBatchProto.newBuilder()
            .setSite(barrier.origin())
            .setBarrier(barrier.number())
            .setDueMillis(dueMillis)
            .setStewardsBarrier(stewardsBarrier)
            .setFirstArrival(firstArrival)
            .setPassed(passed);
    Arrays.stream(positions, 0, sites).forEach(saved::addPositions);
    minted.forEach(claim -> saved.addClaims(claim.toProto()));
    own.forEach(claim -> saved.addClaims(claim.toProto()));
    return saved.build();
  }

  /** The batch without its claims. */
  static AskBatch of(Key account, AskBatchProto saved) {
    var barrier = new BarrierId(saved.getSite(), saved.getBarrier());
    var batch = new AskBatch(account, barrier, saved.getDueMillis(), saved.getFirstArrival());
    batch.stewardsBarrier = saved.getStewardsBarrier();
    batch.passed = saved.getPassed();
    for (int member = 0; member < saved.getPositionsCount(); member++) {
      batch.positions[member] = saved.getPositions(member);
    }
    return batch;
  }
}
