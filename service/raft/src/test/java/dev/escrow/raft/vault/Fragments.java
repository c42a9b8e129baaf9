package dev.escrow.raft.vault;

import dev.escrow.base.MalformedException;
import dev.escrow.host.Disk;
import dev.escrow.raft.wal.Files;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** What some nodes' disks hold of one part's vault. It asks no running node. */
public final class Fragments {
  private final String folder;
  private final IntFunction<? extends Disk> disks;
  private final Map<Integer, Set<String>> pathsByNode = new TreeMap<>();

  /** By path. */
  private final Map<String, Catalogue> catalogues = new LinkedHashMap<>();

  public Fragments(int part, Collection<Integer> nodes, IntFunction<? extends Disk> disks) {
    this.disks = disks;
    folder = Vault.FOLDER + part + "/";
    for (int node : nodes) {
      List<String> paths = disks.apply(node).list(folder);
      pathsByNode.put(node, new HashSet<>(paths));
      paths.stream()
          .filter(path -> path.endsWith(".catalogue") && !catalogues.containsKey(path))
          .forEach(path -> addCatalogue(node, path));
    }
  }

  private void addCatalogue(int node, String path) {
    try {
      Catalogue catalogue = Catalogue.decode(read(node, path));
      if (path.equals(folder + ShelfFiles.nameOf(catalogue))) {
        catalogues.put(path, catalogue);
      }
    } catch (MalformedException damaged) {
      pathsByNode.getOrDefault(node, new HashSet<>()).remove(path);
    }
  }

  private byte[] read(int node, String path) {
    try (Disk.File file = disks.apply(node).open(path)) {
      return Files.read(file, 0, file.size());
    }
  }

  /**
   * Whether enough files of some checkpoint at or beyond the index are left after any such loss.
   */
  public boolean outliveAnyHalf(long index, IntPredicate mayLackData) {
    return anyFrom(
        index,
        catalogue ->
            left(ShelfFiles.nameOf(catalogue), mayLackData) >= 1
                && catalogue.files().stream()
                    .allMatch(
                        file ->
                            file.bytes() == 0
                                || left(file.fragmentName(), mayLackData) >= file.k()));
  }

  private long left(String name, IntPredicate mayLackData) {
    return pathsByNode.entrySet().stream()
            .filter(it -> mayLackData.test(it.getKey()) || it.getValue().contains(folder + name))
            .count()
        - pathsByNode.size() / 2;
  }

  /** Whether these nodes' pieces do decode to every byte of such a checkpoint. */
  public boolean rebuild(long index) {
    Coder coder = new Coder();
    return anyFrom(index, it -> it.files().stream().allMatch(file -> rebuilds(coder, file)));
  }

  private boolean anyFrom(long index, Predicate<Catalogue> test) {
    return catalogues.values().stream()
        .anyMatch(it -> it.manifest().position().index() >= index && test.test(it));
  }

  private boolean rebuilds(Coder coder, Coding file) {
    var whole = new ByteArrayOutputStream();
    for (long stripe = 0; stripe < file.stripes(); stripe++) {
      Map<Integer, byte[]> pieces = piecesOf(file, stripe);
      if (pieces.size() < file.k()) {
        return false;
      }
      whole.writeBytes(coder.join(file, stripe, pieces));
    }
    return Digest.of(whole.toByteArray()).equals(file.digest());
  }

  private Map<Integer, byte[]> piecesOf(Coding file, long stripe) {
    String path = folder + file.fragmentName();
    Map<Integer, byte[]> pieces = new TreeMap<>();
    pathsByNode.forEach(
        (node, paths) -> {
          if (pieces.size() < file.k() && paths.contains(path)) {
            try (Disk.File fragment = disks.apply(node).open(path)) {
              byte[] piece =
                  Files.read(fragment, file.pieceOffset(stripe), file.pieceBytes(stripe));
              if (Coder.isSound(file, stripe, node, piece)) {
                pieces.put(node, piece);
              }
            }
          }
        });
    return pieces;
  }

  /** The k of every file that any catalogue names. */
  public List<Integer> ks() {
    List<Integer> ks = new ArrayList<>();
    catalogues.values().forEach(it -> it.files().forEach(file -> ks.add(file.k())));
    return ks;
  }
}
