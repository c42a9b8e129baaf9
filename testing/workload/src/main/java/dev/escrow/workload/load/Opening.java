package dev.escrow.workload.load;

import dev.escrow.api.Call;
import dev.escrow.workload.check.Attempt;
import dev.escrow.workload.check.Request;
import dev.escrow.workload.load.Errands.Errand;
import dev.escrow.workload.model.Accounts;
import java.util.Iterator;
import java.util.NoSuchElementException;

/** A shard's opening purchases, made one at a time as there is room for them. */
final class Opening implements Iterator<Errand> {
  private final Run run;
  private final Accounts accounts;
  private int account;
  private long allowance;

  Opening(Run run) {
    this.run = run;
    accounts = run.accounts();
    seek(run.shard().index());
  }

  @Override
  public boolean hasNext() {
    return account < accounts.count();
  }

  @Override
  public Errand next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    Call call = Call.purchase(accounts.name(account), "opening", allowance);
    var request = new Request(account, accounts.groupOf(account), Request.OWN_ID, call);
    var errand = new Errand(request, call, accounts.openedAt(account), false, this::ended);
    seek(account + run.shard().count());
    return errand;
  }

  private void seek(int from) {
    for (account = from; hasNext(); account += run.shard().count()) {
      allowance = accounts.allowance(account);
      if (allowance > 0) {
        return;
      }
    }
  }

  private void ended(Attempt attempt) {
    if (!attempt.isYes()) {
      throw new IllegalStateException(
          "cannot open account %s at %s: %s"
              .formatted(
                  attempt.call().account(),
                  run.workload().wan().sites().get(attempt.site()),
                  attempt.reply() == null ? "no answer" : attempt.reply()));
    }
    run.meter().opened(attempt.request().account(), attempt.call().units());
  }
}
