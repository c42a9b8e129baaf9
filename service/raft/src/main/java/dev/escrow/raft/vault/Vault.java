package dev.escrow.raft.vault;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Host;
import dev.escrow.host.Network.Channel;
import dev.escrow.host.NodeId;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.vault.Deed.Seal;
import dev.escrow.raft.vault.Parcel.Lacks;
import dev.escrow.raft.vault.Parcel.LentCatalogue;
import dev.escrow.raft.vault.Parcel.LentPiece;
import dev.escrow.raft.vault.Parcel.Listing;
import dev.escrow.raft.vault.Parcel.Piece;
import dev.escrow.raft.vault.Parcel.Stored;
import dev.escrow.raft.vault.Parcel.WantCatalogue;
import dev.escrow.raft.vault.Parcel.WantPiece;
import dev.escrow.raft.wire.Message.Answer;
import dev.escrow.raft.wire.Message.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's share of its site's vault, for all parts, whichever of them it runs. It runs on the
 * site's loop. Where no part is ever commissioned, it touches neither disk nor network.
 */
public final class Vault {
  public static final String FOLDER = "vault/";

  private static final Logger LOG = LoggerFactory.getLogger(Vault.class);

  /** What the vault needs of its node. */
  public interface Surroundings {
    /** By the log that this node has applied. */
    Custody custody(int part);

    /** Whether this run has caught up with the site's log. */
    boolean isCurrent();

    /** The members, and the nodes that are to join. One bit each. */
    long holders();

    /** Null unless this node runs the part. */
    @Nullable Lender lender(int part);

    /** How long a sync of the log takes now. */
    long syncNanos();
  }

  /**
   * @param isWhole rule 4: whether this run has had its fragments of every part's latest seal,
   *     since it last found a flaw in any
   * @param sealed the parts that have a seal, one bit each
   * @param lacking those of them of which this node lacks fragments now
   * @param lackingNanos how long it has lacked some without a break
   * @param keeps the parts whose keeper it is
   * @param heldBytes the room that its fragments take. The other figures count since it started
   */
  public record Status(
      boolean isWhole,
      int sealed,
      int lacking,
      long lackingNanos,
      int keeps,
      long heldBytes,
      long sentBytes,
      long rebuiltBytes,
      long damagedFiles) {}

  private final Host host;
  private final Surroundings node;
  private final List<Bay> bays;
  private Stock stock = Stock.NONE;
  private boolean isWhole;
  private long sentBytes;
  private long ticks;
  private long lackingTicks;
  private long knownFlaws;

  /**
   * @param reserveBytes fragments leave this much of the disk free
   */
  public Vault(Host host, int parts, long reserveBytes, Surroundings node) {
    this.host = host;
    this.node = node;
    bays = IntStream.range(0, parts).mapToObj(part -> new Bay(part, parts, reserveBytes)).toList();
  }

  public void start() {
    bays.forEach(bay -> bay.shelf.load());
  }

  public void tick() {
    List<Integer> tags = new ArrayList<>();
    List<Stock.Progress> spreads = new ArrayList<>();
    for (Bay bay : bays) {
      bay.tick();
      tags.addAll(bay.shelf.complete());
      if (bay.spread != null) {
        spreads.add(bay.spread.progress());
      }
    }
    stock = new Stock(tags, spreads);
    boolean lacksSeal = false;
    for (Bay bay : bays) {
      lacksSeal |= bay.lacksSeal();
    }
    lackingTicks = lacksSeal ? lackingTicks + 1 : 0;
    isWhole = (isWhole && damagedFiles() == knownFlaws) || (node.isCurrent() && lackingTicks == 0);
    knownFlaws = damagedFiles();
    bays.get((int) (++ticks % bays.size())).shelf.checkNext();
  }

  private long damagedFiles() {
    long files = 0;
    for (Bay bay : bays) {
      files += bay.shelf.damagedFiles();
    }
    return files;
  }

  private void hurryPatrols() {
    bays.forEach(bay -> bay.patrol.hurry());
  }

  public Stock stock() {
    return stock;
  }

  public Status status() {
    int sealed = 0;
    int lacking = 0;
    int keeps = 0;
    for (Bay bay : bays) {
      sealed |= node.custody(bay.part).seal() != null ? 1 << bay.part : 0;
      lacking |= bay.lacksSeal() ? 1 << bay.part : 0;
      keeps |= bay.isKeeper() ? 1 << bay.part : 0;
    }
    return new Status(
        isWhole,
        sealed,
        lacking,
        lackingTicks * RaftLog.TICK_NANOS,
        keeps,
        bays.stream().mapToLong(bay -> bay.shelf.heldBytes()).sum(),
        sentBytes,
        bays.stream().mapToLong(bay -> bay.rebuilding.rebuiltBytes()).sum(),
        damagedFiles());
  }

  /** Answers a part that copies its sealed checkpoint. */
  public void serve(int part, Request request, Consumer<Answer> reply) {
    bays.get(part).rebuilding.serve(request, node.custody(part).seal(), reply);
  }

  /** Whether that message of {@link Channel#CATCH_UP} is for {@link #receive}. */
  public static boolean isParcel(byte[] message) {
    return message.length > 0 && (message[0] & 0xff) == Parcel.MARK;
  }

  public void receive(int from, byte[] message) {
    Bay bay;
    Parcel parcel;
    try {
      Decoder in = new Decoder(message);
      var _ = in.tag();
      bay = bays.get(in.below(bays.size()));
      parcel = Parcel.read(in);
    } catch (MalformedException e) {
      LOG.warn("{} dropped a message from node {}: {}", host.self(), from, e.getMessage());
      return;
    }
    bay.receive(from, parcel);
  }

  /** All that concerns one part. */
  private final class Bay {
    final int part;
    final Patrol patrol;
    final Shelf shelf;
    final Rebuilding rebuilding;
    @Nullable Spread spread;

    Bay(int part, int parts, long reserveBytes) {
      this.part = part;
      patrol = new Patrol(parts, host.loop().random());
      shelf = new Shelf(host, part, reserveBytes, this::send, patrol, Vault.this::hurryPatrols);
      rebuilding = new Rebuilding(host, part, this::send, node::holders);
    }

    boolean lacksSeal() {
      Seal seal = node.custody(part).seal();
      return seal != null && !stock.holds(seal);
    }

    boolean isKeeper() {
      return node.custody(part).isKeptBy(host.self().number());
    }

    void tick() {
      Custody custody = node.custody(part);
      shelf.tick(custody, node.isCurrent());
      rebuilding.tick();
      Lender lender = isKeeper() ? node.lender(part) : null;
      if (spread != null && (lender == null || !spread.commission.equals(custody.commission()))) {
        spread.end(false);
        spread = null;
      }
      if (spread != null) {
        spread.tick();
      } else if (lender != null && custody.isOpen() && node.isCurrent() && shelf.isLoaded()) {
        spread =
            new Spread(
                host,
                custody.commission(),
                shelf.catalogue(custody.seal()),
                lender,
                this::send,
                node::syncNanos,
                bytes -> sentBytes += bytes);
        spread.start();
      }
    }

    void receive(int from, Parcel parcel) {
      switch (parcel) {
        case Listing it -> shelf.take(from, it);
        case Piece it -> shelf.take(from, it);
        case WantCatalogue it -> shelf.lend(from, it.id());
        case WantPiece it -> shelf.lend(from, it);
        case LentCatalogue it -> rebuilding.hear(it.catalogue());
        case LentPiece it -> rebuilding.hear(from, it);
        case Lacks it when spread != null -> spread.hear(from, it);
        case Stored it when spread != null -> spread.hear(from, it);
        case Lacks _, Stored _ -> {}
      }
    }

    private void send(long nodes, Parcel parcel) {
      byte[] message = parcel.write(new Encoder().tag(Parcel.MARK).count(part)).take();
      for (int to : Members.ofBits(nodes).nodes()) {
        if (to == host.self().number()) {
          host.loop().execute(() -> receive(to, parcel));
        } else {
          host.network().send(new NodeId(host.self().site(), to), Channel.CATCH_UP, message);
        }
      }
    }
  }
}
