package dev.escrow.cli;

import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Messages;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.api.v1.ReplyBatch;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import java.util.function.Supplier;

/**
 * Keeps as many calls open as one stream may, however far behind the node says it is. The client
 * library would not do, since it holds back the excess itself.
 */
final class Flood extends ClientCall.Listener<ReplyBatch> implements AutoCloseable {
  private static final int OPEN_CALLS = 32_000;
  private static final int BATCH_CALLS = 1_024;

  private final ManagedChannel channel;
  private final ClientCall<CallBatch, ReplyBatch> stream;
  private final Supplier<Call> calls;
  private long sent;
  private long answered;

  Flood(String address, String token, Supplier<Call> calls) {
    this.calls = calls;
    channel = Grpc.newChannelBuilder(address, InsecureChannelCredentials.create()).build();
    stream = channel.newCall(EscrowGrpc.getExchangeMethod(), CallOptions.DEFAULT);
    var headers = new Metadata();
    headers.put(Messages.AUTHORIZATION, "Bearer " + token);
    stream.start(this, headers);
    stream.request(Integer.MAX_VALUE);
  }

  /** The node speaks first, which starts the flood. */
  @Override
  public void onMessage(ReplyBatch replies) {
    answered += replies.getYesTagsCount() + replies.getRepliesCount();
    while (sent - answered < OPEN_CALLS) {
      CallBatch.Builder batch = CallBatch.newBuilder();
      while (sent - answered < OPEN_CALLS && batch.getCallsCount() < BATCH_CALLS) {
        batch.addCalls(CallBatches.toMessage(sent++, calls.get(), SharedDemo.PATIENCE.toNanos()));
      }
      stream.sendMessage(batch.build());
    }
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
