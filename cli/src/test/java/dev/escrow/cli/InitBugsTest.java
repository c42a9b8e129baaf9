package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.bugs.KnownBug;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Guard;
import dev.escrow.server.security.Keyring;
import dev.escrow.server.security.Role;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of {@code escrow init}. */
class InitBugsTest {
  private final Path folder;

  InitBugsTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void byDefaultTheKeysThatANodeHoldsCannotMakeAnAdminsToken() {
    assertThat(init("127.0.0.1")).isZero();
    Path onEveryNode = folder.resolve("token-keys.json");
    Keyring keyring = Keyring.read(onEveryNode);

    if (!keyring.keys().isEmpty()) {
      String token =
          keyring.issue(
              new Access.Granted(Set.of(Role.ADMIN), null, Instant.now().plusSeconds(3600)));
      Access access = new Guard(onEveryNode, Instant::now).newChecker().check("Bearer " + token);
      KnownBug.showsIf(access instanceof Access.Granted, "a node's file makes an admin's token");
    }
    assertThat(keyring.keys()).isEmpty();
  }

  /** Commands reach a node through a {@link URI}. */
  @Test
  @ExpectedToFail(withExceptions = KnownBug.class)
  void aHostThatNoCommandCanReachIsRefused() {
    String host = "escrow_iad_1";
    assertThat(URI.create("https://" + host).getHost()).isNull();

    assertThat(KnownBug.showsAs(Exit.YES, init(host))).isEqualTo(Exit.BAD_INPUT);
  }

  private int init(String host) {
    return Main.lineOf(Main.COMMANDS).execute("init", folder.toString(), "--site=iad=" + host);
  }
}
