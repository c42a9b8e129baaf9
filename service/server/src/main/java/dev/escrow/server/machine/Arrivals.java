package dev.escrow.server.machine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import java.util.OptionalLong;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Bounds how long what is read from a socket may have waited there: it came after the socket was
 * last found empty. During a pause, calls wait unseen in buffers and in a port's queue of
 * connections, while their callers give up on them.
 *
 * <p>A thread reads every socket that has anything before it runs a new timer. That leaves each
 * empty, unless its reading is switched off or it has had its fill.
 */
public final class Arrivals extends ChannelDuplexHandler {
  /** A thread that keeps up dates what it reads no more than about this much too early. */
  public static final long SWEEP_MILLIS = 20;

  private static final ThreadLocal<Sweeps> SWEEPS = ThreadLocal.withInitial(Sweeps::new);

  /** One thread's trips round its sockets. */
  private static final class Sweeps {
    boolean started;
    int sockets;

    /** The thread has been round since. */
    long sweptNanos = System.nanoTime();

    OptionalLong reading = OptionalLong.empty();

    void sweep(ScheduledExecutorService thread) {
      long beganNanos = System.nanoTime();
      afterSweep(thread, () -> sweptNanos = beganNanos);
      var _ = thread.schedule(() -> sweep(thread), SWEEP_MILLIS, MILLISECONDS);
    }
  }

  private final long openedNanos;
  private long earliestNanos;

  /** Whether anything may have been left in the socket, and as of when. */
  private boolean leftSome;

  private long leftNanos;
  private int readsThisTrip;

  /** Netty asks for more after each trip. Any other request ends a time without reading. */
  private boolean expectsRequest;

  private Arrivals(long earliestNanos) {
    this.openedNanos = earliestNanos;
    this.earliestNanos = earliestNanos;
  }

  /** For a port. It watches the port and each connection, and then the next handler has its say. */
  public static ChannelHandler before(ChannelHandler next) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel port) {
        // Or on epoll, Netty would end each trip after one connection, with others still queued.
        DefaultMaxMessagesRecvByteBufAllocator trips = port.config().getRecvByteBufAllocator();
        trips.respectMaybeMoreData(false);
        port.pipeline().addFirst(new Arrivals(System.nanoTime()), next);
      }
    };
  }

  /** The earliest that the bytes can have arrived which this thread is now reading, if any. */
  public static OptionalLong earliestNanos() {
    return SWEEPS.get().reading;
  }

  /** The earliest that a connection to a watched port can have been opened. */
  public static long openedNanos(Channel connection) {
    return connection.pipeline().get(Arrivals.class).openedNanos;
  }

  /** Runs the task on the thread once that has been round all of its sockets. */
  public static void afterSweep(ScheduledExecutorService thread, Runnable task) {
    // A timer that is set during a trip would run at the end of that one.
    thread.execute(
        () -> afterTrips(1 + SWEEPS.get().sockets / Sockets.SOCKETS_PER_TRIP, thread, task));
  }

  private static void afterTrips(int trips, ScheduledExecutorService thread, Runnable task) {
    Runnable next = trips == 1 ? task : () -> afterTrips(trips - 1, thread, task);
    var _ = thread.schedule(next, 0, NANOSECONDS);
  }

  private boolean wasEmptied() {
    return !leftSome || SWEEPS.get().sweptNanos - leftNanos > 0;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Sweeps sweeps = SWEEPS.get();
    sweeps.sockets++;
    if (!sweeps.started) {
      sweeps.started = true;
      sweeps.sweep(context.executor());
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    SWEEPS.get().sockets--;
  }

  @Override
  public void read(ChannelHandlerContext context) {
    if (!expectsRequest) {
      leftSome = true;
      leftNanos = System.nanoTime();
    }
    expectsRequest = false;
    context.read();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Sweeps sweeps = SWEEPS.get();
    boolean fromSocket = !(message instanceof ByteBuf bytes) || bytes.isReadable();
    if (fromSocket
        && readsThisTrip++ == 0
        && context.channel().config().isAutoRead()
        && wasEmptied()) {
      earliestNanos = sweeps.sweptNanos;
    }
    if (message instanceof Channel connection) {
      connection.pipeline().addFirst(new Arrivals(earliestNanos));
    }
    OptionalLong outer = sweeps.reading;
    sweeps.reading = OptionalLong.of(earliestNanos);
    try {
      context.fireChannelRead(message);
    } finally {
      sweeps.reading = outer;
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    var config = context.channel().config();
    if (readsThisTrip > 0) {
      leftNanos = System.nanoTime();
      MaxMessagesRecvByteBufAllocator buffers = config.getRecvByteBufAllocator();
      leftSome = readsThisTrip >= buffers.maxMessagesPerRead();
      readsThisTrip = 0;
    }
    context.fireChannelReadComplete();
    expectsRequest = config.isAutoRead();
  }
}
