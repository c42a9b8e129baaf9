package dev.escrow.archive;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.SetupException;
import dev.escrow.server.http.Problems;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * The archiver's HTTP port. It reads targets with the nodes' decoder, and so takes the same ones.
 * Each request has a thread, since it waits for the disk.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A connection that fails is closed.
final class ArchiveListener implements AutoCloseable {
  private static final int MOST_CONNECTIONS = 256;
  private static final int MOST_BYTES = 64 << 10;
  private static final int FIRST_REQUEST_SECONDS = 10;

  /** For the caller to take an answer and send its next request. */
  private static final int NEXT_REQUEST_SECONDS = 30;

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ArchiveRoutes routes;
  private final URI uri;

  /** Only the loop uses it. */
  private int connections;

  ArchiveListener(Address address, @Nullable SSLContext tls, ArchiveRoutes routes) {
    this.routes = routes;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    admit(channel, tls);
                  }
                })
            .bind(address.resolve())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new SetupException("cannot listen on " + address, binding.cause());
    }
    int port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    uri = URI.create((tls == null ? "http://" : "https://") + new Address(address.host(), port));
  }

  URI uri() {
    return uri;
  }

  private void admit(Channel channel, @Nullable SSLContext tls) {
    if (connections >= MOST_CONNECTIONS) {
      channel.close();
      return;
    }
    connections++;
    channel.closeFuture().addListener(_ -> connections--);
    if (tls != null) {
      SSLEngine engine = tls.createSSLEngine();
      engine.setUseClientMode(false);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(MOST_BYTES, MOST_BYTES, MOST_BYTES),
            new HttpServerKeepAliveHandler(),
            new HttpObjectAggregator(MOST_BYTES),
            new FlowControlHandler(),
            new Caller());
  }

  /** It reads a request only once the last one has been answered. */
  private final class Caller extends SimpleChannelInboundHandler<FullHttpRequest> {
    private @Nullable Future<?> deadline;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      closeAfter(FIRST_REQUEST_SECONDS, context);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      liftDeadline();
      context.channel().config().setAutoRead(false);
      if (request.decoderResult().isFailure()) {
        FullHttpResponse refusal =
            Problems.of(new Reply.Problem(Code.INVALID, "this is no HTTP request, or is too long"));
        HttpUtil.setKeepAlive(refusal, false);
        send(refusal, context);
        return;
      }
      String method = request.method().name();
      String target = request.uri();
      String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION);
      threads.execute(
          () -> {
            FullHttpResponse response = answer(method, target, authorization);
            loop.execute(() -> send(response, context));
          });
    }

    private void send(FullHttpResponse response, ChannelHandlerContext context) {
      HttpUtil.setContentLength(response, response.content().readableBytes());
      closeAfter(NEXT_REQUEST_SECONDS, context);
      context
          .writeAndFlush(response)
          .addListener(_ -> context.channel().config().setAutoRead(true));
    }

    private void closeAfter(int seconds, ChannelHandlerContext context) {
      deadline = loop.schedule(() -> context.close(), seconds, SECONDS);
    }

    private void liftDeadline() {
      if (deadline != null) {
        deadline.cancel(false);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      liftDeadline();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private FullHttpResponse answer(String method, String target, @Nullable String authorization) {
    try {
      return routes.answer(method, target, authorization);
    } catch (RuntimeException e) {
      routes.archive().setbacks().note("answer a reader", e);
      return Problems.of(
          new Reply.Problem(
              Code.UNAVAILABLE, "the archive cannot be read; see the archiver's log"));
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    loop.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }
}
