package dev.escrow.store.ids;

import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.Key;
import dev.escrow.store.file.FrameFile;
import dev.escrow.store.file.Manifest;
import dev.escrow.store.lsm.Page;
import dev.escrow.store.lsm.SortedFile;
import dev.escrow.store.lsm.SortedFileWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest charge of each key in one {@link Extent}. */
public final class SSTable extends SortedFile {
  private final Extent extent;
  private final ChargeCoding coding;

  SSTable(FrameFile file, Extent extent, List<Page.Range> partitions) {
    super(file, extent.puts(), partitions);
    this.extent = extent;
    coding = ChargeCoding.of(extent);
  }

  static SortedFileWriter.Format<Cursor, SSTable> format(Extent extent) {
    return new SortedFileWriter.Format<>(
        extent.fileName(),
        extent.puts(),
        ChargeCoding.of(extent)::writer,
        (file, partitions) -> new SSTable(file, extent, partitions));
  }

  Extent extent() {
    return extent;
  }

  /** Reads the disk, whatever the filter says. */
  @Nullable Charge read(Key key) {
    Cursor cursor = coding.reader(file(), List.of(pagesOf(key.high())));
    while (cursor.advance() && Long.compareUnsigned(cursor.high, key.high()) <= 0) {
      if (cursor.high == key.high() && cursor.low == (int) key.low()) {
        return Cursor.charge(cursor.units, cursor.stamp, cursor.position);
      }
    }
    return null;
  }

  Cursor cursor() {
    return coding.reader(file(), partitions());
  }

  void save(Manifest.Writer manifest) {
    manifest.file(file());
    extent.save(manifest.out());
    partitions().forEach(pages -> manifest.out().count(pages.pages()));
  }

  /** Reads nothing of the run's own file, so a restore takes no longer for a large run. */
  static SSTable load(Manifest.Reader manifest) {
    FrameFile file = manifest.file();
    Extent extent = Extent.load(manifest.in());
    if (!file.name().equals(extent.fileName())) {
      throw new MalformedException(file.name() + " is listed as " + extent.fileName());
    }
    List<Page.Range> partitions =
        partitionsOf(file, extent.puts(), _ -> manifest.in().below(Integer.MAX_VALUE));
    file.retain();
    file.open();
    return new SSTable(file, extent, partitions);
  }
}
