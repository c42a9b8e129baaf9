package dev.escrow.store;

import static dev.escrow.store.Rig.key;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.store.ids.Charges;
import dev.escrow.store.ids.SSTable;
import dev.escrow.store.lsm.Filter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A follower must not answer from what a leader has stored wrongly. */
class WrongLeaderTest {
  private static final Store.Settings SETTINGS = new Store.Settings(1024, 1 << 20, 1024, 0);
  private static final Key JOB = key(1);
  private static final Charge PAID = new Charge(5, 0, 10);

  private final Rig leader = new Rig(1, SETTINGS);
  private final Rig follower = new Rig(2, SETTINGS);

  @Test
  void aRightLeaderSparesItsFollowerEveryRead() {
    put(JOB, PAID);

    assertThat(followersAnswer()).isEqualTo(PAID);
    assertThat(follower.usage().readsOnLoop()).isZero();
  }

  @Test
  void aLeaderThatStoredOtherUnitsIsNotBelieved() {
    put(JOB, new Charge(50, 0, 10));

    assertThat(followersAnswer()).isEqualTo(PAID);
  }

  @Test
  void aLeaderThatStoredAnotherIdIsNotBelieved() {
    put(key(2), PAID);

    assertThat(followersAnswer()).isEqualTo(PAID);
  }

  @Test
  void aLeaderThatForgotTooSoonIsNotBelieved() {
    put(JOB, PAID);
    leader.charges().forgetBefore(11);

    assertThat(followersAnswer()).isEqualTo(PAID);
  }

  @Test
  void aBitThatFlipsInATableStopsTheNodeAndIsNeverWritten() throws Exception {
    leader.charges().put(JOB, PAID);
    long[][] pages = (long[][]) field(field(leader.charges(), "active"), "pages");
    pages[0][5] ^= 1; // The first charge's key.

    assertThatThrownBy(() -> leader.checkpoint("saved", List.of()))
        .hasMessageContaining("check this machine's memory");
  }

  @Test
  void aLeaderWhoseFilterHasAFlippedBitIsNotBelieved() {
    put(JOB, PAID);
    SSTable run = ((Charges) leader.charges()).runs().getFirst();
    int slot = run.shape().slotOf(JOB.high());
    run.filter().planes()[0][0][slot / Filter.SLOTS_PER_WORD] ^=
        1L << (slot % Filter.SLOTS_PER_WORD);

    assertThat(followersAnswer()).isEqualTo(PAID);
  }

  /** The leader stores this where the follower stores the job, and both move it to their disks. */
  private void put(Key leadersKey, Charge leadersCharge) {
    leader.charges().put(leadersKey, leadersCharge);
    follower.charges().put(JOB, PAID);
    for (Rig rig : List.of(leader, follower)) {
      rig.checkpoint("saved", List.of());
      rig.restore("saved");
      rig.settle();
    }
  }

  private @Nullable Charge followersAnswer() {
    follower.store().prime(IdKind.MINTED, List.of(JOB), leader.find(List.of(JOB)));
    return follower.charges().get(JOB);
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    var field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return requireNonNull(field.get(owner));
  }
}
