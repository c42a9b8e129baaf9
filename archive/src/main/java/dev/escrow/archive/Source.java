package dev.escrow.archive;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.StatusResponse;
import dev.escrow.client.EscrowClient;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The way to one site, which stays the same while the site's nodes change. Thread-safe. */
final class Source implements Feed {
  private static final Logger LOG = LoggerFactory.getLogger(Source.class);
  private static final long STATUS_SECONDS = 3;

  record Connection(EscrowClient client, List<String> addresses) {}

  private final String name;
  private final Set<String> strangers = ConcurrentHashMap.newKeySet();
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

  /** Any number stands for one of the nodes. Another site's node at its address is no answer. */
  Optional<StatusResponse> statusOf(int number) throws InterruptedException {
    Connection used = connection;
    int asked = Math.floorMod(number, used.addresses.size());
    try {
      StatusResponse status = used.client.status(asked).get(STATUS_SECONDS, TimeUnit.SECONDS);
      if (status.getSite().equals(name)) {
        return Optional.of(status);
      }
      if (strangers.add(status.getSite())) {
        LOG.warn(
            "{} is listed for {}, but belongs to {}",
            used.addresses.get(asked),
            name,
            status.getSite());
      }
      return Optional.empty();
    } catch (ExecutionException | TimeoutException _) {
      return Optional.empty();
    }
  }
}
