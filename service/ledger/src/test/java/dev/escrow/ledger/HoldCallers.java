package dev.escrow.ledger;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Request.HoldCall.Action;
import dev.escrow.ledger.model.RequestId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/** The random calls about holds in an {@link OracleGame}. */
final class HoldCallers {
  private static final int[] SECONDS = {1, 2, 7, 3_600, 100_000, Request.MAX_HOLD_SECONDS};

  /** A hold that has been asked for, and may have been refused. */
  private record Asked(int site, RequestId id, long units) {}

  private final SplittableRandom random;
  private final Key account;
  private final BiConsumer<Integer, Request> send;
  private final List<Asked> asked = new ArrayList<>();

  HoldCallers(SplittableRandom random, Key account, BiConsumer<Integer, Request> send) {
    this.random = random;
    this.account = account;
    this.send = send;
  }

  void hold(int site, RequestId id, long units) {
    asked.add(new Asked(site, id, units));
    send.accept(site, Request.Redeem.hold(account, id, units, seconds()));
  }

  /** Makes a call about an earlier hold, which is mostly one of the latest. */
  void followUp() {
    if (asked.isEmpty()) {
      return;
    }
    int back = random.nextInt(random.nextInt(4) == 0 ? asked.size() : Math.min(3, asked.size()));
    Asked hold = asked.get(asked.size() - 1 - back);
    switch (random.nextInt(10)) {
      case 0 -> hold(hold.site, hold.id, hold.units);
      case 1 -> call(hold, Action.READ, 0);
      case 2 -> call(hold, Action.EXTEND, seconds());
      case 3, 4, 5 -> call(hold, Action.RELEASE, 0);
      case 6 -> call(hold, Action.CAPTURE, hold.units + random.nextInt(2));
      default -> call(hold, Action.CAPTURE, 1 + random.nextLong(Math.min(4, hold.units)));
    }
  }

  private void call(Asked hold, Action action, long amount) {
    send.accept(hold.site, new Request.HoldCall(account, hold.id, hold.site, action, amount));
  }

  private int seconds() {
    return SECONDS[random.nextInt(SECONDS.length)];
  }
}
