package dev.escrow.node;

import static java.util.Objects.requireNonNull;

import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.node.config.Millis;
import dev.escrow.node.parts.PartFolder;
import dev.escrow.node.parts.PartNetworks;
import dev.escrow.node.parts.Tenancy;
import dev.escrow.raft.shared.SharedLog;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where one part of a divided cluster runs in this process, or would. It takes the part up when the
 * log puts this node in the part's team, and drops it when the log has dismissed the node. Whenever
 * no {@link #answering} node is here, the part's calls and orders are passed on.
 */
final class Place {
  private static final Logger LOG = LoggerFactory.getLogger(Place.class);

  /** A part that gets no new callers runs on until the longest wait of an old one has ended. */
  private static final long LINGER_NANOS = Millis.toNanos(70_000);

  private enum Stage {
    ABSENT,
    /** It has been taken up by a process that was already serving, and has yet to catch up. */
    LOADING,
    RUNNING,
    LINGERING,
    DELETING
  }

  private final int part;
  private final Host host;
  private final Loop loop;
  private final SiteMember.Shell shell;
  private final PartNetworks networks;
  private final SharedLog shared;
  private final PartFolder folder;
  private final Function<Host, Node> maker;
  private final Consumer<RunningPart> onLateOpening;
  private volatile Stage stage = Stage.ABSENT;
  private volatile @Nullable RunningPart running;
  private @Nullable Tenancy tenancy;
  private long dismissedNanos;

  /**
   * @param maker it is called on the part's loop
   * @param onLateOpening starts a part that was not {@linkplain #openAtStart opened at the start}
   */
  Place(
      int part,
      Host host,
      SiteMember.Shell shell,
      PartNetworks networks,
      SharedLog shared,
      Function<Host, Node> maker,
      Consumer<RunningPart> onLateOpening) {
    this.part = part;
    this.host = host;
    this.shell = shell;
    this.networks = networks;
    this.shared = shared;
    this.maker = maker;
    this.onLateOpening = onLateOpening;
    loop = shell.loop(host, part);
    folder = new PartFolder(host, SiteMember.folderOf(part));
  }

  /** It never changes. */
  Loop loop() {
    return loop;
  }

  /** For any thread. */
  @Nullable RunningPart running() {
    return running;
  }

  /** Whether this process takes the part's calls itself, or is about to. For any thread. */
  boolean answers() {
    return stage == Stage.RUNNING;
  }

  /** For any thread. */
  @Nullable RunningPart answering() {
    RunningPart own = running;
    return answers() && own != null && own.node() != null ? own : null;
  }

  /** The log cannot say yet who runs what, and may be waiting for these very files. */
  void openAtStart(boolean isRegular) {
    if (folder.isHalfDeleted()) {
      stage = Stage.DELETING;
      host.loop().execute(this::delete);
    } else if (isRegular || !folder.isEmpty()) {
      stage = Stage.RUNNING;
      open();
    }
  }

  private RunningPart open() {
    var own = new Tenancy(loop, shell.disk(host, folder.path(), loop));
    var partHost =
        new Host(
            host.self(), own.loop(), own.disk(), host.bootMemory(), networks.ofPart(part, loop));
    var opened =
        new RunningPart(partHost.loop(), loop.equals(host.loop()), () -> maker.apply(partHost));
    tenancy = own;
    running = opened;
    return opened;
  }

  /** Call it several times a second, once the process has started. */
  void followTheLog() {
    boolean isDismissed = shared.isDismissedFrom(part);
    boolean isEnlisted =
        shared.log().ready() && (shared.team(part) >>> host.self().number() & 1) != 0;
    switch (stage) {
      case ABSENT -> {
        if (isEnlisted) {
          LOG.info("{} takes up part {}", host.self(), part);
          stage = Stage.LOADING;
          onLateOpening.accept(open());
        }
      }
      case LOADING, RUNNING -> {
        if (isDismissed) {
          stage = Stage.LINGERING;
          dismissedNanos = loop.nanos();
        } else if (stage == Stage.LOADING) {
          whenNode(
              node -> node.isLed() || node.stopped(), () -> advance(Stage.LOADING, Stage.RUNNING));
        }
      }
      case LINGERING -> {
        if (isEnlisted) {
          stage = Stage.LOADING;
        } else if (isDismissed && loop.nanos() - dismissedNanos >= LINGER_NANOS) {
          close();
        }
      }
      case DELETING -> {}
    }
  }

  private void whenNode(Predicate<Node> test, Runnable then) {
    requireNonNull(running)
        .run(
            node -> {
              if (test.test(node)) {
                host.loop().execute(then);
              }
            });
  }

  private void advance(Stage from, Stage to) {
    if (stage == from) {
      stage = to;
    }
  }

  private void close() {
    if (!shared.tryToClose(part)) {
      return;
    }
    LOG.info("{} has left the team of part {}, and deletes its files", host.self(), part);
    stage = Stage.DELETING;
    running = null;
    networks.close(part);
    Tenancy ending = requireNonNull(tenancy);
    tenancy = null;
    loop.execute(() -> ending.end(() -> host.loop().execute(this::delete)));
  }

  private void delete() {
    networks.silence(part);
    folder.delete(() -> stage = Stage.ABSENT);
  }
}
