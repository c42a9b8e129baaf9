package dev.escrow.raft.shared;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.raft.vault.Deed;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** One of the things in an entry of a shared log. */
sealed interface Item {
  /** What a primary offers. */
  sealed interface Numbered extends Item {
    int part();

    long epoch();

    long number();

    Link link();
  }

  /**
   * Chains a part's items, since a machine that is resumed from an image of its memory uses its
   * numbers again. Rule 20.
   *
   * @param previous the digest of the item that this one was made to follow
   * @param digest of this item and all before it
   */
  record Link(int previous, int digest) {
    static Link after(int previous, byte[] contents) {
      CRC32C crc = new CRC32C();
      crc.update(new Encoder(Integer.BYTES).checksum(previous).lend());
      crc.update(contents);
      return new Link(previous, (int) crc.getValue());
    }

    static Link read(Decoder in) {
      return new Link(in.checksum(), in.checksum());
    }
  }

  /** An entry of a part's own log. */
  record PartRecord(int part, long epoch, long number, Link link, byte[] bytes)
      implements Numbered {}

  /** What a part's ledger knows of the other sites from here on. */
  record Facts(int part, long epoch, long number, Link link, SiteFacts facts) implements Numbered {}

  /**
   * Makes one run of a node the part's primary.
   *
   * @param inherited whether the last primary named this one, and so may have briefed it
   */
  record Appoint(int part, long epoch, int node, long run, boolean inherited) implements Item {}

  /** Every part's checkpoints reach this entry, whatever minority is lost. */
  record Floor(long index) implements Item {}

  /**
   * Who runs a part from here on, with one bit for each node.
   *
   * @param staying those of them that are not about to give it up
   */
  record Team(int part, long nodes, long staying) implements Item {}

  record OfVault(Deed deed) implements Item {}

  /** About the room that it takes in an entry. */
  default int weight() {
    return 32 + (this instanceof PartRecord record ? record.bytes.length : 0);
  }

  static long weightOf(Iterable<? extends Item> items) {
    long weight = 0;
    for (Item item : items) {
      weight += item.weight();
    }
    return weight;
  }

  default boolean isOf(int part) {
    return switch (this) {
      case Numbered it -> it.part() == part;
      case Appoint it -> it.part == part;
      case Floor _, Team _, OfVault _ -> false;
    };
  }

  default void write(Encoder out) {
    switch (this) {
      case PartRecord it -> writeHead(it, out.tag(0)).blob(it.bytes);
      case Facts it -> it.facts.write(writeHead(it, out.tag(1)));
      case Appoint it ->
          out.tag(2).count(it.part).count(it.epoch).count(it.node).word(it.run).flag(it.inherited);
      case Floor it -> out.tag(3).count(it.index);
      case Team it -> out.tag(4).count(it.part).bits(it.nodes).bits(it.staying);
      case OfVault it -> it.deed.write(out.tag(5));
    }
  }

  private static Encoder writeHead(Numbered item, Encoder out) {
    out.count(item.part()).count(item.epoch()).count(item.number());
    return out.checksum(item.link().previous()).checksum(item.link().digest());
  }

  static Item read(Decoder in, int parts) {
    return switch (in.tag()) {
      case 0 -> new PartRecord(in.below(parts), in.count(), in.count(), Link.read(in), in.blob());
      case 1 ->
          new Facts(in.below(parts), in.count(), in.count(), Link.read(in), SiteFacts.read(in));
      case 2 -> new Appoint(in.below(parts), in.count(), in.below(Long.SIZE), in.word(), in.flag());
      case 3 -> new Floor(in.count());
      case 4 -> new Team(in.below(parts), in.bits(), in.bits());
      case 5 -> new OfVault(Deed.read(in, parts));
      default -> throw new MalformedException("unknown kind of item");
    };
  }

  static byte[] join(List<? extends Item> items) {
    Encoder out = new Encoder(items.stream().mapToInt(Item::weight).sum());
    items.forEach(item -> item.write(out));
    return out.take();
  }

  static List<Item> split(byte[] entry, int parts) {
    List<Item> items = new ArrayList<>();
    for (Decoder in = new Decoder(entry); in.hasMore(); ) {
      items.add(read(in, parts));
    }
    return items;
  }
}
