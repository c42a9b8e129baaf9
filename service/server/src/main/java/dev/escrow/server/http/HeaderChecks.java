package dev.escrow.server.http;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the API's requests whose headers ask for something that the API does not do. RFC 9110 and
 * RFC 9112 forbid ignoring these headers, because each changes what the request means.
 */
final class HeaderChecks {
  private HeaderChecks() {}

  /** The answer to a request that must not run, or null if it may. */
  static Router.@Nullable Page objection(HttpRequest request) {
    HttpHeaders headers = request.headers();
    boolean writes =
        request.method().equals(HttpMethod.POST) || request.method().equals(HttpMethod.PUT);
    if (headers.getAll(HttpHeaderNames.HOST).size() > 1) {
      return invalid("send only one Host header");
    }
    if (headers.getAll(HttpHeaderNames.AUTHORIZATION).size() > 1) {
      return invalid("send only one Authorization header");
    }
    if (!RequestHeaders.areValidStamps(headers.getAll(RequestHeaders.STAMP))) {
      return invalid(
          "send one Escrow-Stamp: none, or a node's stamp and \"; within=MILLISECONDS\"");
    }
    if (writes && headers.contains(HttpHeaderNames.CONTENT_RANGE)) {
      return invalid("send the whole body, with no Content-Range");
    }
    if (writes
        && !headers.getAll(HttpHeaderNames.CONTENT_ENCODING).stream()
            .allMatch(HeaderChecks::isPlain)) {
      return new Router.Page(Problems::encodedBody);
    }
    return preconditionsHold(headers, writes)
        ? null
        : new Router.Page(Problems::failedPrecondition);
  }

  /** Some HTTP libraries put the body's charset in this header. */
  private static boolean isPlain(String coding) {
    return coding.isEmpty()
        || coding.equalsIgnoreCase("identity")
        || coding.equalsIgnoreCase("utf-8");
  }

  /** Every path counts as existing, and none has an entity tag: RFC 9110, section 13.1. */
  private static boolean preconditionsHold(HttpHeaders headers, boolean writes) {
    return headers.get(HttpHeaderNames.IF_MATCH, "*").equals("*")
        && !(writes
            && headers.contains(HttpHeaderNames.IF_NONE_MATCH, "*", /* ignoreCase= */ false));
  }

  private static Router.Page invalid(String detail) {
    return Router.problem(new Reply.Problem(Code.INVALID, detail));
  }
}
