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
 * One replica's progress in reading some payers' records from other nodes' indexes, under one
 * configuration.
 *
 * <p>A source's {@link Coverage} becomes this replica's too once it has been read. So a stream
 * crosses the network in full at most once, and later sources send only what lies beyond it. Ranges
 * in which this replica has come equally far are read together.
 */
final class SourceReads {
  private record Source(int member, int node) {}

  /**
   * How far one source has been read.
   *
   * @param left the ranges that are not finished
   * @param scanned those of them whose scan is under way
   * @param complete the lowest coverage of any page of that scan, since a source may lose its disk.
   *     It is null before the first page
   */
  private record Transfer(int left, int scanned, long next, @Nullable Coverage complete) {}

  private final Configuration configuration;
  private final IndexStorage storage;
  private final int payers;
  private final Map<Source, Transfer> transfers = new HashMap<>();
  private final long[] expectedByMember = new long[Topology.MAX_SITES];
  private final long[] finishedByMember = new long[Topology.MAX_SITES];
  private int listedMembers;

  SourceReads(Configuration configuration, IndexStorage storage, int payers) {
    this.configuration = configuration;
    this.storage = storage;
    this.payers = payers;
  }

  int payers() {
    return payers;
  }

  /**
   * Replaces the member's list of nodes. One that has gone unread may have handed its records to a
   * node that had been read already, so the others are then read again.
   */
  void expect(int member, long nodes) {
    if ((expectedByMember[member] & ~finishedByMember[member] & ~nodes) != 0) {
      readAgain(member);
    }
    listedMembers |= 1 << member;
    expectedByMember[member] = nodes;
  }

  void readAgain(int member) {
    finishedByMember[member] = 0;
    transfers.keySet().removeIf(source -> source.member == member);
  }

  /** Whether each of these members has a list, and each listed node is finished. */
  boolean hasRead(int members) {
    for (int rest = members; rest != 0; rest &= rest - 1) {
      int member = Integer.numberOfTrailingZeros(rest);
      if ((expectedByMember[member] & ~finishedByMember[member]) != 0) {
        return false;
      }
    }
    return (members & ~listedMembers) == 0;
  }

  /** It is null if the node is finished. See {@link RecoveryRequest#namesPayers}. */
  @Nullable RecoveryRequest requestFor(int member, int node, boolean namesPayers) {
    if ((finishedByMember[member] >> node & 1) != 0) {
      return null;
    }
    Transfer transfer = transferFrom(new Source(member, node));
    Positions held = storage.coverage().least(transfer.scanned).lowered(~payers, Position.START);
    return new RecoveryRequest(
        configuration, transfer.scanned, held, transfer.next, namesPayers ? payers : 0);
  }

  /** A scan begins again once another source has brought some of its ranges, to leave those out. */
  private Transfer transferFrom(Source source) {
    Transfer transfer = transfers.computeIfAbsent(source, _ -> begin(storage.ranges()));
    if (firstAlike(transfer.scanned) != transfer.scanned) {
      transfer = begin(transfer.left);
      transfers.put(source, transfer);
    }
    return transfer;
  }

  private Transfer begin(int left) {
    return new Transfer(left, firstAlike(left), 0, null);
  }

  private int firstAlike(int ranges) {
    return storage.coverage().only(ranges, payers).firstAlike(ranges);
  }

  /** Gives the page's records to {@code store}, unless the page is stale. */
  void take(int member, int node, RecoveryPage page, Consumer<List<ChargeRecord>> store) {
    RecoveryRequest answered = page.request();
    RecoveryRequest wanted = requestFor(member, node, answered.namesPayers());
    if (wanted == null
        || !answered.configuration().equals(configuration)
        || answered.payers() != payers
        || answered.ranges() != wanted.ranges()
        || answered.from() != wanted.from()
        || !wanted.held().reach(answered.held())) {
      return;
    }
    store.accept(
        page.records().stream().filter(record -> (payers >> record.payer() & 1) != 0).toList());
    var source = new Source(member, node);
    Transfer before = transferFrom(source);
    Coverage stated = page.coverage().only(before.scanned, payers);
    Coverage complete = before.complete == null ? stated : stated.min(before.complete);
    if (page.next() < IndexStorage.SCAN_END) {
      transfers.put(source, new Transfer(before.left, before.scanned, page.next(), complete));
      return;
    }
    if (answered.namesPayers()) {
      storage.cover(complete);
    } else {
      storage.advance(complete.least(storage.ranges()));
    }
    if (before.left == before.scanned) {
      transfers.remove(source);
      finishedByMember[member] |= 1L << node;
    } else {
      transfers.put(source, begin(before.left & ~before.scanned));
    }
  }
}
