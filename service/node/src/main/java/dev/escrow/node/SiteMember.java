package dev.escrow.node;

import static java.util.Objects.requireNonNull;

import dev.escrow.host.Disk;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.ledger.context.Observer;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.node.parts.Subfolder;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.node.status.PartNews;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.model.SiteLog;
import dev.escrow.raft.shared.SharedLog;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One process's share of its site: the site's log, and a {@link Node} for each part of the accounts
 * that it runs. The server and the simulator both use it. It runs on its host's loop, except where
 * a method says otherwise, and each part on the loop that the {@link Shell} gives it.
 *
 * <p>An undivided cluster is the case of one part, which has the host itself and the site's log.
 */
public final class SiteMember {
  /** What the server or the simulator adds for each part. */
  public interface Shell {
    /** It may be the host's or another part's. It is asked once, and only in a divided cluster. */
    default Loop loop(Host host, int part) {
      return host.loop();
    }

    /** That folder of the host's disk, for use on that loop. */
    default Disk disk(Host host, String folder, Loop loop) {
      return new Subfolder(host.disk(), folder);
    }

    default Observer observer(int part) {
      return new Observer() {};
    }

    /** Runs on the part's loop, before its node starts. */
    default void prepare(int part, Node node) {}
  }

  private final Host host;
  private final int parts;

  // One of the two is there.
  private final @Nullable RunningPart whole;
  private final @Nullable Division division;

  public SiteMember(Cluster cluster, Host host, Node.Settings settings, Shell shell) {
    this.host = host;
    parts = cluster.parts();
    if (parts == 1) {
      division = null;
      var node = new Node(cluster, host, settings, shell.observer(0));
      shell.prepare(0, node);
      whole = new RunningPart(host.loop(), true, () -> node);
    } else {
      whole = null;
      division = new Division(cluster, host, settings, shell);
      division.open();
    }
  }

  /** Where a divided cluster keeps a part's files in a node's data folder. */
  public static String folderOf(int part) {
    return "parts/" + part + "/";
  }

  public void start() {
    if (division != null) {
      division.start();
    }
    inEachPart(part -> part.run(Node::start));
  }

  /** For any thread. */
  public int parts() {
    return parts;
  }

  /**
   * The part's node, or null if this process has none just now. It may be fetched on any thread,
   * and is for use on the part's {@link #loop}, in the same task.
   */
  public @Nullable Node node(int part) {
    RunningPart running = running(part);
    return running == null ? null : running.node();
  }

  private @Nullable RunningPart running(int part) {
    return division == null ? whole : division.place(part).running();
  }

  /**
   * Whether this process takes the part's calls itself. It passes them on while it is still taking
   * the part up, and once it is giving that up. For any thread.
   */
  public boolean runs(int part) {
    return division == null || division.place(part).answers();
  }

  private @Nullable Node answering(int part) {
    return runs(part) ? node(part) : null;
  }

  /** Where the part's node runs, and its intakes are submitted. It never changes. */
  public Loop loop(int part) {
    return division == null ? host.loop() : division.place(part).loop();
  }

  /** Takes calls for the part's accounts, whether or not this process runs it. For any thread. */
  public Intake intake(int part, Caller caller) {
    Node node = answering(part);
    return node != null ? node.intake(caller) : requireNonNull(division).passedIntake(part, caller);
  }

  /** Takes orders in the same way. For use on the part's loop. */
  public PartOrders orders(int part) {
    return division != null ? division.orders(part) : requireNonNull(node(0)).orders();
  }

  /** Present while an order has long been done in only some parts. */
  public Optional<String> orderAlarm() {
    return division == null ? Optional.empty() : division.alarm();
  }

  /** See {@link Node#moment}. For any thread. */
  public SiteMoment moment(int part) {
    Node node = answering(part);
    return node != null ? node.moment() : requireNonNull(division).moment(part);
  }

  /** What another node has lately said of a part that this process does not run. */
  public Optional<PartNews> news(int part) {
    return division == null ? Optional.empty() : division.news(part);
  }

  /** See {@link Node#newestEntryMillis}. This is by the shared log, and is 0 without one. */
  public long newestRecordMillis() {
    return sharedLog().flatMap(SharedLog::newestRecord).map(Node::wallMillisOf).orElse(0L);
  }

  /** The log of the whole site, for looking at only. */
  public SiteLog siteLog() {
    return division != null
        ? division.shared().log()
        : requireNonNull(node(0)).ownLog().orElseThrow();
  }

  /** See {@link SiteLog#allowFounding}. */
  public void allowFounding() {
    siteLog().allowFounding();
  }

  /** Takes up new lists of members. */
  public void reconfigure(Cluster changed) {
    inEachPart(part -> part.reconfigure(changed));
    if (division != null) {
      division.reconfigure(changed);
    }
  }

  /** See {@link Node#restrict}. */
  public void restrict(ReplicatedLog.Restriction next) {
    if (division != null) {
      division.restrict(next);
    }
    inEachPart(part -> part.run(node -> node.restrict(next)));
  }

  /** Empty in an undivided cluster. It is for looking at only. */
  public Optional<SharedLog> sharedLog() {
    return Optional.ofNullable(division).map(Division::shared);
  }

  /** See {@link ReplicatedLog#highestMember}. */
  public int highestMember() {
    return siteLog().highestMember();
  }

  /** See {@link AdminApi#declareLost}. */
  public Optional<String> declareLost(int node) {
    return siteLog().declareLost(node);
  }

  /** See {@link AdminApi#confirmMembers}. */
  public Optional<String> confirmMembers(Set<Integer> members) {
    return siteLog().confirmMembers(members);
  }

  /** Gives up every lead that this process has, or tries to, and then calls {@code done}. */
  public void handOver(Runnable done) {
    if (division != null) {
      division.shared().handOver(done);
    } else {
      siteLog().handOver(done);
    }
  }

  private void inEachPart(Consumer<RunningPart> task) {
    for (int part = 0; part < parts; part++) {
      Optional.ofNullable(running(part)).ifPresent(task);
    }
  }
}
