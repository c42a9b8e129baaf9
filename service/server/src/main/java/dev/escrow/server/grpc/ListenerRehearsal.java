package dev.escrow.server.grpc;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Messages;
import dev.escrow.api.ReplyBatches;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.api.v1.ReplyBatch;
import dev.escrow.server.config.Address;
import dev.escrow.server.ingress.Ingress;
import dev.escrow.server.machine.Sockets;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.CompletableFuture;

/**
 * Makes one call through a door of its own, on loopback. Otherwise a node's first caller would wait
 * while HTTP/2, protobuf and the checking of tokens are loaded, which can take longer than 500 ms.
 */
public final class ListenerRehearsal implements StreamObserver<ReplyBatch> {
  private static final long PATIENCE_SECONDS = 10;

  private final CompletableFuture<Boolean> replied = new CompletableFuture<>();

  private ListenerRehearsal() {}

  /**
   * Closes the ingress first, so that the call never reaches the node. Tells whether it got a
   * reply.
   */
  public static boolean run(Ingress scratch, EventLoopGroup threads) {
    ReplyBatches.preload();
    scratch.close();
    var door = new GrpcListener(Address.loopback(0), scratch, null, threads);
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(Address.loopback(door.port()).resolve())
            .eventLoopGroup(threads)
            .channelFactory(Sockets::connecting)
            .directExecutor()
            .usePlaintext()
            .build();
    try {
      return new ListenerRehearsal().call(channel, scratch);
    } finally {
      channel.shutdownNow();
      door.closeNow();
    }
  }

  private boolean call(ManagedChannel channel, Ingress ingress) {
    var headers = new Metadata();
    headers.put(Messages.AUTHORIZATION, "Bearer " + ingress.guard().tokenForNoAccount());
    var call = CallBatches.toMessage(1, Call.redeem("none", "rehearsal", 1), SECONDS.toNanos(1));
    EscrowGrpc.newStub(channel)
        .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers))
        .withDeadlineAfter(PATIENCE_SECONDS, SECONDS)
        .exchange(this)
        .onNext(CallBatch.newBuilder().setSentNodeNanos(ingress.nanos()).addCalls(call).build());
    return replied.join();
  }

  @Override
  public void onNext(ReplyBatch batch) {
    ReplyBatches.read(batch, (_, _) -> replied.complete(true));
  }

  @Override
  public void onError(Throwable error) {
    replied.complete(false);
  }

  @Override
  public void onCompleted() {
    replied.complete(false);
  }
}
