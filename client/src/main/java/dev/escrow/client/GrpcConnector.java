package dev.escrow.client;

import dev.escrow.api.CallBatches;
import dev.escrow.api.Code;
import dev.escrow.api.Messages;
import dev.escrow.api.Reply;
import dev.escrow.api.ReplyBatches;
import dev.escrow.api.v1.CallBatch;
import dev.escrow.api.v1.Confirmation;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.api.v1.ReplyBatch;
import dev.escrow.api.v1.StatusRequest;
import dev.escrow.api.v1.StatusResponse;
import dev.escrow.client.core.Connector;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Streams over gRPC. Each has a channel to itself, so that only the core decides when to redial.
 */
final class GrpcConnector implements Connector {
  private static final int CONGESTED_BYTES = 4 << 20;
  private static final int BATCHES_ASKED_FOR = 1 << 20;

  private final NodeAddresses addresses;
  private final ChannelCredentials credentials;
  private final TokenSource tokens;
  private final ClientThread clientThread;

  GrpcConnector(
      NodeAddresses addresses,
      ChannelCredentials credentials,
      TokenSource tokens,
      ClientThread clientThread) {
    this.addresses = addresses;
    this.credentials = credentials;
    this.tokens = tokens;
    this.clientThread = clientThread;
    ReplyBatches.preload();
  }

  @Override
  public Connection connect(int node, Listener listener) {
    String dialled = addresses.dialled(node);
    if (dialled == null) {
      clientThread.execute(
          () -> listener.closed(new Reply.Problem(Code.UNAVAILABLE, "its name no longer has it")));
      return new Unopened();
    }
    ManagedChannel channel = channel(dialled, addresses.authority(node));
    ClientCall<CallBatch, ReplyBatch> call =
        channel.newCall(
            EscrowGrpc.getExchangeMethod(),
            CallOptions.DEFAULT
                .withExecutor(clientThread::executeEvenIfStopped)
                .withOnReadyThreshold(CONGESTED_BYTES));
    String authorization = tokens.header();
    start(
        call,
        headers(authorization),
        () -> !tokens.header().equals(authorization),
        clientThread::isCurrent,
        listener);
    return new Outbound(channel, call);
  }

  /** Each reply that is taken is asked for anew, since any number asked for once would run out. */
  static void start(
      ClientCall<CallBatch, ReplyBatch> call,
      Metadata headers,
      BooleanSupplier hasNewerToken,
      BooleanSupplier isOnClientThread,
      Listener listener) {
    call.start(new Inbound(call, hasNewerToken, isOnClientThread, listener), headers);
    call.request(BATCHES_ASKED_FOR);
  }

  CompletableFuture<StatusResponse> status(int node, long timeoutNanos) {
    ManagedChannel channel = channel(addresses.authority(node), addresses.authority(node));
    var status = new CompletableFuture<StatusResponse>();
    EscrowGrpc.newStub(channel)
        .withInterceptors(authorization())
        .withDeadlineAfter(timeoutNanos, TimeUnit.NANOSECONDS)
        .status(
            StatusRequest.getDefaultInstance(),
            new StreamObserver<>() {
              @Override
              public void onNext(StatusResponse response) {
                status.complete(response);
              }

              @Override
              public void onError(Throwable error) {
                status.completeExceptionally(error);
                channel.shutdownNow();
              }

              @Override
              public void onCompleted() {
                channel.shutdownNow();
              }
            });
    return status;
  }

  /** Adds the present token to unary calls. */
  ClientInterceptor authorization() {
    return MetadataUtils.newAttachHeadersInterceptor(headers(tokens.header()));
  }

  ManagedChannel channelTo(int node) {
    String authority = addresses.authority(node);
    return channel(Objects.requireNonNullElse(addresses.dialled(node), authority), authority);
  }

  private ManagedChannel channel(String address, String authority) {
    // The address is the path of a URI, in which an IPv6 address's brackets must be escaped.
    String path = address.replace("%", "%25").replace("[", "%5B").replace("]", "%5D");
    return Grpc.newChannelBuilder("dns:///" + path, credentials)
        .overrideAuthority(authority)
        .disableRetry()
        .disableServiceConfigLookUp()
        .build();
  }

  private static Metadata headers(String authorization) {
    var headers = new Metadata();
    headers.put(Messages.AUTHORIZATION, authorization);
    return headers;
  }

  private record Outbound(ManagedChannel channel, ClientCall<CallBatch, ReplyBatch> call)
      implements Connection {
    @Override
    public void send(long sentNodeNanos, List<TimedCall> calls) {
      CallBatch.Builder batch =
          CallBatch.newBuilder().setSentNodeNanos(sentNodeNanos).setAnswersQuestions(true);
      for (TimedCall timed : calls) {
        batch.addCalls(CallBatches.toMessage(timed.tag(), timed.call(), timed.timeoutNanos()));
      }
      call.sendMessage(batch.build());
    }

    @Override
    public void confirm(Confirmation confirmation) {
      call.sendMessage(CallBatch.newBuilder().addConfirmations(confirmation).build());
    }

    @Override
    public boolean congested() {
      return !call.isReady();
    }

    @Override
    public void close() {
      channel.shutdownNow();
    }
  }

  /** A stream that ends before its first hint, so nothing is ever sent on it. */
  private record Unopened() implements Connection {
    @Override
    public void send(long sentNodeNanos, List<TimedCall> calls) {}

    @Override
    public void confirm(Confirmation confirmation) {}

    @Override
    public boolean congested() {
      return true;
    }

    @Override
    public void close() {}
  }

  private static final class Inbound extends ClientCall.Listener<ReplyBatch> {
    private final ClientCall<CallBatch, ReplyBatch> call;
    private final BooleanSupplier hasNewerToken;

    /** False for what comes after the client has closed, which is dropped. */
    private final BooleanSupplier isOnClientThread;

    private final Listener listener;
    private boolean accepted;

    Inbound(
        ClientCall<CallBatch, ReplyBatch> call,
        BooleanSupplier hasNewerToken,
        BooleanSupplier isOnClientThread,
        Listener listener) {
      this.hasNewerToken = hasNewerToken;
      this.isOnClientThread = isOnClientThread;
      this.call = call;
      this.listener = listener;
    }

    @Override
    public void onMessage(ReplyBatch batch) {
      if (!isOnClientThread.getAsBoolean()) {
        return;
      }
      accepted = true;
      call.request(1);
      listener.hint(ReplyBatches.hint(batch));
      for (int i = 0; i < batch.getWanTagsCount(); i++) {
        listener.waitedOnWan(batch.getWanTags(i));
      }
      ReplyBatches.read(batch, listener::reply);
      batch.getQuestionsList().forEach(listener::question);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (!isOnClientThread.getAsBoolean()) {
        return;
      }
      if (accepted
          && status.getCode() == Status.Code.UNAUTHENTICATED
          && hasNewerToken.getAsBoolean()) {
        listener.closed(new Reply.Problem(Code.UNAVAILABLE, "its token has been replaced"));
        return;
      }
      listener.closed(
          status.isOk()
              ? new Reply.Problem(Code.UNAVAILABLE, "it ended the stream")
              : Messages.toProblem(status.asException(trailers)));
    }
  }
}
