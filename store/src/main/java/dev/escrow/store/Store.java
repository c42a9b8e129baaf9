package dev.escrow.store;

import dev.escrow.core.Charge;
import dev.escrow.core.Image;
import dev.escrow.core.Key;
import dev.escrow.core.Shelf;
import dev.escrow.core.bytes.MalformedException;
import dev.escrow.host.Host;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A ledger's {@link Shelf} on a node's disk, and its checkpoints. All calls are on the loop.
 *
 * <p>The replicated log is the write-ahead log, so the working files under {@code store/} mean
 * nothing after a restart. Files never change once written, and a checkpoint is a folder of hard
 * links to them.
 */
public final class Store {
  /**
   * Sizes. They change speed and memory but never an answer, so nodes need not agree on them.
   *
   * @param tableCharges how many charges gather in memory before they are written
   * @param filterBytes the memory for filters, which want 3 bytes for each retained charge
   * @param spoolBytes how much of one spool gathers in memory before it is written
   * @param scrubBytes a checkpoint up to this size is read in full when it is restored
   */
  public record Settings(int tableCharges, long filterBytes, int spoolBytes, long scrubBytes) {
    public static final Settings DEFAULTS =
        new Settings(1 << 20, Runtime.getRuntime().maxMemory() / 3, 4 << 20, 256 << 20);
  }

  private final Settings settings;
  private final Shelf shelf = new CurrentShelf();
  private final SortedMap<Integer, SpillingSpool> spools = new TreeMap<>();
  private Workspace workspace;
  private Charges charges;

  public Store(Host host) {
    this(host, Settings.DEFAULTS);
  }

  public Store(Host host, Settings settings) {
    this.settings = settings;
    workspace = new Workspace(host.loop(), host.disk());
    charges = new Charges(workspace, settings);
  }

  /** The shelf and its spools stay valid across a restore. */
  public Shelf shelf() {
    return shelf;
  }

  /**
   * Saves the shelf as it is now, and the image, into the folder. It works in the background, waits
   * out a full disk, and calls {@code done} once all is durable. One runs at a time.
   */
  public void checkpoint(String folder, Image image, Runnable done) {
    new Checkpoint(workspace, folder, done).save(charges, spools.values(), image);
  }

  /**
   * Reads all of a checkpoint in the background, whatever its size, and tells whether it is sound.
   * If not, the next restore reads all of its own too, since the two may share files.
   */
  public void verify(String folder, Consumer<Boolean> sound) {
    new Scrub(workspace, folder, sound).start();
  }

  /**
   * Replaces the shelf with a checkpoint's, or with an empty one, and returns the blocks of the
   * checkpoint's image. It needs no room on the disk. The folder must stay until a later checkpoint
   * is saved or restored.
   *
   * @throws MalformedException if the checkpoint is damaged; the shelf is then empty
   */
  public Iterator<byte[]> restore(@Nullable String folder) {
    workspace = workspace.startAfresh();
    charges = new Charges(workspace, settings);
    spools.values().forEach(spool -> spool.reset(workspace));
    try {
      return folder == null ? Collections.emptyIterator() : load(folder);
    } catch (MalformedException damage) {
      restore(null); // Or a merge could meet the damage, and stop a node that is mending itself.
      throw damage;
    }
  }

  private Iterator<byte[]> load(String folder) {
    var manifest = new Manifest.Reader(workspace, folder);
    charges.load(manifest);
    manifest.in().all(() -> loadSpool(manifest));
    FrameFile image = manifest.file();
    List<FrameFile> files = manifest.files();
    boolean small = files.stream().mapToLong(FrameFile::size).sum() <= settings.scrubBytes();
    (small || workspace.damageSuspected() ? files : List.of(image)).forEach(FrameFile::scrub);
    workspace.clearSuspicion();

    Iterator<byte[]> blocks = image.drain();
    manifest.release();
    return blocks;
  }

  private SpillingSpool loadSpool(Manifest.Reader manifest) {
    SpillingSpool spool = spoolNumbered((int) manifest.in().word());
    spool.load(manifest);
    return spool;
  }

  private SpillingSpool spoolNumbered(int number) {
    return spools.computeIfAbsent(
        number, n -> new SpillingSpool(n, workspace, settings.spoolBytes()));
  }

  private final class CurrentShelf implements Shelf {
    @Override
    public @Nullable Charge charge(Key request) {
      return charges.get(request.high(), request.low());
    }

    @Override
    public void expect(Key request) {
      charges.expect(request.high());
    }

    @Override
    public void put(Key request, Charge charge) {
      charges.put(request.high(), request.low(), charge);
    }

    @Override
    public void forgetBefore(long second) {
      charges.forgetBefore(second);
    }

    @Override
    public Spool spool(int number) {
      return spoolNumbered(number);
    }
  }
}
