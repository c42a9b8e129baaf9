package dev.escrow.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Reply;
import dev.escrow.bench.cluster.LocalCluster;
import dev.escrow.bench.cluster.NodeProcess;
import dev.escrow.bench.demo.ControlPort;
import dev.escrow.bench.demo.Demo;
import dev.escrow.bench.demo.Order;
import dev.escrow.client.EscrowClient;
import dev.escrow.local.Layout;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * One demo of real processes for all the tests of a run, made whole again after each. Tests keep
 * apart by opening accounts of their own. The nodes' logs stay in {@code target/demo-*}.
 */
final class SharedDemo implements AutoCloseable {
  static final List<String> SITES = List.of("iad", "fra", "sin");

  /** Long, so that a starved machine makes the tests slow and not wrong. */
  static final Duration PATIENCE = Duration.ofSeconds(60);

  final Path folder;

  private final Demo demo;
  private final Map<String, EscrowClient> clients = new HashMap<>();
  private int accounts;

  private SharedDemo(LocalCluster.Extra... extras) throws IOException, InterruptedException {
    folder = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "demo-");
    demo = new Demo(folder, Layout.of(SITES, 3).withParts(Division.parts()), extras);
    for (String site : SITES) {
      clients.put(
          site, EscrowClient.builder(site, grpc(site)).token(token()).timeout(PATIENCE).build());
    }
  }

  LocalCluster cluster() {
    return demo.cluster();
  }

  URI console() {
    return demo.console();
  }

  String token() {
    return demo.file().token();
  }

  List<String> grpc(String site) {
    return requireNonNull(demo.file().grpc().get(site));
  }

  EscrowClient client(String site) {
    return requireNonNull(clients.get(site));
  }

  Http http(String site, int node) {
    return new Http(cluster().nodes(site).get(node).endpoint().http(), token());
  }

  String newAccount() {
    return "account-" + accounts++;
  }

  String accountWith(long units) {
    String account = newAccount();
    assertThat(client("iad").purchase(account, "opening", units)).isInstanceOf(Reply.Yes.class);
    return account;
  }

  /** Returns once every site holds some of the units, or fails. */
  String accountSpreadWith(long units) throws Exception {
    String account = accountWith(units);
    for (String site : SITES) {
      await(site + " holds rights", () -> held(site, account) > 0);
    }
    return account;
  }

  long held(String site, String account) {
    return ((Reply.LocalBalance) client(site).localBalance(account)).held();
  }

  Reply.Balance balance(String account) {
    return (Reply.Balance) client("iad").balance(account);
  }

  void fault(Order order) throws IOException, InterruptedException {
    ControlPort.send(demo.file(), order);
  }

  /** Returns once both sides have noticed. */
  void cutOff(String site) throws Exception {
    fault(new Order.Cut(site, "rest", false));
    awaitCutOff(site);
  }

  void awaitCutOff(String site) throws Exception {
    for (String other : SITES) {
      if (!other.equals(site)) {
        await(site + " is cut off", () -> sees(site, other, "cut") && sees(other, site, "cut"));
      }
    }
  }

  /** Ends every fault, and returns once every node is ready and reaches every site. */
  void mend() throws Exception {
    cluster().injector().heal();
    for (NodeProcess node : cluster().nodes()) {
      assertThat(node.hasCrashed()).as("see %s", node.log()).isFalse();
      node.resume();
      if (!node.isRunning()) {
        node.restart();
      }
    }
    cluster().awaitReady();
    cluster().awaitLinks();
  }

  static void await(String what, Callable<Boolean> condition) throws Exception {
    long limitNanos = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.call()) {
      if (System.nanoTime() - limitNanos > 0) {
        throw new AssertionError("gave up waiting until " + what);
      }
      Thread.sleep(20);
    }
  }

  private boolean sees(String site, String other, String reach) throws Exception {
    for (int node = 0; node < cluster().nodes(site).size(); node++) {
      var status = http(site, node).get("/v1/status").json();
      if (!status.path("reach").path(other).asText().equals(reach)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    clients.values().forEach(EscrowClient::close);
    demo.close();
  }

  /** Gives the demo to the constructors of test classes. */
  static class Provider implements ParameterResolver, AfterEachCallback {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == SharedDemo.class;
    }

    @Override
    public SharedDemo resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return demo(context);
    }

    @Override
    public void afterEach(ExtensionContext context) throws Exception {
      demo(context).mend();
    }

    private SharedDemo demo(ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .getOrComputeIfAbsent(getClass(), _ -> start(), SharedDemo.class);
    }

    LocalCluster.Extra[] extras() {
      return new LocalCluster.Extra[0];
    }

    private SharedDemo start() {
      try {
        return new SharedDemo(extras());
      } catch (Exception e) {
        throw new AssertionError("the demo did not start", e);
      }
    }
  }

  /** Its demo is another one, which also runs an archiver. */
  static final class WithArchiver extends Provider {
    @Override
    LocalCluster.Extra[] extras() {
      return new LocalCluster.Extra[] {LocalCluster.Extra.ARCHIVER};
    }
  }

  /** Runs a command against this demo, and asserts its exit code. */
  Run command(int exit, String line) throws Exception {
    Run run =
        Run.escrow(
            Stream.concat(Stream.of(line.split(" ", -1)), Stream.of("--dir=" + folder)).toArray());
    assertThat(run.exit()).as("%s", run).isEqualTo(exit);
    return run;
  }
}
