package dev.escrow.server.grpc;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.FeedMessages;
import dev.escrow.api.FeedReply;
import dev.escrow.api.FeedSums;
import dev.escrow.api.Messages;
import dev.escrow.api.Parts;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.AcknowledgeRequest;
import dev.escrow.api.v1.AcknowledgeResponse;
import dev.escrow.api.v1.FeedGrpc;
import dev.escrow.api.v1.ListAccountsRequest;
import dev.escrow.api.v1.ListAccountsResponse;
import dev.escrow.api.v1.ListEventsRequest;
import dev.escrow.api.v1.ListEventsResponse;
import dev.escrow.api.v1.SumAccountsRequest;
import dev.escrow.api.v1.SumAccountsResponse;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.server.ingress.FeedReads;
import dev.escrow.server.ingress.Ingress;
import dev.escrow.server.ingress.View;
import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The service of feed.proto. */
final class FeedService extends FeedGrpc.FeedImplBase {
  private final Ingress ingress;

  FeedService(Ingress ingress) {
    this.ingress = ingress;
  }

  @Override
  public void listEvents(ListEventsRequest request, StreamObserver<ListEventsResponse> out) {
    answer(
        ingress
            .feedReads()
            .events(part(request.hasPart(), request.getPart()), FeedMessages.toQuery(request)),
        reply -> withKeepers(FeedMessages.toMessage((FeedReply.Events) reply), request.getPart()),
        out);
  }

  private ListEventsResponse withKeepers(ListEventsResponse page, int part) {
    View view = ingress.view();
    return view.runs().contains(part)
        ? page
        : page.toBuilder().addAllKeepers(view.backupsOf(part)).build();
  }

  @Override
  public void listAccounts(ListAccountsRequest request, StreamObserver<ListAccountsResponse> out) {
    answer(
        ingress.feedReads().accounts(part(request.hasPart(), request.getPart()), request.getFrom()),
        reply -> FeedMessages.toMessage((FeedReply.Accounts) reply),
        out);
  }

  @Override
  public void sumAccounts(SumAccountsRequest request, StreamObserver<SumAccountsResponse> out) {
    Reply.Problem objection = Credentials.ACCESS.get().get().objectionToArchiving();
    if (objection == null) {
      objection = ingress.feedReads().objectionTo(part(request.hasPart(), request.getPart()));
    }
    if (objection == null) {
      objection = objectionTo(request.getAccountsList(), request.getPart());
    }
    if (objection != null) {
      out.onError(Messages.toError(objection));
      return;
    }
    order(
        request.getPart(), node -> node.sums(request.getAccountsList(), sums -> answer(sums, out)));
  }

  @Override
  public void acknowledge(AcknowledgeRequest request, StreamObserver<AcknowledgeResponse> out) {
    Acknowledgement word = FeedMessages.toAcknowledgement(request);
    Reply.Problem objection = objectionTo(word);
    if (objection == null) {
      objection = ingress.feedReads().objectionTo(part(request.hasPart(), request.getPart()));
    }
    if (objection != null) {
      out.onError(Messages.toError(objection));
      return;
    }
    order(
        request.getPart(),
        node ->
            node.acknowledge(
                word,
                reply -> {
                  if (reply instanceof Reply.Problem problem) {
                    out.onError(Messages.toError(problem));
                  } else {
                    out.onNext(AcknowledgeResponse.getDefaultInstance());
                    out.onCompleted();
                  }
                }));
  }

  private static OptionalLong part(boolean isGiven, int number) {
    return isGiven ? OptionalLong.of(number) : OptionalLong.empty();
  }

  private void order(int part, Consumer<PartOrders> errand) {
    ingress.order(orders -> orders.toPart(part, errand));
  }

  private Reply.@Nullable Problem objectionTo(List<String> accounts, int part) {
    if (accounts.size() > FeedSums.MOST_ACCOUNTS) {
      return new Reply.Problem(
          Code.INVALID, "name at most " + FeedSums.MOST_ACCOUNTS + " accounts");
    }
    for (String account : accounts) {
      String problem = Call.balance(account).problem();
      if (problem != null) {
        return new Reply.Problem(Code.INVALID, problem);
      }
      if (Parts.of(account, ingress.parts()) != part) {
        return new Reply.Problem(Code.INVALID, "name only accounts of that part");
      }
    }
    return null;
  }

  /** An archiver with wrong addresses must not make another feed drop its events. */
  private Reply.@Nullable Problem objectionTo(Acknowledgement word) {
    Reply.Problem objection = Credentials.ACCESS.get().get().objectionToArchiving();
    if (objection != null) {
      return objection;
    }
    View view = ingress.view();
    if (!word.site().equals(view.site()) || !word.cluster().equals(view.file().clusterId())) {
      return new Reply.Problem(
          Code.INVALID,
          "this is a node of %s in the cluster %s".formatted(view.site(), view.file().clusterId()));
    }
    return word.seq() < 0 || word.proof().round() < 0
        ? new Reply.Problem(Code.INVALID, "seq and round must be whole numbers from 0")
        : null;
  }

  private static void answer(Optional<FeedSums> sums, StreamObserver<SumAccountsResponse> out) {
    if (sums.isPresent()) {
      out.onNext(FeedMessages.toMessage(sums.get()));
      out.onCompleted();
    } else {
      out.onError(
          Messages.toError(
              new Reply.Problem(Code.UNAVAILABLE, "this node may be behind its site")));
    }
  }

  /** A page is encoded on the thread that read it, and not on one that carries redemptions. */
  private <T> void answer(
      FeedReads.Read read, Function<FeedReply, T> toMessage, StreamObserver<T> out) {
    Context call = Context.current();
    ingress
        .feedReads()
        .read(
            Credentials.AUTHORIZATION.get(),
            read,
            () -> !call.isCancelled(),
            reply -> {
              if (reply instanceof FeedReply.Failure failure) {
                out.onError(FeedMessages.toError(failure));
              } else {
                out.onNext(toMessage.apply(reply));
                out.onCompleted();
              }
            });
  }
}
