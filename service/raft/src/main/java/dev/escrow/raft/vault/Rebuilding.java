package dev.escrow.raft.vault;

import dev.escrow.host.Host;
import dev.escrow.raft.model.CrashVector;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.vault.Deed.Seal;
import dev.escrow.raft.vault.Parcel.LentPiece;
import dev.escrow.raft.vault.Parcel.WantCatalogue;
import dev.escrow.raft.vault.Parcel.WantPiece;
import dev.escrow.raft.wal.Files;
import dev.escrow.raft.wire.Message.Answer;
import dev.escrow.raft.wire.Message.Chunk;
import dev.escrow.raft.wire.Message.Complaint;
import dev.escrow.raft.wire.Message.Nothing;
import dev.escrow.raft.wire.Message.Offer;
import dev.escrow.raft.wire.Message.Request;
import dev.escrow.raft.wire.Message.WantChunk;
import dev.escrow.raft.wire.Message.WantEntries;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a part's sealed checkpoint to this node's own {@link dev.escrow.raft.snapshot.CatchUp}, as
 * a teammate would. Each chunk is a stripe, joined from the first k pieces that come. The asker
 * repeats its request, gives up, resumes and verifies as with any source.
 */
final class Rebuilding {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilding.class);

  /** The nodes that answered last are asked first, and after this long the others too. */
  private static final int ASK_ALL_TICKS = 8;

  /** Busy nodes would only get busier if they were asked as often as the asker repeats itself. */
  private static final int ASK_AGAIN_TICKS = 40;

  private final Host host;
  private final int part;
  private final Parcel.Post post;
  private final LongSupplier holders;
  private final Coder coder = new Coder();
  private @Nullable Catalogue catalogue;
  private long helpers;
  private boolean isJoining;
  private long rebuiltBytes;

  // The request that is being served.
  private @Nullable Parcel wanted;
  private long ticket;
  private Consumer<Answer> reply = _ -> {};
  private Map<Integer, byte[]> pieces = new TreeMap<>();
  private int waitedTicks;
  private int askedTicks;

  /**
   * @param holders the nodes that may have fragments, one bit each
   */
  Rebuilding(Host host, int part, Parcel.Post post, LongSupplier holders) {
    this.host = host;
    this.part = part;
    this.post = post;
    this.holders = holders;
  }

  long rebuiltBytes() {
    return rebuiltBytes;
  }

  void serve(Request request, @Nullable Seal seal, Consumer<Answer> to) {
    Catalogue known = catalogue;
    switch (request) {
      case WantEntries want when seal != null && seal.index() > want.afterIndex() ->
          ask(new WantCatalogue(seal.catalogue()), want.ticket(), to);
      case WantChunk want
          when seal != null
              && known != null
              && known.id().equals(seal.catalogue())
              && known.number() == want.checkpoint()
              && want.part() < known.files().size() -> {
        Coding file = known.files().get(want.part());
        if (file.bytes() == 0) {
          to.accept(new Chunk(want.ticket(), new byte[0]));
        } else {
          ask(new WantPiece(file, want.offset() / file.stripeBytes()), want.ticket(), to);
        }
      }
      case WantEntries want -> to.accept(new Nothing(want.ticket()));
      case WantChunk want -> to.accept(new Nothing(want.ticket()));
      case Complaint _ -> LOG.error("{} has rebuilt part {}, but it is damaged", host.self(), part);
    }
  }

  private void ask(Parcel want, long forTicket, Consumer<Answer> to) {
    if (forTicket != ticket || (wanted != null && !want.equals(wanted))) {
      wanted = want;
      pieces = new TreeMap<>();
      ticket = forTicket;
      reply = to;
      waitedTicks = 0;
      askedTicks = 0;
      post.send(helpers == 0 ? holders.getAsLong() : helpers, want);
    } else if (wanted != null && waitedTicks - askedTicks >= ASK_AGAIN_TICKS) {
      askedTicks = waitedTicks;
      post.send(holders.getAsLong() & ~answered(), want);
    }
  }

  private long answered() {
    return Members.of(pieces.keySet()).bits();
  }

  void tick() {
    if (wanted != null && ++waitedTicks == ASK_ALL_TICKS && helpers != 0) {
      post.send(holders.getAsLong() & ~helpers & ~answered(), wanted);
    }
  }

  void hear(Catalogue lent) {
    if (new WantCatalogue(lent.id()).equals(wanted)) {
      wanted = null;
      catalogue = lent;
      reply.accept(new Offer(ticket, lent.number(), lent.manifest(), CrashVector.NONE, false));
    }
  }

  void hear(int node, LentPiece piece) {
    Coding file = piece.file();
    if (isJoining
        || !new WantPiece(file, piece.stripe()).equals(wanted)
        || !Coder.isSound(file, piece.stripe(), node, piece.bytes())) {
      return;
    }
    pieces.put(node, piece.bytes());
    if (pieces.size() == file.k()) {
      join(file, piece.stripe());
    }
  }

  private void join(Coding file, long stripe) {
    Map<Integer, byte[]> enough = pieces;
    long forTicket = ticket;
    Consumer<Answer> to = reply;
    helpers = answered();
    wanted = null;
    isJoining = true;
    Consumer<Answer> done =
        answer -> {
          isJoining = false;
          to.accept(answer);
        };
    rebuiltBytes += file.bytesOf(stripe);
    Files.inBackground(
        host,
        () -> new Chunk(forTicket, coder.join(file, stripe, enough)),
        done::accept,
        _ -> done.accept(new Nothing(forTicket)));
  }
}
