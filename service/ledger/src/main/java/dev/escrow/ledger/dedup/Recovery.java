package dev.escrow.ledger.dedup;

import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's fetch of fenced payers' records from every replica at every member, under one
 * configuration.
 *
 * <p>Having read every node proves nothing if those that had the records have lost their disks. So
 * it is finished only once it also has all that each member's log says was {@linkplain
 * IndexInput#stored stored} there.
 *
 * <p>The storage remembers a finished recovery. Otherwise every restart, however long after a
 * fence, would need the nodes of every other site.
 */
final class Recovery {
  private final Configuration configuration;
  private final IndexStorage storage;
  private final SourceReads reads;
  private final Coverage[] storedByMember = new Coverage[Topology.MAX_SITES];
  private boolean finished;
  private boolean lacksRecords;

  Recovery(Configuration configuration, IndexStorage storage) {
    this.configuration = configuration;
    this.storage = storage;
    reads = new SourceReads(configuration, storage, configuration.roster().fenced());
    Arrays.fill(storedByMember, Coverage.NONE);
    finished = reads.payers() == 0 || configuration.equals(storage.recoveredUnder());
  }

  Configuration configuration() {
    return configuration;
  }

  boolean isFinished() {
    return finished;
  }

  /** Whether it has read every node, and none had some of the records that were once stored. */
  boolean lacksRecords() {
    return lacksRecords;
  }

  /** See {@link Watermarks#recoveredUnder}. */
  @Nullable Configuration finishedUnder() {
    return finished && configuration.roster().fenced() != 0 ? configuration : null;
  }

  void expect(int member, long nodes, Coverage stored) {
    reads.expect(member, nodes);
    storedByMember[member] = stored.only(storage.ranges(), reads.payers());
    review();
  }

  @Nullable RecoveryRequest requestFor(int member, int node, boolean namesPayers) {
    return reads.requestFor(member, node, namesPayers);
  }

  /** Gives the page's records to {@code store}, unless the page is stale. */
  void take(int member, int node, RecoveryPage page, Consumer<List<ChargeRecord>> store) {
    reads.take(member, node, page, store);
    review();
  }

  /** Starts over if it has read every node in vain, since one may have got its disk back. */
  void searchAgain() {
    if (!finished && reads.hasRead(configuration.roster().members())) {
      configuration.ranking(0).forEach(reads::readAgain);
    }
  }

  private void review() {
    if (!finished && reads.hasRead(configuration.roster().members())) {
      finished = Arrays.stream(storedByMember).allMatch(storage.coverage()::includes);
      lacksRecords = !finished;
      if (finished) {
        storage.markRecovered(configuration);
      }
    }
  }
}
