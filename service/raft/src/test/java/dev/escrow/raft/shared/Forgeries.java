package dev.escrow.raft.shared;

import dev.escrow.base.Encoder;
import dev.escrow.raft.shared.Item.Numbered;
import dev.escrow.raft.shared.Item.PartRecord;
import dev.escrow.raft.shared.Note.Offer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Makes the offers that a primary would have made, had it not been resumed from an image. */
public final class Forgeries {
  private Forgeries() {}

  /**
   * The same offer with another record in place of its first, if the message is one.
   *
   * @param message its first byte names the site's network or a part's
   */
  public static Optional<byte[]> withOtherRecord(
      byte[] message, int parts, Supplier<byte[]> record) {
    byte[] note = Arrays.copyOfRange(message, 1, message.length);
    if (!Notes.isNote(note)
        || !(Notes.decode(note, parts) instanceof Offer offer)
        || offer.items().isEmpty()) {
      return Optional.empty();
    }
    Numbered made = offer.items().getFirst();
    byte[] bytes = record.get();
    var link = Item.Link.after(made.link().previous(), bytes);
    var other = new PartRecord(made.part(), made.epoch(), made.number(), link, bytes);
    var forged =
        new Offer(offer.part(), offer.ping(), offer.idlePercent(), offer.release(), List.of(other));
    return Optional.of(Notes.encode(forged, new Encoder().tag(message[0])));
  }
}
