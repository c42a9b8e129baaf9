package dev.escrow.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.api.Code;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import picocli.CommandLine.Option;

/** Prints a command's result for people, or as one line of JSON for scripts. */
final class Output {
  private static final ObjectMapper JSON = new ObjectMapper();

  @Option(names = "--json", description = "Print one line of JSON.")
  boolean json;

  static ObjectNode object() {
    return JSON.createObjectNode();
  }

  /** The members are those of the HTTP API's bodies. */
  static ObjectNode toJson(Reply reply) {
    return switch (reply) {
      case Reply.Yes _,
          Reply.Cancellation _,
          Reply.Refund _,
          Reply.Freeze _,
          Reply.LocalBalance _ ->
          JSON.valueToTree(reply);
      case Reply.Hold hold -> JSON.<ObjectNode>valueToTree(hold).put("state", hold.state().text());

      case Reply.Balance balance ->
          JSON.<ObjectNode>valueToTree(balance)
              .put("remaining", balance.remaining())
              .put("available", balance.available())
              .put("complete", true);
      case Reply.PartialBalance partial -> {
        ObjectNode json =
            partial
                .totals()
                .map(
                    totals ->
                        JSON.<ObjectNode>valueToTree(totals)
                            .put("remaining", totals.remaining())
                            .put("available", totals.available()))
                .orElseGet(Output::object);
        json.set("held", JSON.valueToTree(partial.held()));
        yield json.put("complete", false);
      }
      case Reply.Problem problem -> {
        ObjectNode json =
            object().put("code", problem.code().text()).put("detail", problem.detail());
        yield problem.state() == null ? json : json.put("state", problem.state().text());
      }
    };
  }

  static String toText(Reply.Problem problem) {
    return problem.code().text() + ": " + problem.detail();
  }

  void print(Object data, String text) {
    System.out.println(json ? JSON.valueToTree(data) : text);
  }

  /** Returns the exit code. */
  int printFailure(FeedReply.Failure failure) {
    ObjectNode data = toJson(failure.problem());
    if (failure.problem().code() == Code.EXPIRED) {
      data.put("oldest", failure.oldest());
    }
    printProblem(data, toText(failure.problem()));
    return Exit.of(failure.problem());
  }

  /** In a divided cluster, a reader goes on from a cursor with a number for each part. */
  int printExpired(Reply.Problem problem, String cursor) {
    printProblem(
        toJson(problem).put("oldest", cursor),
        toText(problem) + "\nTo go on from the oldest: --after " + cursor);
    return Exit.of(problem);
  }

  /** As text it goes to standard error, but a script finds every JSON result in one place. */
  void printProblem(Object data, String text) {
    if (json) {
      print(data, text);
    } else {
      System.err.println(text);
    }
  }
}
