package dev.escrow.archive;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.FeedReply;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import dev.escrow.server.security.Access;
import dev.escrow.server.security.Guard;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides whether a bearer may read the archive, by the rules that the nodes apply. */
public interface TokenCheck {
  /**
   * Why the bearer may not read, or null if it may.
   *
   * @param account the account in question, or null for all
   * @param isFenced which sites must not be shown the token, since others may have their addresses
   */
  Reply.@Nullable Problem objection(
      @Nullable String authorization, @Nullable String account, Predicate<String> isFenced);

  /**
   * Uses the nodes' file of keys, and so works while no node does. Like them, it reads the file
   * again after a second.
   */
  static TokenCheck withKeys(Path keys) {
    var guard = new Guard(keys, InstantSource.system());
    var checkers = ThreadLocal.withInitial(guard::newChecker);
    var reloadNanos = new AtomicLong(System.nanoTime());
    return (authorization, account, _) -> {
      // The keys may be of any age after a quiet spell, so every reader waits for the new ones.
      synchronized (guard) {
        long now = System.nanoTime();
        if (now - reloadNanos.get() >= 0) {
          guard.reload();
          reloadNanos.set(now + Duration.ofSeconds(1).toNanos());
        }
      }
      Access access = checkers.get().check(authorization);
      return account == null
          ? access.objectionToWatching()
          : access.objection(Call.balance(account));
    };
  }

  /**
   * Tries the token on a read at the first member that answers, and so needs no keys.
   *
   * @param sites the settings of a client for each site, which nobody else may use
   */
  static TokenCheck byAsking(Supplier<Map<String, EscrowClient.Builder>> sites) {
    return (authorization, account, isFenced) -> {
      if (authorization == null || !authorization.matches("(?i)Bearer [!-~]{1,8192}")) {
        return Guard.MISSING.problem();
      }
      String token = authorization.substring("Bearer ".length());
      Reply.Problem objection =
          new Reply.Problem(Code.UNAVAILABLE, "every site that could check the token has left");
      for (var site : sites.get().entrySet()) {
        if (isFenced.test(site.getKey())) {
          continue;
        }
        try (EscrowClient client = connect(site.getValue(), token)) {
          objection = objectionAt(client, account);
        }
        if (objection == null
            || objection.code() == Code.UNAUTHENTICATED
            || objection.code() == Code.FORBIDDEN) {
          break;
        }
      }
      return objection;
    };
  }

  private static EscrowClient connect(EscrowClient.Builder site, String token) {
    synchronized (site) {
      return site.token(token).timeout(Duration.ofSeconds(3)).build();
    }
  }

  private static Reply.@Nullable Problem objectionAt(
      EscrowClient client, @Nullable String account) {
    if (account == null) {
      return client.accounts(Long.MAX_VALUE) instanceof FeedReply.Failure no ? no.problem() : null;
    }
    // A local balance asks no other site, but not every role that may read a balance allows it.
    Reply reply = client.localBalance(account);
    if (reply instanceof Reply.Problem no && no.code() == Code.FORBIDDEN) {
      reply = client.call(Call.balance(account));
    }
    return reply instanceof Reply.Problem no ? no : null;
  }
}
