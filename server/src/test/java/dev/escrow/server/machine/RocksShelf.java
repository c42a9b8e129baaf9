package dev.escrow.server.machine;

import dev.escrow.core.Charge;
import dev.escrow.core.Key;
import dev.escrow.core.Shelf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.HashLinkedListMemTableConfig;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Charges in RocksDB, for {@link StoreBenchmark} to compare with: no write-ahead log, no
 * compression, filters on the memory table and in memory for every file, and batched writes. It is
 * spared forgetting, and spared finding a charge whose batch is not written yet.
 */
final class RocksShelf implements Shelf {
  private static final int BATCH = 500;

  private final RocksDB db;
  private final ReadOptions reads;
  private final WriteOptions writes;
  private final WriteBatch batch;
  private final byte[] keyBytes = new byte[16];
  private final byte[] valueBytes = new byte[6];
  private final ByteBuffer key = ByteBuffer.wrap(keyBytes);
  private final ByteBuffer value = ByteBuffer.wrap(valueBytes);
  private int batched;

  /**
   * The tuning is a compaction style and the memory table's MiB, as in {@code UNIVERSAL:64}. Adding
   * {@code :HASH} makes that table a hash table.
   */
  RocksShelf(String folder, String tuning) throws RocksDBException {
    RocksDB.loadLibrary();
    String[] parts = tuning.split(":", -1);
    var table =
        new BlockBasedTableConfig()
            .setFilterPolicy(new BloomFilter(24))
            .setBlockCache(new LRUCache(64 << 20));
    var options =
        new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(table)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setCompactionStyle(CompactionStyle.valueOf(parts[0]))
            .setWriteBufferSize(Long.parseLong(parts[1]) << 20)
            .setMaxWriteBufferNumber(4)
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(0.05)
            .setAllowConcurrentMemtableWrite(false)
            .setMaxBackgroundJobs(4)
            .setBytesPerSync(2 << 20);
    if (parts.length > 2) {
      options.useFixedLengthPrefixExtractor(keyBytes.length);
      options.setMemTableConfig(new HashLinkedListMemTableConfig().setBucketCount(1 << 20));
      options.setMemtableWholeKeyFiltering(false).setMemtablePrefixBloomSizeRatio(0);
    }
    db = RocksDB.open(options, folder);
    reads = new ReadOptions();
    writes = new WriteOptions().setDisableWAL(true);
    batch = new WriteBatch();
  }

  @Override
  public @Nullable Charge charge(Key request) {
    key.putLong(0, request.high()).putLong(8, request.low());
    try {
      return db.get(reads, keyBytes, valueBytes) == RocksDB.NOT_FOUND
          ? null
          : new Charge(value.get(0), value.get(1), value.getInt(2));
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void put(Key request, Charge charge) {
    key.putLong(0, request.high()).putLong(8, request.low());
    value.put(0, (byte) charge.units()).put(1, (byte) charge.site());
    value.putInt(2, (int) charge.second());
    try {
      batch.put(keyBytes, valueBytes);
      if (++batched % BATCH == 0) {
        db.write(writes, batch);
        batch.clear();
      }
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void forgetBefore(long second) {}

  @Override
  public Spool spool(int number) {
    throw new UnsupportedOperationException();
  }
}
