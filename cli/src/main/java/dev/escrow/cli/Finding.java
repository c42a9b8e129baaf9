package dev.escrow.cli;

import dev.escrow.api.Reply;
import java.util.Map;

/** What an audit made of one account, with the exit code that it calls for. */
record Finding(String account, int exit, String detail) {
  /** Judges an account's balance against itself, and against what each site says that it holds. */
  static Finding of(String account, Reply global, Map<String, Reply> localBySite) {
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
    long held = balance.held().values().stream().mapToLong(Long::longValue).sum();
    String sum = "%d held + %d redeemed".formatted(held, balance.redeemed());
    if (held != balance.remaining()) {
      return new Finding(account, Exit.NO, sum + " is not " + balance.purchased() + " purchased");
    }
    for (var view : localBySite.entrySet()) {
      String site = view.getKey();
      if (!(view.getValue() instanceof Reply.LocalBalance local)) {
        return unread(account, "the view at " + site, view.getValue());
      }
      long booked = balance.held().getOrDefault(site, 0L);
      if (local.held() != booked) {
        String detail =
            "%s holds %d, but the balance says %d".formatted(site, local.held(), booked);
        return new Finding(account, Exit.NO, detail);
      }
    }
    for (String site : balance.held().keySet()) {
      if (!localBySite.containsKey(site)) {
        return new Finding(account, Exit.BAD_INPUT, "give the addresses of " + site + " with --at");
      }
    }
    return new Finding(account, Exit.YES, sum + " = " + balance.purchased() + " purchased");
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
