package dev.escrow.raft.vault;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import java.util.BitSet;

/** A message between the vaults of two nodes, about one part. */
sealed interface Parcel {
  /** The first byte tells it from the other messages on its channel. */
  int MARK = 0x81;

  /** From a keeper: keep this catalogue. */
  record Listing(Catalogue catalogue) implements Parcel {}

  /** The reply, once that is synced: which of its files the node has no fragment of. */
  record Lacks(Digest catalogue, BitSet files) implements Parcel {}

  /** From a keeper: the next piece of the receiver's fragment. */
  record Piece(Coding file, long stripe, byte[] bytes) implements Parcel {}

  /** The reply, once it is written. */
  record Stored(Coding file, long stripe) implements Parcel {}

  /** From a node that rebuilds the part. A node that lacks what is wanted says nothing. */
  record WantCatalogue(Digest id) implements Parcel {}

  record LentCatalogue(Catalogue catalogue) implements Parcel {}

  record WantPiece(Coding file, long stripe) implements Parcel {}

  record LentPiece(Coding file, long stripe, byte[] bytes) implements Parcel {}

  /** Sends one part's parcels, which may be lost. */
  interface Post {
    /**
     * @param nodes one bit each
     */
    void send(long nodes, Parcel parcel);
  }

  default Encoder write(Encoder out) {
    return switch (this) {
      case Listing it -> out.tag(0).blob(it.catalogue.encode());
      case Lacks it -> it.catalogue.write(out.tag(1)).blob(it.files.toByteArray());
      case Piece it -> it.file.write(out.tag(2)).count(it.stripe).blob(it.bytes);
      case Stored it -> it.file.write(out.tag(3)).count(it.stripe);
      case WantCatalogue it -> it.id.write(out.tag(4));
      case LentCatalogue it -> out.tag(5).blob(it.catalogue.encode());
      case WantPiece it -> it.file.write(out.tag(6)).count(it.stripe);
      case LentPiece it -> it.file.write(out.tag(7)).count(it.stripe).blob(it.bytes);
    };
  }

  static Parcel read(Decoder in) {
    return switch (in.tag()) {
      case 0 -> new Listing(Catalogue.decode(in.blob()));
      case 1 -> new Lacks(Digest.read(in), BitSet.valueOf(in.blob()));
      case 2 -> new Piece(Coding.read(in), in.count(), in.blob());
      case 3 -> new Stored(Coding.read(in), in.count());
      case 4 -> new WantCatalogue(Digest.read(in));
      case 5 -> new LentCatalogue(Catalogue.decode(in.blob()));
      case 6 -> new WantPiece(Coding.read(in), in.count());
      case 7 -> new LentPiece(Coding.read(in), in.count(), in.blob());
      default -> throw new MalformedException("unknown kind of parcel");
    };
  }
}
