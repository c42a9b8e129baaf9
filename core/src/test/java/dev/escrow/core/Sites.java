package dev.escrow.core;

import static java.util.Objects.requireNonNull;

import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Ledgers joined by hand-cranked streams, with no nodes or logs in between. */
final class Sites {
  static final long EPOCH_MILLIS = 1_800_000_000_000L;

  /** An answer, once there is one. */
  static final class Pending {
    @Nullable Answer answer;

    boolean isYes() {
      return answer instanceof Answer.Yes;
    }
  }

  final Topology topology;
  long wallMillis = EPOCH_MILLIS;

  private final Placement placement;
  private final List<Ledger> ledgers = new ArrayList<>();
  private final List<Shelf> shelves = new ArrayList<>();
  private final List<Map<Long, Pending>> pending = new ArrayList<>();
  private final View[] views;

  /** Site 0 is the steward, and every round trip takes the same time. */
  Sites(int count, int rttMillis, Placement placement) {
    int[][] rtt = new int[count][count];
    Arrays.stream(rtt).forEach(row -> Arrays.fill(row, rttMillis));
    List<String> names = IntStream.range(0, count).mapToObj(site -> "s" + site).toList();
    topology = new Topology(names, List.of(0), rtt, Topology.DEFAULT_RETENTION_SECONDS);
    this.placement = placement;
    views = new View[count];
    Arrays.fill(views, View.CONNECTED);
    for (int site = 0; site < count; site++) {
      shelves.add(new MemoryShelf());
      pending.add(new HashMap<>());
      ledgers.add(ledgerFor(site));
    }
  }

  private Ledger ledgerFor(int site) {
    return new Ledger(
        topology,
        site,
        placement,
        shelves.get(site),
        new Observer() {
          @Override
          public void answered(long ticket, Answer answer) {
            requireNonNull(pending.get(site).remove(ticket), "one answer each").answer = answer;
          }
        });
  }

  static Key key(String name) {
    SplittableRandom random = new SplittableRandom(name.hashCode());
    return new Key(random.nextLong(), random.nextLong());
  }

  static RequestId own(String id) {
    return RequestId.own(key(id));
  }

  RequestId minted(String id, int site) {
    return new RequestId(key(id), site, wallMillis);
  }

  Ledger ledger(int site) {
    return ledgers.get(site);
  }

  Pending send(int site, Request request) {
    Pending answer = new Pending();
    pending.get(site).put(ledger(site).nextTicket(), answer);
    apply(site, 0, List.of(), List.of(), List.of(request));
    return answer;
  }

  @Nullable Answer settle(int site, Request request) {
    Pending answer = send(site, request);
    runUntilQuiet();
    return answer.answer;
  }

  void elapse(long millis) {
    wallMillis += millis;
    for (int site = 0; site < views.length; site++) {
      apply(site, millis, List.of(), List.of(), List.of());
    }
  }

  void isolate(int lonely) {
    for (int site = 0; site < views.length; site++) {
      int lost = site == lonely ? ((1 << views.length) - 1) & ~(1 << site) : 1 << lonely;
      views[site] = new View(lost, lost);
    }
    elapse(0);
  }

  void heal() {
    Arrays.fill(views, View.CONNECTED);
    elapse(0);
  }

  /** Delivers all that waits on one lane, and tells whether there was anything. */
  boolean deliver(int from, int to, Lane lane) {
    Outbox outbox = ledger(from).streams().outbox(to, lane);
    long first = ledger(to).streams().cursor(from, lane);
    if (first == outbox.end() || !views[from].up(to)) {
      return false;
    }
    Frame frame = outbox.frame(first, Integer.MAX_VALUE);
    apply(to, 0, List.of(), List.of(frame, frame), List.of());
    return true;
  }

  /** Tells the sender how much of one lane has been applied. */
  void confirm(int from, int to, Lane lane) {
    Streams theirs = ledger(to).streams();
    var receipt = new Receipt(to, lane, theirs.cursor(from, lane), theirs.checksum(from, lane), 0);
    apply(from, 0, List.of(receipt), List.of(), List.of());
  }

  void runUntilQuiet() {
    runUntilQuiet(Lane.ALL);
  }

  void runUntilQuiet(List<Lane> lanes) {
    for (boolean busy = true; busy; ) {
      busy = false;
      for (int link = 0; link < views.length * views.length; link++) {
        for (Lane lane : lanes) {
          busy |= deliver(link / views.length, link % views.length, lane);
        }
      }
    }
  }

  long heldEverywhere(Key account) {
    return ledgers.stream().mapToLong(ledger -> ledger.held(account)).sum();
  }

  /** Puts another history's ledger in place of a site's own. */
  void replace(int site, Sites other) {
    ledgers.set(site, other.ledger(site));
    pending.set(site, other.pending.get(site));
  }

  /** Replaces a ledger with one loaded from its image. */
  void reload(int site) {
    Image image = ledger(site).image();
    List<byte[]> blocks = new ArrayList<>();
    for (byte[] block; (block = image.next()) != null; ) {
      blocks.add(block);
    }
    ledgers.set(site, ledgerFor(site));
    ledger(site).load(blocks.iterator());
  }

  void apply(
      int site,
      long elapsedMillis,
      List<Receipt> receipts,
      List<Frame> frames,
      List<Request> requests) {
    Entry entry =
        new Entry(elapsedMillis, wallMillis, views[site], false, null, receipts, frames, requests);
    ledger(site).apply(Entry.decode(entry.encode(new Encoder())));
  }
}
