package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.core.bytes.MalformedException;

/** A caller's question, as the ledger sees it. */
public sealed interface Request {
  Key account();

  /**
   * @param forwarded whether the caller asked another site
   */
  record Redeem(Key account, RequestId id, long units, boolean forwarded) implements Request {
    public Redeem(Key account, RequestId id, long units) {
      this(account, id, units, false);
    }
  }

  /**
   * @param name travels with a purchase so that the steward can list its accounts
   * @param madeAt the site that the caller asked, which is only a hint for {@link Placement}
   */
  record Purchase(Key account, String name, RequestId id, long units, int madeAt)
      implements Request {}

  record Lookup(Key account, RequestId id) implements Request {}

  record Balance(Key account) implements Request {}

  record LocalBalance(Key account) implements Request {}

  /** The site whose log must decide this request, when it arrives at {@code here}. */
  default int decidedBy(Topology topology, int here) {
    return switch (this) {
      case Redeem r -> r.id.minted() ? r.id.mintedFor() : here;
      case Purchase p -> p.id.minted() ? p.id.mintedFor() : topology.stewardOf(p.account);
      case Lookup l -> l.id.minted() ? l.id.mintedFor() : topology.stewardOf(l.account);
      case Balance b -> topology.stewardOf(b.account);
      case LocalBalance _ -> here;
    };
  }

  /** The same request, as it arrives from the site that the caller asked. */
  default Request forwardedFrom(int site) {
    return switch (this) {
      case Redeem r -> new Redeem(r.account, r.id, r.units, true);
      case Purchase p -> new Purchase(p.account, p.name, p.id, p.units, site);
      case Lookup _, Balance _, LocalBalance _ -> this;
    };
  }

  default void encode(Encoder out) {
    account().encode(out);
    switch (this) {
      case Redeem r -> r.id.encode(out.tag(r.forwarded ? 5 : 0).count(r.units));
      case Purchase p -> p.id.encode(out.tag(1).count(p.units).count(p.madeAt).text(p.name));
      case Lookup l -> l.id.encode(out.tag(2));
      case Balance _ -> out.tag(3);
      case LocalBalance _ -> out.tag(4);
    }
  }

  static Request decode(Decoder in) {
    Key account = Key.decode(in);
    int kind = in.tag();
    return switch (kind) {
      case 0, 5 -> {
        long units = Units.decodePositive(in);
        yield new Redeem(account, RequestId.decode(in), units, kind == 5);
      }
      case 1 -> {
        long units = Units.decodePositive(in);
        int madeAt = in.below(Topology.MAX_SITES);
        yield new Purchase(account, in.text(), RequestId.decode(in), units, madeAt);
      }
      case 2 -> new Lookup(account, RequestId.decode(in));
      case 3 -> new Balance(account);
      case 4 -> new LocalBalance(account);
      default -> throw new MalformedException("unknown kind of request");
    };
  }
}
