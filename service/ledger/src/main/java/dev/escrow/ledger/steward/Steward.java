package dev.escrow.ledger.steward;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.dedup.IndexReport.AskMatch;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message.Ask;
import dev.escrow.ledger.model.Message.Bound;
import dev.escrow.ledger.model.Message.Confirm;
import dev.escrow.ledger.model.Message.Heard;
import dev.escrow.ledger.model.Message.Passed;
import dev.escrow.ledger.model.Message.Report;
import dev.escrow.ledger.model.Message.Return;
import dev.escrow.ledger.model.Message.Stale;
import dev.escrow.ledger.model.Message.Withdraw;
import dev.escrow.ledger.proto.StewardProto;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.Index;
import dev.escrow.ledger.state.Lookahead;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Acts on the accounts that this site stewards. At the end of an entry it reviews each account
 * whose book or claims have changed: it pays what it can ({@link Gathering}), refuses what it must
 * ({@link Refusals}), and lets {@link Placement} move the rights that no claim needs.
 */
public final class Steward implements Component {
  private final LedgerContext site;
  private final Books books;
  private final Placement placement;
  private final Claims claims;
  private final Gathering gathering;
  private final Declarations declarations;
  private final Refusals refusals;
  private final RemainderHints hints;
  private final UnneededOffers unneededOffers;

  /** The accounts in whose lines the last entry stopped at a full {@link ClaimQueue#BATCH}. */
  private final Set<Key> behind = new LinkedHashSet<>();

  /** The accounts to review when their watermarks advance. */
  private final Set<Key> awaitingIndex = new LinkedHashSet<>();

  private long lastReviewMillis;

  // These last only until the end of an entry.
  private Set<Key> changed = new LinkedHashSet<>();
  private boolean reviewingAll;
  private int leftOfBatch;

  public Steward(
      LedgerContext site,
      Books books,
      Placement placement,
      Claims claims,
      Refusals refusals,
      RemainderHints hints,
      UnneededOffers unneededOffers) {
    this.site = site;
    this.books = books;
    this.placement = placement;
    this.claims = claims;
    this.refusals = refusals;
    this.hints = hints;
    this.unneededOffers = unneededOffers;
    gathering = new Gathering(site, placement, claims);
    declarations = new Declarations(site, claims.grants);
    refusals.onRunShort = declarations.recent::remove; // Its holds go on counting.
  }

  public void onReport(int from, Report report) {
    if (report.promised() > 0
        && report.promised() > books.read(report.account()).promisedBy(from)) {
      claims.doubtPastCeilings(report.account());
    }
    books.onReport(from, report);
    if (report.announcement() != null) {
      site.send(from, new Heard(report.announcement()));
    }
    if (report.declared() > 0 && from != site.self) {
      declarations.recent.add(report.account());
    }
    if (report.reserved() > report.declared() && claims.lines.containsKey(report.account())) {
      claims.barrierWaits.askForDeclarations(books.read(report.account()));
    }
  }

  public void onUncountedSeen(int from, Key account) {
    Book book = books.read(account);
    book.onStopSeen(from);
    if (claims.lines.containsKey(account)) {
      claims.barrierWaits.askForDeclarations(book);
    }
  }

  /** The promise may never have been reported, so an earlier ceiling may lack these refunds. */
  public void onPromiseKept(Key account) {
    claims.doubtPastCeilings(account);
  }

  public void onAsk(int from, Ask ask) {
    Book book = books.read(ask.account());
    changed.add(ask.account());
    if (books.table.find(ask.account()) != null) {
      placement.asked(book, from, ask.units());
    }
    claims.onAsk(book, from, ask);
    claims.barrierWaits.askForDeclarations(book);
  }

  public void onPassed(int member, Passed reply) {
    claims.onPassed(member, reply, changed::add);
    refusals.onPassed(member, reply, this::noteChange);
  }

  /**
   * A member that passed a barrier while the slot was elsewhere sent its totals there. They have
   * come here by now, so the claims must be compared with the charges in them.
   */
  public void onRestated(int member, int slots) {
    int moved = slots & site.topology.movedSlots();
    claims.lines.forEach(
        (account, line) -> {
          for (AskBatch batch : line.batches.values()) {
            if ((moved >> site.topology.slotOf(account) & 1) != 0
                && batch.isPassedBy(1 << member)) {
              batch.pass(member, books.read(account));
            }
          }
        });
  }

  public void onConfirm(int from, Confirm confirm) {
    change(claims.of(from, confirm.ticket()), claims::confirm);
  }

  public void onBound(int from, Bound bound) {
    change(claims.of(from, bound.ticket()), claim -> claim.bound = true);
  }

  public void onStale(int from, Stale stale) {
    change(
        claims.of(from, stale.ticket()),
        claim -> {
          claim.confirmsMillis = site.nowMillis + stale.waitMillis();
          if (!claim.waiting()) {
            claims.grants.addStale(claim);
          }
        });
  }

  /** Any grant stays with the asker, which reports the rights once they have arrived. */
  public void onWithdraw(int from, Withdraw withdraw) {
    change(
        claims.of(from, withdraw.ticket()),
        claim -> {
          refusals.onWithdraw(claim);
          claims.drop(claim);
        });
  }

  public void onAskMatch(AskMatch match) {
    Book book = books.read(match.charge().account());
    book.noteReplayed(match.charge());
    claims.match(match, this::noteChange);
    claims.barrierWaits.askForDeclarations(book);
  }

  /** News of a claim that has been closed is ignored. */
  private void change(@Nullable Claim claim, Consumer<Claim> change) {
    if (claim != null) {
      change.accept(claim);
      noteChange(claim);
    }
  }

  private void noteChange(Claim claim) {
    noteChange(claim.account);
  }

  private void noteChange(Key account) {
    if (claims.lines.containsKey(account)) {
      changed.add(account);
    }
  }

  /** The slot's watermarks have advanced. */
  public void onCompared(int slot) {
    for (Iterator<Key> accounts = awaitingIndex.iterator(); accounts.hasNext(); ) {
      Key account = accounts.next();
      if (site.topology.slotOf(account) == slot && !isAheadOfIndex(account)) {
        accounts.remove();
        changed.add(account);
      }
    }
  }

  private boolean isAheadOfIndex(Key account) {
    ClaimQueue line = claims.lines.get(account);
    return line != null && refusals.isAheadOfIndex(line);
  }

  public void onReturn(int from, Return returned) {
    ClaimQueue line = claims.lines.get(returned.account());
    if (line != null) {
      line.recalled[from] = Math.max(0, line.recalled[from] - returned.wanted());
    }
  }

  /**
   * @param returned the sites that have come back in reach
   */
  public void viewChanged(int returned) {
    refusals.viewChanged();
    refusals.catchUpWith(returned);
    books.onReturned(returned);
    reviewAllBut(_ -> false);
  }

  /** A refusal may have waited for this. */
  public void onPong(int from) {
    refusals.onPong(from);
    for (Key account : claims.lines.keySet()) {
      if (site.partitioned() || books.read(account).declared(from) > 0) {
        changed.add(account);
      }
    }
  }

  /** Whether it has left claims that could be decided to the next entry. */
  public boolean isBehind() {
    return !behind.isEmpty();
  }

  /** Has the lines examined in full, since a claim behind a line's front may be payable. */
  private void reviewAllBut(Predicate<ClaimQueue> skipped) {
    reviewingAll = true;
    lastReviewMillis = site.nowMillis;
    claims.lines.forEach(
        (account, line) -> {
          if (!skipped.test(line)) {
            changed.add(account);
          }
        });
  }

  public void beginEntry() {
    hints.expire();
    leftOfBatch = ClaimQueue.BATCH;
    changed.addAll(behind);
    behind.clear();
  }

  public void flush() {
    if (site.nowMillis - lastReviewMillis >= Entry.TICK_MILLIS) {
      reviewAllBut(refusals::isIdle);
    }
    Set<Key> accounts = books.takeChanged();
    if (!changed.isEmpty()) {
      changed.addAll(accounts);
      accounts = changed;
      changed = new LinkedHashSet<>(); // Clearing takes as long as the set was ever large.
    }
    if (!accounts.isEmpty()) {
      Lookahead.over(
          List.copyOf(accounts), account -> books.expect(Index.prefixOf(account)), this::review);
    }
    reviewingAll = false;
    refusals.endReviews();
  }

  private void review(Key account) {
    Book book = books.read(account);
    ClaimQueue line = claims.lines.get(account);
    if (books.doubts.review(account)) {
      if (line != null && line.size() == 0) {
        claims.lines.remove(account);
      }
      return;
    }
    long largestUncovered = line == null ? 0 : line.largestUncovered();
    hints.review(book);
    if (line != null) {
      decide(book, line);
    } else {
      declarations.review(book);
    }
    unneededOffers.giveBack(book, largestUncovered);
    books.place(book);
  }

  private void decide(Book book, ClaimQueue line) {
    // Each line has a small allowance of its own, so that a long one delays no other account.
    int afterOwnAllowance = line.size() - line.newClaims - ClaimQueue.FRONT;
    int leastLeft = afterOwnAllowance - leftOfBatch;
    // Refusals come first too, so that no rights are recalled for a claim that is beaten already.
    refusals.review(book, line, leastLeft);
    long wanted;
    int covered;
    do {
      int size = line.size();
      wanted = gathering.serve(book, line, reviewingAll, leastLeft);
      covered = line.coveredCount();
      if (line.size() < size) {
        refusals.review(book, line, leastLeft);
      }
    } while (line.coveredCount() < covered);
    leftOfBatch -= Math.clamp(afterOwnAllowance - line.size(), 0, leftOfBatch);
    book.reserve(wanted);
    refusals.sendBarriers(line);
    refusals.noteCeilings(book, line);
    if (line.awaitsIndex && line.size() > 0) {
      awaitingIndex.add(book.account);
    } else {
      awaitingIndex.remove(book.account);
    }
    line.awaitsIndex = false;
    line.newAskers = 0;
    line.newClaims = 0;
    if (line.size() == 0) {
      claims.lines.remove(book.account);
    } else if (line.size() <= leastLeft) {
      behind.add(book.account);
    }
  }

  @Override
  public StewardProto save() {
    var saved = StewardProto.newBuilder().setLastReviewMillis(lastReviewMillis);
    behind.forEach(account -> saved.addBehind(account.toProto()));
    declarations.recent.forEach(account -> saved.addDeclaring(account.toProto()));
    awaitingIndex.forEach(account -> saved.addAwaitingIndex(account.toProto()));
    return saved.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    StewardProto saved = StewardProto.parseFrom(bytes);
    lastReviewMillis = saved.getLastReviewMillis();
    saved.getAwaitingIndexList().forEach(account -> awaitingIndex.add(Key.of(account)));
    saved.getBehindList().forEach(account -> behind.add(Key.of(account)));
    saved.getDeclaringList().forEach(account -> declarations.recent.add(Key.of(account)));
  }
}
