package dev.escrow.workload.check;

import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.workload.model.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Where the checks write what they find. */
final class Verdicts {
  private static final int ATTEMPTS_SHOWN = 8;

  private final List<String> sites;
  private final List<Findings> groups;

  Verdicts(Workload workload) {
    sites = workload.wan().sites();
    groups = Stream.generate(Findings::none).limit(workload.groups().size()).toList();
  }

  List<Findings> byGroup() {
    return groups;
  }

  void violation(Check check, Attempt attempt, String why) {
    Findings findings = groups.get(attempt.request.group);
    if (findings.violations().merge(check, 1L, Long::sum) <= Findings.EXAMPLES) {
      findings.examples().computeIfAbsent(check, c -> new ArrayList<>()).add(story(attempt, why));
    }
  }

  void late(Cause cause, Attempt attempt, String why) {
    violation(Check.LATE, attempt, why);
    groups
        .get(attempt.request.group)
        .late()
        .compute(
            cause,
            (_, soFar) ->
                soFar == null
                    ? new Findings.Cases(1, story(attempt, why))
                    : new Findings.Cases(soFar.count() + 1, soFar.example()));
  }

  void excuse(Excuse excuse, Attempt attempt) {
    groups
        .get(attempt.request.group)
        .excused()
        .computeIfAbsent(excuse, e -> new Waits())
        .record(attempt.endedNanos - attempt.sentNanos);
  }

  private String story(Attempt culprit, String why) {
    Request request = culprit.request;
    Deque<String> attempts = new ArrayDeque<>();
    for (Attempt attempt = request.latest; attempt != null; attempt = attempt.previous) {
      if (attempt.equals(culprit) || attempt.previous == null || attempts.size() < ATTEMPTS_SHOWN) {
        attempts.addFirst((attempt.equals(culprit) ? "=> " : "") + describe(attempt));
      }
    }
    return "%s. Account %d (%s), ID '%s': %s"
        .formatted(
            why,
            request.account,
            request.call.account(),
            request.call.id(),
            String.join("; ", attempts));
  }

  private String describe(Attempt attempt) {
    Call call = attempt.call();
    return String.format(
        Locale.ROOT,
        "%s%s at %s-%s, sent %.4f s, %s",
        call.kind().name().toLowerCase(Locale.ROOT),
        attempt.isWrite() ? " " + call.units() : "",
        sites.get(attempt.site()),
        attempt.node() == Attempt.ANY_NODE ? "?" : attempt.node(),
        attempt.sentNanos / 1e9,
        attempt.endedNanos == Attempt.PENDING ? "pending" : outcome(attempt));
  }

  private static String outcome(Attempt attempt) {
    Object got =
        attempt.reply instanceof Reply.Problem problem
            ? problem.code().text() + " (" + problem.detail() + ")"
            : attempt.reply;
    double waitMs = (attempt.endedNanos - attempt.sentNanos) / 1e6;
    return String.format(Locale.ROOT, "%s after %.1f ms", got == null ? "timeout" : got, waitMs);
  }
}
