package dev.escrow.workload.load;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Checker;
import dev.escrow.workload.check.Request;
import dev.escrow.workload.load.Errands.Errand;
import dev.escrow.workload.model.Accounts;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * The closing audit of {@code FORMAT.md}, for one shard. IDs in doubt are looked up, in every
 * account, since {@code wrong_refusal} needs them all. Each audited account then has its balance
 * read, is drained of what it surely has, and is asked for more than it can have. Last, the {@link
 * Keepsakes} are replayed or looked up.
 */
final class Audit {
  private static final long ACCOUNT_GAP_NANOS = 100_000;
  private static final long BACKLOG_POLL_NANOS = 1_000_000_000;

  /** A balance is asked of so many sites in turn, so that a silent one hides no account's books. */
  private static final int MOST_SITES_ASKED = 3;

  private final Run run;
  private final Accounts accounts;
  private final Checker checker;
  private final Dispatcher dispatcher;
  private final Errands errands;
  private final Keepsakes keepsakes;
  private final long backlogUntilNanos;
  private final Int2IntOpenHashMap doubtsLeft = new Int2IntOpenHashMap();
  private final BitSet awaitingDoubts = new BitSet();

  private int nextAccount = -1;
  private long nextAccountNanos;
  private int awaitingBacklog;
  private boolean replaying;
  private long lastSettledNanos;

  Audit(Run run, Errands errands, Keepsakes keepsakes) {
    this.run = run;
    this.errands = errands;
    this.keepsakes = keepsakes;
    accounts = run.accounts();
    checker = run.checker();
    dispatcher = run.dispatcher();
    backlogUntilNanos = dispatcher.now() + checker.backlogNanos(dispatcher.loadTime());
    lastSettledNanos = dispatcher.loadTime();
    nextAccountNanos = dispatcher.now() - ACCOUNT_GAP_NANOS;
    seekAccount();
    errands.queue(doubts().iterator());
  }

  /** When {@link #step} next has work, on the runner's clock. */
  long nextDueNanos() {
    if (nextAccount < accounts.count()) {
      return nextAccountNanos;
    }
    return !replaying && awaitingBacklog == 0 && errands.isIdle()
        ? dispatcher.now()
        : Long.MAX_VALUE;
  }

  void step() {
    int account = nextAccount;
    if (account == accounts.count()) {
      replaying = true;
      errands.queue(replays().iterator());
      return;
    }
    seekAccount();
    if (doubtsLeft.get(account) > 0) {
      awaitingDoubts.set(account);
    } else {
      readBalance(account);
    }
  }

  boolean isDone() {
    return replaying && errands.isIdle();
  }

  /** When the last balance was read, from the start of load. */
  long lastSettledNanos() {
    return lastSettledNanos;
  }

  /** Other shards' accounts take their turns too, so that all together keep the stated pace. */
  private void seekAccount() {
    while (++nextAccount < accounts.count()) {
      if (accounts.isAudited(nextAccount)) {
        nextAccountNanos += ACCOUNT_GAP_NANOS;
        if (run.shard().owns(nextAccount)) {
          return;
        }
      }
    }
  }

  private List<Errand> doubts() {
    List<Errand> doubts = new ArrayList<>();
    for (Job job : keepsakes.doubts()) {
      if (job.isPurchase()) {
        // Purchases have no lookup, but only the amount that was credited replays.
        for (long units : job.doubtfulUnits()) {
          Call replay = Load.withUnits(job.call(), units);
          doubts.add(new Errand(job, replay, job.site, false, this::doubtCleared));
        }
      } else {
        doubts.add(lookUp(job, this::doubtCleared));
      }
    }
    doubts.forEach(doubt -> doubtsLeft.addTo(doubt.request().account(), 1));
    doubts.sort(Comparator.comparing(doubt -> !accounts.isAudited(doubt.request().account())));
    return doubts;
  }

  private void doubtCleared(Attempt attempt) {
    requireAnswer(attempt);
    int account = attempt.request().account();
    if (doubtsLeft.addTo(account, -1) == 1 && awaitingDoubts.get(account)) {
      readBalance(account);
    }
  }

  private void readBalance(int account) {
    readBalance(account, 0);
  }

  private void readBalance(int account, int silentSites) {
    int site = (accounts.drainedAt(account) + silentSites) % run.workload().sites();
    ask(account, Call.balance(accounts.name(account)), site, it -> balanceRead(it, silentSites));
  }

  private void balanceRead(Attempt read, int silentSites) {
    int account = read.request().account();
    long least = checker.leastAvailable(account);
    boolean lacksDuplicates =
        Errands.isBehindABacklog(read)
            || (read.reply() instanceof Reply.Balance balance && balance.remaining() < least);
    if (lacksDuplicates && dispatcher.now() < backlogUntilNanos) {
      awaitingBacklog++;
      dispatcher.after(
          BACKLOG_POLL_NANOS,
          () -> {
            awaitingBacklog--;
            readBalance(account, silentSites);
          });
      return;
    }
    lastSettledNanos = dispatcher.loadTime();
    checker.settled(read);
    boolean isSilent = !Errands.isDecided(read) && !Errands.isBehindABacklog(read);
    if (isSilent && silentSites + 1 < Math.min(MOST_SITES_ASKED, run.workload().sites())) {
      readBalance(account, silentSites + 1);
      return;
    }
    run.meter().audited(read);
    if (least > 0) {
      Call drain = Call.redeem(accounts.name(account), "audit-all", least);
      ask(account, drain, read.site(), this::drained);
    } else {
      overdraw(account);
    }
  }

  private void drained(Attempt attempt) {
    checker.drained(attempt);
    if (attempt.isYes()) {
      overdraw(attempt.request().account());
    }
  }

  private void overdraw(int account) {
    long tooMany = Math.max(0, checker.mostAvailable(account)) + 1;
    Call call = Call.redeem(accounts.name(account), "audit-one-more", tooMany);
    ask(account, call, accounts.overdrawnAt(account), checker::overdrawn);
  }

  private void ask(int account, Call call, int site, Consumer<Attempt> done) {
    var request = new Request(account, accounts.groupOf(account), Request.OWN_ID, call);
    errands.start(new Errand(request, call, site, call.kind() == Call.Kind.REDEEM, done));
  }

  private List<Errand> replays() {
    List<Errand> replays = new ArrayList<>();
    for (Attempt yes : keepsakes.yeses()) {
      replays.add(new Errand(yes.request(), yes.call(), yes.site(), false, this::requireAnswer));
    }
    keepsakes.refusals().forEach(job -> replays.add(lookUp(job, this::requireAnswer)));
    return replays;
  }

  private static Errand lookUp(Job job, Consumer<Attempt> done) {
    return new Errand(job, job.lookup(), job.site, false, done);
  }

  private void requireAnswer(Attempt attempt) {
    if (attempt.isLookup()) {
      checker.settledLookup(attempt);
    } else if (!attempt.isFinal()) {
      checker.unanswered(attempt);
    }
  }
}
