package dev.escrow.server.grpc;

import dev.escrow.api.FeedMessages;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Messages;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.FeedGrpc;
import dev.escrow.api.v1.ListAccountsRequest;
import dev.escrow.api.v1.ListAccountsResponse;
import dev.escrow.api.v1.ListEventsRequest;
import dev.escrow.api.v1.ListEventsResponse;
import dev.escrow.node.AdminApi;
import dev.escrow.server.ingress.Ingress;
import io.grpc.stub.StreamObserver;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** The service of feed.proto. */
final class FeedService extends FeedGrpc.FeedImplBase {
  private final Ingress ingress;

  FeedService(Ingress ingress) {
    this.ingress = ingress;
  }

  @Override
  public void listEvents(ListEventsRequest request, StreamObserver<ListEventsResponse> out) {
    answer(
        (node, done) -> node.events(FeedMessages.toQuery(request), done),
        reply -> FeedMessages.toMessage((FeedReply.Events) reply),
        out);
  }

  @Override
  public void listAccounts(ListAccountsRequest request, StreamObserver<ListAccountsResponse> out) {
    answer(
        (node, done) -> node.accounts(request.getFrom(), done),
        reply -> FeedMessages.toMessage((FeedReply.Accounts) reply),
        out);
  }

  /** A page is encoded on the thread that read it, and not on one that carries redemptions. */
  private <T> void answer(
      BiConsumer<AdminApi, Consumer<FeedReply>> read,
      Function<FeedReply, T> toMessage,
      StreamObserver<T> out) {
    Reply.Problem objection = Credentials.ACCESS.get().get().objectionToWatching();
    if (objection != null) {
      out.onError(Messages.toError(objection));
      return;
    }
    ingress.order(
        node ->
            read.accept(
                node,
                reply -> {
                  if (reply instanceof FeedReply.Failure failure) {
                    out.onError(FeedMessages.toError(failure));
                  } else {
                    out.onNext(toMessage.apply(reply));
                    out.onCompleted();
                  }
                }));
  }
}
