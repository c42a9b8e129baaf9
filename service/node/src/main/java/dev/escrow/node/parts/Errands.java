package dev.escrow.node.parts;

import dev.escrow.base.Decoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.node.config.Millis;
import dev.escrow.node.status.PartNews;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in touch with one {@link Deputy} of each part that this node does not run. It fetches the
 * part's {@link PartNews} from there, and sends {@link PassedOrders} there. No errand is sent
 * twice.
 */
public final class Errands {
  private static final long TICK_NANOS = Millis.toNanos(100);
  private static final long NEWS_EVERY_NANOS = Millis.toNanos(1_000);

  /** A deputy that has not answered by then is passed over, and its errands are given up. */
  private static final long SILENT_NANOS = Millis.toNanos(1_000);

  private static final long NEWS_LASTS_NANOS = Millis.toNanos(5_000);

  /** A node gives an order 2 s to enter its log. */
  private static final long PATIENCE_NANOS = Millis.toNanos(5_000);

  private record Open(
      int part,
      int deputy,
      long dueNanos,
      BooleanSupplier isAwaited,
      Consumer<Optional<byte[]>> done) {}

  private static final class Contact {
    int deputy = -1;
    int turn;
    boolean isAsked;
    long askedNanos;
    @Nullable PartNews news;
    long newsNanos;
    volatile int version;
  }

  private final Host host;
  private final Loop loop;
  private final IntPredicate isAbsent;
  private final IntFunction<List<Integer>> deputies;
  private final Contact[] contacts;
  private final Map<Long, Open> open = new LinkedHashMap<>();
  private long nextTag;

  /**
   * It runs on the host's loop.
   *
   * @param deputies the nodes that are best asked about a part
   */
  public Errands(Host host, int parts, IntPredicate isAbsent, IntFunction<List<Integer>> deputies) {
    this.host = host;
    this.isAbsent = isAbsent;
    this.deputies = deputies;
    loop = host.loop();
    nextTag = loop.random().nextLong() >>> 2;
    contacts = new Contact[parts];
    Arrays.setAll(contacts, _ -> new Contact());
    Arrays.stream(contacts).forEach(contact -> contact.turn = host.self().number());
  }

  public void start() {
    tick();
  }

  /** What a node that serves the part has said of it in the last few seconds. */
  public Optional<PartNews> news(int part) {
    Contact contact = contacts[part];
    return Optional.ofNullable(contact.news)
        .filter(_ -> loop.nanos() - contact.newsNanos < NEWS_LASTS_NANOS);
  }

  /** The version that the part has last been heard to follow, or 0. For any thread. */
  int versionOf(int part) {
    return contacts[part].version;
  }

  /** For any thread. The answer comes on the host's loop, and is empty if none has come in time. */
  void send(
      int part,
      byte[] errand,
      long waitNanos,
      BooleanSupplier isAwaited,
      Consumer<Optional<byte[]>> done) {
    loop.execute(
        () -> {
          int deputy = deputyOf(part);
          if (deputy < 0) {
            done.accept(Optional.empty());
            return;
          }
          long dueNanos = loop.nanos() + waitNanos + PATIENCE_NANOS;
          open.put(nextTag, new Open(part, deputy, dueNanos, isAwaited, done));
          send(deputy, part, new Passing.Errand(nextTag++, errand));
        });
  }

  private int deputyOf(int part) {
    Contact contact = contacts[part];
    if (contact.deputy < 0) {
      List<Integer> choice = deputies.apply(part);
      contact.deputy =
          choice.isEmpty() ? -1 : choice.get(Math.floorMod(contact.turn++, choice.size()));
      contact.isAsked = false;
      contact.askedNanos = loop.nanos() - NEWS_EVERY_NANOS;
    }
    return contact.deputy;
  }

  private void tick() {
    loop.schedule(TICK_NANOS, this::tick);
    long now = loop.nanos();
    for (int part = 0; part < contacts.length; part++) {
      if (isAbsent.test(part)) {
        keepInTouch(part, now);
      }
    }
    giveUp(errand -> now - errand.dueNanos >= 0 || !errand.isAwaited.getAsBoolean());
  }

  private void keepInTouch(int part, long nowNanos) {
    Contact contact = contacts[part];
    if (contact.isAsked && nowNanos - contact.askedNanos >= SILENT_NANOS) {
      int silent = contact.deputy;
      passOver(contact);
      giveUp(errand -> errand.part == part && errand.deputy == silent);
    } else if (contact.deputy >= 0 && !deputies.apply(part).contains(contact.deputy)) {
      passOver(contact);
    }
    int deputy = deputyOf(part);
    if (deputy >= 0 && !contact.isAsked && nowNanos - contact.askedNanos >= NEWS_EVERY_NANOS) {
      contact.isAsked = true;
      contact.askedNanos = nowNanos;
      send(deputy, part, new Passing.WantNews());
    }
  }

  private static void passOver(Contact contact) {
    contact.deputy = -1;
    contact.isAsked = false;
  }

  public void hear(NodeId from, int part, Passing.News news) {
    Contact contact = contacts[part];
    if (from.number() != contact.deputy || !contact.isAsked) {
      return;
    }
    contact.isAsked = false;
    try {
      contact.news = PartNews.decode(new Decoder(news.bytes()));
      contact.newsNanos = contact.askedNanos;
      contact.version = contact.news.versions().active();
    } catch (MalformedException _) {
      passOver(contact); // It has none, since it is not serving the part.
    }
  }

  public void hear(Passing.Answer answer) {
    Open errand = open.remove(answer.tag());
    if (errand != null) {
      errand.done.accept(Optional.of(answer.bytes()));
    }
  }

  /** That node's process seems to have exited. */
  public void noteExit(NodeId peer) {
    Arrays.stream(contacts).filter(it -> it.deputy == peer.number()).forEach(Errands::passOver);
    giveUp(errand -> errand.deputy == peer.number());
  }

  private void giveUp(Predicate<Open> which) {
    for (long tag : List.copyOf(open.keySet())) {
      Open errand = open.get(tag);
      if (errand != null && which.test(errand)) {
        open.remove(tag);
        send(errand.deputy, errand.part, new Passing.Recall(tag));
        errand.done.accept(Optional.empty());
      }
    }
  }

  private void send(int to, int part, Passing message) {
    host.network().send(new NodeId(host.self().site(), to), Channel.CALLS, message.encode(part));
  }
}
