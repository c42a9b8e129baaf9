package dev.escrow.ledger.ids;

import dev.escrow.ledger.channel.MessageCodec;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.RefundOwed;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.RefundPart;
import dev.escrow.ledger.model.RefundParts;
import dev.escrow.ledger.proto.RequestIdsState;
import dev.escrow.ledger.state.LedgerStorage;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Lists the changes to {@link RefundRecords}, for as long as those are kept, since stored IDs
 * cannot be listed. A site that joins is sent them, or it would take a refund's repeat for a new
 * refund.
 */
public final class RefundList {
  private final LedgerContext site;
  private final LedgerStorage.Spool spool;

  /** By generation, where the changes that were made in it end. */
  private final NavigableMap<Long, Long> ends = new TreeMap<>();

  RefundList(LedgerContext site, LedgerStorage.Spool spool) {
    this.site = site;
    this.spool = spool;
  }

  /** A record that states no units is left out, unless its use may lead to an imported charge. */
  public void add(Key account, Key id, RefundParts parts) {
    if (site.upgrade.active() >= ProtocolVersion.SECOND
        && parts.all().stream().anyMatch(part -> statesUnits(part) || mayDuplicateAnImport(part))) {
      spool.append(MessageCodec.recordOf(new RefundOwed(account, id, parts, site.self, 0, 0)));
      ends.put(site.generations.current(), spool.end());
    }
  }

  private boolean statesUnits(RefundPart part) {
    return part.upTo() > 0
        || part.covered() > 0
        || (part.voided() > 0 && site.upgrade.active() >= ProtocolVersion.THIRD);
  }

  private boolean mayDuplicateAnImport(RefundPart part) {
    return site.upgrade.active() >= ProtocolVersion.FOURTH
        && site.generations.sharesImport()
        && part.generation() <= ChargeRecord.WINDOW;
  }

  public long start() {
    return spool.start();
  }

  public long end() {
    return spool.end();
  }

  public void read(long number, Consumer<RefundOwed> reader) {
    MessageCodec.skim(spool.read(number), message -> reader.accept((RefundOwed) message));
  }

  void forgetThrough(long generation) {
    while (!ends.isEmpty() && ends.firstKey() <= generation) {
      spool.trim(ends.pollFirstEntry().getValue());
    }
  }

  void save(RequestIdsState.Builder state) {
    ends.forEach(
        (generation, end) -> state.addRefundEndsBuilder().setGeneration(generation).setEnd(end));
  }

  void load(RequestIdsState state) {
    state.getRefundEndsList().forEach(each -> ends.put(each.getGeneration(), each.getEnd()));
  }
}
