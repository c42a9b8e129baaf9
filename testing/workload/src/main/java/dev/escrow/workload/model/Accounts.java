package dev.escrow.workload.model;

import static dev.escrow.workload.model.Draws.hash;
import static dev.escrow.workload.model.Draws.uniform;

import java.util.HexFormat;
import java.util.List;

/** A workload's accounts, numbered from 0 through its groups, and the draws that describe them. */
public final class Accounts {
  private static final HexFormat HEX = HexFormat.of();
  private static final double SAMPLED_FOR_AUDIT = 10_000;

  private final long seed;
  private final int sites;
  private final List<Group> groups;
  private final int[] firsts;

  public Accounts(Workload workload) {
    seed = workload.seed();
    sites = workload.sites();
    groups = workload.groups();
    firsts = new int[groups.size() + 1];
    for (int group = 0; group < groups.size(); group++) {
      firsts[group + 1] = firsts[group] + groups.get(group).count();
    }
  }

  public int count() {
    return firsts[groups.size()];
  }

  public int firstOf(int group) {
    return firsts[group];
  }

  public int groupOf(int account) {
    int group = 0;
    while (account >= firsts[group + 1]) {
      group++;
    }
    return group;
  }

  /** What the service calls the account. */
  public String name(int account) {
    return HEX.toHexDigits(hash(seed, 0, account));
  }

  public long allowance(int account) {
    return group(account).allowance().draw(uniform(seed, 1, account));
  }

  public int openedAt(int account) {
    return buyingSite(account, 0, uniform(seed, 2, account));
  }

  public int buyingSite(int account, double timeS, double u) {
    int site = group(account).boughtAt().choose(u);
    return site < sites ? site : ownSite(account, timeS, 0);
  }

  /** The account's own site number {@code j} at this time. */
  public int ownSite(int account, double timeS, int j) {
    Group group = group(account);
    long epoch = (long) (timeS / group.moveS() + uniform(seed, 3, account));
    return group.home().choose(uniform(hash(seed, 4, account), epoch, j));
  }

  public boolean isAudited(int account) {
    return group(account).isSmall() || uniform(seed, 12, account, 0) < SAMPLED_FOR_AUDIT / count();
  }

  /** Where the audit redeems all that remains. */
  public int drainedAt(int account) {
    return (int) (uniform(seed, 12, account, 1) * sites);
  }

  /** Where the audit then asks for one unit more. */
  public int overdrawnAt(int account) {
    return (int) (uniform(seed, 12, account, 2) * sites);
  }

  private Group group(int account) {
    return groups.get(groupOf(account));
  }
}
