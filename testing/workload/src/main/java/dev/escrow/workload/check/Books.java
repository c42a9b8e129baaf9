package dev.escrow.workload.check;

import dev.escrow.api.Call;

/**
 * What clients know of each account's totals, with each ID counted once at its largest amount. An
 * account's columns sit side by side, so that a request costs one cache miss.
 */
final class Books {
  private static final int OFFERED = 0;
  private static final int BOUGHT = 1;
  private static final int REDEEMED = 2;
  private static final int SET_ASIDE = 3;
  private static final int FREED = 4;
  private static final int REFUNDED = 5;
  private static final int WITHDRAWN = 6;
  private static final int COLUMNS = 7;

  private final long[] cells;
  private final int shards;

  /** Books for one of every {@code shards} consecutive accounts. */
  Books(int accounts, int shards) {
    this.shards = shards;
    cells = new long[Math.multiplyExact(Math.ceilDiv(accounts, shards), COLUMNS)];
  }

  /** The purchases and refunds that have been sent, whether acknowledged or not. */
  long offered(int account) {
    return cells[row(account) + OFFERED];
  }

  long bought(int account) {
    return cells[row(account) + BOUGHT];
  }

  long redeemed(int account) {
    return cells[row(account) + REDEEMED];
  }

  /** All that holds have ever reserved, less what their captures have redeemed. */
  long setAside(int account) {
    return cells[row(account) + SET_ASIDE];
  }

  /** What closed holds and complete refunds have given back. */
  long freed(int account) {
    return cells[row(account) + FREED];
  }

  /** The acknowledged refunds, which {@link #bought} leaves out. */
  long refunded(int account) {
    return cells[row(account) + REFUNDED];
  }

  /** The part of {@link #redeemed} that withdrawals have taken. */
  long withdrawn(int account) {
    return cells[row(account) + WITHDRAWN];
  }

  void offerRefund(int account, long units) {
    cells[row(account) + OFFERED] += units;
  }

  void countRefund(int account, long units) {
    cells[row(account) + REFUNDED] += units;
  }

  void completeRefund(int account, long units) {
    cells[row(account) + FREED] += units;
  }

  void reserve(int account, long units) {
    cells[row(account) + SET_ASIDE] += units;
  }

  void close(int account, long reserved, long captured) {
    cells[row(account) + SET_ASIDE] -= captured;
    cells[row(account) + FREED] += reserved - captured;
  }

  void ask(Request request, long units) {
    if (units > request.askedUnits) {
      if (request.isPurchase() && request.countedUnits == 0) {
        cells[row(request.account) + OFFERED] += units - request.askedUnits;
      }
      request.askedUnits = units;
    }
  }

  /** Notes that the request counts for at least this much, and returns how much of that is news. */
  long count(Request request, long units) {
    long added = units - request.countedUnits;
    if (added <= 0) {
      return 0;
    }
    int row = row(request.account);
    if (request.isPurchase()) {
      // A purchase is credited once, so its yes rules out the other amounts that were sent.
      cells[row + OFFERED] += request.countedUnits == 0 ? units - request.askedUnits : added;
    }
    cells[row + (request.isPurchase() ? BOUGHT : REDEEMED)] += added;
    cells[row + WITHDRAWN] += request.call.kind() == Call.Kind.WITHDRAW ? added : 0;
    request.countedUnits = units;
    return added;
  }

  private int row(int account) {
    return account / shards * COLUMNS;
  }
}
