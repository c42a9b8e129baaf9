package dev.escrow.server.security;

import static java.util.Objects.requireNonNull;

import dev.escrow.server.config.SetupException;
import dev.escrow.server.machine.ConnectionLimit;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks callers' tokens against a file of keys, which may change while the node runs. */
public final class Guard {
  private static final Logger LOG = LoggerFactory.getLogger(Guard.class);
  private static final String SCHEME = "Bearer ";
  private static final Duration NOTE_GAP = Duration.ofMinutes(1);
  public static final Access.Denied MISSING =
      new Access.Denied("send 'Authorization: Bearer <token>'");
  private static final Access EXPIRED = new Access.Denied("this token has expired");
  private static final Access EARLY = new Access.Denied("this token is not valid yet: see its nbf");

  /** Issuers set {@code nbf} to the moment of issue, by a clock that may be ahead of this one. */
  private static final Duration START_LEEWAY = Duration.ofMinutes(1);

  private final @Nullable Path file;
  private final InstantSource clock;
  private final Expiries expiries = new Expiries();
  private final LongAdder expiredRefusals = new LongAdder();

  /** Signs only {@link #tokenForNoAccount}, since the file may have no secret. No file holds it. */
  private final Keyring.Key rehearsalKey = Keyring.Key.fresh();

  private volatile @Nullable Verifier verifier;
  private volatile @Nullable String trouble;

  /** With no file, every caller may do everything. */
  public Guard(@Nullable Path file, InstantSource clock) {
    this.file = file;
    this.clock = clock;
    this.verifier = file == null ? null : new Verifier(Keyring.read(file).withKey(rehearsalKey));
  }

  /** Reads the file again. If it cannot be used, the keys stay as they were. */
  public void reload() {
    if (file == null) {
      return;
    }
    try {
      Keyring latest = Keyring.read(file).withKey(rehearsalKey);
      if (!latest.equals(requireNonNull(verifier).keyring)) {
        verifier = new Verifier(latest);
      }
      trouble = null;
    } catch (SetupException e) {
      String mistake = String.valueOf(e.getMessage());
      if (!mistake.equals(trouble)) {
        LOG.error("Cannot use the token keys: {}", mistake);
      }
      trouble = mistake;
    }
  }

  /**
   * A valid token that lets its bearer spend nothing, for the node to try its own door with. It is
   * for no account, so it does not count as in use.
   */
  public String tokenForNoAccount() {
    Verifier current = verifier;
    var grant = new Access.Granted(Set.of(Role.REDEEM), Set.of(), clock.instant().plusSeconds(60));
    return current == null ? "" : current.keyring.issue(grant);
  }

  public boolean checksTokens() {
    return file != null;
  }

  /** Any token can read an alarm, so it says nothing of what a broken file holds. */
  public Optional<String> alarm() {
    if (trouble != null) {
      return Optional.of("Mend the token keys; the last good ones stay in use. The log says more.");
    }
    Verifier current = verifier;
    List<String> exposed = current == null ? List.of() : current.keyring.exposedIds();
    return exposed.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "a dismissed machine can still mint tokens; give callers new ones, and then retire the"
                + " token keys "
                + exposed
                + " with escrow token retire");
  }

  /** When the first of the tokens runs out that callers have used here in the last day. */
  public Optional<Instant> soonestExpiry() {
    return expiries.soonest(clock.instant());
  }

  /** How many calls and streams have been refused here for a token that had expired. */
  public long expiredRefusals() {
    return expiredRefusals.sum();
  }

  public Checker newChecker() {
    return new Checker();
  }

  /**
   * For one connection's thread. It verifies a signature only when the token or the keys change.
   */
  public final class Checker {
    private String lastHeader = "";
    private @Nullable Verifier lastVerifier;
    private Access lastAccess = MISSING;
    private Instant noteAfter = Instant.MIN;

    private Checker() {}

    /** If the token is good, the connection counts as that token's for as long as it stays so. */
    public Access check(@Nullable String authorization, ConnectionLimit.Place place) {
      Access access = check(authorization);
      if (access.equals(EXPIRED)) {
        expiredRefusals.increment();
      }
      if (access instanceof Access.Granted grant) {
        place.show(grant.id(), () -> check(authorization) instanceof Access.Granted);
      } else {
        place.noteTokenless();
      }
      return access;
    }

    @SuppressWarnings("ReferenceEquality") // A reload that changes nothing keeps the old object.
    public Access check(@Nullable String authorization) {
      Verifier current = verifier;
      if (current == null) {
        return Access.Granted.EVERYTHING;
      }
      if (authorization == null
          || !authorization.regionMatches(/* ignoreCase= */ true, 0, SCHEME, 0, SCHEME.length())) {
        return MISSING;
      }
      if (current != lastVerifier || !isLastHeader(authorization)) {
        lastAccess = current.verify(authorization.substring(SCHEME.length()).strip());
        lastHeader = authorization;
        lastVerifier = current;
        noteAfter = Instant.MIN;
      }
      if (!(lastAccess instanceof Access.Granted grant)) {
        return lastAccess;
      }
      Instant now = clock.instant();
      if (now.isAfter(noteAfter) && !Set.of().equals(grant.accounts())) {
        noteAfter = now.plus(NOTE_GAP);
        expiries.noteUse(grant.expiry(), now);
      }
      return at(now, grant);
    }

    private static Access at(Instant now, Access.Granted grant) {
      if (now.plus(START_LEEWAY).isBefore(grant.start())) {
        return EARLY;
      }
      return now.isBefore(grant.expiry()) ? grant : EXPIRED;
    }

    /** In constant time, since a proxy may put two callers on one connection. */
    private boolean isLastHeader(String header) {
      if (header.length() != lastHeader.length()) {
        return false;
      }
      int difference = 0;
      for (int i = 0; i < header.length(); i++) {
        difference |= header.charAt(i) ^ lastHeader.charAt(i);
      }
      return difference == 0;
    }
  }
}
