package dev.escrow.server.http;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.server.ingress.LookupHorizon;
import dev.escrow.server.security.Guard;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;

/** Errors in the form of RFC 9457. Each kind has a type of its own, since statuses are shared. */
public final class Problems {
  private static final String TYPE_PREFIX = "urn:escrow:problem:";
  private static final AsciiString PROBLEM_JSON = AsciiString.cached("application/problem+json");
  private static final String CHALLENGE = "Bearer realm=\"escrow\"";

  private Problems() {}

  public static FullHttpResponse of(Reply.Problem problem) {
    return of(HttpResponseStatus.valueOf(problem.code().httpStatus()), problem);
  }

  static FullHttpResponse of(HttpResponseStatus status, Reply.Problem problem) {
    Code code = problem.code();
    FullHttpResponse response = response(status, code.text(), title(code), problem, _ -> {});
    if (code == Code.OVERLOADED) {
      response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
    } else if (code == Code.UNAUTHENTICATED) {
      // RFC 6750, section 3.1. Some callers fetch a new token only when they see this error.
      String error = problem.equals(Guard.MISSING.problem()) ? "" : ", error=\"invalid_token\"";
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, CHALLENGE + error);
    }
    return response;
  }

  /** A lookup's {@code not_found}, with the number of seconds back for which it holds. */
  static FullHttpResponse notCharged(long withinSeconds) {
    byte[] body = Responses.object(membersOfNotCharged(withinSeconds));
    return Responses.response(HttpResponseStatus.NOT_FOUND, PROBLEM_JSON, body);
  }

  static Responses.Members membersOfNotCharged(long withinSeconds) {
    return out -> {
      membersOf(LookupHorizon.notCharged(withinSeconds)).write(out);
      out.writeNumberField("within_s", withinSeconds);
    };
  }

  static Responses.Members membersOf(Reply.Problem problem) {
    Code code = problem.code();
    return membersOf(code.httpStatus(), code.text(), title(code), problem);
  }

  /** The feed's {@code expired}, with the least {@code after} that works. */
  static FullHttpResponse eventsGone(Reply.Problem problem, long oldest) {
    return response(
        HttpResponseStatus.GONE,
        Code.EXPIRED.text(),
        "The events are no longer kept",
        problem,
        out -> out.writeNumberField("oldest", oldest));
  }

  /** Its code is not {@code not_found}, which would tell a caller that nothing was charged. */
  public static FullHttpResponse noSuchPath() {
    return invalid(HttpResponseStatus.NOT_FOUND, "no_such_path", "there is no such path");
  }

  public static FullHttpResponse wrongMethod(String allowed) {
    FullHttpResponse response =
        invalid(
            HttpResponseStatus.METHOD_NOT_ALLOWED, "wrong_method", "this path takes " + allowed);
    response.headers().set(HttpHeaderNames.ALLOW, allowed);
    return response;
  }

  static FullHttpResponse failedPrecondition() {
    return invalid(
        HttpResponseStatus.PRECONDITION_FAILED,
        "failed_precondition",
        "nothing here has an entity tag; leave out If-Match and If-None-Match");
  }

  static FullHttpResponse encodedBody() {
    FullHttpResponse response =
        invalid(
            HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
            "encoded_body",
            "send the body uncompressed, with no Content-Encoding");
    response.headers().set(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.IDENTITY);
    return response;
  }

  private static FullHttpResponse invalid(HttpResponseStatus status, String type, String detail) {
    var problem = new Reply.Problem(Code.INVALID, detail);
    return response(status, type, status.reasonPhrase(), problem, _ -> {});
  }

  private static String title(Code code) {
    return switch (code) {
      case INSUFFICIENT -> "The balance is too small";
      case CUT_OFF -> "Too few units are within reach";
      case UNAVAILABLE -> "There is no decision yet";
      case OVERLOADED -> "The call was turned away";
      case ID_REUSED -> "The ID was used with other units";
      case EXPIRED -> "The ID can no longer be used";
      case NOT_FOUND -> "Nothing is known under this ID";
      case INVALID -> "The request is not valid";
      case UNAUTHENTICATED -> "A valid token is needed";
      case FORBIDDEN -> "The token does not allow this";
      case TOO_LARGE -> "The request is too large";
      case CLOSED -> "The hold is closed";
      case EXCEEDS -> "The hold or the charge has fewer units";
      case FROZEN -> "The account is frozen";
      case CANCELLED -> "The ID has been cancelled";
    };
  }

  private static FullHttpResponse response(
      HttpResponseStatus status,
      String type,
      String title,
      Reply.Problem problem,
      Responses.Members more) {
    byte[] body =
        Responses.object(
            out -> {
              membersOf(status.code(), type, title, problem).write(out);
              more.write(out);
            });
    return Responses.response(status, PROBLEM_JSON, body);
  }

  private static Responses.Members membersOf(
      int status, String type, String title, Reply.Problem problem) {
    return out -> {
      out.writeStringField("type", TYPE_PREFIX + type);
      out.writeStringField("title", title);
      out.writeNumberField("status", status);
      out.writeStringField("code", problem.code().text());
      out.writeStringField("detail", problem.detail());
      if (problem.state() != null) {
        out.writeStringField("state", problem.state().text());
      }
      if (problem.equals(Reply.Problem.STEWARD_BUSY)) {
        out.writeBooleanField("steward_busy", true);
      }
    };
  }
}
