package dev.escrow.raft.vault;

import static java.util.Objects.requireNonNull;

import dev.escrow.base.MalformedException;
import dev.escrow.host.Disk;
import dev.escrow.host.Host;
import dev.escrow.raft.model.Manifest;
import dev.escrow.raft.vault.Deed.Commission;
import dev.escrow.raft.vault.Deed.Seal;
import dev.escrow.raft.vault.Lender.Loan;
import dev.escrow.raft.vault.Parcel.Lacks;
import dev.escrow.raft.vault.Parcel.Stored;
import dev.escrow.raft.wal.Files;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A keeper's work on one commission. It digests a checkpoint's new files, sends every target the
 * catalogue, and then the fragments that the target lacks, so the same pass mends an emptied node.
 * Each file is read once for all targets, a stripe at a time.
 */
final class Spread {
  private static final Logger LOG = LoggerFactory.getLogger(Spread.class);
  private static final int DIGEST_STEP_BYTES = 1 << 20;

  /** As for a node's other background writes, a step is allowed in this many of the log's syncs. */
  private static final int SYNCS_PER_STEP = 4;

  private static final long MAX_PAUSE_NANOS = 100_000_000;

  private record Wait(BooleanSupplier isOver, Runnable then) {}

  final Commission commission;
  private final Host host;
  private final Lender lender;
  private final Targets targets;
  private final LongSupplier syncNanos;
  private final LongConsumer countSent;
  private final Coder coder = new Coder();

  /** The last seal's files that need not be cut again, by name. */
  private final Map<String, Coding> inheritable = new HashMap<>();

  private final List<Coding> files = new ArrayList<>();
  private final Queue<Integer> unsent = new ArrayDeque<>();
  private @Nullable Loan loan;
  private @Nullable Seal draft;
  private boolean isOver;

  private @Nullable Wait waiting;

  /**
   * @param sealed the catalogue of the latest seal, if there is one and this node has it
   */
  Spread(
      Host host,
      Commission commission,
      @Nullable Catalogue sealed,
      Lender lender,
      Parcel.Post post,
      LongSupplier syncNanos,
      LongConsumer countSent) {
    this.host = host;
    this.commission = commission;
    this.lender = lender;
    targets = new Targets(host.loop().random().nextLong(), post);
    this.syncNanos = syncNanos;
    this.countSent = countSent;
    for (int at = 0; sealed != null && at < sealed.files().size(); at++) {
      Coding file = sealed.files().get(at);
      // One that was cut while many nodes were down takes too much room.
      if (file.k() <= commission.maxK() && 2 * file.k() >= commission.k()) {
        inheritable.put(sealed.manifest().parts().get(at).name(), file);
      }
    }
  }

  void start() {
    lender.borrow(
        commission.leastIndex(),
        Set.copyOf(inheritable.keySet()),
        lent -> {
          loan = lent.orElse(null);
          if (loan == null || isOver) {
            end(false);
          } else {
            inheritable.keySet().retainAll(loan.uniqueNames());
            digestNext();
          }
        });
  }

  Stock.Progress progress() {
    return new Stock.Progress(commission.part(), commission.number(), draft, isOver);
  }

  void end(boolean isDamaged) {
    if (!isOver) {
      isOver = true;
      targets.clear();
      waiting = null;
      lender.giveBack(isDamaged);
    }
  }

  private Manifest manifest() {
    return requireNonNull(loan).manifest();
  }

  private void digestNext() {
    while (files.size() < manifest().parts().size()) {
      Manifest.Part next = manifest().parts().get(files.size());
      Coding known = inheritable.get(next.name());
      if (known == null || known.bytes() != next.bytes()) {
        digest(next, 0, Digest.begin());
        return;
      }
      files.add(known);
    }
    announce();
  }

  private void digest(Manifest.Part file, long offset, MessageDigest digest) {
    long end = Math.min(offset + DIGEST_STEP_BYTES, file.bytes());
    step(
        () -> read(file, offset, end - offset, digest),
        _ -> {
          if (end < file.bytes()) {
            digest(file, end, digest);
          } else {
            files.add(new Coding(Digest.from(digest.digest()), file.bytes(), commission.k()));
            digestNext();
          }
        });
  }

  private byte[] read(Manifest.Part file, long offset, long length, MessageDigest digest) {
    Loan lent = requireNonNull(loan);
    try (Disk.File opened = lent.disk().open(lent.folder() + "/" + file.name())) {
      byte[] bytes = Files.read(opened, offset, length);
      digest.update(bytes);
      return bytes;
    }
  }

  /** The fresh files go first, since only they can be lacking on most nodes. */
  private void announce() {
    Catalogue catalogue = Catalogue.of(commission.number(), manifest(), List.copyOf(files));
    Set<Coding> inherited = new HashSet<>(inheritable.values());
    Predicate<Coding> isFresh = file -> !inherited.contains(file);
    Set<Coding> seen = new HashSet<>();
    for (Predicate<Coding> turn : List.of(isFresh, isFresh.negate())) {
      for (int at = 0; at < files.size(); at++) {
        if (turn.test(files.get(at)) && seen.add(files.get(at))) {
          unsent.add(at);
        }
      }
    }
    draft =
        new Seal(
            commission.part(),
            commission.number(),
            manifest().position().index(),
            catalogue.id(),
            maxKOf(isFresh),
            maxKOf(_ -> true),
            manifest().bytes());
    targets.announce(commission.targets(), catalogue);
    await(targets::haveAnswered, this::sendNextFile);
  }

  /** The catalogue itself is a fresh file that each node has whole. */
  private int maxKOf(Predicate<Coding> chosen) {
    return files.stream().filter(chosen).mapToInt(Coding::k).max().orElse(1);
  }

  private void sendNextFile() {
    while (!unsent.isEmpty()) {
      int at = unsent.remove();
      if (!targets.lacking(at).isEmpty()) {
        send(at, 0, Digest.begin());
        return;
      }
    }
    await(targets::haveAnswered, () -> end(false));
  }

  private void send(int at, long stripe, MessageDigest digest) {
    Coding file = files.get(at);
    List<Integer> rows = targets.lacking(at);
    if (stripe == file.stripes() || rows.isEmpty()) {
      sendNextFile();
      return;
    }
    Manifest.Part source = manifest().parts().get(at);
    step(
        () -> {
          byte[] bytes = read(source, stripe * file.stripeBytes(), file.bytesOf(stripe), digest);
          // Without its last piece, no fragment of a file that has changed is ever kept.
          if (stripe == file.stripes() - 1 && !Digest.from(digest.digest()).equals(file.digest())) {
            throw new MalformedException(source.name() + " fails its digest");
          }
          return coder.cut(file, stripe, bytes, rows);
        },
        pieces -> {
          pieces.forEach((row, piece) -> targets.send(row, file, stripe, piece));
          countSent.accept((long) rows.size() * file.pieceBytes(stripe));
          await(targets::haveRoom, () -> send(at, stripe + 1, digest));
        });
  }

  /** Works off the loop, and then rests for as long, so that it takes half of a core at most. */
  private <T> void step(Supplier<T> work, Consumer<T> then) {
    long begunNanos = host.loop().nanos();
    Files.inBackground(
        host,
        work,
        result -> {
          long tookNanos = host.loop().nanos() - begunNanos;
          long pauseNanos = Math.max(tookNanos, SYNCS_PER_STEP * syncNanos.getAsLong());
          host.loop()
              .schedule(
                  Math.min(pauseNanos, MAX_PAUSE_NANOS),
                  () -> {
                    if (!isOver) {
                      then.accept(result);
                    }
                  });
        },
        failure -> {
          if (!isOver) {
            LOG.warn(
                "{} cannot spread part {}: {}",
                host.self(),
                commission.part(),
                failure.getMessage());
            end(true);
          }
        });
  }

  private void await(BooleanSupplier condition, Runnable then) {
    waiting = new Wait(condition, then);
    goOnIfDue();
  }

  private void goOnIfDue() {
    Wait due = waiting;
    if (due != null && due.isOver.getAsBoolean()) {
      waiting = null;
      due.then.run();
    }
  }

  void hear(int node, Lacks lacks) {
    targets.hear(node, lacks);
    goOnIfDue();
  }

  void hear(int node, Stored stored) {
    targets.hear(node, stored);
    goOnIfDue();
  }

  void tick() {
    List<Integer> silent = targets.tick();
    if (!silent.isEmpty()) {
      LOG.info(
          "{} spreads part {} without nodes {}, which do not take their fragments",
          host.self(),
          commission.part(),
          silent);
      goOnIfDue();
    }
  }
}
