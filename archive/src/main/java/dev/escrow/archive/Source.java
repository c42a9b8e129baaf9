package dev.escrow.archive;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.StatusResponse;
import dev.escrow.client.EscrowClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The way to one site, which stays the same while the site's nodes change. Thread-safe. */
final class Source implements Feed {
  private static final long STATUS_SECONDS = 3;

  record Connection(EscrowClient client, List<String> addresses) {}

  private final String name;
  private volatile Connection connection;

  /** The node that is asked for its status, until it fails to answer. */
  private volatile int node;

  Source(String name, Connection connection) {
    this.name = name;
    this.connection = connection;
  }

  @Override
  public String site() {
    return name;
  }

  @Override
  public List<String> addresses() {
    return connection.addresses;
  }

  EscrowClient client() {
    return connection.client;
  }

  void moveTo(Connection next) {
    EscrowClient old = client();
    connection = next;
    old.close();
  }

  @Override
  public FeedReply read(EventQuery query) {
    return client().events(query);
  }

  @Override
  public Optional<Reply.Problem> acknowledge(Acknowledgement word) {
    return client().acknowledge(word);
  }

  @Override
  public Optional<StatusResponse> status() throws InterruptedException {
    int asked = node;
    Optional<StatusResponse> status = statusOf(asked);
    if (status.isEmpty()) {
      node = asked + 1;
    }
    return status;
  }

  /** Any number stands for one of the nodes. */
  Optional<StatusResponse> statusOf(int number) throws InterruptedException {
    Connection used = connection;
    try {
      return Optional.of(
          used.client
              .status(Math.floorMod(number, used.addresses.size()))
              .get(STATUS_SECONDS, TimeUnit.SECONDS));
    } catch (ExecutionException | TimeoutException _) {
      return Optional.empty();
    }
  }
}
