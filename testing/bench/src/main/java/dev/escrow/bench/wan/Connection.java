package dev.escrow.bench.wan;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.escrow.host.NodeId;
import dev.escrow.server.machine.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * A connection that one node has opened to another through the injector. The dialler cannot be kept
 * waiting for its handshake, so its first bytes wait instead. All of it runs on one thread.
 */
final class Connection {
  private final Injector injector;
  private final NodeId from;
  private final NodeId to;
  private final InetSocketAddress target;
  private final Channel dialler;
  private final Pipe forth;
  private @Nullable Pipe back;
  private boolean handshakeBegun;

  Connection(Injector injector, NodeId from, NodeId to, InetSocketAddress target, Channel dialler) {
    this.injector = injector;
    this.from = from;
    this.to = to;
    this.target = target;
    this.dialler = dialler;
    this.forth = pipe(dialler, from, to);
  }

  void open() {
    dialler.pipeline().addLast(forth);
    dialler.closeFuture().addListener(_ -> abandonIfUnconnected());
    follow();
  }

  private void abandonIfUnconnected() {
    if (!handshakeBegun) {
      forth.discard();
      injector.forget(this);
    }
  }

  boolean feels(Impairment impairment) {
    return impairment.affects().test(from, to) || impairment.affects().test(to, from);
  }

  /** Takes up a change in the links. Any thread may call it. */
  void refresh() {
    dialler.eventLoop().execute(this::follow);
  }

  private void follow() {
    Link out = injector.link(from, to);
    Link in = injector.link(to, from);
    forth.dispatch();
    if (back != null) {
      back.dispatch();
    }
    if (!handshakeBegun && dialler.isOpen() && !out.isCut() && !in.isCut()) {
      handshakeBegun = true;
      long handshakeNanos = 2 * out.delayNanos() + in.delayNanos();
      var _ = dialler.eventLoop().schedule(this::dial, handshakeNanos, NANOSECONDS);
    }
  }

  private void dial() {
    ChannelFuture attempt =
        new Bootstrap()
            .group(dialler.eventLoop())
            .channelFactory((ChannelFactory<Channel>) Sockets::connecting)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel listener) {
                    back = pipe(listener, to, from);
                    back.deliverTo(dialler);
                    listener.pipeline().addLast(back);
                  }
                })
            .connect(target);
    attempt.addListener(_ -> dialled(attempt));
  }

  private void dialled(ChannelFuture attempt) {
    if (attempt.isSuccess()) {
      forth.deliverTo(attempt.channel());
    } else {
      forth.discard();
      var _ = dialler.close();
    }
    attempt
        .channel()
        .closeFuture()
        .addListener(_ -> dialler.closeFuture().addListener(_ -> injector.forget(this)));
  }

  private Pipe pipe(Channel source, NodeId sender, NodeId receiver) {
    return new Pipe(
        source,
        () -> injector.link(sender, receiver),
        injector.losses(),
        bytes -> injector.count(sender, receiver, bytes));
  }
}
