package dev.escrow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.ledger.model.Loss;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.Release;
import dev.escrow.server.ingress.HotAccounts;
import dev.escrow.server.ingress.Ingress;
import dev.escrow.server.ingress.View;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBucket;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.BitSet;
import java.util.Date;
import java.util.HexFormat;
import java.util.Locale;

/** Replies in their HTTP form. */
public final class Responses {
  private static final JsonMapper JSON = new JsonMapper();

  private record DateHeader(long second, AsciiString text) {}

  private static volatile DateHeader lastDate = new DateHeader(0, AsciiString.EMPTY_STRING);

  private Responses() {}

  public interface Members {
    void write(JsonGenerator out) throws IOException;
  }

  static FullHttpResponse of(Reply reply, Call.Kind kind) {
    return reply instanceof Reply.Problem problem
        ? Problems.of(problem)
        : json(membersOf(reply, kind));
  }

  static Members membersOf(Reply reply, Call.Kind kind) {
    return switch (reply) {
      case Reply.Problem problem -> Problems.membersOf(problem);
      case Reply.Yes yes when kind == Call.Kind.SET_THRESHOLD ->
          out -> out.writeNumberField("units", yes.units());
      case Reply.Yes yes ->
          out -> {
            out.writeNumberField("units", yes.units());
            if (kind != Call.Kind.PURCHASE && kind != Call.Kind.LOOKUP_PURCHASE) {
              out.writeStringField("site", yes.site());
            }
            out.writeBooleanField("replayed", yes.replayed());
          };
      case Reply.Hold hold ->
          out -> {
            out.writeStringField("site", hold.site());
            out.writeNumberField("units", hold.units());
            out.writeStringField("state", hold.state().text());
            out.writeNumberField("captured", hold.captured());
            if (kind != Call.Kind.EXTEND && kind != Call.Kind.GET_HOLD) {
              out.writeBooleanField("replayed", hold.replayed());
            }
          };
      case Reply.Refund refund ->
          out -> {
            out.writeNumberField("units", refund.units());
            out.writeBooleanField("complete", refund.complete());
            out.writeBooleanField("replayed", refund.replayed());
          };
      case Reply.Cancellation outcome ->
          out -> {
            out.writeBooleanField("cancelled", outcome.cancelled());
            out.writeNumberField("units", outcome.units());
            out.writeStringField("site", outcome.site());
          };
      case Reply.Freeze freeze ->
          out -> {
            out.writeObjectField("sites", freeze.sites());
            out.writeBooleanField("complete", freeze.complete());
          };
      case Reply.Balance balance ->
          out -> {
            out.writeNumberField("purchased", balance.purchased());
            out.writeNumberField("redeemed", balance.redeemed());
            out.writeNumberField("remaining", balance.remaining());
            out.writeNumberField("reserved", balance.reserved());
            out.writeNumberField("available", balance.available());
            out.writeNumberField("refunded", balance.refunded());
            out.writeNumberField("withdrawn", balance.withdrawn());
            out.writeObjectField("held", balance.held());
            out.writeBooleanField("complete", true);
          };
      case Reply.PartialBalance partial ->
          out -> {
            if (partial.totals().isPresent()) {
              Reply.UncheckedTotals totals = partial.totals().get();
              out.writeNumberField("purchased", totals.purchased());
              out.writeNumberField("redeemed", totals.redeemed());
              out.writeNumberField("remaining", totals.remaining());
              out.writeNumberField("reserved", totals.reserved());
              out.writeNumberField("available", totals.available());
              out.writeNumberField("refunded", totals.refunded());
              out.writeNumberField("withdrawn", totals.withdrawn());
              out.writeNumberField("unchecked", totals.unchecked());
            }
            out.writeObjectField("held", partial.held());
            out.writeBooleanField("complete", false);
          };
      case Reply.LocalBalance local ->
          out -> {
            out.writeStringField("site", local.site());
            out.writeNumberField("held", local.held());
            out.writeNumberField("reserved", local.reserved());
            out.writeBooleanField("frozen", local.frozen());
          };
    };
  }

  static FullHttpResponse done(Reply.Yes yes) {
    return json(out -> out.writeBooleanField("replayed", yes.replayed()));
  }

  /** The reply to {@link PartOrders#reconcile}. */
  static FullHttpResponse purchaseState(Reply reply) {
    if (reply instanceof Reply.Yes yes) {
      return purchaseState("credited", yes.units());
    }
    var problem = (Reply.Problem) reply;
    return switch (problem.code()) {
      case EXPIRED -> purchaseState("blocked", 0);
      case NOT_FOUND -> purchaseState("unknown", 0);
      default -> Problems.of(problem);
    };
  }

  private static FullHttpResponse purchaseState(String state, long units) {
    return json(
        out -> {
          out.writeStringField("state", state);
          out.writeNumberField("units", units);
        });
  }

  static FullHttpResponse declaredLost(String node) {
    return json(out -> out.writeStringField("lost", node));
  }

  static FullHttpResponse confirmed(String site) {
    return json(out -> out.writeStringField("confirmed", site));
  }

  static FullHttpResponse survey(PartOrders.Survey survey) {
    return json(
        out -> {
          out.writeObjectField("accounts", survey.page().losses());
          out.writeArrayFieldStart("parts");
          for (Loss.Part part : survey.page().parts()) {
            writePart(part, out);
          }
          out.writeEndArray();
          out.writeObjectField("lost_books", survey.lostBooks());
          out.writeObjectField("suspended", survey.suspended());
          out.writeObjectField("fenced", survey.fenced());
          out.writeBooleanField("counting", survey.counting());
          if (survey.page().next() != Loss.Page.END) {
            out.writeNumberField("next", survey.page().next());
          }
          if (survey.heir() != null) {
            out.writeStringField("heir", survey.heir());
          }
        });
  }

  private static void writePart(Loss.Part part, JsonGenerator out) throws IOException {
    HexFormat hex = HexFormat.of();
    out.writeStartObject();
    out.writeStringField(
        "key", hex.toHexDigits(part.account().high()) + hex.toHexDigits(part.account().low()));
    if (part.name() != null) {
      out.writeStringField("account", part.name());
    }
    out.writeNumberField("units", part.units());
    out.writeEndObject();
  }

  static FullHttpResponse status(View view) {
    return json(out -> writeStatus(view, out));
  }

  private static void writeStatus(View view, JsonGenerator out) throws IOException {
    out.writeStringField("site", view.site());
    out.writeStringField("name", view.name());
    out.writeNumberField("number", view.number());
    out.writeStringField("version", Release.VERSION);
    out.writeObjectFieldStart("protocol");
    out.writeNumberField("active", view.status().versions().active());
    out.writeNumberField("accepted", view.status().versions().accepted());
    out.writeNumberField("newest", ProtocolVersion.NEWEST);
    out.writeEndObject();
    out.writeStringField("identity", view.file().identityOfStewards());
    out.writeNumberField("retention_s", view.file().topology().retentionSeconds());
    out.writeBooleanField("ready", view.ready());
    if (!view.ready()) {
      out.writeStringField("why_unready", view.whyUnready());
    }
    out.writeBooleanField("leads", view.leads());
    out.writeNumberField("leader", view.status().leader());
    out.writeObjectField(
        "fronts", BitSet.valueOf(new long[] {view.status().fronts()}).stream().boxed().toList());
    if (view.parts().size() > 1) {
      out.writeNumberField("parts", view.parts().size());
      out.writeObjectField("primaries", view.primaries());
      out.writeObjectField("runs", view.runs());
      out.writeObjectField("unheard", view.unheard());
    }
    out.writeNumberField("term", view.status().term());
    var progress = view.status().progress();
    out.writeNumberField("applied_index", progress.appliedIndex());
    if (view.newestEntry() != null) {
      out.writeStringField("newest_entry", view.newestEntry().toString());
    }
    out.writeObjectField("members", progress.members().stream().sorted().toList());
    out.writeObjectField("lag", progress.lagByMember());
    out.writeObjectFieldStart("reach");
    for (var site : view.status().reach().entrySet()) {
      out.writeStringField(site.getKey(), site.getValue().name().toLowerCase(Locale.ROOT));
    }
    out.writeEndObject();
    out.writeObjectField("relayed", view.status().relayed());
    out.writeObjectField("reached_lately", view.status().reachedLately());
    out.writeObjectField("fenced", view.status().fenced());
    out.writeBooleanField("counting", view.status().counting());
    var duties = view.status().duties();
    out.writeObjectField("stewards", duties.stewards());
    out.writeObjectField("retiring", duties.retiring());
    out.writeStringField("retirement", duties.retirement().name().toLowerCase(Locale.ROOT));
    out.writeObjectFieldStart("archivers");
    for (var archiver : duties.archivers().entrySet()) {
      out.writeNumberField(archiver.getKey(), duties.lastSeq() - archiver.getValue());
    }
    out.writeEndObject();
    out.writeObjectField("alarms", view.alarms());
    out.writeObjectField("counters", view.counters());
  }

  /** The cluster file, less its secret and the addresses that callers do not use. */
  static FullHttpResponse cluster(View view) {
    ClusterFile file = view.file();
    Topology topology = file.topology().without(view.status().fenced());
    return json(
        out -> {
          out.writeArrayFieldStart("sites");
          for (int number = 0; number < topology.size(); number++) {
            ClusterFile.Site site = file.sites().get(number);
            out.writeStartObject();
            out.writeStringField("name", site.name());
            out.writeBooleanField(
                "steward", view.status().duties().stewards().contains(site.name()));
            out.writeBooleanField("fenced", topology.roster().isFenced(number));
            out.writeObjectField("rtt_ms", topology.rttMillis()[number]);
            out.writeArrayFieldStart("nodes");
            for (int member : site.members()) {
              out.writeStartObject();
              out.writeStringField("name", site.nodeList().holderOf(member).name());
              out.writeNumberField("number", member);
              out.writeStringField("http", site.nodeList().holderOf(member).http().toString());
              out.writeEndObject();
            }
            out.writeEndArray();
            out.writeEndObject();
          }
          out.writeEndArray();
        });
  }

  static FullHttpResponse activity(Ingress ingress) {
    return json(
        out -> {
          out.writeNumberField("uptime_ms", ManagementFactory.getRuntimeMXBean().getUptime());
          out.writeObjectFieldStart("status");
          writeStatus(ingress.view(), out);
          out.writeEndObject();
          var requests = ingress.metrics().requests();
          out.writeObjectField("requests", requests);
          out.writeObjectField("redemptions", requests.get("redeem"));
          out.writeArrayFieldStart("waits");
          for (ClassicHistogramBucket bucket : ingress.metrics().redemptionWaits()) {
            out.writeStartObject();
            if (Double.isFinite(bucket.getUpperBound())) {
              out.writeNumberField("up_to_ms", bucket.getUpperBound() * 1000);
            }
            out.writeNumberField("count", bucket.getCount());
            out.writeEndObject();
          }
          out.writeEndArray();
          out.writeObjectFieldStart("hottest");
          for (HotAccounts.Heat heat : ingress.hottestAccounts()) {
            out.writeNumberField(heat.account(), heat.perSecond());
          }
          out.writeEndObject();
        });
  }

  static FullHttpResponse ok() {
    return ok(HttpHeaderValues.TEXT_PLAIN, "ok\n".getBytes(UTF_8));
  }

  static FullHttpResponse ok(CharSequence contentType, byte[] body) {
    return response(HttpResponseStatus.OK, contentType, body);
  }

  public static FullHttpResponse json(Members members) {
    return ok(HttpHeaderValues.APPLICATION_JSON, object(members));
  }

  static FullHttpResponse response(
      HttpResponseStatus status, CharSequence contentType, byte[] body) {
    var response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    response
        .headers()
        .add(HttpHeaderNames.DATE, date())
        .add(HttpHeaderNames.CONTENT_TYPE, contentType)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
        .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    return response;
  }

  private static AsciiString date() {
    Instant now = Instant.now();
    DateHeader date = lastDate;
    if (date.second != now.getEpochSecond()) {
      date =
          new DateHeader(
              now.getEpochSecond(), AsciiString.of(DateFormatter.format(Date.from(now))));
      lastDate = date;
    }
    return date.text;
  }

  public static byte[] object(Members members) {
    var bytes = new ByteArrayOutputStream(64);
    try (JsonGenerator out = JSON.createGenerator(bytes)) {
      out.writeStartObject();
      members.write(out);
      out.writeEndObject();
      out.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
