package dev.escrow.server.config;

import static dev.escrow.server.config.JsonFiles.required;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.escrow.api.Parts;
import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.config.Cluster;
import io.netty.util.NetUtil;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The file that describes a cluster. Nodes' copies may differ in addresses only. One that can be
 * constructed is valid; mistakes are {@link SetupException}s.
 *
 * @param retentionS how long request IDs are remembered; a day by default
 * @param stewards names of sites; by default the most central ones
 * @param rttMs the usual round trip between each two sites, in the order of {@code sites}
 * @param founders how many of the sites were there at the start; by default all of them
 * @param feedBytes how much of its feed of events each site keeps; 8 GiB by default
 * @param parts how many parts the accounts are divided into; by default they are undivided
 */
public record ClusterFile(
    String secret,
    @Nullable Long retentionS,
    @Nullable List<String> stewards,
    int @Nullable [][] rttMs,
    @Nullable Integer founders,
    @Nullable Long feedBytes,
    @Nullable Integer parts,
    List<Site> sites) {
  private static final long MAX_RETENTION_SECONDS = 366 * 24 * 60 * 60;

  /**
   * A site. Its name is part of minted IDs.
   *
   * @param retired names of nodes that are to leave; they stay listed, and {@linkplain NodeList
   *     pass their positions on} in this order
   * @param returned names of nodes that have been taken back, once for each time. It only grows
   * @param sharedNames host names by which callers reach any of its nodes. Every node's certificate
   *     has them
   */
  public record Site(
      String name,
      List<Member> nodes,
      @Nullable List<String> retired,
      @Nullable List<String> returned,
      @Nullable List<String> sharedNames) {
    public Site {
      require(
          required(name, "name").matches("[a-z][a-z0-9_-]{0,31}"),
          "a site's name is a-z, then up to 31 of a-z, 0-9, '_' and '-', unlike '" + name + "'");
      nodes = new NodeList(required(nodes, "nodes"), requireNonNullElse(retired, List.of()));
      require(!nodes.isEmpty(), "a site has at least one node");
      List<String> names = nodes.stream().map(Member::name).toList();
      require(returned == null || names.containsAll(returned), "returned names a site's own nodes");
      require(
          sharedNames == null
              || sharedNames.stream()
                  .allMatch(
                      host -> host.matches("[A-Za-z0-9*._-]+") || NetUtil.isValidIpV6Address(host)),
          "a shared name is a host name or an IP address, with no port");
      if (retired != null) {
        require(
            names.containsAll(retired) && !retired.containsAll(names),
            "retired names some of a site's nodes, but not all");
      }
    }

    public Site(
        String name,
        List<Member> nodes,
        @Nullable List<String> retired,
        @Nullable List<String> returned) {
      this(name, nodes, retired, returned, null);
    }

    public Site(String name, List<Member> nodes, @Nullable List<String> retired) {
      this(name, nodes, retired, null);
    }

    public Site(String name, List<Member> nodes) {
      this(name, nodes, null);
    }

    public Site withSharedNames(List<String> more) {
      List<String> all =
          Stream.concat(requireNonNullElse(sharedNames, List.<String>of()).stream(), more.stream())
              .distinct()
              .toList();
      return new Site(name, nodes, retired, returned, all);
    }

    public NodeList nodeList() {
      return (NodeList) nodes;
    }

    /** The nodes that have positions, by their numbers. */
    public List<Member> holders() {
      return IntStream.range(0, nodeList().positions()).mapToObj(nodeList()::holderOf).toList();
    }

    /** The name of each node, by its number. */
    public List<String> nodeNames() {
      return holders().stream().map(Member::name).toList();
    }

    /** Whether the site lists this node, even if its position has passed on. */
    public boolean lists(String node) {
      return nodeList().positionOf(node) >= 0;
    }

    /**
     * The same, with a tilde before the name of each node that is retired, and then the number of
     * returns, if any, with a star before it. That list only grows, so its length will do.
     */
    public List<String> markedNodeNames() {
      return Stream.concat(
              nodeNames().stream()
                  .map(node -> retired != null && retired.contains(node) ? "~" + node : node),
              returns().isEmpty() ? Stream.empty() : Stream.of("*" + returns().size()))
          .toList();
    }

    List<Integer> returns() {
      return returned == null ? List.of() : returned.stream().map(nodeList()::positionOf).toList();
    }

    /** The numbers of the nodes that are not retired. */
    public List<Integer> members() {
      return IntStream.range(0, nodeList().positions())
          .filter(
              number -> retired == null || !retired.contains(nodeList().holderOf(number).name()))
          .boxed()
          .toList();
    }
  }

  /** A node, and where it listens for its peers and for callers. */
  public record Member(String name, Address peer, Address http, Address grpc) {
    public Member {
      require(
          required(name, "name").matches("[a-z0-9][a-z0-9_-]{0,62}"),
          "a node's name is 1 to 63 of a-z, 0-9, '_' and '-', unlike '" + name + "'");
      requireDistinct(
          List.of(required(peer, "peer"), required(http, "http"), required(grpc, "grpc")),
          "address");
    }
  }

  public ClusterFile(
      String secret,
      @Nullable Long retentionS,
      @Nullable List<String> stewards,
      int @Nullable [][] rttMs,
      List<Site> sites) {
    this(secret, retentionS, stewards, rttMs, null, sites);
  }

  public ClusterFile(
      String secret,
      @Nullable Long retentionS,
      @Nullable List<String> stewards,
      int @Nullable [][] rttMs,
      @Nullable Integer founders,
      List<Site> sites) {
    this(secret, retentionS, stewards, rttMs, founders, null, sites);
  }

  public ClusterFile(
      String secret,
      @Nullable Long retentionS,
      @Nullable List<String> stewards,
      int @Nullable [][] rttMs,
      @Nullable Integer founders,
      @Nullable Long feedBytes,
      List<Site> sites) {
    this(secret, retentionS, stewards, rttMs, founders, feedBytes, null, sites);
  }

  public ClusterFile(
      String secret,
      @Nullable Long retentionS,
      @Nullable List<String> stewards,
      int @Nullable [][] rttMs,
      @Nullable Integer founders,
      @Nullable Long feedBytes,
      @Nullable Integer parts,
      List<Site> sites) {
    require(!required(secret, "secret").isBlank(), "the secret is empty");
    sites = List.copyOf(required(sites, "sites"));
    int size = sites.size();
    require(
        size >= 1 && size <= Topology.MAX_SITES, "there are 1 to " + Topology.MAX_SITES + " sites");
    List<String> names = sites.stream().map(Site::name).toList();
    List<Member> members = sites.stream().flatMap(site -> site.nodes().stream()).toList();
    requireDistinct(names, "site");
    requireDistinct(members.stream().map(Member::name).toList(), "node");
    requireDistinct(
        sites.stream().flatMap(site -> site.holders().stream()).map(Member::peer).toList(),
        "peer address");
    require(
        retentionS == null || (retentionS >= 1 && retentionS <= MAX_RETENTION_SECONDS),
        "retention_s is from 1 to " + MAX_RETENTION_SECONDS);
    if (stewards != null) {
      requireDistinct(stewards, "steward");
      require(
          !stewards.isEmpty() && names.containsAll(stewards),
          "stewards are one or more of the sites " + names);
    }
    if (rttMs != null) {
      require(
          rttMs.length == size && Arrays.stream(rttMs).allMatch(row -> row.length == size),
          "rtt_ms has a row and a column for each of the " + size + " sites");
      require(
          Arrays.stream(rttMs).flatMapToInt(Arrays::stream).allMatch(ms -> ms >= 0 && ms <= 10_000),
          "rtt_ms holds figures from 0 to 10000");
    }
    require(
        founders == null || (founders >= 1 && founders <= size), "founders is from 1 to " + size);
    require(feedBytes == null || feedBytes >= 1, "feed_bytes is at least 1");
    require(parts == null || (parts >= 1 && parts <= Parts.MAX), "parts is from 1 to " + Parts.MAX);
    this.parts = parts;
    this.founders = founders;
    this.feedBytes = feedBytes;
    this.secret = secret;
    this.retentionS = retentionS;
    this.stewards = stewards;
    this.rttMs = rttMs;
    this.sites = sites;
  }

  public static ClusterFile read(Path path) {
    return JsonFiles.read(path, ClusterFile.class);
  }

  public void write(Path path) {
    JsonFiles.write(path, this);
  }

  /** Adds to an existing file what this one has beyond it, and keeps the file's comments. */
  public void amend(Path path) {
    JsonFiles.amend(path, this);
  }

  /** It is 1 if the accounts are undivided. */
  public int partCount() {
    return requireNonNullElse(parts, 1);
  }

  /** An undivided cluster's file names no parts, so that every release can read it. */
  public ClusterFile withParts(int count) {
    Integer named = count == 1 ? null : count;
    return new ClusterFile(secret, retentionS, stewards, rttMs, founders, feedBytes, named, sites);
  }

  public ClusterFile withSites(List<Site> others) {
    return new ClusterFile(secret, retentionS, stewards, rttMs, founders, feedBytes, parts, others);
  }

  public Cluster cluster() {
    List<Integer> listedCounts = sites.stream().map(site -> site.nodeList().positions()).toList();
    Map<Integer, List<Integer>> passedOn = new HashMap<>();
    for (int site = 0; site < sites.size(); site++) {
      passedOn.put(site, sites.get(site).nodeList().passedOn());
    }
    passedOn.values().removeIf(List::isEmpty);
    return new Cluster(
            topology(),
            secret,
            listedCounts,
            sites.stream().map(Site::members).toList(),
            sites.stream().map(Site::returns).toList(),
            requireNonNullElse(feedBytes, Cluster.DEFAULT_FEED_BYTES))
        .withParts(partCount())
        .withPassedOn(Map.copyOf(passedOn));
  }

  public Topology topology() {
    List<String> names = sites.stream().map(Site::name).toList();
    int[][] rtt = requireNonNullElse(rttMs, new int[names.size()][names.size()]);
    long retention = requireNonNullElse(retentionS, Topology.DEFAULT_RETENTION_SECONDS);
    Topology all =
        stewards == null
            ? Topology.withCentralStewards(names, rtt, retention)
            : new Topology(
                names, stewards.stream().map(names::indexOf).sorted().toList(), rtt, retention);
    return all.foundedBy(requireNonNullElse(founders, names.size()));
  }

  public List<NodeId> nodeIds() {
    var ids = new ArrayList<NodeId>();
    for (int site = 0; site < sites.size(); site++) {
      for (int number = 0; number < sites.get(site).nodeList().positions(); number++) {
        ids.add(new NodeId(site, number));
      }
    }
    return ids;
  }

  public Member member(NodeId id) {
    return sites.get(id.site()).nodeList().holderOf(id.number());
  }

  /** The node's index in its site's list, which tells it from other holders of its position. */
  public int placeOf(NodeId id) {
    return sites.get(id.site()).nodeList().placeOf(id.number());
  }

  /** Whether the node is listed, but a later one has its position. */
  public boolean hasPassedOn(String nodeName) {
    return sites.stream()
        .anyMatch(site -> site.lists(nodeName) && !site.nodeNames().contains(nodeName));
  }

  public NodeId find(String nodeName) {
    require(
        !hasPassedOn(nodeName),
        nodeName + " is retired for good, since a later node has its position; erase its data");
    return nodeIds().stream()
        .filter(id -> member(id).name().equals(nodeName))
        .findFirst()
        .orElseThrow(() -> new SetupException("the cluster file has no node '" + nodeName + "'"));
  }

  /** Makes sure that a running node can take up the other file in place of this one. */
  public void checkSuccessor(ClusterFile next, NodeId self) {
    require(next.partCount() == partCount(), "parts cannot change once a cluster is founded");
    require(
        next.sites.size() >= sites.size() && next.identityUpTo(sites.size() - 1).equals(identity()),
        "the secret, sites and stewards cannot change, except that sites can be appended");
    require(
        next.sites.size() == sites.size() || next.topology().founders() == topology().founders(),
        "a file that adds a site must set founders to the number of sites that the cluster began with");
    for (int site = 0; site < sites.size(); site++) {
      require(
          next.sites.get(site).nodes().size() >= sites.get(site).nodes().size(),
          "a node that leaves stays listed, and is named in retired");
    }
    NodePositions.of(this).checkKeptBy(next);
    for (int site = 0; site < sites.size(); site++) {
      List<Integer> earlier = sites.get(site).returns();
      require(
          next.sites.get(site).returns().stream().limit(earlier.size()).toList().equals(earlier),
          "names are only ever appended to returned");
    }
    require(
        next.member(self).equals(member(self)),
        "a node's own name and addresses change only with a restart");
  }

  /** A digest of the secret, sites, stewards and parts. */
  public String identity() {
    return identityUpTo(sites.size() - 1);
  }

  /**
   * What two nodes must agree on before they may talk. It ends with the later of their sites, since
   * a new site is added to one node's file at a time.
   */
  public String identityUpTo(int lastSite) {
    return identityOf(agreedUpTo(lastSite), partCount());
  }

  /** Two files that agree on this give every account the same first steward. */
  public String identityOfStewards() {
    return identityUpTo(Collections.max(topology().stewards()));
  }

  /** The parts of a peer with that identity, if its file differs from this in nothing else. */
  public OptionalInt partsOf(String identity, int lastSite) {
    String agreed = agreedUpTo(lastSite);
    return IntStream.rangeClosed(1, Parts.MAX)
        .filter(count -> identityOf(agreed, count).equals(identity))
        .findFirst();
  }

  private String agreedUpTo(int lastSite) {
    Topology topology = topology();
    return topology.sites().subList(0, lastSite + 1) + "\n" + topology.stewards() + "\n" + secret;
  }

  private static String identityOf(String agreed, int parts) {
    return digestOf(parts == 1 ? agreed : parts + " parts\n" + agreed);
  }

  /** Tells this cluster from others. It depends on the secret alone, which never changes. */
  public String clusterId() {
    return digestOf("cluster\n" + secret);
  }

  private static String digestOf(String text) {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8));
      return HexFormat.of().formatHex(digest, 0, 16);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  @Override
  public String toString() {
    return "cluster " + identity(); // Never the secret.
  }

  private static void requireDistinct(List<?> values, String what) {
    var seen = new HashSet<Object>();
    values.forEach(value -> require(seen.add(value), what + " '" + value + "' is listed twice"));
  }

  private static void require(boolean holds, String mistake) {
    if (!holds) {
      throw new SetupException(mistake);
    }
  }
}
