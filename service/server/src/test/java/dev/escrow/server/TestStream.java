package dev.escrow.server;

import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Messages;
import dev.escrow.api.Reply;
import dev.escrow.api.ReplyBatches;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.api.v1.ReplyBatch;
import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** A caller's end of the batching stream, which keeps all that it gets. */
final class TestStream implements StreamObserver<ReplyBatch> {
  final List<ReplyBatch> batches = new CopyOnWriteArrayList<>();
  final Map<Long, Reply> replies = new ConcurrentHashMap<>();

  /** {@code ok}, or the code of the error. */
  final CompletableFuture<String> end = new CompletableFuture<>();

  final StreamObserver<CallBatch> out;
  private long nextTag;

  TestStream(Channel channel) {
    out = EscrowGrpc.newStub(channel).exchange(this);
  }

  void send(List<Call> calls) {
    send(CallBatch.newBuilder(), calls);
  }

  private void send(CallBatch.Builder batch, List<Call> calls) {
    calls.forEach(call -> batch.addCalls(CallBatches.toMessage(nextTag++, call, 30_000_000_000L)));
    out.onNext(batch.build());
  }

  Reply ask(Call call) {
    return ask(CallBatch.newBuilder(), call);
  }

  /** Dates the call by the node's last word of its clock, and so much earlier. */
  Reply askAsOf(Duration ago, Call call) {
    long sentNanos = batches.getLast().getNodeNanos() - ago.toNanos();
    return ask(CallBatch.newBuilder().setSentNodeNanos(sentNanos), call);
  }

  private Reply ask(CallBatch.Builder batch, Call call) {
    long tag = nextTag;
    send(batch, List.of(call));
    Clusters.await("a reply", () -> replies.containsKey(tag));
    return Objects.requireNonNull(replies.get(tag));
  }

  @Override
  public void onNext(ReplyBatch batch) {
    batches.add(batch);
    ReplyBatches.read(batch, replies::put);
  }

  @Override
  public void onError(Throwable error) {
    end.complete(Messages.toProblem(error).code().text());
  }

  @Override
  public void onCompleted() {
    end.complete("ok");
  }
}
