package dev.escrow.ledger.steward;

import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.holder.Barriers;
import dev.escrow.ledger.model.BarrierId;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Passed;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Which read barriers each {@link AskBatch} waits for: its asker's, and one that this steward
 * sends. It is rebuilt from the batches when a snapshot is loaded.
 */
public final class BarrierWaits {
  /** Any order will do that a replica has too after loading a snapshot. */
  private static final Comparator<AskBatch> BATCH_ORDER =
      Comparator.<AskBatch>comparingLong(batch -> batch.account.high())
          .thenComparingLong(batch -> batch.account.low())
          .thenComparingInt(AskBatch::site)
          .thenComparingLong(batch -> batch.barrier.number());

  private final LedgerContext site;
  private final Books books;
  private final Barriers barriers;
  private final Map<BarrierId, Set<AskBatch>> byBarrier = new HashMap<>();

  public BarrierWaits(LedgerContext site, Books books, Barriers barriers) {
    this.site = site;
    this.books = books;
    this.barriers = barriers;
  }

  /** An asker at this site sends no barrier, since the steward's is as quick. */
  void add(AskBatch batch) {
    if (batch.site() != site.self) {
      await(batch.barrier, batch);
    }
    if (batch.stewardsBarrier != 0) {
      await(stewardsBarrierOf(batch), batch);
    }
  }

  /**
   * Counts the asker, whose totals came ahead of its ask, and the replies that overtook the ask.
   */
  void passEarlyReplies(AskBatch batch, int barrierSites, Book book) {
    int passed = 1 << batch.site() | barriers.passedAmong(barrierSites, batch.barrier);
    for (int rest = passed; rest != 0; rest &= rest - 1) {
      batch.pass(Integer.numberOfTrailingZeros(rest), book);
    }
  }

  void remove(AskBatch batch) {
    stopAwaiting(batch.barrier, batch);
    stopAwaiting(stewardsBarrierOf(batch), batch);
  }

  /** Sends this steward's own barrier to the members that have yet to pass. */
  void sendBarrier(AskBatch batch) {
    int awaited = site.topology.roster().members() & ~batch.passed();
    batch.stewardsBarrier = barriers.request(batch.account, awaited);
    await(stewardsBarrierOf(batch), batch);
  }

  /** Sends that member a barrier for which no batch waits, and returns its number. */
  long sendBarrier(Key account, int member) {
    return barriers.request(account, 1 << member);
  }

  /** Holds that were made after a member passed can leave a claim neither payable nor refusable. */
  void askForDeclarations(Book book) {
    int members = book.undeclaredAt() & site.uncutSites();
    if (members != 0) {
      barriers.request(book.account, members);
    }
  }

  /** The batch needs a new barrier from this steward, since a site may have joined. */
  void forgetStewardsBarrier(AskBatch batch) {
    stopAwaiting(stewardsBarrierOf(batch), batch);
    batch.stewardsBarrier = 0;
  }

  /** Names the accounts that have a batch for which this was the last member to pass. */
  void onPassed(int member, Passed reply, Consumer<Key> completed) {
    barriers.onPassed(member, reply);
    var barrier = new BarrierId(reply.origin(), reply.number());
    for (AskBatch batch : byBarrier.getOrDefault(barrier, Set.of())) {
      int awaited = site.topology.roster().members() & ~batch.passed();
      if ((awaited >> member & 1) != 0) {
        batch.pass(member, books.read(batch.account));
      }
      if (awaited == 1 << member) {
        completed.accept(batch.account);
      }
    }
  }

  private BarrierId stewardsBarrierOf(AskBatch batch) {
    return new BarrierId(site.self, batch.stewardsBarrier);
  }

  private void await(BarrierId barrier, AskBatch batch) {
    byBarrier.computeIfAbsent(barrier, _ -> new TreeSet<>(BATCH_ORDER)).add(batch);
  }

  private void stopAwaiting(BarrierId barrier, AskBatch batch) {
    byBarrier.computeIfPresent(
        barrier, (_, all) -> all.remove(batch) && all.isEmpty() ? null : all);
  }
}
