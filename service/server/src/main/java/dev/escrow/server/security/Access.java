package dev.escrow.server.security;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.server.config.SecretFiles;
import java.time.Instant;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a caller's token, or lack of one, comes to. */
public sealed interface Access {
  /** Why the call may not be made, or null if it may. */
  Reply.@Nullable Problem objection(Call call);

  /** Why the bearer may not watch the whole cluster, which names accounts, or null if it may. */
  Reply.@Nullable Problem objectionToWatching();

  /** Why the bearer may not have the sites keep their events for it, or null if it may. */
  Reply.@Nullable Problem objectionToArchiving();

  /** Why the bearer may not fence a site or credit its losses, or null if it may. */
  Reply.@Nullable Problem objectionToOrders();

  /** No valid token. */
  record Denied(Reply.Problem problem) implements Access {
    Denied(String detail) {
      this(new Reply.Problem(Code.UNAUTHENTICATED, detail));
    }

    @Override
    public Reply.Problem objection(Call call) {
      return problem;
    }

    @Override
    public Reply.Problem objectionToWatching() {
      return problem;
    }

    @Override
    public Reply.Problem objectionToArchiving() {
      return problem;
    }

    @Override
    public Reply.Problem objectionToOrders() {
      return problem;
    }
  }

  /**
   * A valid token.
   *
   * @param id its {@code jti}
   * @param accounts the only accounts that it is good for, or null for all
   * @param start when it becomes good, which is its {@code nbf}
   */
  record Granted(
      String id, Set<Role> roles, @Nullable Set<String> accounts, Instant start, Instant expiry)
      implements Access {
    public static final Granted EVERYTHING =
        new Granted("", EnumSet.of(Role.ADMIN), null, Instant.MIN, Instant.MAX);

    /** A new token that is good at once, whatever the clock of the node that checks it. */
    public Granted(Set<Role> roles, @Nullable Set<String> accounts, Instant expiry) {
      this(SecretFiles.randomHex(8), roles, accounts, Instant.MIN, expiry);
    }

    @Override
    public Reply.@Nullable Problem objection(Call call) {
      if (accounts != null && !accounts.contains(call.account())) {
        return new Reply.Problem(Code.FORBIDDEN, "this token is for other accounts");
      }
      for (Role role : roles) {
        if (role.allows(call.kind())) {
          return null;
        }
      }
      String kind = call.kind().name().toLowerCase(Locale.ROOT);
      return new Reply.Problem(Code.FORBIDDEN, "no role of this token allows the call " + kind);
    }

    @Override
    public Reply.@Nullable Problem objectionToWatching() {
      return (accounts == null && roles.contains(Role.READ)) || mayArchive()
          ? null
          : new Reply.Problem(Code.FORBIDDEN, "this takes the role read, for all accounts");
    }

    @Override
    public Reply.@Nullable Problem objectionToArchiving() {
      return mayArchive()
          ? null
          : new Reply.Problem(Code.FORBIDDEN, "this takes the role archive, for all accounts");
    }

    private boolean mayArchive() {
      return accounts == null && (roles.contains(Role.ARCHIVE) || roles.contains(Role.ADMIN));
    }

    @Override
    public Reply.@Nullable Problem objectionToOrders() {
      return accounts == null && roles.contains(Role.ADMIN)
          ? null
          : new Reply.Problem(Code.FORBIDDEN, "this takes the role admin, for all accounts");
    }
  }
}
