package dev.escrow.node.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.dedup.Coverage;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.dedup.Positions;
import dev.escrow.ledger.dedup.Ranges;
import dev.escrow.ledger.dedup.RecoveryPage;
import dev.escrow.ledger.dedup.RecoveryRequest;
import dev.escrow.ledger.dedup.StreamMark;
import dev.escrow.ledger.model.Configuration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What replicas and leaders say to each other about one slot. The tags 0, 11 and 21 begin batches
 * of charges: see {@link dev.escrow.ledger.dedup.SealedBatch}.
 */
sealed interface IndexMessage {
  /**
   * From the leader, at each poll: the node is one of the slot's replicas.
   *
   * @param ranges those that it is to hold, or none if it is to keep those that it has
   * @param spacingNanos how long its letters may wait for a packet to share
   * @param present the site's nodes that are not away, a bit each. Version 11 names none
   */
  record Poll(int ranges, long spacingNanos, long present) implements IndexMessage {}

  /** From a leader that lacks a replica which can report. The node may have been one before. */
  record Survey() implements IndexMessage {}

  /**
   * The answer to a {@link Poll} or a {@link Survey}.
   *
   * @param ranges those that the replica holds
   * @param cursors how far the replica has each stream, by payer
   * @param hasRoom whether it takes records
   * @param custody null in version 11
   */
  record Status(int ranges, List<StreamMark> cursors, boolean hasRoom, @Nullable Custody custody)
      implements IndexMessage {}

  /**
   * What a replica has of its ranges that would outlast a crash.
   *
   * @param levelWith the nodes, a bit each, that it no longer needs for any record
   */
  record Custody(Positions saved, long levelWith) {}

  /** Follows the {@link Status} of a replica that has taken up comparing. Since version 13. */
  record Compares() implements IndexMessage {}

  /** For the leader's next entry. */
  record Report(IndexReport report) implements IndexMessage {}

  /**
   * From a replica to a payer's leader. It starts a feed, or acknowledges its batches.
   *
   * @param epoch changes whenever the replica may have missed a batch. The feed then goes back to
   *     the cursor
   */
  record Fetch(int epoch, long cursor) implements IndexMessage {}

  /** From a payer's new leader, which knows no cursors. */
  record FetchAgain() implements IndexMessage {}

  /**
   * From the steward's leader to the replicas of its {@link NextSteward}, at each poll. They fetch
   * every member's stream, and answer with their {@link Status}. Version 11 has no such message.
   */
  record FetchAll() implements IndexMessage {}

  /** From a recovering replica to a member's leader, which answers under that configuration. */
  record ListSources(Configuration configuration, long round) implements IndexMessage {}

  /**
   * The nodes from which to recover, a bit each.
   *
   * @param stored what their site has had of the fenced payers' records. Version 11 states nothing
   */
  record Sources(ListSources question, long nodes, Coverage stored) implements IndexMessage {}

  /** From a recovering replica to one of those nodes. */
  record ReadPage(RecoveryRequest request) implements IndexMessage {}

  /** That node's answer. */
  record Page(RecoveryPage page) implements IndexMessage {}

  /** From a leader, which wants that {@link Page} for its log. Since version 14. */
  record Bequeath(RecoveryRequest request) implements IndexMessage {}

  default byte[] encode() {
    var out = new Encoder();
    switch (this) {
      case Poll m when m.present == 0 -> out.tag(1).count(m.ranges).count(m.spacingNanos);
      case Poll m -> out.tag(12).count(m.ranges).count(m.spacingNanos).bits(m.present);
      case Status m -> {
        out.tag(m.custody == null ? 2 : 13).count(m.ranges);
        out.all(m.cursors, cursor -> cursor.encode(out)).flag(m.hasRoom);
        if (m.custody != null) {
          m.custody.saved.encode(out).bits(m.custody.levelWith);
        }
      }
      case Report m -> m.report.encode(out.tag(3));
      case Fetch m -> out.tag(4).checksum(m.epoch).count(m.cursor);
      case FetchAgain _ -> out.tag(5);
      case ListSources m -> m.configuration.encode(out.tag(6)).count(m.round);
      case Sources m -> {
        boolean statesStored = !m.stored.equals(Coverage.NONE);
        m.question.configuration.encode(out.tag(statesStored ? 14 : 7));
        out.count(m.question.round).bits(m.nodes);
        if (statesStored) {
          m.stored.encode(out);
        }
      }
      case ReadPage m -> m.request.encode(out.tag(m.request.namesPayers() ? 15 : 8));
      case Page m -> m.page.encode(out.tag(m.page.request().namesPayers() ? 16 : 9));
      case Survey _ -> out.tag(10);
      case FetchAll _ -> out.tag(20);
      case Compares _ -> out.tag(22);
      case Bequeath m -> m.request.encode(out.tag(23));
    }
    return out.take();
  }

  static IndexMessage decode(byte[] encoded) {
    var in = new Decoder(encoded);
    int tag = in.tag();
    return switch (tag) {
      case 1, 12 -> new Poll(Ranges.decode(in), in.count(), tag == 12 ? in.bits() : 0);
      case 2, 13 ->
          new Status(
              Ranges.decode(in),
              in.all(() -> StreamMark.decode(in)),
              in.flag(),
              tag == 13 ? new Custody(Positions.decode(in), in.bits()) : null);
      case 3 -> new Report(IndexReport.decode(in));
      case 4 -> new Fetch(in.checksum(), in.count());
      case 5 -> new FetchAgain();
      case 6 -> new ListSources(Configuration.decode(in), in.count());
      case 7, 14 ->
          new Sources(
              new ListSources(Configuration.decode(in), in.count()),
              in.bits(),
              tag == 14 ? Coverage.decode(in) : Coverage.NONE);
      case 8, 15 -> new ReadPage(RecoveryRequest.decode(in, tag == 15));
      case 9, 16 -> new Page(RecoveryPage.decode(in, tag == 16));
      case 10 -> new Survey();
      case 20 -> new FetchAll();
      case 22 -> new Compares();
      case 23 -> new Bequeath(RecoveryRequest.decode(in, true));
      default -> throw new MalformedException("an unknown kind of index message");
    };
  }
}
