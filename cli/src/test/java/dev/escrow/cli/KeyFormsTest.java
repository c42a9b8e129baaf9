package dev.escrow.cli;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.escrow.server.config.ClusterFile;
import dev.escrow.server.config.SetupException;
import dev.escrow.server.security.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys and certificates as the real OpenSSL writes them. cert-manager writes the same forms. */
class KeyFormsTest {
  private static final String NODE_KEY = "iad-0.key";

  private final Path dir;

  KeyFormsTest(@TempDir Path dir) {
    this.dir = dir;
    assertThat(init("--site=iad=127.0.0.1,127.0.0.1")).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "openssl ec -in iad-0.key",
        "openssl ec -in iad-0.key -no_public",
        "openssl ecparam -name prime256v1; openssl ec -in iad-0.key",
        "openssl pkey -in iad-0.key -text",
        "openssl pkcs12 -export -in iad-0.pem -inkey iad-0.key -passout pass: | openssl pkcs12 -nodes -passin pass:",
        "awk '{printf \"%s\\r\\n\", $0}' iad-0.key"
      })
  void aNodeStartsWithItsKeyInAnyUnencryptedForm(String script) throws Exception {
    replace(NODE_KEY, script);
    assertThat(load().alarm()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "openssl x509 -in iad-0.pem -text",
        "cat iad-0.pem ca.pem",
        "cat iad-0.key iad-0.pem",
        "cat iad-0.pem iad-0.key",
        "openssl x509 -in iad-0.pem -outform DER"
      })
  void aNodeStartsWithWhateverSurroundsItsCertificate(String script) throws Exception {
    replace("iad-0.pem", script);
    assertThat(load().alarm()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          iad-0.key | cat iad-1.key                                         | not the key of its certificate
          iad-0.key | cat iad-0.pem                                         | holds no private key
          iad-0.key | openssl pkey -in iad-0.key -aes128 -passout pass:abcd | is encrypted
          iad-0.key | openssl ec -in iad-0.key -aes128 -passout pass:abcd   | is encrypted
          iad-0.key | openssl genpkey -algorithm ed25519                    | issue an ECDSA P-256 or an RSA key
          ca.pem    | openssl req -x509 -key iad-1.key -subj /CN=other      | peers would refuse
          """)
  void aNodeThatCouldFinishNoHandshakeDoesNotStartAndSaysWhy(
      String file, String script, String reason) throws Exception {
    replace(file, script);
    assertThatThrownBy(this::load).isInstanceOf(SetupException.class).hasMessageContaining(reason);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"genrsa -traditional 2048", "genrsa 2048", "ecparam -genkey -name secp384r1"})
  void initSignsWithAnAuthorityThatOpenSslHasMade(String generate) throws Exception {
    replace("ca.key", "openssl " + generate);
    replace("ca.pem", "rm iad-?.pem; openssl req -x509 -key ca.key -subj /CN=ours");

    assertThat(init()).isZero();
    assertThat(load().alarm()).isEmpty();
  }

  @Test
  void aRevokedNodesNewKeyIsOnTheCurveOfTheOthers() throws Exception {
    moveToP384("iad-0");
    moveToP384("iad-1");
    assertThat(init()).isZero();
    SecretKey before = secretWithPeer(load());

    assertThat(init("--dismiss=iad-1")).isZero();

    assertThat(load().alarm()).isEmpty();
    assertThat(secretWithPeer(load())).isNotNull().isNotEqualTo(before);
  }

  @Test
  void initListsNoKeysOnDifferentCurves() throws Exception {
    moveToP384("iad-1");

    assertThat(init()).isEqualTo(Exit.BAD_INPUT);
    assertThat(load().alarm()).isEmpty();
  }

  @Test
  void aListedKeyOnAnotherCurveStillRevokesTheOldOne() throws Exception {
    Tls running = load();
    moveToP384("iad-1");
    replace("nodes.pem", "cat iad-0.pem iad-1.pem");

    running.reload(ClusterFile.read(dir.resolve("cluster.json")));

    for (Tls tls : List.of(running, load())) {
      assertThat(secretWithPeer(tls)).isNull();
      assertThat(tls.alarm()).get().asString().contains("iad/iad-1", "curve");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "genrsa 2048",
        "ecparam -genkey -name prime256v1",
        "ecparam -genkey -name secp384r1"
      })
  void initCertifiesTheKeysThatItFindsThoughNoListNamesThem(String generate) throws Exception {
    replace("iad-1.key", "openssl " + generate);
    replace(NODE_KEY, "rm iad-?.pem nodes.pem; openssl " + generate);
    Path key = dir.resolve("tls").resolve(NODE_KEY);
    byte[] before = Files.readAllBytes(key);

    assertThat(init()).isZero();

    assertThat(key).hasBinaryContent(before);
    assertThat(load().alarm()).isEmpty();
  }

  @Test
  void aCertificateLastsNoLongerThanItsAuthority() throws Exception {
    replace("ca.pem", "rm iad-?.pem; openssl req -x509 -key ca.key -subj /CN=ours -days 3");
    assertThat(init()).isZero();

    assertThat(load().expiry()).isCloseTo(Instant.now().plus(3, DAYS), within(1, HOURS));
  }

  @Test
  void aCertificateLastsNoLongerThanAnIntermediate() throws Exception {
    replace("root.pem", "openssl req -x509 -key iad-1.key -subj /CN=root -days 900");
    replace(
        "ca.pem",
        "rm iad-?.pem; echo basicConstraints=CA:true >extensions;"
            + " openssl req -new -key ca.key -subj /CN=middle |"
            + " openssl x509 -req -CA root.pem -CAkey iad-1.key -set_serial 1 -extfile extensions -days 3");
    assertThat(init()).isZero();
    replace("iad-0.pem", "cat iad-0.pem ca.pem");
    replace("ca.pem", "cat root.pem");

    assertThat(load().expiry()).isCloseTo(Instant.now().plus(3, DAYS), within(1, HOURS));
  }

  @ParameterizedTest
  @CsvSource({
    "cat iad-0.pem; head -c 300 iad-1.pem, cut short",
    "cat iad-0.pem, lacks spiffe://escrow/iad/iad-1"
  })
  void aRunningNodeKeepsItsListIfACopyBreaksOff(String script, String cause) throws Exception {
    Tls tls = load();
    ClusterFile file = ClusterFile.read(dir.resolve("cluster.json"));

    replace("nodes.pem", script);
    tls.reload(file);

    assertThat(tls.secretSharedWith(file, file.find("iad-1"))).isNotNull();
    assertThat(tls.alarm().orElseThrow()).contains(cause);
  }

  @Test
  void noNodeStartsWithAListThatBreaksOffBetweenTwoCertificates() throws Exception {
    replace("nodes.pem", "cat iad-0.pem");

    assertThatThrownBy(this::load).hasMessageContaining("lacks spiffe://escrow/iad/iad-1");
  }

  @Test
  void aSuccessorWithTheSameNameDoesNotHideTheAuthoritysEnd() throws Exception {
    replace("ca.pem", "rm iad-?.pem; openssl req -x509 -key ca.key -subj /CN=ours -days 3");
    assertThat(init()).isZero();
    replace("ca.pem", "cat ca.pem; openssl req -x509 -key iad-1.key -subj /CN=ours -days 900");

    assertThat(load().expiry()).isCloseTo(Instant.now().plus(3, DAYS), within(1, HOURS));
  }

  @Test
  void aTrustedIntermediateDoesNotHideItsRootsEnd() throws Exception {
    replace("root.pem", "openssl req -x509 -key iad-1.key -subj /CN=root -days 3");
    replace(
        "ca.pem",
        "rm iad-?.pem; echo basicConstraints=CA:true >extensions;"
            + " openssl req -new -key ca.key -subj /CN=middle |"
            + " openssl x509 -req -CA root.pem -CAkey iad-1.key -set_serial 1 -extfile extensions -days 900");
    assertThat(init()).isZero();
    replace("ca.pem", "cat ca.pem root.pem");

    assertThat(load().expiry()).isCloseTo(Instant.now().plus(3, DAYS), within(1, HOURS));
  }

  @Test
  void aDismissalCountsAfterAnAdditionThatWasCalledOff() throws Exception {
    Tls tls = load();
    SecretKey before = secretWithPeer(tls);
    Path config = dir.resolve("cluster.json");
    ClusterFile file = ClusterFile.read(config);
    String text = Files.readString(config);
    JsonNode grown = new ObjectMapper().readTree(text);
    ((ArrayNode) grown.at("/sites/0/nodes"))
        .addObject()
        .put("name", "iad-2")
        .put("peer", "127.0.0.1:1")
        .put("http", "127.0.0.1:2")
        .put("grpc", "127.0.0.1:3");
    Files.writeString(config, grown.toString());
    assertThat(init()).isZero();
    tls.reload(file);

    Files.writeString(config, text);
    assertThat(init("--dismiss", "iad-1")).isZero();
    tls.reload(file);

    assertThat(secretWithPeer(tls)).isNotEqualTo(before);
    assertThat(tls.alarm()).isEmpty();
  }

  @Test
  void aCommandReadsItsAuthoritiesOnceSinceTheyMayComeFromAPipe() throws Exception {
    var options = new ClusterOptions();
    options.config = dir.resolve("cluster.json");
    options.authorities = dir.resolve("tls/ca.pem");
    options.token = "token";
    var _ = options.settingsFor("iad");

    replace("ca.pem", "true");

    assertThatCode(() -> options.connect("iad").close()).doesNotThrowAnyException();
  }

  @Test
  void aRevocationListMayShareTheAuthoritysFile() throws Exception {
    replace(
        "ca.pem",
        "cat ca.pem; touch index; (echo [own]; echo database=index) >own.cnf; openssl ca -gencrl"
            + " -config own.cnf -name own -cert ca.pem -keyfile ca.key -md sha256 -crldays 1");

    assertThat(load().alarm()).isEmpty();
  }

  private void moveToP384(String node) throws IOException, InterruptedException {
    replace(node + ".key", "openssl ecparam -genkey -name secp384r1");
    replace(
        node + ".pem",
        ("openssl req -new -key %1$s.key -subj /CN=%1$s | openssl x509 -req -CA ca.pem -CAkey ca.key"
                + " -set_serial 1 -extfile <(echo subjectAltName=URI:spiffe://escrow/iad/%1$s)")
            .formatted(node));
  }

  private @Nullable SecretKey secretWithPeer(Tls tls) {
    ClusterFile file = ClusterFile.read(dir.resolve("cluster.json"));
    return tls.secretSharedWith(file, file.find("iad-1"));
  }

  private Tls load() {
    ClusterFile file = ClusterFile.read(dir.resolve("cluster.json"));
    return Tls.load(dir.resolve("tls"), file, file.find("iad-0"));
  }

  /** Replaces a file with what the script prints. */
  private void replace(String file, String script) throws IOException, InterruptedException {
    var _ = Tools.program("openssl");
    var shell = new ProcessBuilder("bash", "-ec", "(" + script + ") >new; mv new " + file);
    Run run = Run.of(shell.directory(dir.resolve("tls").toFile()));
    assertThat(run.exit()).as(run.err()).isZero();
  }

  private int init(String... options) {
    return Main.lineOf(Main.COMMANDS)
        .execute(
            Stream.concat(Stream.of("init", dir.toString()), Stream.of(options))
                .toArray(String[]::new));
  }
}
