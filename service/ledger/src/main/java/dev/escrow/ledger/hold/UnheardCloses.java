package dev.escrow.ledger.hold;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.proto.UnheardClosesState;
import dev.escrow.ledger.state.Component;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The closed holds that their stewards may still count. Every answer about such a hold waits here
 * until the steward has replied, or is cut off or fenced.
 */
public final class UnheardCloses implements Component {
  private static final int MAX_CLOSES = 100_000;

  /** Far more than retries need. */
  private static final int MAX_ANSWERS_PER_HOLD = 16;

  private record Close(int steward, Map<Long, Answer> byTicket) {}

  private final LedgerContext site;
  private final Map<Key, Close> byHold = new LinkedHashMap<>();

  public UnheardCloses(LedgerContext site) {
    this.site = site;
  }

  boolean isFull() {
    return byHold.size() >= MAX_CLOSES;
  }

  boolean has(Key hold) {
    return !byHold.isEmpty() && byHold.containsKey(hold);
  }

  void add(Key account, Key hold) {
    byHold.computeIfAbsent(
        hold, _ -> new Close(site.topology.stewardOf(account), new LinkedHashMap<>()));
  }

  /** Gives the answer now, unless it would show a close that is unheard. */
  void answer(Key hold, long ticket, Answer answer) {
    Close close = byHold.isEmpty() ? null : byHold.get(hold);
    if (close == null) {
      site.answer(ticket, answer);
    } else if (close.byTicket.size() < MAX_ANSWERS_PER_HOLD) {
      close.byTicket.put(ticket, answer);
    } else {
      site.answer(ticket, Answer.No.UNDECIDED);
    }
  }

  public void onHeard(Key hold) {
    Close close = byHold.remove(hold);
    if (close != null) {
      close.byTicket.forEach(site::answer);
    }
  }

  /** A steward that is out of reach says no {@code insufficient} until it has caught up. */
  void releaseForMissingStewards() {
    int missing = site.missingSites();
    if (missing == 0 || byHold.isEmpty()) {
      return;
    }
    byHold.entrySet().stream()
        .filter(each -> (missing >> each.getValue().steward & 1) != 0)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::onHeard);
  }

  @Override
  public UnheardClosesState save() {
    var state = UnheardClosesState.newBuilder();
    byHold.forEach(
        (hold, close) -> {
          var saved = state.addClosesBuilder().setHold(hold.toProto()).setSteward(close.steward);
          close.byTicket.forEach(
              (ticket, answer) ->
                  saved.addTickets(ticket).addAnswers(Encoder.pack(answer::encode)));
        });
    return state.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    for (UnheardClosesState.Close saved : UnheardClosesState.parseFrom(bytes).getClosesList()) {
      var close = new Close(saved.getSteward(), new LinkedHashMap<>());
      for (int i = 0; i < saved.getTicketsCount(); i++) {
        close.byTicket.put(
            saved.getTickets(i), Answer.decode(new Decoder(saved.getAnswers(i).toByteArray())));
      }
      byHold.put(Key.of(saved.getHold()), close);
    }
  }
}
