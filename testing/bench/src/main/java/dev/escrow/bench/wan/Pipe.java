package dev.escrow.bench.wan;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a connection, which delivers what its source sends in order and late. Bytes are
 * held while the link is cut, as TCP would keep resending them; those already travelling arrive.
 * The end of the stream travels like any byte, so a cut also hides that the other side has gone.
 */
final class Pipe extends ChannelInboundHandlerAdapter {
  /** Plays the part of TCP's window: beyond it, the sender's own socket fills up. */
  private static final int WINDOW_BYTES = 4 << 20;

  private static final ByteBuf END = Unpooled.EMPTY_BUFFER;

  private record Parcel(ByteBuf bytes, long dueNanos) {}

  private final Channel source;
  private final Supplier<Link> currentLink;
  private final RandomGenerator losses;
  private final IntConsumer sentBytes;
  private final ArrayDeque<ByteBuf> held = new ArrayDeque<>();
  private final ArrayDeque<Parcel> travelling = new ArrayDeque<>();
  private @Nullable Channel sink;
  private long bytesInside;
  private boolean timerSet;

  Pipe(Channel source, Supplier<Link> currentLink, RandomGenerator losses, IntConsumer sentBytes) {
    this.losses = losses;
    this.source = source;
    this.currentLink = currentLink;
    this.sentBytes = sentBytes;
  }

  void deliverTo(Channel sink) {
    this.sink = sink;
    deliver();
  }

  /** Forgets everything, for a connection that never reached its other end. */
  void discard() {
    discardHeld();
    travelling.forEach(parcel -> parcel.bytes().release());
    travelling.clear();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    held.add(bytes);
    // Small reads sit in larger buffers, and it is memory that must be bounded.
    account(bytes.capacity());
    dispatch();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    discardHeld();
    held.add(END);
    dispatch();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable resetByPeer) {
    var _ = context.close();
  }

  private void discardHeld() {
    held.forEach(ByteBuf::release);
    held.clear();
  }

  /** Sends what is held on its way, unless the link is cut. */
  void dispatch() {
    Link link = currentLink.get();
    while (!link.isCut() && !held.isEmpty()) {
      ByteBuf bytes = held.remove();
      sentBytes.accept(bytes.readableBytes());
      long travelNanos = link.travelNanos(bytes.readableBytes(), losses);
      travelling.add(new Parcel(bytes, System.nanoTime() + travelNanos));
    }
    deliver();
  }

  private void deliver() {
    if (sink == null || timerSet) {
      return;
    }
    long nowNanos = System.nanoTime();
    while (!travelling.isEmpty() && travelling.element().dueNanos() - nowNanos <= 0) {
      write(sink, travelling.remove().bytes());
    }
    if (!travelling.isEmpty()) {
      timerSet = true;
      long waitNanos = travelling.element().dueNanos() - nowNanos;
      var _ = source.eventLoop().schedule(this::onTimer, waitNanos, NANOSECONDS);
    }
    sink.flush();
  }

  private void onTimer() {
    timerSet = false;
    deliver();
  }

  private void write(Channel sink, ByteBuf bytes) {
    int size = bytes.capacity();
    sink.write(bytes).addListener(size == 0 ? ChannelFutureListener.CLOSE : _ -> account(-size));
  }

  private void account(int bytes) {
    bytesInside += bytes;
    source.config().setAutoRead(bytesInside < WINDOW_BYTES);
  }
}
