package dev.escrow.cli;

import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "balance",
    description = "Show what an account has left, and which sites hold it.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":shown, though perhaps incomplete",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.UNDECIDED + ":no answer"
    },
    footer = {"", "Example: ./escrow balance acme --site fra --local"})
final class BalanceCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ACCOUNT")
  String account = "";

  // Saves asking every site, which can take over 450 ms; the gain itself was not measured. It is
  // off because one site's rights are not the account's balance. Turn it on to see what a site
  // could spend if it were cut off. See journal/placement.md on where rights wait; no entry is
  // about this switch alone.
  @Option(names = "--local", description = "Only the site's own rights, with no wide-area call.")
  boolean local;

  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    try (EscrowClient client = cluster.connect(cluster.site())) {
      Reply reply = local ? client.localBalance(account) : client.balance(account);
      var json = Output.toJson(reply).put("account", account);
      switch (reply) {
        case Reply.Balance balance -> output.print(json, describe(balance));
        case Reply.PartialBalance partial -> output.print(json, describe(partial));
        case Reply.LocalBalance(String site, long held, long reserved, boolean frozen) ->
            output.print(
                json,
                "%s: %d held at %s".formatted(account, held, site)
                    + inHolds(reserved, held - reserved)
                    + (frozen ? "; frozen" : ""));
        case Reply.Problem problem -> output.printProblem(json, Output.toText(problem));
        case Reply.Yes _, Reply.Hold _, Reply.Cancellation _, Reply.Refund _, Reply.Freeze _ ->
            throw new IllegalStateException("a balance was answered " + reply);
      }
      return Exit.of(reply);
    }
  }

  private String describe(Reply.Balance balance) {
    return "%s: %d remaining (%d purchased, %d redeemed)"
            .formatted(account, balance.remaining(), balance.purchased(), balance.redeemed())
        + corrections(balance.refunded(), balance.withdrawn())
        + inHolds(balance.reserved(), balance.available())
        + rows(balance.held());
  }

  private String describe(Reply.PartialBalance partial) {
    if (partial.totals().isPresent()) {
      Reply.UncheckedTotals totals = partial.totals().get();
      return "%s: at least %d remaining (%d purchased, %d redeemed, %d not yet checked for duplicates)"
              .formatted(
                  account,
                  totals.remaining(),
                  totals.purchased(),
                  totals.redeemed(),
                  totals.unchecked())
          + corrections(totals.refunded(), totals.withdrawn())
          + inHolds(totals.reserved(), totals.available())
          + rows(partial.held());
    }
    return account
        + ": the totals are not known while a site is out of reach; these sites' rights are"
        + rows(partial.held());
  }

  private static String corrections(long refunded, long withdrawn) {
    return (refunded == 0 ? "" : "; purchased includes %d refunded".formatted(refunded))
        + (withdrawn == 0 ? "" : "; redeemed includes %d withdrawn".formatted(withdrawn));
  }

  private static String inHolds(long reserved, long available) {
    return reserved == 0
        ? ""
        : "; %d reserved by holds, %d available".formatted(reserved, available);
  }

  private static String rows(Map<String, Long> heldBySite) {
    var text = new StringBuilder();
    heldBySite.forEach((site, held) -> text.append("%n  %-8s %d".formatted(site, held)));
    return text.toString();
  }
}
