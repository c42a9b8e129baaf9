package dev.escrow.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Code;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Messages;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.FeedGrpc;
import dev.escrow.api.v1.ListEventsRequest;
import dev.escrow.api.v1.ListEventsResponse;
import io.grpc.Context;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** See journal/bug-waiting-read-gets-one-attempt.md. */
@Tag("long")
class WaitingFeedReadTest {
  private final List<Server> servers = new ArrayList<>();
  private final AtomicReference<Feed> silent = new AtomicReference<>();
  private volatile long lastAllowedMillis;
  private volatile boolean refusesToken;

  @AfterEach
  void stop() {
    servers.forEach(Server::shutdownNow);
  }

  @Test
  void aReadThatWaitsFiveSecondsMovesOnFromASilentNode() throws IOException {
    try (EscrowClient client =
        EscrowClient.builder("iad", List.of(startNode(), startNode())).build()) {
      FeedReply reply = client.events(EventQuery.fromOldest().withPatience(Duration.ofSeconds(5)));

      assertThat(silent.get()).as("the node that was asked").isNotNull();
      assertThat(reply).isInstanceOf(FeedReply.Events.class);
    }
  }

  @Test
  void aRetryGetsOnlyWhatIsLeftOfTheTimeoutAndTheWait() throws IOException {
    try (EscrowClient client =
        EscrowClient.builder("iad", List.of(startNode(), startNode()))
            .timeout(Duration.ofSeconds(8))
            .build()) {
      FeedReply reply = client.events(EventQuery.fromOldest().withPatience(Duration.ofSeconds(3)));

      assertThat(reply).isInstanceOf(FeedReply.Events.class);
      assertThat(lastAllowedMillis).as("after a silence of 8 s").isBetween(1L, 3_100L);
    }
  }

  @Test
  void aReadMovesOnFromOneNodeThatRefusesItsToken() throws IOException {
    refusesToken = true;
    try (EscrowClient client =
        EscrowClient.builder("iad", List.of(startNode(), startNode())).build()) {
      assertThat(client.events(EventQuery.fromOldest())).isInstanceOf(FeedReply.Events.class);
    }
  }

  private String startNode() throws IOException {
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(new Feed())
            .build()
            .start();
    servers.add(server);
    return "127.0.0.1:" + server.getPort();
  }

  /** The first node to be asked never answers, or only refuses the token. */
  private final class Feed extends FeedGrpc.FeedImplBase {
    @Override
    public void listEvents(ListEventsRequest request, StreamObserver<ListEventsResponse> out) {
      lastAllowedMillis =
          requireNonNull(Context.current().getDeadline()).timeRemaining(MILLISECONDS);
      silent.compareAndSet(null, this);
      if (!equals(silent.get())) {
        out.onNext(ListEventsResponse.getDefaultInstance());
        out.onCompleted();
      } else if (refusesToken) {
        out.onError(Messages.toError(new Reply.Problem(Code.UNAUTHENTICATED, "it has expired")));
      }
    }
  }
}
