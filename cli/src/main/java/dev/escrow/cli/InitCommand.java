package dev.escrow.cli;

import static java.util.stream.Collectors.joining;

import dev.escrow.host.NodeId;
import dev.escrow.ledger.model.StewardChoice;
import dev.escrow.local.Layout;
import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.SecretFiles;
import dev.escrow.server.config.SetupException;
import dev.escrow.server.config.WholeFiles;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Authority;
import dev.escrow.server.security.Keyring;
import dev.escrow.server.security.Role;
import dev.escrow.server.security.Signer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "init",
    description = {
      "Make a cluster file, certificates, token keys and a token for each role.",
      "Unless told to revoke or dismiss, it replaces no key or token. Run it again, without --site, to make what is missing: the certificate"
          + " of a node added to the file, or a certificate or token that was deleted so as to renew it."
    },
    footer = {
      "",
      "Example:",
      "  ./escrow init prod --site iad=10.0.0.1,10.0.0.2,10.0.0.3 \\",
      "      --site fra=10.1.0.1,10.1.0.2,10.1.0.3 --wan workloads/wan-12.json",
      "  ./escrow init prod --add-site sin=10.2.0.1,10.2.0.2,10.2.0.3 --wan workloads/wan-12.json",
      "  ./escrow init prod --dismiss iad-1"
    })
@SuppressWarnings("NullAway.Init") // picocli fills in the required parameter.
final class InitCommand implements Callable<Void> {
  private static final int PEER_PORT = 7100;
  private static final int HTTP_PORT = 8100;
  private static final int GRPC_PORT = 8200;
  private static final Duration TOKEN_LIFE = Duration.ofDays(365);
  private static final List<String> SECRETS =
      List.of("/cluster.json", "/token-keys.json", "/" + Signer.FILE, "/tls/", "/tokens/");

  @Parameters(paramLabel = "DIR", description = "Where to put them.")
  Path dir;

  @Option(
      names = "--site",
      paramLabel = "NAME=HOST,...",
      description =
          "A site and its nodes' hosts. Ports are 7100 for peers, 8100 for HTTP and 8200 for gRPC,"
              + " and one more each time that a host comes again.")
  Map<String, String> hostsBySite = new LinkedHashMap<>();

  @Option(
      names = "--add-site",
      paramLabel = "NAME=HOST,...",
      description =
          "Add a site to the cluster in DIR. Give every node the new file and nodes.pem, and then start the new site.")
  Map<String, String> hostsByNewSite = new LinkedHashMap<>();

  // A site of one saves two machines. It is refused by default because no majority can tell its
  // node from a copy. Allow it only where no unit matters. See journal/setup-and-alarms.md.
  @Option(
      names = "--trial",
      description =
          "Allow a new site of one node. Its data dies with its disk, and a copy of it can spend"
              + " the same units again, so use it only to try the service.")
  boolean trial;

  @Option(
      names = "--shared-name",
      paramLabel = "SITE=HOST,...",
      description =
          "A name for all of a site's nodes, such as a load balancer's or a DNS name with several addresses. It is added to their certificates, which keep their keys.")
  Map<String, String> sharedNamesBySite = new LinkedHashMap<>();

  @Option(
      names = "--wan",
      paramLabel = "FILE",
      description = "Round trips between the sites, as in workloads/wan-12.json.")
  @Nullable Path wan;

  @Mixin Demand demand = new Demand();

  @Option(
      names = "--parts",
      paramLabel = "N",
      description =
          "For a new cluster: how many parts to divide the accounts into, so that a large site's"
              + " nodes share its work. It can never change (default: by the sites' sizes, and 1 for small sites).")
  @Nullable Integer parts;

  @Option(
      names = "--revoke",
      paramLabel = "NODE",
      description =
          "Give the node a new key and certificate. Each node that gets the new tls/nodes.pem refuses the old ones. If the machine has left your hands, use --dismiss.")
  List<String> revoked = new ArrayList<>();

  @Option(
      names = "--dismiss",
      paramLabel = "NODE|SITE",
      description =
          "Take all power from machines that are retired, fenced or stolen: revoke their certificates, and replace the token keys that they hold and the tokens in DIR.")
  List<String> dismissed = new ArrayList<>();

  // A shared secret lets callers sign their own tokens, and a node checks a new token in 4.5
  // microseconds and not 57. It is not the default, because every node could then mint an admin's
  // token. Choose it only if your callers sign. See journal/public-token-keys.md.
  @Option(
      names = "--public-key",
      negatable = true,
      description =
          "For a new cluster: sign tokens with a private key that goes to no node, which is the"
              + " default. With --no-public-key, every node holds a secret that can mint any token.")
  @Nullable Boolean publicKey;

  @Override
  public Void call() throws IOException {
    Path clusterFile = dir.resolve("cluster.json");
    if (Files.exists(clusterFile) != hostsBySite.isEmpty()) {
      throw new SetupException(
          hostsBySite.isEmpty()
              ? "name each site, as in --site iad=10.0.0.1,10.0.0.2,10.0.0.3"
              : clusterFile + " exists already; edit it, and run this again without --site");
    }
    if (publicKey != null && hostsBySite.isEmpty()) {
      throw new SetupException(
          "--public-key is for a new cluster; for this one, run: escrow token rotate --public-key");
    }
    if (demand.isGiven() && hostsBySite.isEmpty()) {
      throw new SetupException("--demand is for a new cluster; for this one, run: escrow move");
    }
    if (parts != null && hostsBySite.isEmpty()) {
      throw new SetupException("--parts is for a new cluster; this one's cannot change");
    }
    if (!hostsBySite.isEmpty()) {
      ClusterFile file = describeCluster();
      file =
          file.withParts(parts == null ? PartsChoice.forSites(file.cluster().nodeCounts()) : parts);
      file.sites().forEach(this::checkSizeOfNew);
      file.write(clusterFile);
    }
    return SecretFiles.whileLocked(dir, () -> update(clusterFile));
  }

  private Void update(Path clusterFile) throws IOException {
    keepOutOfGit();
    if (!hostsByNewSite.isEmpty()) {
      ClusterFile grown = grow(ClusterFile.read(clusterFile));
      grown.sites().stream()
          .filter(site -> hostsByNewSite.containsKey(site.name()))
          .forEach(this::checkSizeOfNew);
      grown.amend(clusterFile);
    }
    if (!sharedNamesBySite.isEmpty()) {
      withSharedNames(ClusterFile.read(clusterFile)).amend(clusterFile);
    }
    ClusterFile file = ClusterFile.read(clusterFile);
    checkSizesOfNewSites(file);
    file.sites().forEach(this::checkCanSpareTheDismissed);
    Authority.certify(dir.resolve("tls"), file);
    revoked.forEach(node -> Authority.revoke(dir.resolve("tls"), file, file.find(node)));
    makeTokens();
    if (!dismissed.isEmpty()) {
      dismiss(file);
      return null;
    }
    ClusterFile.Site example =
        hostsByNewSite.isEmpty() ? file.sites().getFirst() : file.sites().getLast();
    System.out.printf(
        """
        Made in %1$s:
          cluster.json, token-keys.json, tls/ca.pem   for every node
          tls/nodes.pem                               for every node, again whenever a key is new
          tls/NAME.pem, tls/NAME.key                  for that node alone
          tls/ca.pem, tokens/ROLE                     for callers; the tokens last a year
          tls/ca.key                                  for no node: lock it away
        %3$s
        Start each node like this:
          ./escrow node --config %1$s/cluster.json --name %2$s --data DATA \\
              --tls %1$s/tls --token-keys %1$s/token-keys.json

        When all of a new site's nodes are up, found it, once:
          ESCROW_TOKEN=$(cat %1$s/tokens/admin) ./escrow confirm-nodes SITE \\
              --config %1$s/cluster.json --ca %1$s/tls/ca.pem
        """,
        dir,
        example.nodeNames().get(example.members().getFirst()),
        Files.exists(dir.resolve(Signer.FILE))
            ? "  %-43s for no node: it signs the tokens%n".formatted(Signer.FILE)
            : "");
    if (!hostsBySite.isEmpty() && file.partCount() > 1) {
      System.out.printf(
          "%nThe accounts are divided into %d parts, so that a site's nodes share its work."
              + " That is final once a node has started; see docs/parts.md.%n",
          file.partCount());
    }
    if (!hostsBySite.isEmpty() && file.sites().size() > 1) {
      System.out.print("\n" + StewardsReport.of(file));
    }
    return null;
  }

  /** Sites can also be written by hand. With no list, the keys tell a new cluster from an old. */
  private void checkSizesOfNewSites(ClusterFile file) {
    Path list = dir.resolve("tls").resolve(Authority.NODES_FILE);
    for (int site = 0; site < file.sites().size(); site++) {
      boolean known =
          Files.exists(list)
              ? Authority.listsSite(list, file, site)
              : Files.exists(dir.resolve("token-keys.json"));
      if (!known) {
        checkSizeOfNew(file.sites().get(site));
      }
    }
  }

  private void checkSizeOfNew(ClusterFile.Site site) {
    if (site.members().size() == 1 && !trial) {
      throw new SetupException(
          site.name()
              + " has only one node, so it would be lost with one disk, and a copy of it could spend its units again; give it three, or add --trial if you are only trying the service");
    }
  }

  /** A node that has replaced a dismissed one under its name has the same key, and loses it too. */
  private void checkCanSpareTheDismissed(ClusterFile.Site site) {
    List<String> named = dismissedMembers(site);
    if (named.size() > 1 && 2 * named.size() >= site.members().size()) {
      throw new SetupException(
          "%s would have no majority without %s, even if new machines run under those names; dismiss them one at a time, or dismiss the site if all of it is lost"
              .formatted(site.name(), String.join(", ", named)));
    }
  }

  /** Those that are dismissed by their own names, and not retired. */
  private List<String> dismissedMembers(ClusterFile.Site site) {
    return site.members().stream().map(site.nodeNames()::get).filter(dismissed::contains).toList();
  }

  private void dismiss(ClusterFile file) {
    List<NodeId> nodes = dismissed.stream().flatMap(name -> named(name, file).stream()).toList();
    nodes.forEach(node -> Authority.revoke(dir.resolve("tls"), file, node));
    Path keys = dir.resolve("token-keys.json");
    Keyring keyring = Keyring.read(keys).afterExposure();
    String names =
        Stream.concat(
                nodes.stream().map(node -> file.member(node).name()),
                dismissed.stream().filter(file::hasPassedOn))
            .collect(joining(", "));
    if (keyring.exposedIds().isEmpty()) {
      System.out.printf(
          """
          Dismissed %2$s. Callers keep their tokens, since nodes hold only public keys. To finish:
            1. Copy %1$s/tls/nodes.pem to every node that you keep, at every site.
            2. Take the dismissed machines' addresses out of callers' lists.
          """,
          dir, names);
    } else {
      replaceExposedKeys(keys, keyring, names);
    }
    for (ClusterFile.Site site : file.sites()) {
      for (String node : dismissedMembers(site)) {
        System.out.printf(
            "A machine that replaces %2$s needs the new %1$s/tls/%2$s.pem and .key. If it runs already,"
                + " restart it with them right after step 1, since it is shut out until then.%n",
            dir, node);
      }
    }
  }

  private void replaceExposedKeys(Path keys, Keyring keyring, String dismissedNames) {
    keyring.write(keys);
    for (Role role : Role.values()) {
      issue(keys, role);
    }
    System.out.printf(
        """
        Dismissed %2$s. To finish:
          1. Copy %1$s/tls/nodes.pem and %1$s/token-keys.json to every node that you keep, at every site.
             Earlier tokens then give no orders, but can still buy, redeem and read.
          2. Give callers new tokens, from %1$s/tokens or escrow token issue, and take the
             dismissed machines' addresses out of their lists.
          3. Run this, and copy %1$s/token-keys.json again. The nodes raise an alarm until then.
        """,
        dir, dismissedNames);
    keyring
        .exposedIds()
        .forEach(id -> System.out.printf("     ./escrow token retire %s %s%n", keys, id));
  }

  /** The node of that name, or all of the site's, if they still have positions and so keys. */
  private static List<NodeId> named(String name, ClusterFile file) {
    if (file.hasPassedOn(name)) {
      return List.of();
    }
    List<NodeId> ofSite =
        file.nodeIds().stream()
            .filter(node -> file.sites().get(node.site()).name().equals(name))
            .toList();
    return ofSite.isEmpty() ? List.of(file.find(name)) : ofSite;
  }

  /** The folder may hold the operator's own files too, so the secrets are named one by one. */
  private void keepOutOfGit() throws IOException {
    Path ignored = dir.resolve(".gitignore");
    var lines = new ArrayList<>(Files.exists(ignored) ? Files.readAllLines(ignored) : List.of());
    List<String> missing = SECRETS.stream().filter(secret -> !lines.contains(secret)).toList();
    if (lines.addAll(missing)) {
      WholeFiles.writeLines(ignored, lines);
    }
  }

  private ClusterFile describeCluster() throws IOException {
    List<ClusterFile.Site> sites = append(List.of(), hostsBySite);
    var file = new ClusterFile(SecretFiles.randomHex(16), null, null, roundTrips(sites), sites);
    List<String> names = file.topology().sites();
    List<String> stewards =
        StewardChoice.of(file.topology().rttMillis(), demand.at(names)).stream()
            .map(names::get)
            .toList();
    return new ClusterFile(file.secret(), null, stewards, file.rttMs(), sites.size(), sites);
  }

  private ClusterFile grow(ClusterFile file) throws IOException {
    if (wan == null && file.rttMs() != null) {
      throw new SetupException("give the new site's round trips too, with --wan");
    }
    List<ClusterFile.Site> sites = append(file.sites(), hostsByNewSite);
    return new ClusterFile(
        file.secret(),
        file.retentionS(),
        stewardsOf(file),
        roundTrips(sites),
        file.topology().founders(),
        file.feedBytes(),
        file.parts(),
        sites);
  }

  private ClusterFile withSharedNames(ClusterFile file) {
    var sites = new ArrayList<>(file.sites());
    sharedNamesBySite.forEach(
        (name, hosts) -> {
          int site = file.topology().sites().indexOf(name);
          if (site < 0) {
            throw new SetupException("the cluster file has no site " + name);
          }
          sites.set(site, sites.get(site).withSharedNames(List.of(hosts.split(",", -1))));
        });
    return file.withSites(sites);
  }

  /** Written out, so that the round trips can be corrected later without moving the stewards. */
  private static List<String> stewardsOf(ClusterFile file) {
    return file.topology().stewards().stream().map(site -> file.sites().get(site).name()).toList();
  }

  private int @Nullable [][] roundTrips(List<ClusterFile.Site> sites) throws IOException {
    List<String> names = sites.stream().map(ClusterFile.Site::name).toList();
    if (wan == null && names.size() > 1) {
      System.err.println(
          "Without --wan the sites are taken to be side by side. If they are far apart, add rtt_ms"
              + " to the cluster file, or answers that need another site may come late.");
    }
    return wan == null ? null : Layout.of(wan, names, 1).rttMillis();
  }

  private static List<ClusterFile.Site> append(
      List<ClusterFile.Site> earlier, Map<String, String> hostsBySite) {
    var sites = new ArrayList<>(earlier);
    var nodesByHost = new HashMap<String, Integer>();
    earlier.forEach(
        site ->
            site.holders().forEach(node -> nodesByHost.merge(node.peer().host(), 1, Integer::sum)));
    for (var site : hostsBySite.entrySet()) {
      var nodes = new ArrayList<ClusterFile.Member>();
      for (String host : site.getValue().strip().split("\\s*,\\s*", -1)) {
        int offset = nodesByHost.merge(host, 1, Integer::sum) - 1;
        nodes.add(
            new ClusterFile.Member(
                site.getKey() + "-" + nodes.size(),
                Address.parse(host + ":" + (PEER_PORT + offset)),
                Address.parse(host + ":" + (HTTP_PORT + offset)).forCallers(),
                Address.parse(host + ":" + (GRPC_PORT + offset))));
      }
      sites.add(new ClusterFile.Site(site.getKey(), nodes));
    }
    return sites;
  }

  /** Nodes hold the keys too, so those are never made anew beside tokens that they have signed. */
  private void makeTokens() {
    Path keys = dir.resolve("token-keys.json");
    if (!Files.exists(keys)) {
      if (Files.exists(dir.resolve("tokens"))) {
        throw new SetupException("put " + keys + " back; every node has a copy");
      }
      if (publicKey == null || publicKey) {
        Signer.create(keys);
      } else {
        Keyring.fresh().write(keys);
      }
    }
    if (!Signer.canIssue(Keyring.read(keys))) {
      return;
    }
    for (Role role : Role.values()) {
      if (!Files.exists(tokenFile(role))) {
        issue(keys, role);
      }
    }
  }

  private void issue(Path keys, Role role) {
    var grant = new Access.Granted(EnumSet.of(role), null, Instant.now().plus(TOKEN_LIFE));
    SecretFiles.write(tokenFile(role), Signer.issue(keys, grant));
  }

  private Path tokenFile(Role role) {
    return dir.resolve("tokens").resolve(role.text());
  }
}
