package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.Reply;
import dev.escrow.archive.Balances.Line;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** Imports that follow each other under one batch. {@code ImportIT} has debts, on real nodes. */
class AccountImportTest {
  private static final Line EXPIRING = new Line("acme", 1_000, Instant.ofEpochSecond(9_000));
  private static final Line LASTING = new Line("acme", 1_000, null);
  private static final Line TOP_UP = new Line("acme", 50, null);

  private final Map<String, Line> bought = new HashMap<>();
  private boolean isFrozen;
  private boolean wasUnfrozen;
  private int purchasesUntilAFailure = Integer.MAX_VALUE;

  private AccountImport.Outcome importing(Line... lines) {
    return AccountImport.of(
            "b",
            List.of(lines),
            wasUnfrozen,
            this::answer,
            (_, call) -> answer(call),
            this::eventOf)
        .run();
  }

  private Reply answer(Call call) {
    if (call.equals(Call.freeze("acme"))) {
      isFrozen = true;
      return new Reply.Freeze(List.of("iad"), true);
    }
    if (call.kind() == Call.Kind.LOCAL_BALANCE) {
      return new Reply.LocalBalance("iad", 0, 0, isFrozen);
    }
    Line earlier = bought.get(call.id());
    if (call.kind() == Call.Kind.LOOKUP_PURCHASE) {
      return earlier == null
          ? Reply.Problem.NO_SUCH_PURCHASE
          : new Reply.Yes(earlier.units(), "iad", true);
    }
    assertThat(call.kind()).isEqualTo(Call.Kind.PURCHASE);
    if (earlier != null) {
      return earlier.units() == call.units()
          ? new Reply.Yes(call.units(), "iad", true)
          : new Reply.Problem(Code.ID_REUSED, "");
    }
    if (purchasesUntilAFailure-- == 0) {
      return new Reply.Problem(Code.UNAVAILABLE, "");
    }
    bought.put(call.id(), new Line(call.account(), call.units(), call.expiresAt()));
    return new Reply.Yes(call.units(), "iad", false);
  }

  private Optional<Event> eventOf(String id) {
    return Optional.ofNullable(bought.get(id))
        .map(
            line ->
                new Event(
                    "iad",
                    1,
                    Instant.EPOCH,
                    Event.Type.PURCHASE,
                    "acme",
                    id,
                    "",
                    line.units(),
                    0,
                    line.expiresAt()));
  }

  /** Reruns the import of a debt that is paid, while the account is frozen at those sites. */
  private AccountImport.Outcome rerunningADebt(Set<String> frozen) {
    BiFunction<String, Call, Reply> sites =
        (site, call) ->
            switch (call.kind()) {
              case LOOKUP_PURCHASE -> Reply.Problem.NO_SUCH_PURCHASE;
              case LOOKUP_WITHDRAWAL -> new Reply.Yes(100, "iad", true);
              case BALANCE -> new Reply.Balance(100, 100, Map.of("iad", 0L, "sin", 0L));
              case LOCAL_BALANCE -> new Reply.LocalBalance(site, 0, 0, frozen.contains(site));
              default -> {
                assertThat(call).isEqualTo(Call.unfreeze("acme"));
                frozen.clear();
                yield new Reply.Freeze(List.of("iad", "sin"), true);
              }
            };
    List<Line> debt = List.of(new Line("acme", -100, null));
    return AccountImport.of(
            "b", debt, false, call -> sites.apply("iad", call), sites, this::eventOf)
        .run();
  }

  @Test
  void aRerunFinishesAnUnfreezeThatMissedASite() {
    Set<String> frozen = new HashSet<>(Set.of("sin"));

    assertThat(rerunningADebt(frozen).problem()).isNull();
    assertThat(frozen).isEmpty();
  }

  @Test
  void aRerunNamesAPaidDebtorThatIsFrozenEverywhereAndLeavesItSo() {
    Set<String> frozen = new HashSet<>(Set.of("iad", "sin"));

    assertThat(rerunningADebt(frozen).problem()).extracting("code").isEqualTo(Code.FROZEN);
    assertThat(frozen).hasSize(2);
  }

  @Test
  void aRerunLeavesAnAccountThatHasBeenUnfrozenSinceAndSaysSo() {
    purchasesUntilAFailure = 0;
    importing(LASTING, Line.freezing("acme"));
    assertThat(isFrozen).isTrue();
    assertThat(importing(LASTING, Line.freezing("acme")))
        .isEqualTo(new AccountImport.Outcome(2, 0, 0, null));
    isFrozen = false;

    assertThat(importing(LASTING, Line.freezing("acme")))
        .isEqualTo(new AccountImport.Outcome(0, 2, 0, null, true));
    assertThat(isFrozen).isFalse();
  }

  /** See journal/bug-import-froze-again.md. */
  @Test
  void soDoesItIfTheAccountHadNoUnits() {
    importing(Line.freezing("acme"));
    isFrozen = false;
    wasUnfrozen = true;

    assertThat(importing(Line.freezing("acme")).isLeftUnfrozen()).isTrue();
    assertThat(isFrozen).isFalse();
  }

  @Test
  void anEarlierUnfreezeDoesNotLetTheUnitsOfAFrozenAccountBeSpent() {
    wasUnfrozen = true;

    importing(LASTING, Line.freezing("acme"));

    assertThat(isFrozen).isTrue();
  }

  @Test
  void aNewerFileAddsOnlyItsNewLine() {
    importing(EXPIRING);

    assertThat(importing(TOP_UP, EXPIRING)).isEqualTo(new AccountImport.Outcome(1, 1, 0, null));
    assertThat(bought.values()).containsExactlyInAnyOrder(TOP_UP, EXPIRING);
  }

  @Test
  void aNewLineOfTheSameSizeKeepsItsOwnExpiry() {
    importing(EXPIRING);
    importing(LASTING, EXPIRING);

    assertThat(bought.values()).containsExactlyInAnyOrder(LASTING, EXPIRING);
  }

  @Test
  void aFileThatLacksWhatWasBoughtAddsNothing() {
    importing(TOP_UP);

    assertThat(importing(LASTING, EXPIRING).problem()).extracting("code").isEqualTo(Code.ID_REUSED);
    assertThat(bought.values()).containsExactly(TOP_UP);
  }

  @Test
  void aLineOfNothingBuysNothingAndExposesWhatAnOlderFileBought() {
    var emptied = new Line("acme", 0, null);
    assertThat(importing(emptied)).isEqualTo(new AccountImport.Outcome(0, 1, 0, null));
    assertThat(bought).isEmpty();
    importing(LASTING);

    assertThat(importing(emptied).problem()).extracting("code").isEqualTo(Code.ID_REUSED);
  }

  @Test
  void aRunThatBrokeOffIsFinishedByTheSameLinesInAnotherOrder() {
    for (int done = 0; done < 3; done++) {
      bought.clear();
      purchasesUntilAFailure = done;
      assertThat(importing(LASTING, TOP_UP, EXPIRING).problem()).isNotNull();

      assertThat(importing(EXPIRING, LASTING, TOP_UP).problem()).isNull();
      assertThat(bought.values()).containsExactlyInAnyOrder(LASTING, TOP_UP, EXPIRING);
    }
  }
}
