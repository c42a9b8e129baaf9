package dev.escrow.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.escrow.server.config.SecretFiles;
import dev.escrow.server.http.Responses;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts each alert, in order, until it is answered with a 2xx. It signs them as Standard Webhooks
 * does.
 */
final class Webhook implements Task {
  private static final Logger LOG = LoggerFactory.getLogger(Webhook.class);
  private static final String SECRET_PREFIX = "whsec_";
  private static final int ALERTS_PER_STEP = 100;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int LONGEST_PAUSE_SECONDS = 30;

  private final WebAddress receiver;
  private final SecretKeySpec key;
  private final Archive archive;
  private int failures;

  /** Makes the file with the secret if there is none. */
  Webhook(URI uri, Path secretFile, Archive archive) throws IOException {
    receiver = new WebAddress(uri);
    if (!Files.exists(secretFile)) {
      byte[] random = HexFormat.of().parseHex(SecretFiles.randomHex(32));
      SecretFiles.write(
          secretFile, SECRET_PREFIX + Base64.getEncoder().encodeToString(random) + "\n");
    }
    String secret = Files.readString(secretFile).strip();
    if (!secret.matches(SECRET_PREFIX + "[A-Za-z0-9+/]{32,}=*")) {
      throw new IllegalArgumentException(
          secretFile + " must hold whsec_ and at least 24 bytes in base 64");
    }
    this.archive = archive;
    key =
        new SecretKeySpec(
            Base64.getDecoder().decode(secret.substring(SECRET_PREFIX.length())), "HmacSHA256");
  }

  @Override
  public Duration step() throws InterruptedException {
    List<Alert> alerts = archive.call(tables -> tables.alerts().undelivered(ALERTS_PER_STEP));
    if (alerts.isEmpty()) {
      return Duration.ofMillis(100);
    }
    archive.commit(); // Or a crash could give a posted alert's number to another.
    int delivered = 0;
    while (delivered < alerts.size() && deliver(alerts.get(delivered))) {
      delivered++;
    }
    List<Alert> done = alerts.subList(0, delivered);
    archive.change(tables -> done.forEach(tables.alerts()::noteDelivered));
    failures = done.isEmpty() ? failures + 1 : 0;
    return Duration.ofSeconds(Math.min(failures, LONGEST_PAUSE_SECONDS));
  }

  private boolean deliver(Alert alert) throws InterruptedException {
    byte[] body = Responses.object(alert::writeMembers);
    String id = "alert_" + alert.seq() + "_" + alert.time().toEpochMilli();
    String timestamp = Long.toString(Instant.now().getEpochSecond());
    var headers =
        Map.of(
            "Content-Type",
            "application/json",
            "webhook-id",
            id,
            "webhook-timestamp",
            timestamp,
            "webhook-signature",
            "v1," + sign(id + "." + timestamp + ".", body));
    String failure;
    try {
      int status = receiver.post(headers, body, TIMEOUT);
      if (status / 100 == 2) {
        return true;
      }
      failure = "status " + status;
    } catch (IOException e) {
      failure = e.toString();
    }
    LOG.warn(
        "The webhook did not take alert {}, which will be posted again: {}", alert.seq(), failure);
    return false;
  }

  private String sign(String head, byte[] body) {
    try {
      Mac mac = Mac.getInstance(key.getAlgorithm());
      mac.init(key);
      mac.update(head.getBytes(UTF_8));
      return Base64.getEncoder().encodeToString(mac.doFinal(body));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HMAC-SHA256", e);
    }
  }
}
