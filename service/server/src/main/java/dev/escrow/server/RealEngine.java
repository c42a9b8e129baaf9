package dev.escrow.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.api.Behind;
import dev.escrow.host.Disk;
import dev.escrow.host.Host;
import dev.escrow.host.Loop;
import dev.escrow.node.Node;
import dev.escrow.node.SiteMember;
import dev.escrow.node.config.Cluster;
import dev.escrow.node.parts.PartOrders;
import dev.escrow.node.request.Caller;
import dev.escrow.node.request.Intake;
import dev.escrow.node.request.SiteMoment;
import dev.escrow.node.status.NodeStatus;
import dev.escrow.node.status.PartNews;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.shared.SharedLog;
import dev.escrow.server.ingress.Backend;
import dev.escrow.server.ingress.Engine;
import dev.escrow.server.ingress.Part;
import dev.escrow.server.machine.FileDisk;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The real node. The doors' tests put one in its place whose replies they can hold back. */
public final class RealEngine implements Engine {
  private final Host host;
  private final PartLoops loops;
  private final SiteMember member;
  private final List<Door> doors;
  private Cluster cluster;
  private volatile Runnable onNews = () -> {};
  private volatile IntConsumer onVersion = _ -> {};

  /** What a part's loop has said of its node. */
  private record Sample(NodeStatus status, PartNews news) {
    static Sample of(Node node) {
      NodeStatus status = node.status();
      return new Sample(status, node.news(status));
    }
  }

  /**
   * @param host its disk must be a {@link FileDisk}
   * @param onFailure told when a task of a part's own loop has thrown
   */
  public RealEngine(
      Cluster cluster, Host host, Node.Settings settings, Consumer<Throwable> onFailure) {
    this.host = host;
    this.cluster = cluster;
    int cores = Runtime.getRuntime().availableProcessors();
    loops = new PartLoops(host.loop(), cluster.parts(), cores, onFailure);
    doors = IntStream.range(0, cluster.parts()).mapToObj(Door::new).toList();
    member = new SiteMember(cluster, host, settings, new Shell());
  }

  /** See {@link SiteMember#allowFounding}. */
  public void allowFounding() {
    member.allowFounding();
  }

  @Override
  public List<Part> parts() {
    return doors.stream().map(door -> new Part(door.loop, door)).toList();
  }

  @Override
  public void start(Runnable onNews, IntConsumer onVersion) {
    this.onNews = onNews;
    this.onVersion = onVersion;
    member.start();
  }

  @Override
  public Report report() {
    SortedMap<Integer, NodeStatus> own = new TreeMap<>();
    SortedMap<Integer, PartNews> news = new TreeMap<>();
    List<Integer> runs = new ArrayList<>();
    for (Door door : doors) {
      if (member.runs(door.part)) {
        runs.add(door.part);
        door.sample()
            .ifPresent(
                sample -> {
                  own.put(door.part, sample.status);
                  news.put(door.part, sample.news);
                });
      } else {
        var _ = door.sample(); // So that one is at hand when the part has been taken up.
        member.news(door.part).ifPresent(told -> news.put(door.part, told));
      }
    }
    SharedLog shared = member.sharedLog().orElse(null);
    NodeStatus status =
        shared == null
            ? own.firstEntry().getValue()
            : new WholeStatus(shared, doors.size(), own, runs.size(), news, member.orderAlarm())
                .status();
    long newestMillis =
        own.isEmpty()
            ? member.newestRecordMillis()
            : news.values().stream().mapToLong(PartNews::newestMillis).max().orElse(0);
    List<Integer> all = doors.stream().map(door -> door.part).toList();
    return new Report(
        status,
        all.stream()
            .map(part -> own.computeIfAbsent(part, _ -> ofAbsentPart(part, status, news.get(part))))
            .toList(),
        runs,
        all.stream().filter(part -> !news.containsKey(part)).toList(),
        shared == null ? status.fenced() : namesOf(shared.fenced()),
        member.siteLog().leads(),
        newestMillis == 0 ? null : Instant.ofEpochSecond(MILLISECONDS.toSeconds(newestMillis)),
        news.values().stream().mapToLong(PartNews::horizonSeconds).min().orElse(0),
        doors.stream().mapToLong(Door::stalledNanos).max().orElseThrow());
  }

  private NodeStatus ofAbsentPart(int part, NodeStatus whole, @Nullable PartNews news) {
    SharedLog log = member.sharedLog().orElseThrow();
    int primary = log.isLed(part) ? log.primary(part) : ReplicatedLog.NOBODY;
    return WholeStatus.ofAbsentPart(whole, news, primary, log.fronts(part));
  }

  private List<String> namesOf(long sites) {
    List<String> names = cluster.topology().sites();
    return IntStream.range(0, names.size())
        .filter(site -> ((sites >>> site) & 1) != 0)
        .mapToObj(names::get)
        .toList();
  }

  @Override
  public void reconfigure(Cluster changed) {
    cluster = changed;
    member.reconfigure(changed);
  }

  @Override
  public void restrict(ReplicatedLog.Restriction restriction) {
    member.restrict(restriction);
  }

  @Override
  public int highestMember() {
    return member.highestMember();
  }

  @Override
  public Optional<String> declareLost(int node) {
    return member.declareLost(node);
  }

  @Override
  public Optional<String> confirmMembers(Set<Integer> members) {
    return member.confirmMembers(members);
  }

  @Override
  public void handOver(Runnable done) {
    member.handOver(done);
  }

  @Override
  public void close() {
    loops.close();
  }

  private final class Shell implements SiteMember.Shell {
    @Override
    public Loop loop(Host host, int part) {
      return loops.of(part);
    }

    @Override
    public Disk disk(Host host, String folder, Loop loop) {
      return ((FileDisk) host.disk()).subfolder(folder, loop);
    }

    @Override
    public void prepare(int part, Node node) {
      node.onVersion(version -> onVersion.accept(version));
      node.onNewLeader(doors.get(part)::tellNews);
    }
  }

  /** One part, as the listeners and the site's loop see it. */
  private final class Door implements Backend {
    private final int part;
    private final Loop loop;
    private final boolean sharesLoop;

    // On the site's loop.
    private @Nullable Sample latest;
    private boolean isAsked;
    private long askedNanos;

    Door(int part) {
      this.part = part;
      loop = loops.of(part);
      sharesLoop = loop.equals(host.loop());
    }

    /** On the site's loop, which never waits for another. So it gets the last answer. */
    Optional<Sample> sample() {
      Node node = member.node(part);
      if (node == null) {
        latest = null;
      } else if (sharesLoop) {
        latest = Sample.of(node);
      } else if (!isAsked) {
        isAsked = true;
        askedNanos = loop.nanos();
        loop.execute(() -> tell(node));
      }
      return Optional.ofNullable(latest);
    }

    long stalledNanos() {
      return isAsked ? loop.nanos() - askedNanos : 0;
    }

    void tellNews() {
      Node node = member.node(part);
      if (sharesLoop) {
        onNews.run();
      } else if (node != null) {
        tell(node);
      }
    }

    private void tell(Node node) {
      Sample sample = Sample.of(node);
      host.loop().execute(() -> hear(sample));
    }

    private void hear(Sample sample) {
      boolean isNews =
          latest == null
              || latest.status.leader() != sample.status.leader()
              || latest.status.ready() != sample.status.ready();
      latest = sample;
      isAsked = false;
      if (isNews) {
        onNews.run();
      }
    }

    @Override
    public Intake intake(Caller caller) {
      return member.intake(part, caller);
    }

    @Override
    public SiteMoment moment() {
      return member.moment(part);
    }

    @Override
    public PartOrders orders() {
      return member.orders(part);
    }

    @Override
    public Behind behind() {
      Node node = member.node(part);
      return node == null || !member.runs(part) ? Behind.NONE : node.behind();
    }
  }
}
