package dev.escrow.archive;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads many accounts' balances, from a cluster or from an archive. */
public final class Balances {
  private static final int ACCOUNTS_AT_ONCE = 10_000;

  /**
   * One line of an export: units that remain in an account, or if negative, that it owes. An
   * account that has spent everything has a line of 0, so that an import can tell that an older
   * file gave it too much.
   */
  public record Line(String account, long units, @Nullable Instant expiresAt, boolean isFreeze) {
    public Line(String account, long units, @Nullable Instant expiresAt) {
      this(account, units, expiresAt, false);
    }

    /** The line that says that the account is frozen, and has no units. */
    public static Line freezing(String account) {
      return new Line(account, 0, null, true);
    }
  }

  /**
   * The archive has a site's events up to that number, which are all from before that time. Once
   * adjustments stand for a fenced site's later events, its time is that of the other sites.
   */
  public record Progress(String site, long seq, Instant through, boolean isFenced) {}

  /**
   * What an export stands on.
   *
   * @param complete false if the archive leaves out a site, awaits adjustments, has undated units
   *     or cannot read its last events
   * @param undated by account, the most units that are exported as lasting but may have had an
   *     expiry, since their purchases' events are lost
   */
  public record Basis(boolean complete, List<Progress> sites, Map<String, Long> undated) {}

  private Balances() {}

  /** Asks for all the accounts at once, and returns the replies in their order. */
  public static Map<String, Reply> read(EscrowClient site, List<String> accounts) {
    var replies = accounts.stream().map(account -> site.callAsync(Call.balance(account))).toList();
    Map<String, Reply> byAccount = new LinkedHashMap<>();
    for (int i = 0; i < accounts.size(); i++) {
      byAccount.put(accounts.get(i), replies.get(i).join());
    }
    return byAccount;
  }

  /** Whether each account is frozen at that site. One that it has not told of is left out. */
  public static Map<String, Boolean> readFreezes(EscrowClient site, List<String> accounts) {
    var replies = accounts.stream().map(Call::localBalance).map(site::callAsync).toList();
    Map<String, Boolean> byAccount = new LinkedHashMap<>();
    for (int i = 0; i < accounts.size(); i++) {
      if (replies.get(i).join() instanceof Reply.LocalBalance local) {
        byAccount.put(accounts.get(i), local.frozen());
      }
    }
    return byAccount;
  }

  /**
   * Hands over what remains according to the archive in that folder, whose archiver may be running.
   * An account is in debt if the archive has its spending, but not the purchase that paid for it.
   */
  public static Basis export(Path folder, Consumer<Line> out) {
    try (Tables tables = Tables.forReading(folder)) {
      Map<String, Long> undated = new LinkedHashMap<>();
      Consumer<Line> checked = out.andThen(line -> noteUndated(line, tables.lots(), undated));
      Map<String, Long> chargedTwice = new HashMap<>();
      boolean isNetted = new DoubleCharges(tables).findAll(chargedTwice::put);
      List<Line> wholes = new ArrayList<>();
      tables
          .totals()
          .forEach(
              (account, sum) -> {
                if (!sum.equals(Totals.Sum.ZERO)) {
                  long units = sum.remaining() + chargedTwice.getOrDefault(account, 0L);
                  wholes.add(new Line(account, units, null));
                }
                if (wholes.size() == ACCOUNTS_AT_ONCE) {
                  splitAll(wholes, tables.lots(), checked);
                }
              });
      splitAll(wholes, tables.lots(), checked);
      tables.freezes().accounts().stream().map(Line::freezing).forEach(out);
      List<Progress> sites = new ArrayList<>();
      boolean addsUp = tables.coverage().addsUp();
      long adjustedMillis = addsUp ? tables.coverage().throughMillis() : 0;
      tables
          .coverage()
          .cursors()
          .forEach(
              (site, at) ->
                  sites.add(
                      new Progress(
                          site,
                          at.seq(),
                          Instant.ofEpochMilli(
                              Math.max(at.throughMillis(), at.isFenced() ? adjustedMillis : 0)),
                          at.isFenced())));
      return new Basis(addsUp && isNetted && undated.isEmpty(), sites, undated);
    }
  }

  private static void noteUndated(Line line, Lots lots, Map<String, Long> undated) {
    long units =
        line.expiresAt == null ? Math.min(line.units, lots.undatedUnitsOf(line.account)) : 0;
    if (units > 0) {
      undated.put(line.account, units);
    }
  }

  /** It empties the list. */
  private static void splitAll(List<Line> wholes, Lots lots, Consumer<Line> out) {
    var left = lots.leftAt(wholes.stream().map(Line::account).toList(), Long.MAX_VALUE);
    wholes.forEach(whole -> split(whole, left.getOrDefault(whole.account, List.of()), out));
    wholes.clear();
  }

  private static void split(Line whole, List<Lot> lots, Consumer<Line> out) {
    if (whole.units <= 0) {
      out.accept(whole);
      return;
    }
    long lasting = whole.units - lots.stream().mapToLong(Lot::units).sum();
    if (lasting > 0) {
      out.accept(new Line(whole.account, lasting, null));
    }
    for (Lot lot : lots) {
      out.accept(new Line(whole.account, lot.units(), Instant.ofEpochMilli(lot.expiresMillis())));
    }
  }
}
