package dev.escrow.server.machine;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.escrow.host.Disk;
import dev.escrow.host.Loop;
import dev.escrow.server.config.OwnerOnly;
import dev.escrow.server.config.WholeFiles;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * A real folder. Each file that is being synced has a thread to itself, so that the log's small
 * syncs never wait in a queue behind a checkpoint's large one.
 */
public final class FileDisk implements Disk {
  /** The JDK copies heap buffers through native ones of the same size, and keeps those. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** What waits for a sync that only writes behind. */
  @SuppressWarnings("UnnecessaryLambda") // It is known by its identity.
  private static final Runnable NOBODY = () -> {};

  private final Path root;
  private final Loop loop;
  private final Executor syncThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("sync-", 0).daemon().factory());
  private final Syncs nameSyncs = new Syncs(this::syncChangedFolders);

  /** Guarded by this, which also keeps a folder from going while a file is being put in it. */
  private final Set<Path> changedFolders = new HashSet<>();

  public FileDisk(Path root, Loop loop) {
    this.root = root.toAbsolutePath().normalize();
    this.loop = loop;
    run(() -> Files.createDirectories(this.root, OwnerOnly.FOLDER));
    FolderCheck.require(this.root, Files::createLink);
    // A process that was killed may have left names that can be seen but are not yet durable.
    changedFolders.add(this.root);
    List<Path> files = list("").stream().map(this::resolve).toList();
    files.forEach(this::noteChanged);
    PageCache.evict(files);
  }

  /** A folder in this one, whose syncs report back on that loop. */
  public FileDisk subfolder(String path, Loop other) {
    run(() -> WholeFiles.createFolder(root.resolve(path), OwnerOnly.FOLDER));
    return new FileDisk(root.resolve(path), other);
  }

  /** Whether the thread is at work in some folder just now, or is waiting to be. */
  public static boolean occupies(Thread thread) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getClassName().startsWith(FileDisk.class.getName()));
  }

  @Override
  public File open(String path) {
    Path file = resolve(path);
    return new OpenFile(
        create(file, () -> FileChannel.open(file, Set.of(CREATE, READ, WRITE), OwnerOnly.FILE)));
  }

  /** It takes no lock, since a long listing in the background would hold up the loop. */
  @Override
  public List<String> list(String prefix) {
    var paths = new ArrayList<String>();
    collect(prefix.substring(0, prefix.lastIndexOf('/') + 1), prefix, paths);
    return paths.stream().sorted().toList();
  }

  private void collect(String folder, String prefix, List<String> paths) {
    if (!Files.isDirectory(root.resolve(folder))) {
      return;
    }
    try (var entries = Files.newDirectoryStream(root.resolve(folder))) {
      for (Path entry : entries) {
        String path = folder + entry.getFileName();
        if (path.startsWith(prefix) && Files.isDirectory(entry, NOFOLLOW_LINKS)) {
          collect(path + "/", prefix, paths);
        } else if (path.startsWith(prefix)) {
          paths.add(path);
        }
      }
    } catch (NoSuchFileException _) {
      // The folder has just gone with its last file.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void delete(String path) {
    Path file = resolve(path);
    if (call(() -> Files.deleteIfExists(file))) {
      tidyAfter(file);
    }
  }

  @Override
  public void rename(String from, String to) {
    create(resolve(to), () -> Files.move(resolve(from), resolve(to), ATOMIC_MOVE));
    tidyAfter(resolve(from));
  }

  @Override
  public void link(String existing, String path) {
    create(resolve(path), () -> Files.createLink(resolve(path), resolve(existing)));
  }

  @Override
  public void syncNames(Runnable done) {
    nameSyncs.request(done);
  }

  @Override
  public long freeBytes() {
    return root.toFile().getUsableSpace();
  }

  @Override
  public long totalBytes() {
    return root.toFile().getTotalSpace();
  }

  private Path resolve(String path) {
    Path file = root.resolve(path).normalize();
    if (!file.startsWith(root) || file.equals(root)) {
      throw new UncheckedIOException(new IOException(path + " is outside the data folder"));
    }
    return file;
  }

  private synchronized <T> T create(Path file, Io<T> creation) {
    run(() -> Files.createDirectories(file.getParent(), OwnerOnly.FOLDER));
    noteChanged(file);
    return call(creation);
  }

  private synchronized void tidyAfter(Path removed) {
    noteChanged(removed);
    try {
      // A symbolic link would be deleted whatever lies behind it.
      for (Path folder = parent(removed);
          !folder.equals(root) && !Files.isSymbolicLink(folder);
          folder = parent(folder)) {
        Files.deleteIfExists(folder);
      }
    } catch (DirectoryNotEmptyException _) {
      // This folder and those above it are still in use.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void noteChanged(Path file) {
    for (Path path = file; !path.equals(root); path = parent(path)) {
      changedFolders.add(parent(path));
    }
  }

  private void syncChangedFolders() throws IOException {
    List<Path> folders;
    synchronized (this) {
      folders = List.copyOf(changedFolders);
      changedFolders.clear();
    }
    for (Path folder : folders) {
      try (var channel = FileChannel.open(folder, READ)) {
        channel.force(true);
      } catch (NoSuchFileException _) {
        // It went with its last file, which its parent records.
      } catch (FileSystemException e) {
        throw new UncheckedIOException("cannot open a folder to sync it: " + e.getMessage(), e);
      }
    }
  }

  private static Path parent(Path path) {
    return requireNonNull(path.getParent());
  }

  private final class OpenFile implements File {
    private final FileChannel channel;
    private final Syncs syncs;

    OpenFile(FileChannel channel) {
      this.channel = channel;
      this.syncs = new Syncs(() -> channel.force(/* metaData= */ false));
    }

    @Override
    public long size() {
      return call(channel::size);
    }

    @Override
    public void read(long position, ByteBuffer into) {
      transfer(position, into, channel::read);
    }

    @Override
    public void write(long position, ByteBuffer from) {
      transfer(position, from, channel::write);
    }

    @Override
    public void truncate(long size) {
      run(() -> channel.truncate(size));
    }

    @Override
    public void sync(Runnable done) {
      syncs.request(done);
    }

    @Override
    public void writeBehind() {
      syncs.request(NOBODY);
    }

    @Override
    public void close() {
      run(channel::close);
    }
  }

  private static void transfer(long position, ByteBuffer buffer, Transfer transfer) {
    int end = buffer.limit();
    try {
      while (buffer.position() < end) {
        buffer.limit(buffer.position() + Math.min(end - buffer.position(), MAX_TRANSFER_BYTES));
        int moved = transfer.at(buffer, position);
        if (moved < 0) {
          throw new EOFException("the file ends at " + position);
        }
        position += moved;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      buffer.limit(end);
    }
  }

  /** One sync at a time. Those requested meanwhile share the next, and all report in order. */
  private final class Syncs {
    private final Action sync;
    private List<Runnable> waiting = new ArrayList<>();
    private boolean running;

    Syncs(Action sync) {
      this.sync = sync;
    }

    synchronized void request(Runnable done) {
      waiting.add(done);
      if (!running) {
        running = true;
        syncThreads.execute(this::work);
      }
    }

    private synchronized List<Runnable> takeWaiting() {
      List<Runnable> taken = waiting;
      waiting = new ArrayList<>();
      running = !taken.isEmpty();
      return taken;
    }

    private void work() {
      try {
        for (var batch = takeWaiting(); !batch.isEmpty(); batch = takeWaiting()) {
          batch.removeIf(NOBODY::equals);
          syncFor(batch);
        }
      } catch (IOException e) {
        // Never retried: the kernel may have dropped the pages, and would then report success.
        stopLoop(new UncheckedIOException("a sync failed; check the disk under " + root, e));
      } catch (UncheckedIOException e) {
        stopLoop(e);
      }
    }

    private void syncFor(List<Runnable> batch) throws IOException {
      try {
        sync.run();
      } catch (ClosedChannelException e) {
        if (!batch.isEmpty()) {
          throw e;
        }
      }
      batch.forEach(loop::execute);
    }

    private void stopLoop(UncheckedIOException failure) {
      loop.execute(
          () -> {
            throw failure;
          });
    }
  }

  private static void run(Action action) {
    try {
      action.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> T call(Io<T> io) {
    try {
      return io.call();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private interface Action {
    void run() throws IOException;
  }

  private interface Io<T> {
    T call() throws IOException;
  }

  private interface Transfer {
    int at(ByteBuffer buffer, long position) throws IOException;
  }
}
