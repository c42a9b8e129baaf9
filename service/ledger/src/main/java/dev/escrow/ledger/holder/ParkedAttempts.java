package dev.escrow.ledger.holder;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.base.Invariants;
import dev.escrow.ledger.context.Quota;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Request.Redeem;
import dev.escrow.ledger.proto.ParkedAttemptsProto;
import dev.escrow.ledger.state.Component;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The redemptions that wait for other sites, and what each waits for. */
public final class ParkedAttempts implements Component {
  /** One account gets at most half of this room, which lasts a hot one almost a second. */
  private static final int SHARED_PARKED = 100_000;

  /** The room beyond the shared part is for the few places that every account may have. */
  private static final int MAX_PARKED = 150_000;

  /**
   * Far more than retries need. The work of deciding them grows with the square of their number.
   */
  private static final int MAX_PARKED_PER_ID = 100;

  // By account. An attempt that is in neither is asking its steward.
  final Map<Key, Borrowing> borrowings = new LinkedHashMap<>();
  final Map<Key, Errand> errands = new LinkedHashMap<>();

  final HeldVerdicts held = new HeldVerdicts();

  private final Map<Long, Attempt> byTicket = new LinkedHashMap<>();
  private final Map<Key, List<Attempt>> byId = new HashMap<>();
  private final Quota quota = new Quota(SHARED_PARKED);
  private long lastRound;

  @Nullable Attempt find(long ticket) {
    return byTicket.get(ticket);
  }

  Attempt get(long ticket) {
    return requireNonNull(byTicket.get(ticket));
  }

  /** A copy, oldest first. */
  List<Attempt> all() {
    return List.copyOf(byTicket.values());
  }

  /** A copy, oldest first. */
  List<Attempt> withId(Key id) {
    return List.copyOf(byId.getOrDefault(id, List.of()));
  }

  public boolean isEmpty() {
    return byTicket.isEmpty();
  }

  public boolean hasId(Key id) {
    return !byTicket.isEmpty() && byId.containsKey(id);
  }

  /** The oldest such attempt with the request's ID and units. */
  @Nullable Attempt twinOf(Redeem request, Predicate<Attempt> such) {
    if (hasId(request.id().key())) {
      for (Attempt twin : byId.getOrDefault(request.id().key(), List.of())) {
        if (twin.units() == request.units() && such.test(twin)) {
          return twin;
        }
      }
    }
    return null;
  }

  boolean hasRoomFor(Attempt attempt) {
    return byId.getOrDefault(attempt.id(), List.of()).size() < MAX_PARKED_PER_ID
        && byTicket.size() < MAX_PARKED
        && quota.hasRoomFor(attempt.account());
  }

  /** Whether the account has few attempts parked. */
  boolean isModest(Key account) {
    return quota.isModest(account);
  }

  boolean isAsking(Attempt attempt) {
    Errand errand = errands.get(attempt.account());
    return !isBorrowing(attempt) && (errand == null || !errand.has(attempt.ticket()));
  }

  boolean isBorrowing(Attempt attempt) {
    Borrowing borrowing = borrowings.get(attempt.account());
    return borrowing != null && borrowing.tickets.contains(attempt.ticket());
  }

  /** Borrowings and errands share one sequence, since their replies look alike. */
  long nextRound() {
    return ++lastRound;
  }

  void add(Attempt attempt) {
    byTicket.put(attempt.ticket(), attempt);
    quota.take(attempt.account());
    byId.computeIfAbsent(attempt.id(), _ -> new ArrayList<>(1)).add(attempt);
  }

  /** Takes the place of the attempt with the same ticket. */
  void replace(Attempt changed) {
    byTicket.put(changed.ticket(), changed);
    requireNonNull(byId.get(changed.id()))
        .replaceAll(each -> each.ticket() == changed.ticket() ? changed : each);
  }

  void remove(Attempt attempt) {
    long ticket = attempt.ticket();
    Key account = attempt.account();
    Invariants.check(byTicket.remove(ticket) != null, "an attempt is answered once");
    quota.release(account);
    held.remove(account, ticket);
    List<Attempt> sameId = requireNonNull(byId.get(attempt.id()));
    sameId.removeIf(each -> each.ticket() == ticket);
    if (sameId.isEmpty()) {
      byId.remove(attempt.id());
    }
    Borrowing borrowing = borrowings.get(account);
    if (borrowing != null) {
      borrowing.tickets.remove(ticket);
    }
    Errand errand = errands.get(account);
    if (errand != null) {
      errand.remove(ticket);
    }
  }

  @Override
  public boolean wantsTicks() {
    return !held.isEmpty();
  }

  @Override
  public ParkedAttemptsProto save() {
    var saved = ParkedAttemptsProto.newBuilder().setLastRound(lastRound).addAllHeld(held.toProto());
    byTicket.values().forEach(attempt -> saved.addAttempts(attempt.toProto()));
    borrowings.forEach((account, borrowing) -> saved.addBorrowings(borrowing.toProto(account)));
    errands.forEach((account, errand) -> saved.addErrands(errand.toProto(account)));
    return saved.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    ParkedAttemptsProto saved = ParkedAttemptsProto.parseFrom(bytes);
    lastRound = saved.getLastRound();
    saved.getAttemptsList().forEach(attempt -> add(Attempt.of(attempt)));
    saved.getBorrowingsList().forEach(b -> borrowings.put(Key.of(b.getAccount()), Borrowing.of(b)));
    saved.getErrandsList().forEach(e -> errands.put(Key.of(e.getAccount()), Errand.of(e)));
    held.load(saved.getHeldList());
  }
}
