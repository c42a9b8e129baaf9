package dev.escrow.simulator;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import dev.escrow.simulator.Histories.Sent;
import java.util.ArrayList;
import java.util.List;

/** Follows the rights that are on their way to or from one site, and would be lost with it. */
final class RightsInFlight implements Histories.Reader {
  /**
   * Rights that are lost unless the records arrive.
   *
   * @param isLoan whether their sender was the account's steward as it sent them
   */
  private record Transfer(Key account, long units, Sent records, boolean isLoan) {}

  /** A request that a steward may pay for, once the records have arrived. */
  private record Ask(Request.Redeem request, Sent records) {}

  /** An ask that ended uncharged. A grant for it is undone only when the records arrive. */
  private record Withdrawal(Ask ask, Sent records) {}

  private final Histories histories;
  private final int site;
  private final List<Transfer> transfers = new ArrayList<>();
  private final List<Ask> asks = new ArrayList<>();
  private final List<Withdrawal> withdrawals = new ArrayList<>();

  RightsInFlight(Histories histories, int site) {
    this.histories = histories;
    this.site = site;
  }

  @Override
  public void read(Chapter chapter) {
    if (site == Topology.NOBODY) return;
    int here = chapter.site();
    Topology topology = chapter.ledger().topology();
    noteArrivals(here);
    for (Chapter.Transfer transfer : chapter.transfers()) {
      if (here == site || transfer.to() == site) {
        boolean isLoan = topology.stewardOf(transfer.account()) == here;
        transfers.add(
            new Transfer(transfer.account(), transfer.units(), sent(here, transfer.to()), isLoan));
      }
    }
    chapter.verdicts().forEach(verdict -> endAsk(here, verdict));
    if (topology.roster().isFenced(site)) return;
    for (Request.Redeem request : chapter.waited()) {
      int steward = topology.stewardOf(request.account());
      if ((here == site) != (steward == site)) asks.add(new Ask(request, sent(here, steward)));
    }
  }

  /**
   * A holder that has pledged a loan back to its steward does not credit it. The rights are then in
   * that pledge, so a loan stays in flight until the holder's own records have arrived too.
   */
  private void noteArrivals(int here) {
    transfers.removeIf(t -> t.records.to() == here && !t.isLoan && histories.hasArrived(t.records));
    transfers.replaceAll(
        t ->
            t.records.to() == here && histories.hasArrived(t.records)
                ? new Transfer(
                    t.account, t.units, sent(here, t.records.from()), /* isLoan= */ false)
                : t);
  }

  private void endAsk(int here, Chapter.Verdict verdict) {
    for (int position = 0; position < asks.size(); position++) {
      Ask ask = asks.get(position);
      if (ask.records.from() == here && ask.request.equals(verdict.request())) {
        asks.remove(position);
        if (!(verdict.answer() instanceof Answer.Yes yes) || yes.replayed()) {
          withdrawals.add(new Withdrawal(ask, sent(here, ask.records.to())));
        }
        return;
      }
    }
  }

  /** The most that the account can have had in flight when the site's links ended. */
  long atMost(Key account) {
    List<Ask> open = new ArrayList<>(asks);
    withdrawals.stream()
        .filter(w -> !histories.hasArrived(w.records))
        .forEach(w -> open.add(w.ask));
    long granted =
        open.stream()
            .filter(
                ask -> ask.request.account().equals(account) && histories.hasArrived(ask.records))
            .mapToLong(ask -> ask.request.units())
            .sum();
    return granted
        + transfers.stream()
            .filter(t -> t.account.equals(account) && !histories.hasArrived(t.records))
            .mapToLong(Transfer::units)
            .sum();
  }

  private Sent sent(int from, int to) {
    return histories.sent(from, to, Lane.URGENT);
  }
}
