package dev.escrow.ledger;

import dev.escrow.ledger.billing.RefundDebts;
import dev.escrow.ledger.context.Comparisons;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.dedup.ChargeSource;
import dev.escrow.ledger.dedup.Coverage;
import dev.escrow.ledger.dedup.IndexInput;
import dev.escrow.ledger.dedup.IndexReport.AskMatch;
import dev.escrow.ledger.dedup.IndexReport.Match;
import dev.escrow.ledger.dedup.IndexStorage;
import dev.escrow.ledger.dedup.Legacy;
import dev.escrow.ledger.dedup.OpenAsk;
import dev.escrow.ledger.dedup.Positions;
import dev.escrow.ledger.dedup.RecountInput;
import dev.escrow.ledger.dedup.RecountPage;
import dev.escrow.ledger.dedup.Watermarks;
import dev.escrow.ledger.ids.RequestIds;
import dev.escrow.ledger.membership.Recount;
import dev.escrow.ledger.membership.Settlement;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.read.Reads;
import dev.escrow.ledger.steward.Claims;
import dev.escrow.ledger.steward.Steward;
import dev.escrow.ledger.steward.Voids;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Connects a ledger's parts with its duplicate indexes: what an index reads, and who hears its
 * reports. Redemptions and lookups both ask about IDs, in one sequence of positions.
 */
final class IndexPort implements IndexInput, Comparisons.Listener {
  private final LedgerContext site;
  private final RequestIds ids;
  private final Claims claims;
  private final Steward steward;
  private final Reads reads;
  private final Voids voids;
  private final RefundDebts refundDebts;
  private final Recount recount;
  private final Settlement settlement;

  IndexPort(
      LedgerContext site,
      RequestIds ids,
      Claims claims,
      Steward steward,
      Reads reads,
      Voids voids,
      RefundDebts refundDebts,
      Recount recount,
      Settlement settlement) {
    this.site = site;
    this.ids = ids;
    this.claims = claims;
    this.steward = steward;
    this.reads = reads;
    this.voids = voids;
    this.refundDebts = refundDebts;
    this.recount = recount;
    this.settlement = settlement;
  }

  @Override
  public void onMatch(Match match) {
    voids.onMatch(match);
    refundDebts.onMatch(match);
    reads.onMatch(match);
    for (Match far : farMatches(match)) {
      voids.onMatch(far);
      refundDebts.onFarMatch(far);
      reads.onMatch(far);
    }
  }

  private List<Match> farMatches(Match match) {
    if (!ids.chains.isUneven(match)) {
      return List.of();
    }
    refundDebts.link(match);
    return ids.chains.beyond(match);
  }

  @Override
  public void onAskMatch(int slot, AskMatch match) {
    steward.onAskMatch(match);
    reads.onAskMatch(slot, match);
  }

  @Override
  public void onRecount(int slot, RecountPage page) {
    List<Match> duplicates = new ArrayList<>(page.duplicates());
    page.duplicates().forEach(match -> duplicates.addAll(farMatches(match)));
    recount.onPage(
        slot,
        new RecountPage(page.configuration(), duplicates, page.sums(), page.finishedRanges()));
  }

  @Override
  public void onLegacy(int slot, Legacy legacy) {
    ids.inherit(slot, legacy);
  }

  @Override
  public Coverage inherited(int slot) {
    return ids.inherited(slot);
  }

  @Override
  public void onCompared(int slot) {
    steward.onCompared(slot);
  }

  @Override
  public int self() {
    return site.self;
  }

  @Override
  public Topology topology() {
    return site.topology;
  }

  @Override
  public ChargeSource ownStreams() {
    return site.chargeStreams;
  }

  @Override
  public IndexStorage.Page replayedCharges(int slot, Positions floors, long from, int records) {
    return ids.replayedCharges(slot, floors, from, records);
  }

  @Override
  public Watermarks logged(int slot, int range) {
    return site.comparisons.ofRange(slot, range);
  }

  @Override
  public Coverage stored(int slot) {
    return site.comparisons.stored(slot);
  }

  @Override
  public int absentPayers() {
    return (site.view.cut() & site.others()) | site.topology.roster().fenced();
  }

  @Override
  public boolean guardsCopies() {
    return site.upgrade.active() >= ProtocolVersion.SECOND;
  }

  @Override
  public boolean sealsBatches() {
    return site.upgrade.active() >= ProtocolVersion.THIRD;
  }

  @Override
  public List<Match> lastLoggedMatches() {
    return site.comparisons.lastLoggedMatches();
  }

  @Override
  public @Nullable RecountInput awaitedRecount(int slot, int ranges) {
    return recount.awaitsIndex(slot, ranges) ? recount : null;
  }

  @Override
  public boolean knowsAllPayers(int slot) {
    return settlement.knowsAllPayers(slot);
  }

  @Override
  public long settled(int slot) {
    return site.generations.settled(slot);
  }

  @Override
  public long lastAsk(int slot) {
    return claims.openAsks.last(slot);
  }

  @Override
  public List<OpenAsk> openAsks(int slot, long after) {
    return List.copyOf(claims.openAsks.of(slot).tailMap(after, false).values());
  }

  @Override
  public boolean isAwaitedHere(Key id) {
    return claims.awaitsVerdict(site.self, id);
  }

  @Override
  public int openAskCount(int slot) {
    return claims.openAsks.of(slot).size();
  }

  @Override
  public boolean isOpenAsk(int slot, long position) {
    return claims.openAsks.of(slot).containsKey(position);
  }
}
