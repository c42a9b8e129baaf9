package dev.escrow.server.machine;

import static dev.escrow.server.Clusters.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.escrow.host.Disk;
import dev.escrow.host.NodeId;
import dev.escrow.server.Clusters;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.SetupException;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineTest {
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  @AutoClose private final NettyLoop loop = new NettyLoop(failure::complete);
  private final Path folder;
  private final Disk disk;

  MachineTest(@TempDir Path folder) {
    this.folder = folder;
    this.disk = new FileDisk(folder, loop);
  }

  @Test
  void nothingRunsAfterATaskThatThrows() throws Exception {
    var ran = new AtomicBoolean();
    loop.execute(() -> Integer.parseInt("boom"));
    loop.execute(() -> ran.set(true));

    assertThat(failure.get(20, SECONDS)).hasMessageContaining("boom");
    loop.thread().submit(() -> {}).sync();
    assertThat(ran).isFalse();
  }

  @Test
  void offloadedWorkThatThrowsStopsTheLoop() throws Exception {
    loop.offload(() -> Integer.parseInt("boom"), () -> {});

    assertThat(failure.get(20, SECONDS)).hasMessageContaining("boom");
  }

  @Test
  void anEndlessChainOfTasksLetsTimersRun() {
    var fired = new AtomicBoolean();
    loop.execute(this::spin);
    loop.execute(() -> loop.schedule(1_000_000, () -> fired.set(true)));

    await("the timer", fired::get);
  }

  private void spin() {
    loop.execute(this::spin);
  }

  @Test
  void aConnectionThatMustNeverPauseLeavesBbrWhateverTheDefault() {
    assumeTrue(Epoll.isAvailable() || Boolean.parseBoolean(System.getenv("CI")));
    Epoll.ensureAvailability();
    Channel connection = Sockets.connecting();
    loop.thread().register(connection).syncUninterruptibly();

    Sockets.neverPause(connection);

    ByteBuffer name = connection.config().getOption(new RawUnixChannelOption("name", 6, 13, 16));
    assertThat(US_ASCII.decode(name).toString().trim()).isIn("cubic", "reno");
  }

  @Test
  void foldersComeAndGoWithTheirFiles() {
    disk.open("log/1").close();
    disk.link("log/1", "image/7/log");
    disk.rename("log/1", "logbook");
    assertThat(disk.list("")).containsExactly("image/7/log", "logbook");
    assertThat(disk.list("image/7/l")).containsExactly("image/7/log");
    assertThat(disk.list("log/")).isEmpty();

    disk.delete("image/7/log");
    disk.delete("never/there");

    assertThat(folder.toFile().list()).containsExactly("logbook");
    assertThatThrownBy(() -> disk.open("../outside")).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void aFileMayBeClosedWhileItWritesBehind() throws Exception {
    for (int i = 0; i < 100; i++) {
      try (Disk.File file = disk.open("closed")) {
        file.write(0, ByteBuffer.allocate(4096));
        file.writeBehind();
      }
    }
    var synced = new CompletableFuture<Boolean>();
    try (Disk.File file = disk.open("open")) {
      file.writeBehind();
      file.sync(() -> synced.complete(true));

      assertThat(CompletableFuture.anyOf(synced, failure).get(20, SECONDS)).isEqualTo(true);
    }
  }

  @Test
  void aSyncThatIsAwaitedStillFailsOnAClosedFile() throws Exception {
    Disk.File file = disk.open("closed");
    file.close();
    file.writeBehind();
    file.sync(() -> {});

    assertThat(failure.get(20, SECONDS)).hasMessageContaining("a sync failed");
  }

  @Test
  void aSymbolicLinkIsRefusedAtTheStart(@TempDir Path elsewhere) throws IOException {
    Files.createSymbolicLink(folder.resolve("log"), elsewhere);

    assertThatThrownBy(() -> new FileDisk(folder, loop))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining(folder.resolve("log") + " is a symbolic link");
  }

  @Test
  void theWholeFolderMayLieBehindASymbolicLink(@TempDir Path elsewhere) throws IOException {
    disk.open("log/1").close();
    Path link = Files.createSymbolicLink(elsewhere.resolve("state"), folder);

    assertThat(new FileDisk(link, loop).list("")).containsExactly("log/1");
  }

  @Test
  void aSymbolicLinkThatComesLaterIsNeitherTidiedAwayNorSearched(@TempDir Path elsewhere)
      throws IOException {
    Files.createSymbolicLink(folder.resolve("log"), elsewhere);
    disk.open("log/1").close();
    disk.open("log/2").close();

    disk.delete("log/1");

    assertThat(disk.list("log/")).containsExactly("log/2");
    assertThat(disk.list("")).as("what an emptying of the folder deletes").containsExactly("log");
  }

  @Test
  void aSubfolderThatTakesNoHardLinkIsRefusedAtTheStart() {
    disk.open("log/1").close();
    FolderCheck.Linker notIntoTheLog =
        (link, existing) -> {
          if (link.startsWith(folder.resolve("log"))) {
            throw new IOException("Invalid cross-device link");
          }
          Files.createLink(link, existing);
        };

    assertThatThrownBy(() -> FolderCheck.require(folder, notIntoTheLog))
        .isInstanceOf(SetupException.class)
        .hasMessageContainingAll("hard links", folder.resolve("log").toString(), "cross-device");
    assertThat(disk.list("")).containsExactly("log/1");
  }

  @Test
  void readsAllOrFails() {
    byte[] written = new byte[3_000_000];
    new Random(1).nextBytes(written);
    try (Disk.File file = disk.open("a")) {
      file.write(5, ByteBuffer.wrap(written));
      disk.delete("a");
      var read = ByteBuffer.allocate(written.length);
      file.read(5, read);

      assertThat(read.array()).isEqualTo(written);
      assertThatThrownBy(() -> file.read(6, read.clear())).isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  void syncsReportInOrder() {
    List<Integer> done = new CopyOnWriteArrayList<>();
    try (Disk.File file = disk.open("log/1")) {
      IntStream.range(0, 50).forEach(n -> loop.execute(() -> file.sync(() -> done.add(n))));
      await("the file", () -> done.size() == 50);
    }
    loop.execute(() -> disk.syncNames(() -> done.add(50)));

    await("the names", () -> done.size() == 51);
    assertThat(done).isSorted();
  }

  @Test
  void aFailedSyncStopsTheLoop() throws Exception {
    var reported = new AtomicBoolean();
    Disk.File file = disk.open("a");
    file.close();

    loop.execute(() -> file.sync(() -> reported.set(true)));

    assertThat(failure.get(20, SECONDS)).hasMessageContaining("a sync failed");
    assertThat(reported).isFalse();
  }

  @Test
  void aFullPortDropsItsOldestStranger() throws Exception {
    Address address = Clusters.of(1).member(new NodeId(0, 0)).http();
    var limit = new ConnectionLimit(2);
    List<Channel> accepted = new CopyOnWriteArrayList<>();
    Sockets.listen(address, loop.thread(), limit, accepted::add);

    try (var friend = new Socket(address.host(), address.port());
        var stranger = new Socket(address.host(), address.port())) {
      await("both are in", () -> accepted.size() == 2);
      limit.trust(friend.getLocalSocketAddress());
      try (var newcomer = new Socket(address.host(), address.port())) {
        stranger.setSoTimeout(20_000);

        assertThat(stranger.getInputStream().read()).isEqualTo(-1);
        assertThat(accepted)
            .filteredOn(Channel::isOpen)
            .map(Channel::remoteAddress)
            .containsExactly(friend.getLocalSocketAddress(), newcomer.getLocalSocketAddress());
      }
    }
  }
}
