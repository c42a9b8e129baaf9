package dev.escrow.client;

import dev.escrow.api.Behind;
import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Reply;
import dev.escrow.api.ReplyBatches;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.api.v1.ReplyBatch;
import io.grpc.stub.StreamObserver;

/** A gRPC node that says yes to everything at once. */
final class AgreeableNode extends EscrowGrpc.EscrowImplBase {
  @Override
  public StreamObserver<CallBatch> exchange(StreamObserver<ReplyBatch> out) {
    var stream = new Stream(out);
    stream.onNext(CallBatch.getDefaultInstance());
    return stream;
  }

  private static final class Stream implements StreamObserver<CallBatch>, CallBatches.Receiver {
    private final ReplyBatches.Writer replies = new ReplyBatches.Writer("iad", 0);
    private final StreamObserver<ReplyBatch> out;

    Stream(StreamObserver<ReplyBatch> out) {
      this.out = out;
    }

    @Override
    public void onNext(CallBatch batch) {
      CallBatches.read(batch, System.nanoTime(), this);
      out.onNext(replies.take(0, 0, 0, true, System.nanoTime(), Behind.NONE, 0));
    }

    @Override
    public void call(long tag, Call call, long deadlineNanos) {
      replies.add(tag, new Reply.Yes(call.units(), "iad", false));
    }

    @Override
    public void reject(long tag, Reply.Problem problem) {
      replies.add(tag, problem);
    }

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onCompleted() {
      out.onCompleted();
    }
  }
}
