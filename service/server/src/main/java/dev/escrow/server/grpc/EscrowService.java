package dev.escrow.server.grpc;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.escrow.api.Call;
import dev.escrow.api.CallBatches;
import dev.escrow.api.Code;
import dev.escrow.api.HoldMessages;
import dev.escrow.api.Messages;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.Balance;
import dev.escrow.api.v1.BalanceRequest;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.CancelReceipt;
import dev.escrow.api.v1.CancelRequest;
import dev.escrow.api.v1.CaptureRequest;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.api.v1.ExtendRequest;
import dev.escrow.api.v1.FreezeReceipt;
import dev.escrow.api.v1.FreezeRequest;
import dev.escrow.api.v1.GetHoldRequest;
import dev.escrow.api.v1.HoldReceipt;
import dev.escrow.api.v1.HoldRequest;
import dev.escrow.api.v1.LocalBalance;
import dev.escrow.api.v1.LookupRequest;
import dev.escrow.api.v1.PurchaseRequest;
import dev.escrow.api.v1.Receipt;
import dev.escrow.api.v1.RedeemRequest;
import dev.escrow.api.v1.RefundReceipt;
import dev.escrow.api.v1.RefundRequest;
import dev.escrow.api.v1.ReleaseRequest;
import dev.escrow.api.v1.ReplyBatch;
import dev.escrow.api.v1.StatusRequest;
import dev.escrow.api.v1.StatusResponse;
import dev.escrow.api.v1.ThresholdRequest;
import dev.escrow.api.v1.WithdrawRequest;
import dev.escrow.ledger.membership.Retirement;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.server.config.Release;
import dev.escrow.server.ingress.Ingress;
import dev.escrow.server.ingress.View;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.Channel;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The service of escrow.proto. Its methods run on the thread of the caller's connection. */
final class EscrowService extends EscrowGrpc.EscrowImplBase {
  private final Ingress ingress;
  private final Set<Exchange> streams = ConcurrentHashMap.newKeySet();

  EscrowService(Ingress ingress) {
    this.ingress = ingress;
  }

  void announce() {
    streams.forEach(Exchange::announce);
  }

  @Override
  public void purchase(PurchaseRequest request, StreamObserver<Receipt> out) {
    answer(Messages.toCall(request), request.getWaitSeconds(), out, EscrowService::receipt);
  }

  @Override
  public void redeem(RedeemRequest request, StreamObserver<Receipt> out) {
    answer(Messages.toCall(request), request.getWaitSeconds(), out, EscrowService::receipt);
  }

  @Override
  public void lookup(LookupRequest request, StreamObserver<Receipt> out) {
    answer(Messages.toCall(request), request.getWaitSeconds(), out, EscrowService::receipt);
  }

  @Override
  public void cancel(CancelRequest request, StreamObserver<CancelReceipt> out) {
    Call call = Call.cancel(request.getAccount(), request.getId());
    answer(
        call,
        request.getWaitSeconds(),
        out,
        reply -> Messages.toMessage((Reply.Cancellation) reply));
  }

  @Override
  public void hold(HoldRequest request, StreamObserver<HoldReceipt> out) {
    answer(HoldMessages.toCall(request), request.getWaitSeconds(), out, EscrowService::holdReceipt);
  }

  @Override
  public void capture(CaptureRequest request, StreamObserver<HoldReceipt> out) {
    answer(HoldMessages.toCall(request), request.getWaitSeconds(), out, EscrowService::holdReceipt);
  }

  @Override
  public void release(ReleaseRequest request, StreamObserver<HoldReceipt> out) {
    answer(HoldMessages.toCall(request), request.getWaitSeconds(), out, EscrowService::holdReceipt);
  }

  @Override
  public void extend(ExtendRequest request, StreamObserver<HoldReceipt> out) {
    answer(HoldMessages.toCall(request), request.getWaitSeconds(), out, EscrowService::holdReceipt);
  }

  @Override
  public void getHold(GetHoldRequest request, StreamObserver<HoldReceipt> out) {
    answer(HoldMessages.toCall(request), request.getWaitSeconds(), out, EscrowService::holdReceipt);
  }

  @Override
  public void refund(RefundRequest request, StreamObserver<RefundReceipt> out) {
    Call call = Call.refund(request.getAccount(), request.getId(), request.getUnits());
    answer(call, request.getWaitSeconds(), out, reply -> Messages.toMessage((Reply.Refund) reply));
  }

  @Override
  public void withdraw(WithdrawRequest request, StreamObserver<Receipt> out) {
    Call call = Call.withdraw(request.getAccount(), request.getId(), request.getUnits());
    answer(call, request.getWaitSeconds(), out, EscrowService::receipt);
  }

  @Override
  public void lookupWithdrawal(LookupRequest request, StreamObserver<Receipt> out) {
    Call call = Call.lookupWithdrawal(request.getAccount(), request.getId());
    answer(call, request.getWaitSeconds(), out, EscrowService::receipt);
  }

  @Override
  public void lookupPurchase(LookupRequest request, StreamObserver<Receipt> out) {
    Call call = Call.lookupPurchase(request.getAccount(), request.getId());
    answer(call, request.getWaitSeconds(), out, EscrowService::receipt);
  }

  @Override
  public void freeze(FreezeRequest request, StreamObserver<FreezeReceipt> out) {
    Call call = Call.freeze(request.getAccount());
    answer(call, 0, out, reply -> Messages.toMessage((Reply.Freeze) reply));
  }

  @Override
  public void setThreshold(ThresholdRequest request, StreamObserver<Receipt> out) {
    answer(
        Call.setThreshold(request.getAccount(), request.getUnits()),
        0,
        out,
        EscrowService::receipt);
  }

  @Override
  public void unfreeze(FreezeRequest request, StreamObserver<FreezeReceipt> out) {
    Call call = Call.unfreeze(request.getAccount());
    answer(call, 0, out, reply -> Messages.toMessage((Reply.Freeze) reply));
  }

  @Override
  public void getBalance(BalanceRequest request, StreamObserver<Balance> out) {
    Call call = Call.balance(request.getAccount());
    answer(call, 0, out, EscrowService::balance);
  }

  @Override
  public void getLocalBalance(BalanceRequest request, StreamObserver<LocalBalance> out) {
    Call call = Call.localBalance(request.getAccount());
    answer(call, 0, out, reply -> Messages.toMessage((Reply.LocalBalance) reply));
  }

  @Override
  public void status(StatusRequest request, StreamObserver<StatusResponse> out) {
    Reply.Problem objection = ingress.feedReads().objectionTo(OptionalLong.of(request.getPart()));
    View view = ingress.view();
    if (objection == null && request.hasPart() && view.unheard().contains(request.getPart())) {
      objection =
          new Reply.Problem(Code.UNAVAILABLE, "this node has no news of that part; ask another");
    }
    if (objection != null) {
      out.onError(Messages.toError(objection));
      return;
    }
    NodeStatus node = request.hasPart() ? view.parts().get(request.getPart()) : view.status();
    StatusResponse.Builder status =
        StatusResponse.newBuilder()
            .setCluster(view.file().clusterId())
            .setParts(ingress.parts() == 1 ? 0 : ingress.parts())
            .addAllPrimaries(ingress.parts() == 1 ? List.of() : view.primaries())
            .addAllRuns(ingress.parts() == 1 ? List.of() : view.runs())
            .setSite(view.site())
            .setName(view.name())
            .setNumber(view.number())
            .setVersion(Release.VERSION)
            .setReady(request.hasPart() ? view.ready(request.getPart()) : view.ready())
            .setLeader(node.leader())
            .setTerm(node.term())
            .addAllFenced(node.fenced())
            .addAllAlarms(view.alarms())
            .putAllCounters(view.counters());
    node.reach()
        .forEach((site, reach) -> status.putReach(site, reach.name().toLowerCase(Locale.ROOT)));
    var duties = node.duties();
    status.addAllRetiring(duties.retiring()).addAllRetired(duties.retired());
    if (request.hasPart() || ingress.parts() == 1) {
      status.putAllFinalSeqs(duties.finalSeqs());
      if (duties.retirement() == Retirement.Stage.CLOSED) {
        status.setFinalSeq(duties.lastSeq());
      }
    }
    out.onNext(status.build());
    out.onCompleted();
  }

  @Override
  public StreamObserver<CallBatch> exchange(StreamObserver<ReplyBatch> replies) {
    var out = (ServerCallStreamObserver<ReplyBatch>) replies;
    var stream =
        new Exchange(
            ingress,
            hintedPart(),
            Credentials.PLACE.get().socket(),
            Credentials.ACCESS.get(),
            Credentials.PLACE.get()::charge,
            KeptBatches.OF_STREAM.get(),
            out);
    streams.add(stream);
    stream.start(() -> streams.remove(stream));
    return stream;
  }

  /** A hint decides no answer, so a part that the cluster lacks is taken for none. */
  private int hintedPart() {
    String named = Credentials.PART.get();
    int part = named.matches("[0-9]{1,2}") ? Integer.parseInt(named) : 0;
    return part < ingress.parts() ? part : 0;
  }

  private <T> void answer(
      Call call, int waitSeconds, StreamObserver<T> out, Function<Reply, T> toMessage) {
    Channel socket = Credentials.PLACE.get().socket();
    Ingress.Session session =
        ingress.open(
            socket,
            new Ingress.Listener() {
              @Override
              public void reply(long tag, Reply reply) {
                if (reply instanceof Reply.Problem problem) {
                  out.onError(Messages.toError(problem));
                } else {
                  out.onNext(toMessage.apply(reply));
                  out.onCompleted();
                }
              }

              @Override
              public void flush() {}
            });
    long now = ingress.nanos();
    long deadlineNanos = now + timeoutNanos(Integer.toUnsignedLong(waitSeconds));
    Credentials.PLACE.get().owesReplyWithin(deadlineNanos - now);
    Context.current().addListener(_ -> session.hangUp(), Runnable::run);
    session.noteArrival();
    if (waitSeconds == 0) {
      session.offer(0, call, Credentials.ACCESS.get().get(), now, deadlineNanos);
    } else {
      session.offerAwaiting(0, call, Credentials.ACCESS.get(), now, deadlineNanos);
    }
    session.submit();
  }

  /** The shorter of the wait that the caller asked for and its deadline, if it gave either. */
  private static long timeoutNanos(long waitSeconds) {
    Deadline deadline = Context.current().getDeadline();
    if (deadline == null && waitSeconds == 0) {
      return CallBatches.DEFAULT_TIMEOUT_NANOS;
    }
    long nanos = CallBatches.MAX_TIMEOUT_NANOS;
    if (waitSeconds > 0) {
      nanos = Math.min(nanos, SECONDS.toNanos(waitSeconds));
    }
    return deadline == null ? nanos : Math.min(nanos, deadline.timeRemaining(NANOSECONDS));
  }

  private static Receipt receipt(Reply reply) {
    return Messages.toMessage((Reply.Yes) reply);
  }

  private static HoldReceipt holdReceipt(Reply reply) {
    return HoldMessages.toMessage((Reply.Hold) reply);
  }

  private static Balance balance(Reply reply) {
    return reply instanceof Reply.PartialBalance partial
        ? Messages.toMessage(partial)
        : Messages.toMessage((Reply.Balance) reply);
  }
}
