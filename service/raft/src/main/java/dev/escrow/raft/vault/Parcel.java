package dev.escrow.raft.vault;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import java.util.BitSet;

/** A message between the vaults of two nodes, about one part. */
sealed interface Parcel {
  /** The first byte tells it from the other messages on its channel. */
  int MARK = 0x81;

  /**
   * From a keeper: keep this catalogue.
   *
   * @param pass tells this spread's messages from those of any other
   */
  record Listing(long pass, Catalogue catalogue) implements Parcel {}

  /** The reply, once that is synced: which of its files the node has no fragment of. */
  record Lacks(long pass, BitSet files) implements Parcel {}

  /**
   * From a keeper: a piece of the receiver's fragment.
   *
   * @param turn how many pieces of this pass the receiver must have taken before it
   */
  record Piece(long pass, long turn, Coding file, long stripe, byte[] bytes) implements Parcel {}

  /** The reply: how many of them have been written. */
  record Stored(long pass, long pieces) implements Parcel {}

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
      case Listing it -> out.tag(0).word(it.pass).blob(it.catalogue.encode());
      case Lacks it -> out.tag(1).word(it.pass).blob(it.files.toByteArray());
      case Piece it ->
          it.file.write(out.tag(2).word(it.pass).count(it.turn)).count(it.stripe).blob(it.bytes);
      case Stored it -> out.tag(3).word(it.pass).count(it.pieces);
      case WantCatalogue it -> it.id.write(out.tag(4));
      case LentCatalogue it -> out.tag(5).blob(it.catalogue.encode());
      case WantPiece it -> it.file.write(out.tag(6)).count(it.stripe);
      case LentPiece it -> it.file.write(out.tag(7)).count(it.stripe).blob(it.bytes);
    };
  }

  static Parcel read(Decoder in) {
    return switch (in.tag()) {
      case 0 -> new Listing(in.word(), Catalogue.decode(in.blob()));
      case 1 -> new Lacks(in.word(), BitSet.valueOf(in.blob()));
      case 2 -> new Piece(in.word(), in.count(), Coding.read(in), in.count(), in.blob());
      case 3 -> new Stored(in.word(), in.count());
      case 4 -> new WantCatalogue(Digest.read(in));
      case 5 -> new LentCatalogue(Catalogue.decode(in.blob()));
      case 6 -> new WantPiece(Coding.read(in), in.count());
      case 7 -> new LentPiece(Coding.read(in), in.count(), in.blob());
      default -> throw new MalformedException("unknown kind of parcel");
    };
  }
}
