package dev.escrow.exporter;

import dev.escrow.core.LedgerExporter;
import dev.escrow.core.SiteExporter;
import dev.escrow.host.Host;
import dev.escrow.ledger.proto.ExportRow;
import dev.escrow.ledger.proto.NodeReport;
import dev.escrow.ledger.proto.SiteExport;
import dev.escrow.log.LogExporter;
import dev.escrow.node.Node;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.SetupException;
import dev.escrow.server.migrate.OfflineLoop;
import dev.escrow.store.StoreExporter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Loads one node's data with the previous release's classes, and writes it out as migration.proto
 * describes. OldInstall compiles this file and its neighbours against that release.
 *
 * <p>The arguments are the cluster file, the node's name, a copy of its state, and the three files
 * to write: the report, the accounts and the IDs.
 */
public final class Exporter {
  private Exporter() {}

  public static void main(String[] args) throws Exception {
    Thread.ofPlatform().daemon().start(Exporter::haltWithParent);
    try {
      export(args);
    } catch (SetupException refusal) {
      System.err.println(refusal.getMessage());
      System.exit(1);
    }
  }

  /** An exporter that outlived an interrupted step would write into the files of its repeat. */
  private static void haltWithParent() {
    try {
      System.in.readAllBytes();
    } catch (IOException _) {
      // A broken pipe also means that the parent has gone.
    }
    Runtime.getRuntime().halt(1);
  }

  private static void export(String[] args) throws Exception {
    ClusterFile file = ClusterFile.read(Path.of(args[0]));
    var loop = new OfflineLoop();
    Host host = loop.hostOn(Path.of(args[2]), file.find(args[1]));
    var node = new Node(file.cluster(), host, Node.Settings.DEFAULT);
    String logHead = LogExporter.replay(Fields.get(node, "log"), host, loop);
    SiteExport site = new SiteExporter(node.ledger()).export();
    try (var accounts = new BufferedOutputStream(Files.newOutputStream(Path.of(args[4])));
        var ids = new BufferedOutputStream(Files.newOutputStream(Path.of(args[5])))) {
      new LedgerExporter(node.ledger(), rowsTo(accounts), rowsTo(ids)).export();
      new StoreExporter(Fields.get(node, "store"), loop, rowsTo(ids)).export(site);
    }
    NodeReport report = NodeReport.newBuilder().setLogHead(logHead).setSite(site).build();
    Files.write(Path.of(args[3]), report.toByteArray());
  }

  private static Consumer<ExportRow.Builder> rowsTo(OutputStream out) {
    return row -> {
      try {
        row.build().writeDelimitedTo(out);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }
}
