package dev.escrow.archive;

import dev.escrow.api.Event;
import dev.escrow.api.FeedReply;
import dev.escrow.server.config.Address;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Keyring;
import dev.escrow.server.security.Role;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;

/** The program of testing/tools/archive-reads. */
final class ArchiveReads {
  private static final long FIRST_MILLIS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final int DAYS = 30;
  private static final int EVENTS_PER_BATCH = 50_000;
  private static final int ORDINARY_ACCOUNTS = 20_000;
  private static final String MONTH = "?since=2027-01-01T00:00:00Z&until=2027-02-01T00:00:00Z";

  private final SplittableRandom random = new SplittableRandom(1);
  private final Archive archive;
  private final int accounts;
  private int seq;

  private ArchiveReads(Archive archive, int accounts) {
    this.archive = archive;
    this.accounts = accounts;
  }

  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    Keyring keys = Keyring.fresh();
    keys.write(folder.resolve("keys.json"));
    String token =
        keys.issue(new Access.Granted(Set.of(Role.READ), null, Instant.now().plusSeconds(3_600)));
    try (var archive = new Archive(folder.resolve("archive"))) {
      var reads = new ArchiveReads(archive, Integer.parseInt(args[1]));
      reads.fill();
      long begunNanos = System.nanoTime();
      Usage.ofMonth(folder.resolve("archive"), YearMonth.of(2027, 1), _ -> true, (_, _) -> {});
      System.out.printf("Invoices took %.1f s%n", (System.nanoTime() - begunNanos) / 1e9);
      var routes =
          new ArchiveRoutes(
              archive,
              TokenCheck.withKeys(folder.resolve("keys.json")),
              new ArchiveMetrics(() -> true, Map.of(), false));
      try (var listener = new ArchiveListener(Address.loopback(0), null, routes)) {
        reads.timeAll(listener.uri(), token);
      }
    }
  }

  /** A month that is merged and swept, and then some events that are neither. */
  private void fill() throws InterruptedException {
    archive.change(tables -> tables.coverage().copyOnly(Set.copyOf(ArchiveRate.SITES)));
    var merger = new Merger(archive, Merger.Shape.USUAL);
    int batchesPerDay = Math.max(3, 6 * accounts / DAYS / EVENTS_PER_BATCH);
    long batchMillis = Catalogue.DAY_MILLIS / batchesPerDay;
    long millis = FIRST_MILLIS;
    for (int day = 0; day < DAYS; day++) {
      for (int batch = 0; batch < batchesPerDay; batch++) {
        append(millis + batch * batchMillis, batchMillis);
      }
      millis += Catalogue.DAY_MILLIS;
      commitThrough(millis);
      while (merger.step().isZero()) {}
      if (day % 6 == 5) {
        var _ = new LotSweeper(archive).step();
      }
    }
    append(millis, 1_000);
    commitThrough(millis + 1_000);
  }

  /**
   * Each account buys once, and each tenth purchase expires. Half of the rest is of few accounts.
   */
  private void append(long sinceMillis, long lengthMillis) {
    List<Event> events = new ArrayList<>();
    String site = ArchiveRate.SITES.get(random.nextInt(ArchiveRate.SITES.size()));
    for (int i = 0; i < EVENTS_PER_BATCH; i++, seq++) {
      boolean buys = seq < accounts;
      events.add(
          new Event(
              site,
              seq + 1,
              Instant.ofEpochMilli(sinceMillis + lengthMillis * i / EVENTS_PER_BATCH),
              buys ? Event.Type.PURCHASE : Event.Type.REDEMPTION,
              "acct-" + (buys ? seq : anyAccount()),
              new UUID(random.nextLong(), random.nextLong()).toString(),
              HexFormat.of().toHexDigits(random.nextLong()) + HexFormat.of().toHexDigits(seq),
              buys ? 1_000_000 : 1,
              0,
              buys && seq % 10 == 0 ? Instant.parse("2028-01-01T00:00:00Z") : null));
    }
    archive.change(tables -> tables.append(events));
  }

  private int anyAccount() {
    return random.nextInt(random.nextBoolean() ? ORDINARY_ACCOUNTS : accounts);
  }

  private void commitThrough(long millis) {
    var page = new FeedReply.Events(List.of(), 1, false, Instant.ofEpochMilli(millis), List.of());
    archive.change(
        tables -> ArchiveRate.SITES.forEach(site -> tables.coverage().advance(site, page)));
    archive.commit();
  }

  private void timeAll(URI archiver, String token) throws IOException {
    try (var socket = new Socket(archiver.getHost(), archiver.getPort())) {
      socket.setTcpNoDelay(true);
      var caller = new Caller(socket, new BufferedInputStream(socket.getInputStream()), token);
      for (String page : List.of("statement", "usage")) {
        caller.time(page, 5, () -> random.nextInt(ORDINARY_ACCOUNTS) + "/" + page + MONTH);
      }
      for (int round = 0; round < 4; round++) {
        caller.time("summary", 5, () -> anyAccount() + "/summary");
      }
    }
  }

  /** It costs little, since it shares the processors with the archiver. */
  private record Caller(Socket socket, InputStream in, String token) {
    void time(String name, int seconds, Supplier<String> targets) throws IOException {
      List<Long> nanos = new ArrayList<>();
      long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
      for (long begunNanos; (begunNanos = System.nanoTime()) - endNanos < 0; ) {
        get("/v1/accounts/acct-" + targets.get());
        nanos.add(System.nanoTime() - begunNanos);
      }
      nanos.sort(null);
      System.out.printf(
          "A %s took %.2f ms in the median and %.0f at most, with %d a second%n",
          name, nanos.get(nanos.size() / 2) / 1e6, nanos.getLast() / 1e6, nanos.size() / seconds);
    }

    private void get(String target) throws IOException {
      String request =
          "GET " + target + " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + token + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
      String status = line();
      int length = 0;
      for (String header = line(); !header.isEmpty(); header = line()) {
        if (header.startsWith("content-length: ")) {
          length = Integer.parseInt(header.substring("content-length: ".length()));
        }
      }
      in.skipNBytes(length);
      if (!status.contains(" 200 ")) {
        throw new AssertionError(target + ": " + status);
      }
    }

    private String line() throws IOException {
      var text = new StringBuilder();
      for (int c = in.read(); c != '\n' && c >= 0; c = in.read()) {
        text.append((char) c);
      }
      return text.toString().strip();
    }
  }
}
