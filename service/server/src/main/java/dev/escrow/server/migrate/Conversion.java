package dev.escrow.server.migrate;

import dev.escrow.host.Host;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.LedgerImport;
import dev.escrow.ledger.context.Observer;
import dev.escrow.ledger.proto.SiteExport;
import dev.escrow.ledger.state.Snapshot;
import dev.escrow.ledger.steward.Placement;
import dev.escrow.node.Node;
import dev.escrow.raft.LogHead;
import dev.escrow.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Writes one node's new files: a checkpoint of the imported ledger, and a log that starts there.
 */
final class Conversion {
  private static final Placement PLACEMENT = Node.Settings.DEFAULT.placement();

  private final OfflineLoop loop = new OfflineLoop();
  private final SiteExport site;
  private final Host host;
  private final Store store;

  Conversion(Path emptyFolder, NodeId self, SiteExport site) {
    this.site = site;
    host = loop.hostOn(emptyFolder, self);
    store = new Store(host);
  }

  /** Returns the digest of the ledger, as it is read back from the disk. */
  String write(List<Path> rowFiles, LogHead source, LogHead own)
      throws IOException, InterruptedException {
    store.restore(null);
    var imported = new LedgerImport(site, PLACEMENT, store.storage());
    for (Path file : rowFiles) {
      WorkFolder.readRows(
          file,
          row -> {
            imported.add(row);
            loop.runWhile(() -> loop.hasTasks() || store.congested());
          });
    }
    Snapshot image = imported.finish().image();
    loop.await(done -> store.checkpoint(LogHead.checkpointFolder(), image, done));
    loop.await(done -> source.startLog(host.disk(), own, done));
    return readBack();
  }

  /** The image includes the ledger's running digest, and so covers all that is in storage too. */
  private String readBack() throws IOException, InterruptedException {
    var sound = new CompletableFuture<Boolean>();
    store.verify(LogHead.checkpointFolder(), _ -> true, sound::complete);
    loop.runWhile(() -> !sound.isDone());
    if (!sound.join()) {
      throw new IOException("the converted files do not read back; check this machine's disk");
    }
    Iterator<byte[]> blocks = store.restore(LogHead.checkpointFolder());
    var ledger =
        new Ledger(
            LedgerImport.topologyOf(site),
            site.getSelf(),
            PLACEMENT,
            store.storage(),
            new Observer() {});
    ledger.load(blocks);
    MessageDigest digest = WorkFolder.sha256();
    Snapshot image = ledger.image();
    for (byte[] block = image.next(); block != null; block = image.next()) {
      digest.update(block);
    }
    return HexFormat.of().formatHex(digest.digest());
  }
}
