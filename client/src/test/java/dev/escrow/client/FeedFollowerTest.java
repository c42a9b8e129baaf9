package dev.escrow.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Code;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedMessages;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.api.v1.FeedGrpc;
import dev.escrow.api.v1.ListEventsRequest;
import dev.escrow.api.v1.ListEventsResponse;
import dev.escrow.api.v1.StatusRequest;
import dev.escrow.api.v1.StatusResponse;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedFollowerTest {
  private static final long OLDEST = 70;

  @Test
  void afterExpiredItGivesACursorThatEveryPartTakes() throws IOException {
    Server node =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(new ThreeParts())
            .addService(new TrimmedFeed())
            .build()
            .start();
    try (var client = EscrowClient.builder("iad", List.of("127.0.0.1:" + node.getPort())).build()) {
      var late = new FeedFollower(client, EventQuery.fromOldest(), "3.90.5");

      assertThat(late.next()).isInstanceOf(FeedReply.Failure.class);
      assertThat(late.cursor()).contains("3.90.5");
      assertThat(late.oldestCursor()).isEqualTo("70.90.70");
    } finally {
      node.shutdownNow();
    }
  }

  private static final class ThreeParts extends EscrowGrpc.EscrowImplBase {
    @Override
    public void status(StatusRequest request, StreamObserver<StatusResponse> out) {
      out.onNext(StatusResponse.newBuilder().setParts(3).build());
      out.onCompleted();
    }
  }

  private static final class TrimmedFeed extends FeedGrpc.FeedImplBase {
    @Override
    public void listEvents(ListEventsRequest request, StreamObserver<ListEventsResponse> out) {
      if (request.getAfter() < OLDEST) {
        var gone = new FeedReply.Failure(new Reply.Problem(Code.EXPIRED, "gone"), OLDEST);
        out.onError(FeedMessages.toError(gone));
      } else {
        out.onNext(ListEventsResponse.newBuilder().setNext(request.getAfter()).build());
        out.onCompleted();
      }
    }
  }
}
