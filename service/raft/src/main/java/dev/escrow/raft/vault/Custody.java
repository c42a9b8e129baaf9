package dev.escrow.raft.vault;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.raft.vault.Deed.Commission;
import dev.escrow.raft.vault.Deed.Seal;
import org.jspecify.annotations.Nullable;

/**
 * What the committed log says of one part's fragments.
 *
 * @param commission the latest
 * @param seal the latest, unless the floor has passed it
 */
public record Custody(Commission commission, @Nullable Seal seal) {
  public static Custody first(int part) {
    return new Custody(Commission.none(part, 0), null);
  }

  public long number() {
    return commission.number();
  }

  /** Whether a spread is under way that may yet be sealed. */
  public boolean isOpen() {
    return commission.targets() != 0 && (seal == null || seal.number() < number());
  }

  public boolean isKeptBy(int node) {
    return commission.targets() != 0 && commission.keeper() == node;
  }

  /** The checkpoint of the next seal must reach this far. */
  public long leastIndex(long floor) {
    return seal == null ? floor : Math.max(floor, seal.index());
  }

  public boolean counts(Deed deed, long floor) {
    return switch (deed) {
      case Commission next -> next.number() == number() + 1;
      case Seal next -> isOpen() && next.number() == number() && next.index() >= leastIndex(floor);
    };
  }

  public Custody after(Deed deed) {
    return switch (deed) {
      case Commission next -> new Custody(next, seal);
      case Seal next -> new Custody(commission, next);
    };
  }

  /**
   * A floor beyond the seal rests on whole copies, and the fragments are then of no use. A spread
   * that is under way may count on them, so it ends too.
   */
  public Custody afterFloor(long floor) {
    return seal == null || seal.index() >= floor
        ? this
        : new Custody(Commission.none(commission.part(), number() + 1), null);
  }

  /** Rule 3: whether that catalogue is sealed, or ever may be. */
  boolean mayNeed(Catalogue catalogue) {
    return (seal != null && seal.catalogue().equals(catalogue.id()))
        || catalogue.number() > number()
        || (catalogue.number() == number() && isOpen());
  }

  public void write(Encoder out) {
    commission.write(out);
    if (seal == null) {
      out.flag(false);
    } else {
      seal.write(out.flag(true));
    }
  }

  public static Custody read(Decoder in, int part, int parts) {
    Custody custody = first(part).after(Deed.read(in, parts));
    return in.flag() ? custody.after(Deed.read(in, parts)) : custody;
  }
}
