package dev.escrow.cli;

import dev.escrow.api.Reply;
import java.util.List;
import java.util.Map;

/**
 * What an audit made of one account, with the exit code that it calls for.
 *
 * @param provisional whether it is a site's disagreement, which another reading must confirm
 */
record Finding(String account, int exit, String detail, boolean provisional) {
  Finding(String account, int exit, String detail) {
    this(account, exit, detail, false);
  }

  /** Judges an account's balance against itself, and against what each site says that it holds. */
  static Finding of(String account, Reply global, Map<String, Reply> localBySite) {
    return of(account, global, localBySite, global);
  }

  /**
   * The same for an account that may be in use. Sites cannot be read at one moment, so each is read
   * between two balances, and may differ from those by what was bought and spent meanwhile.
   */
  static Finding of(String account, Reply earlier, Map<String, Reply> localBySite, Reply later) {
    for (Reply global : List.of(earlier, later)) {
      if (global instanceof Reply.PartialBalance partial) {
        String why =
            partial
                .totals()
                .map(totals -> totals.unchecked() + " units are not yet checked for duplicates")
                .orElse("a site is out of reach");
        return new Finding(account, Exit.UNDECIDED, why);
      }
      if (!(global instanceof Reply.Balance balance)) {
        return unread(account, "the balance", global);
      }
      if (held(balance) != balance.remaining()) {
        return new Finding(account, Exit.NO, equation(balance, "is not"));
      }
    }
    var before = (Reply.Balance) earlier;
    var after = (Reply.Balance) later;
    for (var view : localBySite.entrySet()) {
      if (!(view.getValue() instanceof Reply.LocalBalance local)) {
        return unread(account, "the view at " + view.getKey(), view.getValue());
      }
      if (!isExplained(view.getKey(), local.held(), before, after)) {
        String detail =
            "%s holds %d, but the balance says %d"
                .formatted(
                    view.getKey(), local.held(), after.held().getOrDefault(view.getKey(), 0L));
        // Rights can pass through a site between two balances, so only a still account is unsound.
        return before.equals(after)
            ? new Finding(account, Exit.NO, detail, /* provisional= */ true)
            : new Finding(account, Exit.UNDECIDED, "its rights were moving: " + detail);
      }
    }
    for (String site : after.held().keySet()) {
      if (!localBySite.containsKey(site)) {
        return new Finding(account, Exit.BAD_INPUT, "give the addresses of " + site + " with --at");
      }
    }
    String note = after.purchased() == 0 ? "; it has never been opened, so check its name" : "";
    return new Finding(account, Exit.YES, equation(after, "=") + note);
  }

  private static boolean isExplained(
      String site, long held, Reply.Balance before, Reply.Balance after) {
    long turnover =
        Math.abs(after.purchased() - before.purchased())
            + Math.abs(after.redeemed() - before.redeemed());
    long first = before.held().getOrDefault(site, 0L);
    long second = after.held().getOrDefault(site, 0L);
    return held >= Math.min(first, second) - turnover && held <= Math.max(first, second) + turnover;
  }

  private static long held(Reply.Balance balance) {
    return balance.held().values().stream().mapToLong(Long::longValue).sum();
  }

  private static String equation(Reply.Balance balance, String relation) {
    return "%d held + %d redeemed %s %d purchased"
        .formatted(held(balance), balance.redeemed(), relation, balance.purchased());
  }

  /**
   * What this reading and the next come to. A transfer on its way can pass for a disagreement, so
   * an account is unsound only if two readings in a row find the very same one.
   */
  Finding followedBy(Finding next) {
    return next.provisional && !next.detail.equals(detail)
        ? new Finding(account, Exit.UNDECIDED, next.detail)
        : next;
  }

  String verdict() {
    return switch (exit) {
      case Exit.YES -> "sound";
      case Exit.NO -> "unsound";
      default -> "unchecked";
    };
  }

  private static Finding unread(String account, String what, Reply reply) {
    String why = reply instanceof Reply.Problem problem ? Output.toText(problem) : reply.toString();
    int exit = Exit.of(reply) == Exit.BAD_INPUT ? Exit.BAD_INPUT : Exit.UNDECIDED;
    return new Finding(account, exit, "cannot read " + what + ": " + why);
  }
}
