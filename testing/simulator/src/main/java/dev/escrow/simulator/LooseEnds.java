package dev.escrow.simulator;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.simulator.Procedure.Question;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The holds and freezes that callers may have left behind, when their site went or their IDs grew
 * old. No site can retire, and no account can be drained, until those have ended.
 */
final class LooseEnds implements Histories.Reader {
  private final Set<Call> endings = new LinkedHashSet<>();
  private boolean hasSeenHolds;

  @Override
  public void read(Chapter chapter) {
    String site = chapter.ledger().topology().sites().get(chapter.site());
    for (Request request : chapter.requests()) {
      hasSeenHolds |= request instanceof Request.Redeem hold && hold.isHold();
      if (request instanceof Request.Freeze freeze) {
        endings.add(Call.unfreeze(freeze.label().unpack().account()));
      }
    }
    for (Chapter.Verdict verdict : chapter.verdicts()) {
      if (!(verdict.answer() instanceof Answer.Yes yes)) continue;
      if (verdict.request() instanceof Request.Redeem hold && hold.isHold() && !yes.replayed()) {
        endings.add(release(hold.id(), site));
      } else if (verdict.request() instanceof Request.HoldCall close) {
        endings.remove(release(close.redemption(), site));
      }
    }
  }

  private static Call release(RequestId id, String site) {
    var label = id.label().unpack();
    return Call.release(label.account(), site, label.id());
  }

  /** A hold that is still waiting for its rights may become one. */
  boolean mayExist() {
    return hasSeenHolds || !endings.isEmpty();
  }

  /** Ends them all, through a site that stays a member. */
  List<Question> tieUp(int site, Clients clients) {
    return endings.stream()
        .map(call -> new Question(done -> clients.call(site, call, done), LooseEnds::isDone))
        .toList();
  }

  private static boolean isDone(Reply reply) {
    return switch (reply) {
      case Reply.Freeze freeze -> freeze.complete();
      case Reply.Problem problem -> !problem.code().unresolved();
      default -> true;
    };
  }
}
