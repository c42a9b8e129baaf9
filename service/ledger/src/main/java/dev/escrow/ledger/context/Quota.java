package dev.escrow.ledger.context;

import dev.escrow.ledger.model.Key;
import java.util.HashMap;
import java.util.Map;

/**
 * Shares the room in a queue among accounts. An account may take only as much room as it leaves
 * free, so a lone hot account gets half, and several get equal shares (the dynamic threshold of
 * Choudhury and Hahne, 1998).
 *
 * <p>That rule alone would let twenty accounts fill the queue, each taking half of what the last
 * one left. So every account may also have a few places beyond the shared ones.
 */
public final class Quota {
  private static final int RESERVED_PER_ACCOUNT = 16;

  private final int shared;
  private final Map<Key, Integer> takenByAccount = new HashMap<>();
  private int taken;

  public Quota(int shared) {
    this.shared = shared;
  }

  /**
   * For balances and lookups, which wait on the wide area. Writes share the window of calls between
   * two nodes with them, so the room is half of what a new window allows.
   */
  public static Quota forReads() {
    return new Quota(2_048);
  }

  /** For refunds. A site that takes 10,000 a second has about 4,000 waiting on the wide area. */
  public static Quota forRefunds() {
    return new Quota(16_384);
  }

  /** For the calls at one node whose callers have asked to wait for a decision. */
  public static Quota forAwaitedDecisions() {
    return new Quota(8_192);
  }

  public boolean hasRoomFor(Key account) {
    int own = takenByAccount.getOrDefault(account, 0);
    return own < RESERVED_PER_ACCOUNT || own < shared - taken;
  }

  /** Whether the account is within the few places that every account may have. */
  public boolean isModest(Key account) {
    return takenByAccount.getOrDefault(account, 0) < RESERVED_PER_ACCOUNT;
  }

  public void take(Key account) {
    taken++;
    takenByAccount.merge(account, 1, Integer::sum);
  }

  public void release(Key account) {
    taken--;
    takenByAccount.computeIfPresent(account, (_, own) -> own == 1 ? null : own - 1);
  }
}
