package dev.escrow.cli;

import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.client.EscrowClient;
import dev.escrow.client.FeedFollower;
import dev.escrow.server.http.EventJson;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "events",
    description = "Print a site's events, one a line.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      Exit.YES + ":all were printed",
      Exit.BAD_INPUT + ":bad input or token",
      Exit.NO + ":the site no longer keeps those events",
      Exit.UNDECIDED + ":no answer"
    },
    footer = {"", "Example: ./escrow events --site fra --account acme --follow"})
final class EventsCommand implements Callable<Integer> {
  private static final Duration FOLLOWING_PATIENCE = Duration.ofSeconds(5);

  @Option(
      names = "--after",
      paramLabel = "SEQ",
      description =
          "Start after this event (default: at the oldest that is kept). A divided cluster takes"
              + " one for each part, with dots between.")
  @Nullable String after;

  @Option(
      names = "--last",
      paramLabel = "N",
      description = "Start with the site's last N events, of all accounts.")
  @Nullable Long last;

  @Option(names = "--account", paramLabel = "ACCOUNT", description = "Only this account's events.")
  @Nullable String account;

  @Option(names = "--follow", description = "Go on printing events as they happen.")
  boolean follow;

  @Mixin ClusterOptions cluster = new ClusterOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    if (after != null && last != null) {
      return output.printFailure(new FeedReply.Failure(Code.INVALID, "give either after or last"));
    }
    var query =
        new EventQuery(
            OptionalLong.empty(),
            last == null ? OptionalLong.empty() : OptionalLong.of(last),
            EventQuery.MAX_LIMIT,
            account,
            follow ? FOLLOWING_PATIENCE : Duration.ZERO);
    try (EscrowClient client = cluster.connect(cluster.namedOrFirstSite())) {
      var follower =
          after == null ? new FeedFollower(client, query) : new FeedFollower(client, query, after);
      for (boolean isFirst = true; ; isFirst = false) {
        FeedReply reply = follower.next();
        if (!(reply instanceof FeedReply.Events page)) {
          var failure = (FeedReply.Failure) reply;
          return failure.problem().code() == Code.EXPIRED && follower.parts() > 1
              ? output.printExpired(failure.problem(), follower.oldestCursor())
              : output.printFailure(failure);
        }
        List<Event> events = page.events();
        // Each part has given so many of its own.
        long surplus = isFirst && last != null && !page.more() ? events.size() - last : 0;
        for (Event event : events.subList(Math.clamp(surplus, 0, events.size()), events.size())) {
          System.out.println(
              output.json ? EventJson.line(event, follower.parts()) : describe(event));
        }
        if (!(follow || page.more()) || System.out.checkError()) {
          if (follower.parts() > 1) {
            System.err.println("To go on from here: --after " + follower.cursor().orElseThrow());
          }
          return Exit.YES;
        }
      }
    }
  }

  static String describe(Event event) {
    return "%s  %s %-6d %-14s %s %s  %s"
        .formatted(
            EventJson.text(event.time()),
            event.site(),
            event.seq(),
            event.type().text(),
            event.account(),
            amountOf(event),
            event.id().isEmpty() ? event.ref() : event.id())
        .stripTrailing();
  }

  /** Only a change to the balance has a sign. */
  private static String amountOf(Event event) {
    if (event.type() == Event.Type.FREEZE) {
      return event.units() == 0 ? "off" : "on";
    }
    return event.type().sign() == 0
        ? Long.toString(event.units())
        : "%+d".formatted(event.change());
  }
}
