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
import org.jspecify.annotations.Nullable;

/** A gRPC node that answers at once, and unless it is given a script says yes to everything. */
final class AgreeableNode extends EscrowGrpc.EscrowImplBase {
  /** Gives a call's reply, or null to end the stream instead. */
  interface Script {
    @Nullable Reply replyTo(Call call);
  }

  private final String site;
  private final Script script;

  AgreeableNode() {
    this("iad", call -> new Reply.Yes(call.units(), "iad", false));
  }

  AgreeableNode(String site, Script script) {
    this.site = site;
    this.script = script;
  }

  @Override
  public StreamObserver<CallBatch> exchange(StreamObserver<ReplyBatch> out) {
    var stream = new Stream(out);
    stream.onNext(CallBatch.getDefaultInstance());
    return stream;
  }

  private final class Stream implements StreamObserver<CallBatch>, CallBatches.Receiver {
    private final ReplyBatches.Writer replies = new ReplyBatches.Writer(site, 0);
    private final StreamObserver<ReplyBatch> out;
    private boolean ended;

    Stream(StreamObserver<ReplyBatch> out) {
      this.out = out;
    }

    @Override
    public void onNext(CallBatch batch) {
      if (ended) {
        return;
      }
      CallBatches.read(batch, System.nanoTime(), this);
      if (ended) {
        out.onCompleted();
      } else {
        out.onNext(replies.take(0, 0, 0, true, System.nanoTime(), Behind.NONE, 0));
      }
    }

    @Override
    public void call(long tag, Call call, long deadlineNanos) {
      Reply reply = script.replyTo(call);
      if (reply == null) {
        ended = true;
      } else {
        replies.add(tag, reply);
      }
    }

    @Override
    public void reject(long tag, Reply.Problem problem) {
      replies.add(tag, problem);
    }

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onCompleted() {
      if (!ended) {
        out.onCompleted();
      }
    }
  }
}
