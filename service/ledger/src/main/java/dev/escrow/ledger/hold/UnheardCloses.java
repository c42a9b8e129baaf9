package dev.escrow.ledger.hold;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.holder.Announcements;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.proto.UnheardClosesState;
import dev.escrow.ledger.state.Component;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The closes that have been {@linkplain Announcements announced}, and that no caller may see yet.
 * Their events, and every answer about their holds or their charges, wait until the steward has
 * replied, or is cut off or fenced.
 */
public final class UnheardCloses implements Component {
  private static final int MAX_CLOSES = 100_000;

  /** Far more than retries need. */
  private static final int MAX_ANSWERS_PER_HOLD = 16;

  private record Waiting(Close close, Map<Long, Answer> byTicket) {}

  private final LedgerContext site;
  private final Announcements<Waiting> byHold;
  private final Map<Key, Long> unitsByAccount = new HashMap<>();

  public UnheardCloses(LedgerContext site) {
    this.site = site;
    byHold = new Announcements<>(site);
  }

  boolean isEmpty() {
    return byHold.all().isEmpty();
  }

  boolean isFull() {
    return byHold.all().size() >= MAX_CLOSES;
  }

  public boolean has(Key hold) {
    return byHold.find(hold) != null;
  }

  @Nullable Close find(Key hold) {
    Waiting waiting = byHold.find(hold);
    return waiting == null ? null : waiting.close;
  }

  /** What these closes' holds had reserved of the account. */
  long units(Key account) {
    return unitsByAccount.getOrDefault(account, 0L);
  }

  /** By account, the captured units that the totals have, and the feed does not yet. */
  public Map<Key, Long> chargedUnits() {
    Map<Key, Long> units = new HashMap<>();
    for (Announcements.Sent<Waiting> sent : byHold.all()) {
      var charge = sent.waiting().close.charge();
      if (charge != null) {
        units.merge(charge.account(), charge.units(), Long::sum);
      }
    }
    return units;
  }

  void add(Close close) {
    add(close, site.topology.stewardOf(close.account()));
  }

  private void add(Close close, int steward) {
    byHold.add(close.hold(), steward, new Waiting(close, new LinkedHashMap<>()));
    addUnits(close.account(), close.units());
  }

  private void addUnits(Key account, long units) {
    unitsByAccount.merge(account, units, Long::sum);
    unitsByAccount.remove(account, 0L);
  }

  /** Gives the answer now, unless it would show a close that is unheard. */
  void answer(Key hold, long ticket, Answer answer) {
    Waiting waiting = byHold.find(hold);
    if (waiting == null) {
      site.answer(ticket, answer);
    } else if (waiting.byTicket.size() < MAX_ANSWERS_PER_HOLD) {
      waiting.byTicket.put(ticket, answer);
    } else {
      site.answer(ticket, Answer.No.UNDECIDED);
    }
  }

  void onHeard(Key hold, Consumer<Close> show) {
    byHold.onHeard(hold, waiting -> finish(waiting, show));
  }

  void endForMissingStewards(Consumer<Close> show) {
    byHold.endForMissingStewards(waiting -> finish(waiting, show));
  }

  private void finish(Waiting waiting, Consumer<Close> show) {
    addUnits(waiting.close.account(), -waiting.close.units());
    show.accept(waiting.close);
    waiting.byTicket.forEach(site::answer);
  }

  @Override
  public UnheardClosesState save() {
    var state = UnheardClosesState.newBuilder();
    for (Announcements.Sent<Waiting> sent : byHold.all()) {
      var saved = sent.waiting().close.toProto().setSteward(sent.steward());
      sent.waiting()
          .byTicket
          .forEach(
              (ticket, answer) ->
                  saved.addTickets(ticket).addAnswers(Encoder.pack(answer::encode)));
      state.addCloses(saved);
    }
    return state.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    for (UnheardClosesState.Close saved : UnheardClosesState.parseFrom(bytes).getClosesList()) {
      Close close = Close.of(saved);
      add(close, saved.getSteward());
      for (int i = 0; i < saved.getTicketsCount(); i++) {
        answer(
            close.hold(),
            saved.getTickets(i),
            Answer.decode(new Decoder(saved.getAnswers(i).toByteArray())));
      }
    }
  }
}
