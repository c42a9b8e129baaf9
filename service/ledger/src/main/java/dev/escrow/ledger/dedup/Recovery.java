package dev.escrow.ledger.dedup;

import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's progress in fetching fenced payers' records from every replica at every member,
 * under one configuration.
 *
 * <p>A finished source's cursors become this replica's too. So a stream crosses the network in full
 * at most once, and later sources send only what lies beyond it.
 *
 * <p>The storage remembers a finished recovery. Otherwise every restart, however long after a
 * fence, would need the nodes of every other site.
 */
final class Recovery {
  private record Source(int member, int node) {}

  /**
   * A scan of one source that is under way.
   *
   * @param complete the lowest cursors of any page so far, since a source may lose its disk
   */
  private record Transfer(long next, Positions complete) {
    static final Transfer NEW = new Transfer(0, Positions.byPayer(_ -> Long.MAX_VALUE));
  }

  private final Configuration configuration;
  private final IndexStorage storage;
  private final Map<Source, Transfer> transfers = new HashMap<>();
  private final long[] expectedByMember = new long[Topology.MAX_SITES];
  private final long[] finishedByMember = new long[Topology.MAX_SITES];
  private int listedMembers;
  private boolean finished;

  Recovery(Configuration configuration, IndexStorage storage) {
    this.configuration = configuration;
    this.storage = storage;
    finished =
        configuration.roster().fenced() == 0 || configuration.equals(storage.recoveredUnder());
  }

  Configuration configuration() {
    return configuration;
  }

  boolean isFinished() {
    return finished;
  }

  /** See {@link Watermarks#recoveredUnder}. */
  @Nullable Configuration finishedUnder() {
    return finished && configuration.roster().fenced() != 0 ? configuration : null;
  }

  void expect(int member, long nodes) {
    listedMembers |= 1 << member;
    expectedByMember[member] = nodes;
    review();
  }

  @Nullable RecoveryRequest requestFor(int member, int node) {
    if ((finishedByMember[member] >> node & 1) != 0) {
      return null;
    }
    Transfer transfer = transfers.getOrDefault(new Source(member, node), Transfer.NEW);
    return new RecoveryRequest(
        configuration, storage.ranges(), ofFenced(storage.cursors()), transfer.next);
  }

  /** Gives the page's records to {@code store}, unless the page is stale. */
  void take(int member, int node, RecoveryPage page, Consumer<List<ChargeRecord>> store) {
    RecoveryRequest wanted = requestFor(member, node);
    RecoveryRequest answered = page.request();
    if (wanted == null
        || !answered.configuration().equals(configuration)
        || answered.ranges() != wanted.ranges()
        || answered.from() != wanted.from()
        || !wanted.held().reach(answered.held())) {
      return;
    }
    store.accept(page.records().stream().filter(record -> isFenced(record.payer())).toList());
    var source = new Source(member, node);
    Positions before = transfers.getOrDefault(source, Transfer.NEW).complete;
    Positions complete =
        ofFenced(Positions.byPayer(payer -> Math.min(before.of(payer), page.cursors().of(payer))));
    if (page.next() < IndexStorage.SCAN_END) {
      transfers.put(source, new Transfer(page.next(), complete));
      return;
    }
    for (int payer = 0; payer < configuration.roster().size(); payer++) {
      storage.advance(payer, new StreamMark(complete.of(payer), StreamMark.UNKNOWN));
    }
    transfers.remove(source);
    finishedByMember[member] |= 1L << node;
    review();
  }

  private void review() {
    int unfinished = configuration.roster().members();
    for (int member = 0; member < expectedByMember.length; member++) {
      if ((expectedByMember[member] & ~finishedByMember[member]) == 0) {
        unfinished &= ~(listedMembers & 1 << member);
      }
    }
    if (!finished && unfinished == 0) {
      finished = true;
      storage.markRecovered(configuration);
    }
  }

  private Positions ofFenced(Positions all) {
    return Positions.byPayer(payer -> isFenced(payer) ? all.of(payer) : Position.START);
  }

  private boolean isFenced(int payer) {
    return configuration.roster().isFenced(payer);
  }
}
