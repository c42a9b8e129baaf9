package dev.escrow.raft.shared;

import dev.escrow.host.Loop;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.vault.Custody;
import dev.escrow.raft.vault.Lender;
import dev.escrow.raft.vault.Vault;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Shows a node's {@link Vault} the site's log, and takes its wishes to the parts' loops. */
record VaultSurroundings(Loop loop, RaftLog log, FoldedLog folded, Map<Integer, Feed> feeds)
    implements Vault.Surroundings {
  @Override
  public Custody custody(int part) {
    return folded.fold().custody(part);
  }

  @Override
  public boolean isCurrent() {
    return log.ready();
  }

  @Override
  public long holders() {
    Membership membership = log.workings().replica().membership();
    return membership.members().bits() | membership.goal().bits();
  }

  @Override
  public long syncNanos() {
    return log.syncNanos();
  }

  @Override
  public @Nullable Lender lender(int part) {
    Feed feed = feeds.get(part);
    return feed == null ? null : new FarLender(loop, feed);
  }

  private record FarLender(Loop loop, Feed feed) implements Lender {
    @Override
    public void borrow(long leastIndex, Set<String> soundNames, Consumer<Optional<Loan>> then) {
      Consumer<Optional<Loan>> back = loan -> loop.execute(() -> then.accept(loan));
      feed.post(part -> part.lender().borrow(leastIndex, soundNames, back));
    }

    @Override
    public void giveBack(boolean isDamaged) {
      feed.post(part -> part.lender().giveBack(isDamaged));
    }
  }
}
