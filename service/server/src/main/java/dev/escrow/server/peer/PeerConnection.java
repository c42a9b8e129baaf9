package dev.escrow.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.host.Loop;
import dev.escrow.host.NodeId;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The way out to one peer: the connection to send on, and the messages that wait for it. That is
 * the one that it dialled, unless it is given the peer's to {@link #share}.
 *
 * <p>TCP alone is slow to notice that a cut has healed, since it doubles the pause between its
 * retries. So the kernel is told to give a silent connection up, and the link then dials afresh
 * every {@link #REDIAL_NANOS} without waiting for earlier attempts. The first to get through wins.
 *
 * <p>When the last connection on which the peer had greeted this node closes, the link dials again
 * at once. If that attempt ends without a greeting, the peer has probably exited. A refusal is not
 * required, since a proxy or a dying process may accept the connection first.
 *
 * <p>Two machines may run as one peer, and only the log can tell which of them counts. So while
 * both are connected, both get every message.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which we watch.
final class PeerConnection {
  private static final long REDIAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long IDLE_REDIAL_NANOS = SECONDS.toNanos(1);

  /** A slow machine that a whole large site redials at full pace has no time left to start. */
  private static final long REDIAL_NANOS_PER_DIALLER = MILLISECONDS.toNanos(10);

  /** Enough for the two round trips that a secure connection takes to the farthest site. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(1);

  /** Once this much is waiting, here or in the connection, new messages are dropped. */
  static final int BACKLOG_BYTES = 16 << 20;

  private static final int WRITE_BYTES = 256 << 10;

  private record Waiting(int type, byte[] message, long sinceNanos) {}

  private final NodeId to;
  private final boolean bulk;

  private final Dialer dialer;
  private final Loop loop;
  private final Consumer<Channel> onIntroduced;
  private final Runnable onRedialFailed;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private final List<Channel> attempts = new ArrayList<>();

  /** The peer's process at the other end of each connection, as far as that is known. */
  private final Map<Channel, Long> runs = new LinkedHashMap<>();

  private @Nullable Channel connection;
  private @Nullable Channel outlet;
  private boolean eager;
  private boolean introduced;

  /** Whether the peer's last connection has closed, and no later attempt has had an outcome. */
  private boolean justLost;

  private long waitingBytes;
  private long dialedNanos;
  private boolean flushComing;
  private boolean tickComing;

  PeerConnection(
      NodeId to,
      boolean bulk,
      Dialer dialer,
      Loop loop,
      Consumer<Channel> onIntroduced,
      Runnable onRedialFailed) {
    this.onRedialFailed = onRedialFailed;
    this.onIntroduced = onIntroduced;
    this.to = to;
    this.bulk = bulk;

    this.dialer = dialer;
    this.loop = loop;
    this.dialedNanos = loop.nanos() - IDLE_REDIAL_NANOS;
  }

  /** Returns false if the message is dropped for want of room. */
  boolean send(int type, byte[] message) {
    long room = outlet == null ? BACKLOG_BYTES : outlet.bytesBeforeUnwritable();
    if (waitingBytes >= room) {
      return false;
    }
    waiting.add(new Waiting(type, message, loop.nanos()));
    waitingBytes += Frames.HEADER_BYTES + message.length;
    if (outlet == null) {
      keepDialing();
    } else if (!flushComing) {
      flushComing = true;
      loop.execute(this::flush); // After the tasks already queued, which may have more to send.
    }
    return true;
  }

  /** From now on, even while there is nothing to send. */
  void stayConnected() {
    eager = true;
    dialNow();
  }

  /** The peer is known to be up, so there is no need to wait for the next attempt. */
  void dialNow() {
    dialedNanos = loop.nanos() - IDLE_REDIAL_NANOS;
    keepDialing();
  }

  /** Sends on this connection from now on, for as long as it lasts. */
  void share(Channel socket) {
    if (!socket.equals(outlet) && socket.isActive()) {
      outlet = socket;
      attempts.forEach(Channel::close);
      flush();
    }
  }

  /** Notes which of the peer's processes has greeted this node on a connection. */
  void identify(Channel socket, long run) {
    if (socket.isActive()) {
      runs.put(socket, run);
      justLost = false;
    }
  }

  /** The newest connection to each of the peer's processes but the one that the outlet leads to. */
  private Collection<Channel> twins() {
    if (runs.size() < 2 || !runs.containsKey(outlet)) {
      return List.of();
    }
    Map<Long, Channel> newest = new HashMap<>();
    runs.forEach((socket, run) -> newest.put(run, socket));
    newest.remove(runs.get(outlet));
    return newest.values();
  }

  private void keepDialing() {
    if (outlet != null) {
      return;
    }
    long now = loop.nanos();
    while (!waiting.isEmpty() && now - waiting.element().sinceNanos() > MAX_WAIT_NANOS) {
      takeWaiting();
    }
    if (!eager && waiting.isEmpty()) {
      return;
    }
    if (connection == null && now - dialedNanos >= pauseNanos()) {
      dialedNanos = now;
      Channel attempt = dialer.dial(to, socket -> connected(socket, now));
      attempts.add(attempt);
      attempt.closeFuture().addListener(done -> loop.execute(() -> closed(attempt)));
    }
    if (!tickComing) {
      tickComing = true;
      loop.schedule(REDIAL_NANOS, this::tick);
    }
  }

  private long pauseNanos() {
    if (justLost) {
      return REDIAL_NANOS;
    }
    return waiting.isEmpty()
        ? IDLE_REDIAL_NANOS
        : Math.max(REDIAL_NANOS, dialer.diallersOf(to) * REDIAL_NANOS_PER_DIALLER);
  }

  private void tick() {
    tickComing = false;
    keepDialing();
  }

  private void connected(Channel socket, long dialedAtNanos) {
    if (connection != null || outlet != null) {
      socket.close();
      return;
    }
    connection = socket;
    attempts.remove(socket);
    attempts.forEach(Channel::close);
    int roundTripMillis = (int) NANOSECONDS.toMillis(loop.nanos() - dialedAtNanos);
    dialer.introduce(
        socket,
        to,
        bulk,
        roundTripMillis,
        () -> {
          if (socket.equals(connection)) {
            introduced = true;
            outlet = socket;
            onIntroduced.accept(socket);
            flush();
          }
        });
  }

  void closed(Channel socket) {
    attempts.remove(socket);
    if (socket.equals(connection)) {
      connection = null;
      introduced = false;
    }
    if (socket.equals(outlet)) {
      outlet = introduced ? connection : twins().stream().findAny().orElse(null);
    }
    if (runs.remove(socket) != null) {
      justLost = runs.isEmpty();
    } else if (justLost) {
      justLost = false;
      onRedialFailed.run();
    }
    keepDialing();
  }

  private void flush() {
    flushComing = false;
    if (outlet == null) {
      return;
    }
    Collection<Channel> twins = twins();
    while (!waiting.isEmpty()) {
      ByteBuf frames = outlet.alloc().ioBuffer((int) Math.min(waitingBytes, WRITE_BYTES));
      while (!waiting.isEmpty() && frames.readableBytes() < WRITE_BYTES) {
        Waiting next = takeWaiting();
        Frames.write(frames, next.type(), next.message());
      }
      for (Channel twin : twins) {
        if (twin.isWritable()) {
          twin.writeAndFlush(frames.retainedDuplicate());
        }
      }
      outlet.write(frames);
    }
    outlet.flush();
  }

  private Waiting takeWaiting() {
    Waiting first = waiting.remove();
    waitingBytes -= Frames.HEADER_BYTES + first.message().length;
    return first;
  }
}
