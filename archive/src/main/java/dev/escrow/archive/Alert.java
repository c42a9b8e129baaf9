package dev.escrow.archive;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.escrow.server.http.EventJson;
import java.io.IOException;
import java.time.Instant;

/**
 * Says that an account has fallen below its threshold.
 *
 * @param complete false if the remaining units are an estimate
 */
record Alert(
    long seq, Instant time, String account, long threshold, long remaining, boolean complete) {
  void writeMembers(JsonGenerator out) throws IOException {
    out.writeNumberField("seq", seq);
    out.writeStringField("time", EventJson.text(time));
    out.writeStringField("account", account);
    out.writeNumberField("threshold", threshold);
    out.writeNumberField("remaining", remaining);
    out.writeBooleanField("complete", complete);
  }
}
