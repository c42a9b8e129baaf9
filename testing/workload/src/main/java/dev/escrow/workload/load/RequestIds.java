package dev.escrow.workload.load;

import static dev.escrow.workload.model.Draws.hash;

import dev.escrow.api.MintedId;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;

/** Makes request IDs from a request's own hash, {@code H(6,s,k,j)}, so that runs repeat. */
final class RequestIds {
  private static final byte[] HEX = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

  private final List<String> sites;
  private final long loadStartMillis;

  RequestIds(List<String> sites, long loadStartMillis) {
    this.sites = sites;
    this.loadStartMillis = loadStartMillis;
  }

  String of(Arrivals arrival, long j, int site, long requestHash) {
    return switch (arrival.stream.id()) {
      case MINTED -> mint(site, arrival.dueNanos(), hash(requestHash, 1));
      case UUID -> hex(hash(requestHash, 1), hash(requestHash, 2));
      case NAME ->
          "scheduler/queue/default/job-" + arrival.position + "-" + arrival.round() + "-" + j;
    };
  }

  String mint(int site, long loadTimeNanos, long seed) {
    long millis = loadStartMillis + loadTimeNanos / 1_000_000;
    return MintedId.mint(sites.get(site), millis, new SplittableRandom(seed));
  }

  private static String hex(long high, long low) {
    byte[] digits = new byte[32];
    for (int i = 0; i < 16; i++) {
      digits[i] = HEX[(int) (high >>> (60 - 4 * i)) & 15];
      digits[16 + i] = HEX[(int) (low >>> (60 - 4 * i)) & 15];
    }
    return new String(digits, StandardCharsets.ISO_8859_1);
  }
}
