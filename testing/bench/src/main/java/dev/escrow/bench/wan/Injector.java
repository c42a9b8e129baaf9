package dev.escrow.bench.wan;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.host.NodeId;
import dev.escrow.server.config.Address;
import dev.escrow.server.machine.ConnectionLimit;
import dev.escrow.server.machine.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/**
 * A wide-area network on one machine: a proxy for TCP and UDP that delays, cuts and degrades links.
 * Each ordered pair of nodes has its own port, so it knows who is talking without reading a byte.
 */
public final class Injector implements AutoCloseable {
  private final int[][] rttMillis;
  private final List<Impairment> impairments = new CopyOnWriteArrayList<>();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final Random losses = new Random(0);
  private final LongAdder wanBytes = new LongAdder();
  private final EventLoopGroup threads =
      Sockets.threads("injector", Math.clamp(Runtime.getRuntime().availableProcessors() / 8, 1, 4));

  public Injector(int[][] rttMillis) {
    this.rttMillis = rttMillis;
  }

  /** Decides which packets a lossy link drops from now on. */
  public void seed(long seed) {
    losses.setSeed(seed);
  }

  RandomGenerator losses() {
    return losses;
  }

  /** Returns the address that {@code from} must dial to reach {@code to}, who listens at target. */
  public Address route(NodeId from, NodeId to, Address target) {
    while (true) {
      Channel listener = listen(from, to, target);
      Channel datagrams = Sockets.datagrams();
      datagrams.pipeline().addLast(new Datagrams(this, from, to, target.resolve()));
      threads.register(datagrams).syncUninterruptibly();
      if (datagrams.bind(listener.localAddress()).awaitUninterruptibly().isSuccess()) {
        return Address.loopback(((InetSocketAddress) listener.localAddress()).getPort());
      }
      // The port was free for TCP only.
      listener.close().syncUninterruptibly();
      datagrams.close().syncUninterruptibly();
    }
  }

  private Channel listen(NodeId from, NodeId to, Address target) {
    var limit = new ConnectionLimit(Integer.MAX_VALUE);
    return Sockets.listen(
        Address.loopback(0),
        threads,
        limit,
        dialler -> {
          limit.trust(dialler.remoteAddress());
          var connection = new Connection(this, from, to, target.resolve(), dialler);
          connections.add(connection);
          connection.open();
        });
  }

  /** Connections meet it with their next bytes. Waking them all would hold up those travelling. */
  public void add(Impairment impairment) {
    impairments.add(impairment);
  }

  public void remove(Impairment impairment) {
    impairments.remove(impairment);
    connections.stream()
        .filter(connection -> connection.feels(impairment))
        .forEach(Connection::refresh);
  }

  public void heal() {
    impairments.clear();
    connections.forEach(Connection::refresh);
  }

  /** All that sites have sent each other, with the nodes' framing but without TCP's and IP's. */
  public long wanBytes() {
    return wanBytes.sum();
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  Link link(NodeId from, NodeId to) {
    return Link.between(from, to, rttMillis, impairments);
  }

  void count(NodeId from, NodeId to, int bytes) {
    if (from.site() != to.site()) {
      wanBytes.add(bytes);
    }
  }

  void forget(Connection connection) {
    connections.remove(connection);
  }
}
