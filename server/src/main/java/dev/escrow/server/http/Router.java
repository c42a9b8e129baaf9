package dev.escrow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.node.Orders;
import dev.escrow.server.door.Lobby;
import dev.escrow.server.door.Metrics;
import dev.escrow.server.security.Access;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What each request means. docs/openapi.yaml says the same for callers. */
final class Router {
  private static final String ACCOUNTS = "/v1/accounts/";
  private static final String SITES = "/v1/sites/";
  private static final String NODES = "/v1/nodes/";
  private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/?]*");
  private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");
  private static final Reply.Problem UNREADY =
      new Reply.Problem(
          Code.UNAVAILABLE,
          "this node is catching up, stuck or stopping, its site has no leader, or UDP has never reached another site");
  private static final JsonFactory JSON = new JsonFactory();

  /** Who answers a request. */
  sealed interface Route {}

  record ToNode(Call call) implements Route {}

  /** The door itself, which makes the response only once there is room to send it. */
  record Page(Supplier<FullHttpResponse> response) implements Route {}

  /** The node's {@link Orders}, on its loop. */
  non-sealed interface Errand extends Route {
    void run(Orders orders, Consumer<Supplier<FullHttpResponse>> respond);

    /** The most memory that its answer takes until it is sent, if that is worth counting. */
    default int answerBytes() {
      return 0;
    }
  }

  private final Lobby lobby;

  Router(Lobby lobby) {
    this.lobby = lobby;
  }

  Route route(HttpRequest request, byte[] body, Access access) {
    if (Console.isPreflight(request)) {
      return new Page(Console::preflight);
    }
    String target = originForm(request.uri());
    int mark = target.indexOf('?');
    String path = mark < 0 ? target : target.substring(0, mark);
    String query = mark < 0 ? "" : target.substring(mark + 1);
    if (path.startsWith(ACCOUNTS)) {
      return account(request, path.substring(ACCOUNTS.length()).split("/", 3), query, body, access);
    }
    if (path.startsWith(SITES)) {
      return site(request, path.substring(SITES.length()).split("/", 3), query, access);
    }
    if (path.startsWith(NODES)) {
      String[] steps = path.substring(NODES.length()).split("/", 2);
      return steps.length == 2 && steps[1].equals("lost")
          ? order(request, query, access, Errands.declareLost(decoded(steps[0]), lobby.view()))
          : noSuchPath();
    }
    return switch (path) {
      case "/v1/losses" -> get(request, survey(null, query, access));
      case "/livez" -> get(request, new Page(Responses::ok));
      case "/readyz" -> get(request, new Page(this::readiness));
      case "/metrics" -> get(request, new Page(this::metrics));
      case "/v1/status" -> get(request, status(access));
      case "/v1/cluster" -> get(request, watch(access, () -> Responses.cluster(lobby.view())));
      case "/v1/activity" -> get(request, watch(access, () -> Responses.activity(lobby)));
      case "/console" -> get(request, new Page(Console::redirect));
      default ->
          Console.has(path) ? get(request, new Page(() -> Console.file(path))) : noSuchPath();
    };
  }

  /** A server must also accept a target with a scheme and a host: RFC 9112, section 3.2.2. */
  private static String originForm(String target) {
    return target.startsWith("/") ? target : SCHEME_AND_HOST.matcher(target).replaceFirst("");
  }

  private Route site(HttpRequest request, String[] steps, String query, Access access) {
    String site = decoded(steps[0]);
    if (steps.length == 3 && steps[1].equals("nodes")) {
      return order(
          request, query, access, Errands.confirmNodes(site, decoded(steps[2]), lobby.view()));
    }
    return switch (steps.length == 2 ? steps[1] : "") {
      case "holdings" -> get(request, survey(site, query, access));
      case "fence" -> order(request, query, access, Errands.fence(site, false));
      case "fence-as-minority" -> order(request, query, access, Errands.fence(site, true));
      case "reopen" -> order(request, query, access, Errands.reopen(site));
      default -> noSuchPath();
    };
  }

  /** A node that is catching up would list too little. */
  private Route survey(@Nullable String site, String query, Access access) {
    Route route = lobby.view().ready() ? Errands.survey(site, query) : problem(UNREADY);
    return unless(access.objectionToWatching(), route);
  }

  /** A browser sends no PUT to another origin unasked. A query might have meant a dry run. */
  private static Route order(HttpRequest request, String query, Access access, Errand errand) {
    if (!request.method().equals(HttpMethod.PUT)) {
      return wrongMethod("PUT");
    }
    var queried = new Reply.Problem(Code.INVALID, "an order takes no query");
    return unless(access.objectionToOrders(), query.isEmpty() ? errand : problem(queried));
  }

  private Route account(
      HttpRequest request, String[] steps, String query, byte[] body, Access access) {
    String account = decoded(steps[0]);
    if (steps.length == 1) {
      return get(
          request,
          switch (query) {
            case "" -> new ToNode(Call.balance(account));
            case "view=local" -> new ToNode(Call.localBalance(account));
            default -> invalid(Call.Kind.BALANCE, access, "the only query is view=local");
          });
    }
    if (steps.length == 2 && steps[1].equals("credit")) {
      return order(request, query, access, Errands.credit(account, units(body)));
    }
    if (steps.length == 3 && steps[1].equals("blocked-purchases")) {
      return blockedPurchase(request, account, decoded(steps[2]), access);
    }
    boolean redemptions = steps[1].equals("redemptions");
    if (steps.length == 3 && redemptions) {
      // Ignoring a query here would look up part of an ID, and wrongly say "not charged".
      return get(
          request,
          request.uri().contains("?")
              ? invalid(Call.Kind.LOOKUP, access, "percent-encode the ID; a lookup takes no query")
              : new ToNode(Call.lookup(account, decoded(steps[2]))));
    }
    if (steps.length == 3 || !(redemptions || steps[1].equals("purchases"))) {
      return noSuchPath();
    }
    if (!request.method().equals(HttpMethod.POST)) {
      return wrongMethod("POST");
    }
    Call.Kind kind = redemptions ? Call.Kind.REDEEM : Call.Kind.PURCHASE;
    List<String> ids = request.headers().getAll(IDEMPOTENCY_KEY);
    if (ids.size() != 1) {
      return invalid(kind, access, "send the request's ID in one Idempotency-Key header");
    }
    String id = RequestHeaders.id(ids.getFirst());
    if (id == null) {
      return invalid(
          kind,
          access,
          "in a quoted Idempotency-Key, write a quote as \\\" and a backslash as \\\\");
    }
    long units = units(body);
    return units > 0
        ? new ToNode(new Call(kind, account, id, units))
        : invalid(kind, access, "the body is {\"units\": N}, N from 1 to " + Call.MAX_UNITS);
  }

  /** A GET only asks what is known of the ID. A query could be a part of it, so none is taken. */
  private static Route blockedPurchase(
      HttpRequest request, String account, String id, Access access) {
    boolean block = request.method().equals(HttpMethod.PUT);
    if (!block && !request.method().equals(HttpMethod.GET)) {
      return wrongMethod("GET, PUT");
    }
    var queried = new Reply.Problem(Code.INVALID, "percent-encode the ID; this takes no query");
    return unless(
        access.objectionToOrders(),
        request.uri().contains("?") ? problem(queried) : Errands.reconcile(account, id, block));
  }

  /** The N of exactly <code>{"units": N}</code>, or 0. */
  private static long units(byte[] body) {
    try (JsonParser in = JSON.createParser(body)) {
      if (in.nextToken() != JsonToken.START_OBJECT
          || !"units".equals(in.nextFieldName())
          || in.nextToken() != JsonToken.VALUE_NUMBER_INT) {
        return 0;
      }
      long units = in.getLongValue();
      return in.nextToken() == JsonToken.END_OBJECT && in.nextToken() == null ? units : 0;
    } catch (IOException e) {
      return 0;
    }
  }

  /** A broken escape gives the empty string, which is neither an account nor an ID. */
  private static String decoded(String step) {
    try {
      return step.indexOf('%') < 0 ? step : URLDecoder.decode(step.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException e) {
      return "";
    }
  }

  /** A stranger learns only that it is one. */
  private Route invalid(Call.Kind kind, Access access, String detail) {
    Reply.Problem problem =
        access instanceof Access.Denied denied
            ? denied.problem()
            : new Reply.Problem(Code.INVALID, detail);
    lobby.metrics().count(kind, problem);
    return problem(problem);
  }

  private Route status(Access access) {
    return access instanceof Access.Denied denied
        ? problem(denied.problem())
        : new Page(() -> Responses.status(lobby.view()));
  }

  private static Route watch(Access access, Supplier<FullHttpResponse> response) {
    return unless(access.objectionToWatching(), new Page(response));
  }

  private static Route unless(Reply.@Nullable Problem objection, Route route) {
    return objection == null ? route : problem(objection);
  }

  private FullHttpResponse readiness() {
    return lobby.view().ready() ? Responses.ok() : Responses.problem(UNREADY);
  }

  private FullHttpResponse metrics() {
    return Responses.ok(Metrics.CONTENT_TYPE, lobby.metrics().scrape(lobby.view(), lobby.nanos()));
  }

  private static Route get(HttpRequest request, Route route) {
    HttpMethod method = request.method();
    return method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD)
        ? route
        : wrongMethod("GET, HEAD");
  }

  private static Route wrongMethod(String allowed) {
    return new Page(
        () -> {
          var problem = new Reply.Problem(Code.INVALID, "this path takes " + allowed);
          var response = Responses.problem(HttpResponseStatus.METHOD_NOT_ALLOWED, problem);
          response.headers().set(HttpHeaderNames.ALLOW, allowed);
          return response;
        });
  }

  /** Its code is not {@code not_found}, which would tell a caller that nothing was charged. */
  private static Route noSuchPath() {
    var problem = new Reply.Problem(Code.INVALID, "there is no such path");
    return new Page(() -> Responses.problem(HttpResponseStatus.NOT_FOUND, problem));
  }

  static Page problem(Reply.Problem problem) {
    return new Page(() -> Responses.problem(problem));
  }
}
