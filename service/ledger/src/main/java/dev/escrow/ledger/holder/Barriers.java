package dev.escrow.ledger.holder;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.Deferrals;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.BarrierId;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Barrier;
import dev.escrow.ledger.model.Message.Passed;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.BarriersProto;
import dev.escrow.ledger.state.Component;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Read barriers, which show a steward that its books hold all that happened before an ask. They
 * play the part of Raft's ReadIndex, and need no clock.
 *
 * <p>A {@link Barrier} names some accounts. Each member that gets it sends their steward any totals
 * that have changed, and then {@link Passed} in the same lane. The asker sends the barrier itself,
 * so that a refusal takes three hops instead of four.
 */
public final class Barriers implements Component {
  /** A message is never split, and must fit in a small record. */
  private static final int ACCOUNTS_PER_MESSAGE = 48;

  private static final class Draft {
    final Set<Key> accounts = new LinkedHashSet<>();
    int members;
  }

  private final LedgerContext site;
  private final Holdings holdings;
  private final Deferrals deferrals;

  /** By origin and member: the last barrier for this steward that the member has passed. */
  private final long[][] passed = new long[Topology.MAX_SITES][Topology.MAX_SITES];

  /** By steward. These last only until the next {@link #flush}, in the same entry. */
  private final Map<Integer, Draft> drafts = new TreeMap<>();

  private long lastNumber;

  /** The stewards whose next {@link Passed} must say that they were cut off, a bit each. */
  private int wereCut;

  public Barriers(LedgerContext site, Holdings holdings, Deferrals deferrals) {
    this.site = site;
    this.holdings = holdings;
    this.deferrals = deferrals;
  }

  /** Has the next barrier name the account to at least these members, and returns its number. */
  public long request(Key account, int members) {
    int steward = site.topology.stewardOf(account);
    Draft draft = drafts.computeIfAbsent(steward, _ -> new Draft());
    // Another steward takes any reply with this number to cover the account.
    if (members != 0 || steward != site.self) {
      draft.accounts.add(account);
      draft.members |= members;
    }
    return lastNumber + 1;
  }

  public void flush() {
    if (!drafts.isEmpty()) {
      lastNumber++;
      drafts.forEach(this::send);
      drafts.clear();
    }
  }

  private void send(int steward, Draft draft) {
    List<Key> accounts = List.copyOf(draft.accounts);
    for (int from = 0; from < accounts.size(); from += ACCOUNTS_PER_MESSAGE) {
      int to = Math.min(from + ACCOUNTS_PER_MESSAGE, accounts.size());
      site.sendToAll(
          draft.members,
          new Barrier(steward, lastNumber, accounts.subList(from, to), to == accounts.size()));
    }
    for (int rest = draft.members; rest != 0; rest &= rest - 1) {
      int member = Integer.numberOfTrailingZeros(rest);
      site.rushIfFar(member, site.topology.helpMillis(site.self, steward, member));
    }
  }

  public void viewChanged() {
    wereCut |= site.view.cut();
  }

  public void onBarrier(int origin, Barrier barrier) {
    barrier.accounts().forEach(holdings::reportAwaited);
    if (barrier.last()) {
      int steward = barrier.steward();
      site.send(steward, new Passed(origin, barrier.number(), (wereCut >> steward & 1) != 0));
      if (site.view.of(steward) != Reach.CUT && !deferrals.waitFor(steward)) {
        wereCut &= ~(1 << steward);
      }
      site.rushIfFar(steward, site.topology.helpMillis(origin, steward, site.self));
    }
  }

  public void onPassed(int member, Passed reply) {
    passed[reply.origin()][member] = reply.number();
  }

  /**
   * Those of the members that have passed the barrier already, since a reply can overtake its ask.
   * They must all have been sent that barrier: a later one may name other accounts.
   */
  public int passedAmong(int members, BarrierId barrier) {
    int sites = 0;
    for (int rest = members; rest != 0; rest &= rest - 1) {
      int member = Integer.numberOfTrailingZeros(rest);
      sites |= passed[barrier.origin()][member] >= barrier.number() ? 1 << member : 0;
    }
    return sites;
  }

  @Override
  public BarriersProto save() {
    var saved = BarriersProto.newBuilder().setLastNumber(lastNumber).setWereCut(wereCut);
    for (int origin = 0; origin < passed.length; origin++) {
      for (int member = 0; member < passed.length; member++) {
        long number = passed[origin][member];
        if (number > 0) {
          saved.addPassedBuilder().setOrigin(origin).setMember(member).setNumber(number);
        }
      }
    }
    return saved.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    BarriersProto saved = BarriersProto.parseFrom(bytes);
    lastNumber = saved.getLastNumber();
    wereCut = saved.getWereCut();
    saved
        .getPassedList()
        .forEach(each -> passed[each.getOrigin()][each.getMember()] = each.getNumber());
  }
}
