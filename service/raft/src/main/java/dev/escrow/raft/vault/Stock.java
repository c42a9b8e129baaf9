package dev.escrow.raft.vault;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.raft.vault.Deed.Seal;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells the sequencer of its vault.
 *
 * @param tags of the catalogues of which it has synced all its fragments
 * @param spreads those that it has made, or is making, as a keeper
 */
public record Stock(List<Integer> tags, List<Progress> spreads) {
  public static final Stock NONE = new Stock(List.of(), List.of());

  /**
   * @param draft what to log once enough nodes have their fragments. At first it is not known
   * @param isOver whether the keeper has done all that it can
   */
  public record Progress(int part, long number, @Nullable Seal draft, boolean isOver) {}

  public boolean holds(Seal seal) {
    return tags.contains(seal.catalogue().tag());
  }

  public Optional<Progress> progressOf(Deed deed) {
    return spreads.stream()
        .filter(it -> it.part == deed.part() && it.number == deed.number())
        .findFirst();
  }

  public void write(Encoder out) {
    out.all(tags, out::checksum);
    out.all(
        spreads,
        it -> {
          out.count(it.part).count(it.number).flag(it.draft != null);
          if (it.draft != null) {
            it.draft.write(out);
          }
          out.flag(it.isOver);
        });
  }

  public static Stock read(Decoder in, int parts) {
    return new Stock(
        in.all(in::checksum),
        in.all(() -> new Progress(in.below(parts), in.count(), readDraft(in, parts), in.flag())));
  }

  private static @Nullable Seal readDraft(Decoder in, int parts) {
    return in.flag() && Deed.read(in, parts) instanceof Seal seal ? seal : null;
  }
}
