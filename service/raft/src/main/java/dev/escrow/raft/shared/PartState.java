package dev.escrow.raft.shared;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.raft.model.ReplicatedLog;
import dev.escrow.raft.shared.Item.Appoint;
import dev.escrow.raft.shared.Item.Facts;
import dev.escrow.raft.shared.Item.Floor;
import dev.escrow.raft.shared.Item.Numbered;
import dev.escrow.raft.shared.Item.OfVault;
import dev.escrow.raft.shared.Item.Team;

/**
 * One part's share of the {@link Fold}. It depends on no other part's, so a part's checkpoint keeps
 * it and replays from there.
 *
 * @param primary the last appointment that counted, or one of nobody in epoch 0
 * @param digest of all the items that have counted. See {@link Item.Link}
 */
record PartState(Appoint primary, long next, int digest, SiteFacts facts) {
  static PartState first(int part) {
    return new PartState(
        new Appoint(part, 0, ReplicatedLog.NOBODY, 0, false), 0, 0, SiteFacts.NONE);
  }

  /** Rules 1, 2 and 20. */
  boolean counts(Item item) {
    return switch (item) {
      case Numbered it ->
          it.part() == primary.part()
              && hasPrimary()
              && it.epoch() == primary.epoch()
              && it.number() == next
              && it.link().previous() == digest;
      case Appoint it -> it.part() == primary.part() && it.epoch() == primary.epoch() + 1;
      case Floor _, Team _, OfVault _ -> false;
    };
  }

  /** The state after an item that {@link #counts}. */
  PartState after(Item item) {
    return switch (item) {
      case Appoint it -> new PartState(it, next, digest, facts);
      case Numbered it ->
          new PartState(
              primary,
              next + 1,
              it.link().digest(),
              it instanceof Facts news ? news.facts() : facts);
      case Floor _, Team _, OfVault _ -> this;
    };
  }

  boolean hasPrimary() {
    return primary.epoch() > 0;
  }

  void write(Encoder out) {
    out.count(primary.epoch());
    if (hasPrimary()) {
      facts.write(
          out.count(primary.node())
              .word(primary.run())
              .flag(primary.inherited())
              .count(next)
              .checksum(digest));
    }
  }

  static PartState read(Decoder in, int part) {
    long epoch = in.count();
    return epoch == 0
        ? first(part)
        : new PartState(
            new Appoint(part, epoch, in.below(Long.SIZE), in.word(), in.flag()),
            in.count(),
            in.checksum(),
            SiteFacts.read(in));
  }
}
