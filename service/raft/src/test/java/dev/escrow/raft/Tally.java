package dev.escrow.raft;

import static dev.escrow.raft.History.expect;
import static java.util.stream.Collectors.toSet;

import dev.escrow.base.MalformedException;
import dev.escrow.host.Disk;
import dev.escrow.host.Host;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.wal.Files;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run of a node whose state is how many entries it has applied. It checks what it is told. */
final class Tally implements StateMachine {
  static final long SAVE_NANOS = 20_000_000;
  private static final String WORKING_FILE = "working";

  /** Files that are the same on every node: one for each period, of which the last few are kept. */
  record Bulk(int fileBytes, int entriesPerFile, int files, int namePadding) {
    static final Bulk NONE = new Bulk(0, 1, 0);

    /** As the number of files: none is ever dropped. */
    static final int ALL = -1;

    Bulk(int fileBytes, int entriesPerFile, int files) {
      this(fileBytes, entriesPerFile, files, 0);
    }

    String nameOf(int number) {
      return "bulk" + number + "_".repeat(namePadding);
    }

    IntStream numbersAt(int count) {
      int end = count / entriesPerFile;
      return IntStream.range(files == ALL ? 0 : end - files, end);
    }

    byte[] bytesOf(int number) {
      byte[] bytes = new byte[fileBytes];
      Arrays.fill(bytes, (byte) (number | 0x80));
      return bytes;
    }
  }

  final ReplicatedLog log;
  int count;
  int restores;
  int fullCheckpoints;
  long saveNanos = SAVE_NANOS;
  long verifyNanos = SAVE_NANOS;
  long verifiedBytes;
  boolean congested;
  boolean cannotWaitForSpace;
  boolean mayLeave = true;
  boolean isAwaited = true;
  boolean appendsInTurns;
  byte[] summary = {};

  private final Host host;
  private final ToIntFunction<ReplicatedLog> voters;
  private final History history;
  private final int stateBytes;
  private final Bulk bulk;
  private final Queue<Long> inFlight = new ArrayDeque<>();
  private long workingBytes;
  private boolean leading;
  private boolean saving;
  @Nullable String lastFolder;

  Tally(
      Host host,
      Function<StateMachine, ReplicatedLog> newLog,
      ToIntFunction<ReplicatedLog> voters,
      History history,
      int stateBytes,
      Bulk bulk) {
    this.bulk = bulk;
    this.host = host;
    this.history = history;
    this.stateBytes = stateBytes;
    this.voters = voters;
    log = newLog.apply(this);
  }

  /** Appends an entry if it may, keeping at most two in flight as a real node does. */
  void offer(int bytes) {
    if (log.leads() && !log.paused() && inFlight.size() < 2) {
      byte[] entry = history.newEntry(bytes);
      inFlight.add(History.idOf(entry));
      if (appendsInTurns) {
        log.appendInTurns(entry);
      } else {
        log.append(entry);
      }
    }
  }

  @Override
  public void apply(byte[] entry) {
    long id = History.idOf(entry);
    expect(leading == log.leads(), "a change of leader is announced");
    expect(
        !leading || Long.valueOf(id).equals(inFlight.poll()), "a leader applies its own entries");
    history.applied(count++, id, voters.applyAsInt(log));
  }

  @Override
  public byte[] summary() {
    return summary;
  }

  @Override
  public boolean mayLeave(int member) {
    return mayLeave;
  }

  @Override
  public long imageBytes() {
    return stateBytes;
  }

  @Override
  public long workingBytesExcept(Set<String> names) {
    return workingBytes;
  }

  @Override
  public long promisedBytes() {
    return 0;
  }

  @Override
  public boolean cannotWaitForSpace() {
    return cannotWaitForSpace;
  }

  @Override
  public boolean isAwaited() {
    return isAwaited;
  }

  @Override
  public boolean congested() {
    return congested;
  }

  /** Writes a file that no checkpoint holds, as a merge does. The next restore deletes it. */
  void writeWorkingFile(int bytes) {
    try (Disk.File file = host.disk().open(WORKING_FILE)) {
      file.write(0, ByteBuffer.allocate(bytes));
    }
    workingBytes = bytes;
  }

  @Override
  public void heardLeader(long term, long leaderNanos) {}

  @Override
  public void leadershipChanged() {
    inFlight.clear();
    leading = log.leads();
    if (leading) {
      history.leads(host.self().number(), log.term());
    }
  }

  @Override
  public void checkpoint(String folder, boolean inFull, Runnable done) {
    expect(!saving, "one checkpoint is saved at a time");
    saving = true;
    fullCheckpoints += inFull ? 1 : 0;
    save(folder, count, done);
  }

  private void save(String folder, int savedCount, Runnable done) {
    host.loop()
        .schedule(
            saveNanos,
            () -> {
              Disk.File file;
              try {
                host.disk().open(folder + "/empty").close();
                bulk.numbersAt(savedCount).forEach(number -> saveBulk(folder, number));
                file = host.disk().open(folder + "/state");
                file.write(0, ByteBuffer.wrap(state(savedCount)));
              } catch (UncheckedIOException diskFull) {
                save(folder, savedCount, done);
                return;
              }
              Runnable saved =
                  () -> {
                    file.close();
                    saving = false;
                    lastFolder = folder;
                    done.run();
                  };
              file.sync(() -> host.disk().syncNames(saved));
            });
  }

  /** The sync of the state, which is asked for later, ends no sooner than this one. */
  private void saveBulk(String folder, int number) {
    String path = folder + "/" + bulk.nameOf(number);
    String earlier = lastFolder + "/" + bulk.nameOf(number);
    host.disk().delete(path);
    if (host.disk().list(earlier).contains(earlier)) {
      host.disk().link(earlier, path);
      return;
    }
    Disk.File file = host.disk().open(path);
    file.write(0, ByteBuffer.wrap(bulk.bytesOf(number)));
    file.sync(file::close);
  }

  @Override
  public void restore(@Nullable String folder) {
    expect(!saving && !leading, "nothing is restored while saving or leading");
    restores++;
    if (workingBytes > 0) {
      host.disk().delete(WORKING_FILE);
      workingBytes = 0;
    }
    lastFolder = folder;
    count = 0;
    if (folder != null) {
      count = countIn(folder).orElseThrow(() -> new MalformedException("the state is damaged"));
    }
  }

  @Override
  public Set<String> namesIn(String folder) {
    return host.disk().list(folder + "/").stream()
        .map(path -> path.substring(folder.length() + 1))
        .filter(name -> name.matches("empty|state|bulk.*"))
        .collect(toSet());
  }

  @Override
  public boolean isNamedUniquely(String name) {
    return name.startsWith("bulk");
  }

  @Override
  public void verify(String folder, Predicate<String> chosenNames, Consumer<Boolean> sound) {
    expect(!saving, "nothing is verified while saving");
    saving = true;
    host.loop()
        .schedule(
            verifyNanos,
            () -> {
              saving = false;
              for (String path : host.disk().list(folder + "/")) {
                try (Disk.File file = host.disk().open(path)) {
                  verifiedBytes +=
                      chosenNames.test(path.substring(folder.length() + 1)) ? file.size() : 0;
                }
              }
              sound.accept(countIn(folder).isPresent());
            });
  }

  private OptionalInt countIn(String folder) {
    try (Disk.File file = host.disk().open(folder + "/state")) {
      byte[] state = Files.read(file, 0, file.size());
      int saved = ByteBuffer.wrap(state).getInt();
      boolean sound =
          Arrays.equals(state, state(saved))
              && bulk.numbersAt(saved).allMatch(number -> isSound(folder, number));
      return sound ? OptionalInt.of(saved) : OptionalInt.empty();
    }
  }

  private boolean isSound(String folder, int number) {
    try (Disk.File file = host.disk().open(folder + "/" + bulk.nameOf(number))) {
      return Arrays.equals(Files.read(file, 0, file.size()), bulk.bytesOf(number));
    }
  }

  private byte[] state(int ofCount) {
    ByteBuffer state = ByteBuffer.allocate(stateBytes);
    while (state.hasRemaining()) {
      state.putInt(ofCount + state.position());
    }
    return state.array();
  }
}
