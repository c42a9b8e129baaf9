package dev.escrow.raft.shared;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.raft.shared.Item.Appoint;
import dev.escrow.raft.shared.Item.Facts;
import dev.escrow.raft.shared.Item.Floor;
import dev.escrow.raft.shared.Item.Link;
import dev.escrow.raft.shared.Item.PartRecord;
import dev.escrow.raft.shared.Item.Team;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class FoldTest {
  private static final Appoint FIRST = new Appoint(0, 1, 5, -1, true);

  private static final Link LINK = new Link(0, 0);

  private final Fold fold = new Fold(2);

  @Test
  void itemsHaveTheirFormats() {
    byte[] entry =
        Item.join(
            List.of(
                new PartRecord(1, 2, 3, new Link(5, 6), new byte[] {9}),
                new Facts(
                    1, 2, 4, new Link(6, 7), new SiteFacts(6, 4, 0, true, false, List.of(0L, 9L))),
                FIRST,
                new Floor(7),
                new Team(1, 14, 6)));
    assertThat(HexFormat.of().formatHex(entry))
        .isEqualTo(
            "0001020305000000060000000109"
                + "0101020406000000070000000604000100020009"
                + "02000105ffffffffffffffff01"
                + "0307"
                + "04010e06");
    assertThat(Item.join(Item.split(entry, 2))).isEqualTo(entry);
  }

  @Test
  void aMalformedEntryChangesNothing() {
    byte[] whole = Item.join(List.of(FIRST, new PartRecord(0, 1, 0, LINK, new byte[9])));
    byte[] foreign = Item.join(List.of(FIRST, new PartRecord(2, 1, 0, LINK, new byte[0])));
    for (byte[] entry : List.of(Arrays.copyOf(whole, whole.length - 1), foreign, new byte[] {4})) {
      assertThatThrownBy(() -> fold.apply(entry)).isInstanceOf(MalformedException.class);
    }
    assertThat(fold.part(0)).isEqualTo(PartState.first(0));
  }

  @Test
  void noRecordCountsBeforeTheFirstAppointment() {
    assertThat(apply(new PartRecord(0, 0, 0, LINK, new byte[0]))).isEmpty();
  }

  @Test
  void aRecordCountsOnlyAfterTheOneThatItWasMadeToFollow() {
    Link first = Link.after(0, new byte[] {1});
    Link forgotten = Link.after(0, new byte[] {2});
    apply(FIRST, new PartRecord(0, 1, 0, first, new byte[] {1}));
    byte[] bytes = {3};
    assertThat(apply(new PartRecord(0, 1, 1, Link.after(forgotten.digest(), bytes), bytes)))
        .isEmpty();
    assertThat(apply(new PartRecord(0, 1, 1, Link.after(first.digest(), bytes), bytes))).hasSize(1);
    assertThat(restored().part(0)).isEqualTo(fold.part(0));
  }

  @Test
  void theFloorOnlyRisesAndOutlastsACheckpoint() {
    assertThat(apply(new Floor(9), new Floor(4))).containsExactly(new Floor(9));
    assertThat(restored().floor()).isEqualTo(9);
  }

  @Test
  void aSiteIsAskedOnceAnyPartKnowsItAndDoneWithoutOnceAllHaveFencedIt() {
    apply(FIRST, new Appoint(1, 1, 0, 0, false));
    apply(new Facts(1, 1, 0, LINK, new SiteFacts(0b110, 0b100, 0b100, true, false)));
    assertThat(restored().facts()).isEqualTo(new SiteFacts(0b110, 0, 0b100, false, false));
    assertThat(fold.facts().unfenced()).isEqualTo(0b110);

    apply(new Facts(0, 1, 0, LINK, new SiteFacts(0b110, 0b100, 0, false, false)));
    assertThat(fold.facts()).isEqualTo(new SiteFacts(0b110, 0b100, 0b100, false, false));
    assertThat(fold.facts().unfenced()).isEqualTo(0b010);

    apply(new Facts(0, 1, 1, LINK, new SiteFacts(0b110, 0b100, 0, true, true)));
    apply(new Facts(0, 1, 0, LINK, SiteFacts.NONE));
    assertThat(restored().facts()).isEqualTo(new SiteFacts(0b110, 0b100, 0b100, true, true));
  }

  private List<Item> apply(Item... items) {
    return fold.apply(Item.join(List.of(items)));
  }

  private Fold restored() {
    Encoder out = new Encoder();
    fold.write(out);
    return Fold.read(new Decoder(out.take()), 2);
  }
}
