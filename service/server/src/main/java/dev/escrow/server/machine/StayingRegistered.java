package dev.escrow.server.machine;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a socket in its epoll set while it waits for nothing, as one does whose peer has finished
 * sending. Netty 4.2.21 takes it out and never puts it back, so the next wait for room to write
 * fails, and the answers that are left are lost.
 */
record StayingRegistered(IoHandler epoll) implements IoHandler {
  static IoHandlerFactory around(IoHandlerFactory epoll) {
    return thread -> new StayingRegistered(epoll.newHandler(thread));
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return new Registration(epoll.register(handle));
  }

  @Override
  public void initialize() {
    epoll.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return epoll.run(context);
  }

  @Override
  public void prepareToDestroy() {
    epoll.prepareToDestroy();
  }

  @Override
  public void destroy() {
    epoll.destroy();
  }

  @Override
  public void wakeup() {
    epoll.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return epoll.isCompatible(type);
  }

  private static final class Registration implements IoRegistration {
    private final IoRegistration inner;
    private boolean added;

    Registration(IoRegistration inner) {
      this.inner = inner;
    }

    /**
     * An error is reported whether it is asked for or not. With edges only, it is reported once.
     */
    @Override
    public long submit(IoOps ops) {
      boolean idle = ops.equals(EpollIoOps.NONE);
      added |= !idle;
      return inner.submit(idle && added ? EpollIoOps.EPOLLET : ops);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // It is Netty's signature.
    public <T> T attachment() {
      return inner.attachment();
    }

    @Override
    public boolean isValid() {
      return inner.isValid();
    }

    @Override
    public boolean cancel() {
      return inner.cancel();
    }
  }
}
