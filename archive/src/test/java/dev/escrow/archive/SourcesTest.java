package dev.escrow.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.client.EscrowClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourcesTest implements Archiver.Directory {
  @AutoClose
  private final ServerSocket silentNode =
      new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));

  SourcesTest() throws IOException {}

  @Override
  public Map<String, List<String>> sites() {
    return Map.of("east", List.of("127.0.0.1:" + silentNode.getLocalPort()));
  }

  @Override
  public EscrowClient connect(String site, List<String> addresses) {
    return EscrowClient.builder(site, addresses).build();
  }

  @Test
  void aNewSiteIsCommittedBeforeItsTasksStart(@TempDir Path folder) throws IOException {
    List<String> committed = new ArrayList<>();
    try (var archive = new Archive(folder)) {
      Consumer<Task> starter =
          _ -> {
            try (Tables snapshot = archive.snapshot()) {
              committed.addAll(snapshot.coverage().cursors().keySet());
            }
          };
      var registrant = new Acknowledger.Registrant(new ArchiverName(folder), true);
      try (var sources = new Sources(this, archive, new PageWriter(archive), registrant, starter)) {
        archive.change(tables -> tables.coverage().noteSite("east"));
        sources.copyAll();
      }
    }

    assertThat(committed).containsExactly("east", "east");
  }
}
