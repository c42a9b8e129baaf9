package dev.escrow.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.server.security.Access;
import dev.escrow.server.security.Keyring;
import dev.escrow.server.security.Role;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenCheckTest {
  private static final int READERS = 16;

  @Test
  void noneOfABurstOfReadersGetsInByKeysThatAreDueToBeReadAgain(@TempDir Path folder)
      throws Exception {
    Path file = folder.resolve("keys.json");
    Keyring keys = Keyring.fresh();
    String token =
        keys.issue(new Access.Granted(Set.of(Role.READ), null, Instant.now().plusSeconds(3_600)));
    try (var threads = Executors.newFixedThreadPool(READERS)) {
      for (int burst = 0; burst < 20; burst++) {
        keys.write(file);
        TokenCheck check = TokenCheck.withKeys(file);
        Keyring.fresh().write(file);
        var together = new CyclicBarrier(READERS);
        Callable<Boolean> getsIn =
            () -> {
              together.await();
              return check.objection("Bearer " + token, "acme", _ -> false) == null;
            };

        assertThat(threads.invokeAll(Collections.nCopies(READERS, getsIn)))
            .map(Future::resultNow)
            .containsOnly(false);
      }
    }
  }
}
