package dev.escrow.node;

import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.Observer;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.FlatRequests;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.node.leader.Leader;
import dev.escrow.node.leader.RecentCharges;
import dev.escrow.node.status.Counters;

/**
 * Passes what the ledger announces to the parts of the node that wait for it. Only the leader
 * counts the site's events, so that the figures of a site's nodes add up to the site's.
 */
record LedgerEvents(
    Node node, Observer observer, Barriers barriers, RecentCharges recent, Counters counters)
    implements Observer {
  @Override
  public void applying(long number, Entry entry) {
    observer.applying(number, entry);
    barriers.applying(entry);
    counters.appliedCalls += entry.requests().size();
    for (Request request : FlatRequests.unusualOf(entry.requests())) {
      counters.appliedCalls -= request instanceof Request.Purchase ? 1 : 0;
    }
  }

  @Override
  public void applied() {
    observer.applied();
  }

  @Override
  public void answered(long ticket, Answer answer) {
    observer.answered(ticket, answer);
    recent.answered(ticket, answer);
    Leader leader = node.leader();
    if (leader != null) {
      leader.answered(ticket, answer);
    }
  }

  @Override
  public void charged(long firstTicket, FlatRequests requests, int from, int to, int site) {
    observer.charged(firstTicket, requests, from, to, site);
    recent.charged(firstTicket, to - from);
    Leader leader = node.leader();
    if (leader != null) {
      leader.charged(from, to);
    }
  }

  @Override
  public void toppedUp(Key subject) {
    observer.toppedUp(subject);
    Leader leader = node.leader();
    if (leader != null) {
      leader.toppedUp(subject);
    }
  }

  @Override
  public void transferred(int to, Key account, long units) {
    observer.transferred(to, account, units);
    if (node.leads()) {
      counters.transfers++;
      counters.addMovedUnits(units);
    }
  }

  @Override
  public void waited(Request.Redeem request) {
    observer.waited(request);
    if (node.leads()) {
      counters.wanWaits++;
    }
  }
}
