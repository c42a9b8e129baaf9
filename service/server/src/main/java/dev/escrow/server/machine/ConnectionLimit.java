package dev.escrow.server.machine;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections to one port, and the memory that they make the node hold.
 *
 * <p>Strangers share one {@link Pool}, in which each network address is a holder. Callers who have
 * shown a token share another, in which each token is. When a pool is over its bounds, whoever
 * holds the most of it loses a connection. So neither strangers nor one token can lock others out.
 * Every caller begins as a stranger, so the addresses that have lately shown a token are favoured.
 *
 * <p>Each connection has an allocator of its own. Every buffer that TLS, HTTP or gRPC keeps for it
 * is therefore counted, whatever the reason for keeping it.
 */
@ChannelHandler.Sharable
@SuppressWarnings("FutureReturnValueIgnored")
public final class ConnectionLimit extends ChannelInboundHandlerAdapter {
  /** What the connections of all callers with tokens may hold together. */
  public static final long CALLERS_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16, 32 << 20, 128 << 20);

  private static final long STRANGERS_BYTES = 16 << 20;
  private static final int MAX_STRANGERS = 2_048;
  private static final int MAX_KNOWN_ADDRESSES = 8_192;

  /** All strangers together get 2,000 requests a second. */
  private static final long TOKENLESS_REQUEST_NANOS = SECONDS.toNanos(1) / 2_000;

  /** An address that has shown no token gets 200 handshakes a second. */
  private static final long WASTED_HANDSHAKE_NANOS = SECONDS.toNanos(1) / 200;

  /** Time for a caller whose token has lapsed to hear so, and to show another. */
  private static final int GRACE_SECONDS = 5;

  /** How many connections may be waiting for their threads to admit or to close them. */
  static final int MAX_IN_PASSING = 1_024;

  private final int limit;
  private final int mostInPassing;
  private final ToLongFunction<Channel> objectBytes;
  private final SequencedSet<Object> knownAddresses = new LinkedHashSet<>();
  private final Pool<Place> strangers = new Pool<>(knownAddresses::contains);
  private final Pool<Place> callers = new Pool<>();
  private final Map<SocketAddress, Place> open = new HashMap<>();
  private final StrangersPace pace = new StrangersPace(TOKENLESS_REQUEST_NANOS, System.nanoTime());
  private final SequencedMap<Object, StrangersPace> wastedHandshakes = new LinkedHashMap<>();
  private final AtomicInteger sockets = new AtomicInteger();

  /** Callers with tokens leave some of the connections to strangers, as which all callers begin. */
  public ConnectionLimit(int limit) {
    this(limit, MAX_IN_PASSING, _ -> 0);
  }

  ConnectionLimit(int limit, int mostInPassing, ToLongFunction<Channel> objectBytes) {
    this.mostInPassing = mostInPassing;
    this.limit = limit;
    this.objectBytes = objectBytes;
  }

  /** The place of the connection from this address, unless it has closed. */
  public synchronized @Nullable Place placeOf(@Nullable SocketAddress remote) {
    return open.get(remote);
  }

  /** The connection from this address is a peer's, and is neither weighed nor closed from here. */
  public void trust(@Nullable SocketAddress remote) {
    Place place = placeOf(remote);
    if (place != null) {
      place.exempt();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    var connection = (Channel) accepted;
    if (sockets.get() - mostInPassing >= limit || wastesHandshakes(addressOf(connection))) {
      connection.unsafe().closeForcibly();
      return;
    }
    sockets.incrementAndGet();
    connection.closeFuture().addListener(_ -> sockets.decrementAndGet());
    connection.pipeline().addFirst(new Place(connection));
    context.fireChannelRead(connection);
  }

  private synchronized void remember(Object address) {
    if (address instanceof InetAddress) {
      knownAddresses.addLast(address);
      if (knownAddresses.size() > MAX_KNOWN_ADDRESSES) {
        knownAddresses.removeFirst();
      }
    }
  }

  private static Object addressOf(Channel socket) {
    return socket.remoteAddress() instanceof InetSocketAddress remote
        ? remote.getAddress()
        : socket;
  }

  private synchronized boolean wastesHandshakes(Object address) {
    StrangersPace wasted = wastedHandshakes.get(address);
    return wasted != null
        && wasted.isExceeded(System.nanoTime())
        && !knownAddresses.contains(address);
  }

  private synchronized void noteEndOfTls(Object address) {
    if (!knownAddresses.contains(address)) {
      long nowNanos = System.nanoTime();
      wastedHandshakes
          .computeIfAbsent(address, _ -> new StrangersPace(WASTED_HANDSHAKE_NANOS, nowNanos))
          .count(nowNanos);
      if (wastedHandshakes.size() > MAX_KNOWN_ADDRESSES) {
        wastedHandshakes.pollFirstEntry();
      }
    }
  }

  private void makeRoom() {
    int mostCallers = limit - Math.min(MAX_STRANGERS, limit / 2);
    callers.shed(mostCallers, CALLERS_BYTES).forEach(Place::hangUp);
    int mostStrangers = Math.min(MAX_STRANGERS, limit - open.size() + strangers.size());
    strangers.shed(Math.max(mostStrangers, 1), STRANGERS_BYTES).forEach(Place::hangUp);
  }

  /** One connection's standing, for use on its thread. It lies next to the socket. */
  public final class Place extends ChannelDuplexHandler {
    private final Channel socket;
    private final SocketAddress remote;
    private final Object address;
    private final UnpooledByteBufAllocator buffers = new UnpooledByteBufAllocator(true);
    private long chargedBytes;
    private long weighedBytes;
    private @Nullable String token;
    private @Nullable BooleanSupplier tokenIsGood;
    private int lapsedSeconds;
    private long owedPauseNanos;
    private boolean paused;
    private boolean spokeTls;
    private long lastReplyDueNanos = System.nanoTime();

    /** Null once the connection is exempt or on its way out. Guarded by the limit. */
    private @Nullable Pool<Place> pool;

    private Place(Channel socket) {
      this.socket = socket;
      remote = socket.remoteAddress();
      address = addressOf(socket);
    }

    public Channel socket() {
      return socket;
    }

    /** Adds to what the connection is taken to hold on the heap, or takes from it. */
    public void charge(long bytes) {
      chargedBytes += bytes;
    }

    /**
     * Counts the connection as this token's. Once the token is no longer good, the connection is a
     * stranger's again, and is soon closed unless it shows another.
     */
    public void show(String tokenId, BooleanSupplier isGood) {
      tokenIsGood = isGood;
      lapsedSeconds = 0;
      if (!tokenId.equals(token)) {
        token = tokenId;
        remember(address);
        moveTo(callers, tokenId);
      }
    }

    /** A request has come without a good token. In a flood of those, strangers are read slowly. */
    public void noteTokenless() {
      if (tokenIsGood == null) {
        synchronized (ConnectionLimit.this) {
          owedPauseNanos += pace.pauseNanos(strangers.size(), System.nanoTime());
        }
        if (owedPauseNanos > 0 && !paused) {
          pauseAsOwed();
        }
      }
    }

    private void pauseAsOwed() {
      paused = owedPauseNanos > 0 && token == null;
      if (paused) {
        long nanos = Math.min(owedPauseNanos, SECONDS.toNanos(1));
        owedPauseNanos = socket.isActive() ? owedPauseNanos - nanos : 0;
        socket.eventLoop().schedule(this::pauseAsOwed, nanos, NANOSECONDS);
      }
      socket.config().setAutoRead(!paused);
    }

    /** No protocol can end a pause. */
    @Override
    public void read(ChannelHandlerContext context) {
      if (paused) {
        socket.config().setAutoRead(false);
      } else {
        context.read();
      }
    }

    /** A call that came with a good token is answered though that token lapses while it waits. */
    public void owesReplyWithin(long nanos) {
      long dueNanos = System.nanoTime() + nanos;
      if (dueNanos - lastReplyDueNanos > 0) {
        lastReplyDueNanos = dueNanos;
      }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      socket.config().setAllocator(buffers);
      synchronized (ConnectionLimit.this) {
        open.put(remote, this);
        pool = strangers;
        moveTo(strangers, address);
      }
      var reviews = socket.eventLoop().scheduleWithFixedDelay(this::review, 1, 1, SECONDS);
      socket
          .closeFuture()
          .addListener(
              _ -> {
                reviews.cancel(false);
                forget();
                if (spokeTls) {
                  noteEndOfTls(address);
                }
              });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      spokeTls =
          spokeTls || (tokenIsGood == null && context.pipeline().get(SslHandler.class) != null);
      context.fireChannelRead(bytes);
      weigh();
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      context.flush();
      weigh();
    }

    private void review() {
      weigh();
      if (tokenIsGood == null || tokenIsGood.getAsBoolean()) {
        return;
      }
      if (token != null) {
        token = null;
        moveTo(strangers, address);
      } else if (System.nanoTime() - lastReplyDueNanos > 0 && ++lapsedSeconds >= GRACE_SECONDS) {
        closeSocket();
      }
    }

    private void weigh() {
      ChannelOutboundBuffer unsent = socket.unsafe().outboundBuffer();
      long bytes =
          buffers.metric().usedDirectMemory()
              + buffers.metric().usedHeapMemory()
              + (unsent == null ? 0 : unsent.totalPendingWriteBytes())
              + objectBytes.applyAsLong(socket)
              + chargedBytes;
      if (bytes != weighedBytes) {
        weighedBytes = bytes;
        synchronized (ConnectionLimit.this) {
          if (pool != null) {
            pool.weigh(this, bytes);
            makeRoom();
          }
        }
      }
    }

    private void moveTo(Pool<Place> next, Object holder) {
      synchronized (ConnectionLimit.this) {
        if (pool != null) {
          pool.remove(this);
          pool = next;
          next.add(this, holder, weighedBytes);
          makeRoom();
        }
      }
    }

    private void exempt() {
      remember(address);
      leavePool();
      socket.config().setAllocator(ByteBufAllocator.DEFAULT);
    }

    private void leavePool() {
      synchronized (ConnectionLimit.this) {
        if (pool != null) {
          pool.remove(this);
          pool = null;
        }
      }
    }

    private void forget() {
      synchronized (ConnectionLimit.this) {
        leavePool();
        open.remove(remote, this);
      }
    }

    /** From any thread. */
    private void hangUp() {
      forget();
      socket.eventLoop().execute(this::closeSocket);
    }

    /** The protocol's own farewell would wait for open calls, and to be read. */
    private void closeSocket() {
      ChannelHandlerContext own = socket.pipeline().context(this);
      if (own != null) {
        own.close();
      }
    }
  }
}
