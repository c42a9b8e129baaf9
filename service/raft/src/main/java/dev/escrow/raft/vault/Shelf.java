package dev.escrow.raft.vault;

import dev.escrow.host.Host;
import dev.escrow.raft.vault.Deed.Seal;
import dev.escrow.raft.vault.Parcel.Lacks;
import dev.escrow.raft.vault.Parcel.LentCatalogue;
import dev.escrow.raft.vault.Parcel.LentPiece;
import dev.escrow.raft.vault.Parcel.Listing;
import dev.escrow.raft.vault.Parcel.Piece;
import dev.escrow.raft.vault.Parcel.Stored;
import dev.escrow.raft.vault.Parcel.WantPiece;
import dev.escrow.raft.vault.Patrol.Stretch;
import dev.escrow.raft.vault.ShelfFiles.Flaw;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This node's fragments of one part: it takes them from keepers, lends them and checks them. A file
 * with a flaw counts as lacking, so that it is sent again. Until then it lends what it can.
 */
final class Shelf {
  /** Those who send or ask for pieces do so again. */
  private static final int MAX_JOBS = 32;

  /** A catalogue that is on the disk, and the files of it that have no fragment here. */
  private record Kept(Catalogue catalogue, Set<Coding> lacking) {}

  /** What one spread is sending this node. */
  private static final class Delivery {
    final long pass;
    final Digest catalogue;
    long taken;
    long written;

    Delivery(long pass, Digest catalogue) {
      this.pass = pass;
      this.catalogue = catalogue;
    }
  }

  private final Host host;
  private final ShelfFiles files;
  private final Parcel.Post post;
  private final long reserveBytes;
  private final Map<Digest, Kept> catalogues = new LinkedHashMap<>();

  /** The sizes of the files other than catalogues, by name. */
  private final NavigableMap<String, Long> sizes = new TreeMap<>();

  /** By name, until the file is replaced, or if it was only unreadable, has been read. */
  private final Map<String, Flaw> flaws = new HashMap<>();

  /** Those of the last seal whose catalogue came here. A later seal inherits most of them. */
  private List<Coding> sealedFiles = List.of();

  private final Patrol patrol;
  private final Runnable onDamage;
  private Custody custody;
  private boolean isLoaded;
  private boolean isChecking;
  private boolean mayHaveLitter = true;
  private @Nullable Delivery delivery;
  private int writes;
  private long heldBytes;
  private long damagedFiles;

  /**
   * @param reserveBytes fragments leave this much of the disk free
   * @param onDamage run for each file whose bytes prove wrong
   */
  Shelf(
      Host host, int part, long reserveBytes, Parcel.Post post, Patrol patrol, Runnable onDamage) {
    this.patrol = patrol;
    this.onDamage = onDamage;
    this.host = host;
    this.reserveBytes = reserveBytes;
    this.post = post;
    files = new ShelfFiles(host, part);
    custody = Custody.first(part);
  }

  void load() {
    files.load(
        found -> {
          found.sizes().forEach(this::add);
          found.catalogues().forEach(this::add);
          found.flaws().forEach(this::noteFlaw);
          isLoaded = true;
        });
  }

  boolean isLoaded() {
    return isLoaded;
  }

  private void add(String name, long bytes) {
    forget(name);
    sizes.put(name, bytes);
    heldBytes += bytes;
  }

  private void forget(String name) {
    flaws.remove(name);
    Long bytes = sizes.remove(name);
    heldBytes -= bytes == null ? 0 : bytes;
  }

  private void add(Catalogue catalogue) {
    forget(ShelfFiles.nameOf(catalogue));
    catalogues.put(catalogue.id(), new Kept(catalogue, new HashSet<>(lackingOf(catalogue))));
    mayHaveLitter = true;
  }

  private List<Coding> lackingOf(Catalogue catalogue) {
    return catalogue.files().stream().filter(file -> !has(file)).toList();
  }

  private boolean has(Coding file) {
    String name = file.fragmentName();
    return file.bytes() == 0
        || (sizes.getOrDefault(name, 0L) == file.fragmentBytes() && !flaws.containsKey(name));
  }

  /** The tags of the catalogues of which nothing is lacking. */
  List<Integer> complete() {
    List<Integer> tags = new ArrayList<>();
    for (var kept : catalogues.values()) {
      if (kept.lacking.isEmpty()
          && (flaws.isEmpty() || !flaws.containsKey(ShelfFiles.nameOf(kept.catalogue)))) {
        tags.add(kept.catalogue.id().tag());
      }
    }
    return tags;
  }

  @Nullable Catalogue catalogue(@Nullable Seal seal) {
    Kept kept = seal == null ? null : catalogues.get(seal.catalogue());
    return kept == null ? null : kept.catalogue;
  }

  long heldBytes() {
    return heldBytes;
  }

  long damagedFiles() {
    return damagedFiles;
  }

  /**
   * @param isCurrent whether this node has caught up with its site's log
   */
  void tick(Custody now, boolean isCurrent) {
    mayHaveLitter |= !now.equals(custody);
    custody = now;
    if (mayHaveLitter && isCurrent && isLoaded && writes == 0) {
      mayHaveLitter = false;
      sweep();
    }
  }

  /** Rule 3. Fragments stay as long as a catalogue that has yet to come may name them. */
  private void sweep() {
    List<String> litter = new ArrayList<>();
    for (Kept kept : List.copyOf(catalogues.values())) {
      if (!custody.mayNeed(kept.catalogue)) {
        catalogues.remove(kept.catalogue.id());
        litter.add(ShelfFiles.nameOf(kept.catalogue));
      }
    }
    boolean knowsSeal = custody.seal() == null || catalogue(custody.seal()) != null;
    if (knowsSeal && (!custody.isOpen() || any(it -> it.catalogue.number() == custody.number()))) {
      Set<String> named = new HashSet<>();
      catalogues.values().stream()
          .flatMap(kept -> kept.catalogue.files().stream())
          .forEach(file -> named.add(file.fragmentName()));
      sizes.keySet().stream().filter(name -> !named.contains(name)).forEach(litter::add);
    }
    litter.forEach(this::forget);
    boolean endsDraft = delivery != null && !catalogues.containsKey(delivery.catalogue);
    if (endsDraft || !litter.isEmpty()) {
      delivery = endsDraft ? null : delivery;
      files.delete(litter, endsDraft);
    }
  }

  private boolean any(Predicate<Kept> test) {
    return catalogues.values().stream().anyMatch(test);
  }

  private boolean hasRoomFor(long bytes) {
    return bytes == 0 || host.disk().freeBytes() - bytes >= reserveBytes;
  }

  /** A node that could not take all of its fragments begins none. */
  void take(int keeper, Listing listing) {
    Catalogue catalogue = listing.catalogue();
    if (!isLoaded || writes > 0 || !custody.mayNeed(catalogue)) {
      return;
    }
    if (catalogues.containsKey(catalogue.id())) {
      if (delivery == null || delivery.pass != listing.pass()) {
        delivery = new Delivery(listing.pass(), catalogue.id());
      }
      BitSet lacking = new BitSet();
      for (int at = 0; at < catalogue.files().size(); at++) {
        lacking.set(at, !has(catalogue.files().get(at)));
      }
      post.send(1L << keeper, new Lacks(listing.pass(), lacking));
    } else if (hasRoomFor(lackingOf(catalogue).stream().mapToLong(Coding::fragmentBytes).sum())) {
      delivery = null;
      Runnable written =
          () -> {
            add(catalogue);
            take(keeper, listing);
          };
      write(ShelfFiles.nameOf(catalogue), 0, catalogue.encode(), true, written);
    }
  }

  void take(int keeper, Piece piece) {
    Delivery going = delivery;
    Coding file = piece.file();
    if (going == null || going.pass != piece.pass()) {
      return;
    }
    Runnable reply = () -> post.send(1L << keeper, new Stored(going.pass, going.written));
    if (piece.turn() < going.written) {
      reply.run();
    } else if (piece.turn() == going.taken
        && files.jobs() < MAX_JOBS
        && any(kept -> kept.lacking.contains(file))
        && hasRoomFor(piece.bytes().length)
        && Coder.isSound(file, piece.stripe(), host.self().number(), piece.bytes())) {
      going.taken++;
      boolean isLast = piece.stripe() == file.stripes() - 1;
      Runnable written =
          () -> {
            going.written++;
            if (isLast) {
              addSound(file);
            }
            reply.run();
          };
      write(file.fragmentName(), file.pieceOffset(piece.stripe()), piece.bytes(), isLast, written);
    }
  }

  private void write(String name, long offset, byte[] bytes, boolean isLast, Runnable written) {
    writes++;
    files.write(
        name,
        offset,
        bytes,
        isLast,
        succeeded -> {
          writes--;
          if (succeeded) {
            written.run();
          } else {
            delivery = null;
            files.delete(List.of(), true);
          }
        });
  }

  void lend(int node, Digest id) {
    Kept kept = catalogues.get(id);
    if (kept != null) {
      post.send(1L << node, new LentCatalogue(kept.catalogue));
    }
  }

  void lend(int node, WantPiece want) {
    Coding file = want.file();
    long stripe = want.stripe();
    if (stripe < file.stripes()
        && sizes.containsKey(file.fragmentName())
        && files.jobs() < MAX_JOBS) {
      files.read(
          new Stretch(file, stripe, stripe + 1),
          piece -> post.send(1L << node, new LentPiece(file, stripe, piece)),
          flaw -> noteFlaw(file.fragmentName(), flaw));
    }
  }

  /** Takes this part's turn of the {@link Patrol}. Each round begins with the sealed catalogue. */
  void checkNext() {
    Catalogue sealed = catalogue(custody.seal());
    sealedFiles = sealed == null ? sealedFiles : sealed.files();
    if (isChecking) {
      return;
    }
    if (patrol.beginsRound(sealedFiles) && sealed != null) {
      files.check(sealed, isSound -> checked(sealed, isSound));
    } else {
      patrol.next(heldBytes, this::maySeemSound).ifPresent(this::check);
    }
  }

  private boolean maySeemSound(Coding file) {
    return file.bytes() > 0 && (has(file) || flaws.get(file.fragmentName()) == Flaw.UNREADABLE);
  }

  private void check(Stretch stretch) {
    Coding file = stretch.file();
    isChecking = true;
    files.read(
        stretch,
        _ -> {
          isChecking = false;
          patrol.ended(stretch, /* wasSound= */ true);
          if (stretch.to() == file.stripes() && flaws.get(file.fragmentName()) == Flaw.UNREADABLE) {
            addSound(file);
          }
        },
        flaw -> {
          isChecking = false;
          patrol.ended(stretch, /* wasSound= */ false);
          noteFlaw(file.fragmentName(), flaw);
        });
  }

  /** The copy in memory is still lent, and the next spread brings a new catalogue. */
  private void checked(Catalogue catalogue, boolean isSound) {
    if (isSound) {
      flaws.remove(ShelfFiles.nameOf(catalogue));
    } else if (catalogues.containsKey(catalogue.id())
        && flaws.put(ShelfFiles.nameOf(catalogue), Flaw.UNREADABLE) == null) {
      damagedFiles++;
    }
  }

  private void addSound(Coding file) {
    add(file.fragmentName(), file.fragmentBytes());
    catalogues.values().forEach(kept -> kept.lacking.remove(file));
  }

  /** The sequencer then hears that this node lacks the file, and has it sent again. */
  private void noteFlaw(String name, Flaw flaw) {
    Flaw known = flaws.get(name);
    if (!sizes.containsKey(name) || known == flaw || known == Flaw.DAMAGED) {
      return;
    }
    flaws.put(name, flaw);
    damagedFiles += known == null ? 1 : 0;
    for (Kept kept : catalogues.values()) {
      kept.catalogue.files().stream()
          .filter(file -> file.fragmentName().equals(name))
          .forEach(kept.lacking::add);
    }
    if (flaw == Flaw.DAMAGED) {
      onDamage.run();
    }
  }
}
