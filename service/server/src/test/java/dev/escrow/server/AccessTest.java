package dev.escrow.server;

import static dev.escrow.server.Clusters.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.auth0.jwt.JWT;
import com.auth0.jwt.algorithms.Algorithm;
import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Messages;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.EscrowGrpc;
import dev.escrow.api.v1.PurchaseRequest;
import dev.escrow.api.v1.StatusRequest;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Guard;
import dev.escrow.server.security.Keyring;
import dev.escrow.server.security.Role;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tries each of the callers' ways in without the right to it. PeerNetworkTest tries the peers'. */
class AccessTest {
  private static final String ACME = "/v1/accounts/acme";
  private final Instant tomorrow = Instant.now().plusSeconds(86_400);
  private static final PurchaseRequest PURCHASE =
      PurchaseRequest.newBuilder().setAccount("acme").setId("id").setUnits(1).build();

  @AutoClose private final TestServer server;
  @AutoClose private final RawHttp http;

  AccessTest(@TempDir Path folder) throws Exception {
    server = TestServer.secured(folder);
    http = server.http();
  }

  @Test
  void eachRoleMayMakeOnlyItsOwnCalls() {
    assertThat(statuses(server.token(Role.PURCHASE))).containsExactly(200, 403, 403, 403, 403);
    assertThat(statuses(server.token(Role.REDEEM))).containsExactly(403, 200, 200, 403, 403);
    assertThat(statuses(server.token(Role.READ))).containsExactly(403, 403, 200, 200, 200);
    assertThat(statuses(server.admin)).containsOnly(200);
    assertThat(server.node.seen).hasSize(1 + 2 + 3 + 5);
  }

  @Test
  void onlyAnAdminOfAllAccountsMayFenceOrCredit() {
    String narrow =
        server.keyring.issue(new Access.Granted(Set.of(Role.ADMIN), Set.of("acme"), tomorrow));
    for (Role role : List.of(Role.PURCHASE, Role.REDEEM, Role.READ)) {
      assertThat(orders(server.token(role))).containsOnly(403);
    }
    assertThat(orders(narrow)).containsOnly(403);
    assertThat(http.get("/v1/losses").status()).isEqualTo(403);
    assertThat(http.get("/v1/sites/fra/holdings").status()).isEqualTo(403);
    assertThat(orders("")).containsOnly(401);
    http.token = server.admin;
    assertThat(http.get("/v1/sites/fra/fence").status()).isEqualTo(405);
    assertThat(http.put("/v1/sites/fra/fence?dry_run", "").status()).isEqualTo(400);
    assertThat(server.node.ordered).isEmpty();

    assertThat(orders(server.admin)).containsOnly(200);
    assertThat(server.node.ordered)
        .containsExactly("fence fra", "credit acme", "lost 0", "nodes [0]");
  }

  @Test
  void onlyAnAdminMayBlockAPurchaseOrReopenAccounts() {
    assertThat(reopening(server.token(Role.PURCHASE))).containsOnly(403);
    assertThat(server.node.ordered).isEmpty();

    assertThat(reopening(server.admin)).containsOnly(200);
    assertThat(http.put(ACME + "/blocked-purchases/a?b", "").status()).isEqualTo(400);
    assertThat(server.node.ordered).containsExactly("find a/b", "block a/b", "reopen fra");
  }

  /** The node's file may be an old image's, with the same members as the newest. */
  @Test
  void aNodeIsNotConfirmedByAFileThatRetiresNodesWhichItsOwnLacks() {
    http.token = server.token(Role.ADMIN);

    assertThat(http.put("/v1/sites/iad/nodes/iad-0,~iad-7", "").status()).isEqualTo(400);
    assertThat(http.put("/v1/sites/iad/nodes/iad-0,*iad-0", "").status()).isEqualTo(400);
    assertThat(server.node.ordered).isEmpty();
  }

  @Test
  void onlyAnAdminMayMakeAnUpgradeFinal() {
    http.token = server.token(Role.PURCHASE);
    assertThat(http.put("/v1/protocol/12", "").status()).isEqualTo(403);

    http.token = server.admin;
    assertThat(http.put("/v1/protocol/next", "").status()).isEqualTo(400);
    assertThat(http.put("/v1/protocol/12", "").status()).isEqualTo(200);
    assertThat(server.node.ordered).containsExactly("accept 12");
  }

  private List<Integer> reopening(String token) {
    http.token = token;
    return List.of(
        http.get(ACME + "/blocked-purchases/a%2Fb").status(),
        http.put(ACME + "/blocked-purchases/a%2Fb", "").status(),
        http.put("/v1/sites/fra/reopen", "").status());
  }

  private List<Integer> orders(String token) {
    http.token = token;
    return List.of(
        http.put("/v1/sites/fra/fence", "").status(),
        http.put(ACME + "/credit", "{\"units\": 3}").status(),
        http.put("/v1/nodes/iad-0/lost", "").status(),
        http.put("/v1/sites/iad/nodes/iad-0", "").status());
  }

  @Test
  void aTokenForOneAccountIsNoGoodForAnother() throws Exception {
    String token =
        server.keyring.issue(new Access.Granted(Set.of(Role.ADMIN), Set.of("globex"), tomorrow));
    var stream = new TestStream(server.grpc(token));
    var stub = EscrowGrpc.newBlockingStub(server.grpc(token));

    assertThat(statuses(token)).containsOnly(403);
    assertThat(codeOf(catchThrowable(() -> stub.purchase(PURCHASE)))).isEqualTo(Code.FORBIDDEN);
    assertThat(((Reply.Problem) stream.ask(Call.balance("acme"))).code()).isEqualTo(Code.FORBIDDEN);
    assertThat(stream.ask(Call.balance("globex"))).isInstanceOf(Reply.Balance.class);
    assertThat(server.node.calls()).containsExactly(Call.balance("globex"));
  }

  @Test
  void aTokenIsGoodOnlyFromAMinuteBeforeItsStartEvenOnOneConnection() {
    Keyring.Key key = server.keyring.keys().getFirst();
    String header =
        "Bearer "
            + JWT.create()
                .withKeyId(key.id())
                .withJWTId("1")
                .withClaim("roles", List.of("admin"))
                .withNotBefore(tomorrow)
                .withExpiresAt(tomorrow.plusSeconds(60))
                .sign(Algorithm.HMAC256(key.secret()));
    var now = new AtomicReference<>(tomorrow.minusSeconds(61));
    Guard.Checker connection = new Guard(server.keys, now::get).newChecker();

    assertThat(connection.check(header)).isInstanceOf(Access.Denied.class);
    now.set(tomorrow.minusSeconds(60));
    assertThat(connection.check(header)).isInstanceOf(Access.Granted.class);
  }

  @Test
  void noBadTokenOpensAnyDoor() throws Exception {
    Keyring.Key key = server.keyring.keys().getFirst();
    var claims =
        JWT.create().withKeyId(key.id()).withJWTId("1").withClaim("roles", List.of("admin"));
    String endless = claims.sign(Algorithm.HMAC256(key.secret()));
    claims.withExpiresAt(tomorrow);
    String[] reader = server.token(Role.READ).split("\\.", -1);
    var base64 = Base64.getUrlDecoder();
    String promoted = new String(base64.decode(reader[1]), UTF_8).replace("read", "admin");
    reader[1] = Base64.getUrlEncoder().withoutPadding().encodeToString(promoted.getBytes(UTF_8));

    for (String token :
        List.of(
            "",
            "nonsense",
            server.file.secret(),
            endless,
            String.join(".", reader),
            claims.sign(Algorithm.none()),
            claims.sign(Algorithm.HMAC256("another secret")),
            Keyring.fresh().issue(new Access.Granted(Set.of(Role.ADMIN), null, tomorrow)),
            server.keyring.issue(new Access.Granted(Set.of(Role.ADMIN), null, Instant.EPOCH)))) {
      var channel = server.grpc(token);
      var stub = EscrowGrpc.newBlockingStub(channel);
      var reflection = ServerReflectionGrpc.newBlockingV2Stub(channel).serverReflectionInfo();

      assertThat(statuses(token)).as(token).containsOnly(401);
      assertThat(http.get("/v1/status").status()).isEqualTo(401);
      assertThat(new TestStream(channel).end.get(20, SECONDS)).isEqualTo("unauthenticated");
      assertThat(
              List.of(
                  catchThrowable(() -> stub.purchase(PURCHASE)),
                  catchThrowable(() -> stub.status(StatusRequest.getDefaultInstance())),
                  catchThrowable(reflection::read)))
          .map(AccessTest::codeOf)
          .containsOnly(Code.UNAUTHENTICATED);
    }
    assertThat(server.node.seen).isEmpty();
  }

  @Test
  void aGoodTokenDoesNotVouchForTheNextRequestOnItsConnection() {
    assertThat(statuses(server.admin)).containsOnly(200);
    assertThat(statuses("")).containsOnly(401);
  }

  @Test
  void revokingATokenShutsItOutOfConnectionsThatAreOpen() throws Exception {
    var stream = new TestStream(server.grpc(server.admin));
    assertThat(stream.ask(Call.balance("acme"))).isInstanceOf(Reply.Balance.class);

    server.keyring.revoking(server.admin).write(server.keys);

    await("it is refused", () -> http.get(ACME).status() == 401);
    stream.send(List.of(Call.balance("globex")));
    assertThat(stream.end.get(20, SECONDS)).isEqualTo("unauthenticated");
    assertThat(server.node.calls()).doesNotContain(Call.balance("globex"));
    assertThat(statuses(server.token(Role.ADMIN))).containsOnly(200);
  }

  @Test
  void keysRotateWithoutARestart() {
    Keyring both = server.keyring.withNewKey();
    String newer = both.issue(new Access.Granted(Set.of(Role.ADMIN), null, tomorrow));

    both.write(server.keys);
    await("the new key works", () -> statuses(newer).getFirst() == 200);
    assertThat(statuses(server.admin)).containsOnly(200);

    both.withoutKey(both.keys().getFirst().id()).write(server.keys);
    await("the old one does not", () -> statuses(server.admin).getFirst() == 401);
    assertThat(statuses(newer)).containsOnly(200);
  }

  @Test
  void aBrokenKeyFileRaisesAnAlarmAndChangesNothing() throws Exception {
    Files.writeString(server.keys, "{\"keys\": []}");

    await("the alarm", () -> http.get("/v1/status").body().contains("Mend the token keys"));
    assertThat(statuses(server.admin)).containsOnly(200);
    assertThat(statuses("")).containsOnly(401);
  }

  @Test
  void securedPortsTakeNoPlainText() throws Exception {
    var address = server.member.http();
    try (var plain = new RawHttp(new Socket(address.host(), address.port()), server.admin)) {
      RawHttp.Response refusal = plain.get(ACME);
      assertThat(refusal.status()).isEqualTo(400);
      assertThat(refusal.body()).startsWith("This port uses TLS");
      assertThatThrownBy(() -> plain.get(ACME)).isInstanceOf(UncheckedIOException.class);
    }
    var channel =
        NettyChannelBuilder.forAddress(server.member.grpc().resolve()).usePlaintext().build();
    assertThat(new TestStream(channel).end.get(20, SECONDS)).isEqualTo("unavailable");
    channel.shutdownNow();
  }

  /** Of a purchase, a redemption, a lookup, a balance and a local balance. */
  private List<Integer> statuses(String token) {
    http.token = token;
    return List.of(
        http.post(ACME + "/purchases", "id", "{\"units\":1}").status(),
        http.post(ACME + "/redemptions", "id", "{\"units\":1}").status(),
        http.get(ACME + "/redemptions/id").status(),
        http.get(ACME).status(),
        http.get(ACME + "?view=local").status());
  }

  private static Code codeOf(Throwable error) {
    return Messages.toProblem(error).code();
  }
}
