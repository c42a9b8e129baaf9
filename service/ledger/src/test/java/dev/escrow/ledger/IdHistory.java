package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The charges of one own ID, at sites that all have rights enough. From the generations of those
 * charges it knows each site's exact answer, and what the ID must cost in the end.
 */
final class IdHistory {
  private static final int WINDOW = 17;

  private record Charged(int site, long generation, long units) {}

  private final Key account;
  private final RequestId id;
  private final List<Charged> charges = new ArrayList<>();

  IdHistory(Key account, RequestId id) {
    this.account = account;
    this.id = id;
  }

  /** Sends the redemption, and checks its answer. */
  Answer redeem(Sites sites, int site, long units) {
    Answer answer = sites.send(site, new Request.Redeem(account, id, units)).answer;
    long generation = Position.generation(sites.ledger(site).indexInput().ownStreams().end(0));
    Answer expected = new Answer.Yes(units, site, false);
    boolean isNew = true;
    for (Charged earlier : charges) {
      if (earlier.site == site && generation - earlier.generation <= WINDOW) {
        expected = earlier.units == units ? new Answer.Yes(units, site, true) : Answer.No.ID_REUSED;
        isNew = false;
      }
    }
    assertThat(answer)
        .as("at site %d in generation %d, after %s", site, generation, charges)
        .isEqualTo(expected);
    if (isNew) {
      charges.add(new Charged(site, generation, units));
    }
    return expected;
  }

  /** Each charge costs what it has beyond the largest since the last gap of over a window. */
  long cost() {
    List<Charged> ordered =
        charges.stream().sorted(Comparator.comparingLong(Charged::generation)).toList();
    long cost = 0;
    long covered = 0;
    long last = 0;
    for (Charged charge : ordered) {
      covered = charge.generation - last <= WINDOW ? covered : 0;
      cost += Math.max(0, charge.units - covered);
      covered = Math.max(covered, charge.units);
      last = charge.generation;
    }
    return cost;
  }

  /** Whether the ID has expired and has then been paid for again. */
  boolean wasPaidAgain() {
    return cost() > charges.stream().mapToLong(Charged::units).max().orElse(0);
  }

  @Override
  public String toString() {
    return charges.toString();
  }
}
