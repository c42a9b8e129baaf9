package dev.escrow.raft.recovery;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.Limits;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Network;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.raft.model.OtherSites;
import dev.escrow.raft.model.Replica;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Carries {@link Vouching}'s questions and answers where the direct connection fails. Two sites are
 * connected if any of their nodes are, by TCP or by UDP, directly or through a third site. A site
 * that waits has no leader to keep track of routes, so each attempt takes a random one. This is
 * source routing: the asker names every hop, there and back.
 *
 * <p>The nodes on the way can lose, delay or repeat a message, as any network can. They cannot
 * forge one, since it has an HMAC under the key that its two ends share.
 */
public final class Detours {
  private static final String ALGORITHM = "HmacSHA256";

  /** The two ends, another node of the asker's site, and two nodes of a third site. */
  private static final int LONGEST_ROUTE = 5;

  /** The answer mostly retraces its question, but must sometimes go round a one-way cut. */
  private static final int ANOTHER_WAY_BACK_ONE_IN = 4;

  /**
   * @param route its nodes in order, from the author to the recipient
   * @param wayBack the route for the answer, or none if this is one
   */
  public record Letter(List<NodeId> route, List<NodeId> wayBack, byte[] message) {
    public byte[] encode() {
      Encoder out = new Encoder();
      out.all(route, node -> out.count(node.site()).count(node.number()));
      out.all(wayBack, node -> out.count(node.site()).count(node.number()));
      return out.blob(message).take();
    }

    public static Letter decode(Decoder in) {
      return new Letter(readRoute(in), readRoute(in), in.blob());
    }

    private static List<NodeId> readRoute(Decoder in) {
      List<NodeId> route =
          in.all(() -> new NodeId(in.below(Limits.MAX_SITES), in.below(Long.SIZE)));
      if (route.size() == 1 || route.size() > LONGEST_ROUTE) {
        throw new MalformedException("a route of " + route.size() + " nodes");
      }
      return route;
    }
  }

  private final Host host;
  private final Replica replica;
  private final OtherSites others;
  private final SplittableRandom random;
  private final Map<NodeId, List<NodeId>> wayBackByAsker = new HashMap<>();

  Detours(Host host, Replica replica, OtherSites others) {
    this.host = host;
    this.replica = replica;
    this.others = others;
    random = new SplittableRandom(host.loop().nanos() ^ host.self().number());
  }

  void ask(int site, byte[] question) {
    List<NodeId> entrances = others.someNodesOf(site);
    if (!entrances.isEmpty()) {
      NodeId entrance = anyOf(entrances);
      List<NodeId> route = anyRouteTo(entrance);
      List<NodeId> back =
          random.nextInt(ANOTHER_WAY_BACK_ONE_IN) == 0 ? anyRouteTo(entrance) : route;
      post(new Letter(route, back.reversed(), question));
    }
  }

  /** Does nothing unless a question of that node has come here by a detour since the last call. */
  void answer(NodeId asker, byte[] answer) {
    List<NodeId> wayBack = wayBackByAsker.remove(asker);
    if (wayBack != null) {
      post(new Letter(wayBack, List.of(), answer));
    }
  }

  /** Passes a letter on, or gives its author and its message to the recipient. */
  void receive(NodeId from, byte[] sealed, Network.Receiver recipient) {
    Decoder in = new Decoder(sealed);
    Letter letter = Letter.decode(new Decoder(in.blob()));
    List<NodeId> route = letter.route();
    int here = route.indexOf(host.self());
    if (here < 1 || !route.get(here - 1).equals(from)) {
      throw new MalformedException("it names another route than the one that it came by");
    }
    if (here < route.size() - 1) {
      send(route.get(here + 1), sealed);
      return;
    }
    NodeId author = route.getFirst();
    byte[] key = host.network().keySharedWith(author);
    if (key == null || !MessageDigest.isEqual(in.blob(), tag(letter, key))) {
      throw new MalformedException("it is not from the node that it names");
    }
    if (!letter.wayBack().isEmpty()) {
      wayBackByAsker.put(author, letter.wayBack());
    }
    recipient.receive(author, letter.message());
  }

  private List<NodeId> anyRouteTo(NodeId entrance) {
    NodeId self = host.self();
    List<NodeId> route = new ArrayList<>(List.of(self));
    if (random.nextBoolean()) {
      route.add(new NodeId(self.site(), anyOf(replica.members().nodes())));
    }
    List<Integer> thirds = others.sites().stream().filter(site -> site != entrance.site()).toList();
    List<NodeId> relays =
        thirds.isEmpty() || random.nextBoolean() ? List.of() : others.someNodesOf(anyOf(thirds));
    if (!relays.isEmpty()) {
      route.add(anyOf(relays));
      route.add(anyOf(relays));
    }
    route.add(entrance);
    return route.stream().distinct().toList();
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void post(Letter letter) {
    byte[] key = host.network().keySharedWith(letter.route().getLast());
    if (key != null) {
      send(letter.route().get(1), seal(letter, key));
    }
  }

  private void send(NodeId to, byte[] sealed) {
    host.network().send(to, Channel.DETOUR, sealed);
    if (to.site() != host.self().site()) {
      host.network().send(to, Channel.DETOUR_DATAGRAM, sealed);
    }
  }

  private static byte[] seal(Letter letter, byte[] key) {
    return new Encoder().blob(letter.encode()).blob(tag(letter, key)).take();
  }

  private static byte[] tag(Letter letter, byte[] key) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
      return mac.doFinal(letter.encode());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + ALGORITHM + ", for any key", e);
    }
  }
}
