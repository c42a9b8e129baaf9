package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.purchase.Purchases;
import org.jspecify.annotations.Nullable;

/** A caller's question, as the ledger sees it. */
public sealed interface Request {
  /** The longest timeout of a hold or an extension. */
  int MAX_HOLD_SECONDS = 7 * 24 * 60 * 60;

  Key account();

  /**
   * A request for rights: a redemption, which spends them, or a hold, which reserves them. Both
   * wait for rights and are refused in the same way.
   *
   * @param forwarded whether the caller asked another site
   * @param copy the number that the copies of one try share: positive in the first copy of a call,
   *     and negative in any other. It is 0 if the refusal of one copy may be told to the caller
   *     after another has been sent
   * @param holdSeconds the timeout of a hold, or 0 for a redemption
   * @param withdrawal whether the provider takes the units back. That is a redemption which ignores
   *     a freeze
   */
  record Redeem(
      Key account,
      RequestId id,
      long units,
      boolean forwarded,
      long ageMillis,
      long copy,
      int holdSeconds,
      boolean withdrawal)
      implements Request {
    public Redeem(
        Key account, RequestId id, long units, boolean forwarded, long ageMillis, long copy) {
      this(account, id, units, forwarded, ageMillis, copy, 0, false);
    }

    public Redeem(Key account, RequestId id, long units) {
      this(account, id, units, false);
    }

    public Redeem(Key account, RequestId id, long units, boolean forwarded) {
      this(account, id, units, forwarded, 0, 0);
    }

    /** A node that tries a call again adds this to its {@link #copy}, which starts below it. */
    public static final long NEXT_TRY = 1L << 53;

    /** A hold whose capture will redeem under that ID. */
    public static Redeem hold(Key account, RequestId id, long units, int seconds) {
      return new Redeem(account, id.ofHold(), units, false, 0, 0, seconds, false);
    }

    public static Redeem ofWithdrawal(Key account, RequestId id, long units) {
      return new Redeem(account, id, units, false, 0, 0, 0, true);
    }

    /** A hold that is to end in a withdrawal under that ID. */
    public static Redeem holdForWithdrawal(Key account, RequestId id, long units, int seconds) {
      return new Redeem(account, id.ofHold(), units, false, 0, 0, seconds, true);
    }

    public boolean isHold() {
      return holdSeconds > 0;
    }

    /** Whether it can count at one site only, so that no other site's records bear on it. */
    public boolean hasOneSite() {
      return id.minted() || isHold();
    }

    /** Its answer, as that site takes the rights for it. */
    public Answer.Yes yes(int site, boolean replayed) {
      return new Answer.Yes(units, site, replayed, isHold() ? HoldStatus.OPEN : null);
    }

    /** Whether it was sent in place of that copy or try, whose answer its sender then ignores. */
    public boolean replaces(long otherCopy) {
      long later = -copy - Math.abs(otherCopy);
      return copy < 0
          && otherCopy != 0
          && (later == 0 ? otherCopy > 0 : later > 0 && later % NEXT_TRY == 0);
    }

    @Override
    public Redeem withAge(long millis, long copy) {
      return new Redeem(account, id, units, forwarded, millis, copy, holdSeconds, withdrawal);
    }
  }

  /**
   * @param name travels with a purchase so that the steward can list its accounts
   * @param madeAt the site that the caller asked. If another site decides the purchase, this one is
   *     its witness: see {@link Purchases}
   */
  record Purchase(Key account, String name, RequestId id, long units, int madeAt, long ageMillis)
      implements Request {
    public Purchase(Key account, String name, RequestId id, long units, int madeAt) {
      this(account, name, id, units, madeAt, 0);
    }

    @Override
    public Purchase withAge(long millis, long copy) {
      return new Purchase(account, name, id, units, madeAt, millis);
    }
  }

  /**
   * A call about a hold, which only the hold's site can decide.
   *
   * @param redemption the ID that the hold was made under, and that its capture is charged to
   * @param amount the units of a capture, the seconds of an extension, and otherwise 0
   */
  record HoldCall(
      Key account, RequestId redemption, int site, Action action, long amount, long ageMillis)
      implements Request {
    public HoldCall(Key account, RequestId redemption, int site, Action action, long amount) {
      this(account, redemption, site, action, amount, 0);
    }

    @Override
    public HoldCall withAge(long millis, long copy) {
      return new HoldCall(account, redemption, site, action, amount, millis);
    }

    /** The order is part of the log's format. */
    public enum Action {
      CAPTURE,
      RELEASE,
      EXTEND,
      READ,
      /** A capture whose charge is a withdrawal. */
      WITHDRAW;

      private static final Action[] ALL = values();

      public boolean charges() {
        return this == CAPTURE || this == WITHDRAW;
      }
    }

    /** The key of the hold's record. */
    public Key hold() {
      return redemption.ofHold().key();
    }
  }

  /** Rules out any charge of the ID at the site that decides it, unless that has said yes. */
  record Cancel(Key account, RequestId id) implements Request {}

  /** Gives back units of a redemption, until so many have been in all. */
  record Refund(Key account, RequestId id, long totalUnits, long ageMillis) implements Request {
    public Refund(Key account, RequestId id, long totalUnits) {
      this(account, id, totalUnits, 0);
    }

    @Override
    public Refund withAge(long millis, long copy) {
      return new Refund(account, id, totalUnits, millis);
    }
  }

  /**
   * Tells every site in reach to refuse the account's new redemptions and holds, or to stop doing
   * so.
   *
   * @param label names the account, of which no site may have heard yet
   */
  record Freeze(Key account, boolean frozen, long ageMillis, Label label) implements Request {
    public Freeze(Key account, boolean frozen) {
      this(account, frozen, 0);
    }

    public Freeze(Key account, boolean frozen, long ageMillis) {
      this(account, frozen, ageMillis, Label.NONE);
    }

    @Override
    public Freeze withAge(long millis, long copy) {
      return new Freeze(account, frozen, millis, label);
    }
  }

  /** Asks about a redemption or a withdrawal. Their IDs have different keys. */
  record Lookup(Key account, RequestId id) implements Request {}

  record PurchaseLookup(Key account, RequestId id) implements Request {}

  record Balance(Key account) implements Request {}

  record LocalBalance(Key account) implements Request {}

  /** The ledger only notes a threshold in its feed, for the archiver to act on. */
  record Threshold(Key account, Label label, long units, long ageMillis) implements Request {
    public Threshold(Key account, Label label, long units) {
      this(account, label, units, 0);
    }

    @Override
    public Threshold withAge(long millis, long copy) {
      return new Threshold(account, label, units, millis);
    }
  }

  /** An operator's order that concerns no one account. The site that receives it decides it. */
  sealed interface SiteOrder extends Request {
    @Override
    default Key account() {
      return new Key(0, 1);
    }
  }

  /** An order to give this site's slots to another. */
  record Move(int to) implements SiteOrder {}

  /** An order to this site to take no new work, and to hand back all that it has. */
  record Retire() implements SiteOrder {}

  /** An order to this site to leave the cluster, once it has retired. */
  record Leave() implements SiteOrder {}

  /**
   * An archiver's word that it has this site's events up to that number on its disk. Like the next
   * order, it must not be sent before {@link ProtocolVersion#SECOND} is active.
   *
   * @param everySite whether it copies the other sites too
   */
  record Acknowledge(String archiver, long seq, boolean everySite, long round, long nonce)
      implements SiteOrder {
    public Acknowledge(String archiver, long seq, boolean everySite) {
      this(archiver, seq, everySite, 0, 0);
    }
  }

  /** An order to all sites to keep no more events for an archiver. */
  record ReleaseArchiver(String archiver) implements SiteOrder {}

  /**
   * An order to give up on a site for ever.
   *
   * @param asMinority the operator's word that the sites out of reach are gone, though they are
   *     most
   */
  record Fence(int site, boolean asMinority) implements SiteOrder {}

  /** An operator's order to give back written-off units, until so many have been in all. */
  record Credit(Key account, long totalUnits) implements Request {
    /** What stands for a purchase's ID. Its repeats have the same. */
    public Key key() {
      return new Key(account.high() ^ totalUnits, account.low());
    }
  }

  /**
   * An operator's question whether a purchase under an own ID has been credited.
   *
   * @param block whether to see to it that it never is, if it has not been
   */
  record Reconcile(Key account, RequestId id, boolean block) implements Request {}

  /** An operator's order to this site to end the suspension of a first steward's accounts. */
  record Reopen(int firstSteward) implements SiteOrder {}

  /**
   * Whether a caller asks for a change, so that an attempt without an answer may have counted. A
   * refund, a cancel, a freeze or an operator's order is no such write, since it is in no hurry and
   * can be repeated freely.
   */
  default boolean writes() {
    return this instanceof Redeem
        || this instanceof Purchase
        || (this instanceof HoldCall call && call.action != HoldCall.Action.READ);
  }

  /** The ID that the request is made under or asks about, if that may choose its deciding site. */
  default @Nullable RequestId id() {
    return null;
  }

  /** The site whose log must decide this request, when it arrives at {@code here}. */
  default int decidedBy(Topology topology, int here) {
    RequestId id = id();
    if (id != null && id.minted()) {
      return topology.roster().isFenced(id.mintedFor()) ? here : id.mintedFor();
    }
    return switch (this) {
      case Redeem _, Cancel _, Refund _, Threshold _, Freeze _, LocalBalance _, SiteOrder _ -> here;
      case HoldCall call -> topology.roster().isFenced(call.site) ? here : call.site;
      case Purchase _, PurchaseLookup _, Lookup _, Balance _, Credit _, Reconcile _ ->
          topology.stewardOf(account());
    };
  }

  /**
   * At most how long before its entry the caller may have given up on it, or 0 if that cannot have
   * happened or does not matter.
   */
  default long ageMillis() {
    return 0;
  }

  /** Whether an entry of that version of the protocol has room for its age. */
  default boolean takesAgeIn(int version) {
    return this instanceof Redeem || this instanceof Freeze || version >= ProtocolVersion.SECOND;
  }

  /**
   * The same request with another {@link #ageMillis} and {@link Redeem#copy}, as far as it has
   * those.
   */
  default Request withAge(long millis, long copy) {
    return this;
  }

  /** The request as that protocol version can state it, or null if it cannot. */
  default @Nullable Request inVersion(int version) {
    if (version >= ProtocolVersion.SECOND) {
      return this;
    }
    return switch (this) {
      case Redeem r when r.isHold() && r.withdrawal -> null;
      case HoldCall c when c.action == HoldCall.Action.WITHDRAW -> null;
      case Freeze f -> new Freeze(f.account, f.frozen, f.ageMillis);
      default -> this;
    };
  }

  /** The same request, as it arrives from the site that the caller asked. */
  default Request forwardedFrom(int site) {
    return switch (this) {
      case Redeem r ->
          new Redeem(r.account, r.id, r.units, true, 0, 0, r.holdSeconds, r.withdrawal);
      case Purchase p -> new Purchase(p.account, p.name, p.id, p.units, site);
      case Lookup _,
          Balance _,
          LocalBalance _,
          SiteOrder _,
          Credit _,
          Reconcile _,
          HoldCall _,
          Cancel _,
          Refund _,
          Threshold _,
          Freeze _,
          PurchaseLookup _ ->
          this;
    };
  }

  default void encode(Encoder out) {
    account().encode(out);
    encodeWithoutAccount(out);
  }

  default void encodeWithoutAccount(Encoder out) {
    if (!takesAgeIn(ProtocolVersion.FIRST) && ageMillis() > 0) {
      out.tag(30).count(ageMillis());
    }
    switch (this) {
      case Redeem r when r.isHold() ->
          r.id.encode(
              out.tag(r.withdrawal ? 24 : 10)
                  .count(r.units)
                  .count(r.ageMillis)
                  .signed(r.copy)
                  .flag(r.forwarded)
                  .count(r.holdSeconds));
      case Redeem r when r.forwarded || r.copy != 0 || r.withdrawal ->
          r.id.encode(
              out.tag(r.withdrawal ? 12 : 5)
                  .count(r.units)
                  .count(r.ageMillis)
                  .signed(r.copy)
                  .flag(r.forwarded));
      case Redeem r -> r.id.encode(out.tag(0).count(r.units).count(r.ageMillis));
      case Purchase p -> p.id.encode(out.tag(1).count(p.units).count(p.madeAt).text(p.name));
      case Lookup l -> l.id.encode(out.tag(2));
      case Refund r -> r.id.encode(out.tag(13).count(r.totalUnits));
      case Threshold t -> t.label.encode(out.tag(20).count(t.units));
      case Freeze f when f.label.equals(Label.NONE) ->
          out.tag(14).flag(f.frozen).count(f.ageMillis);
      case Freeze f -> f.label.encode(out.tag(25).flag(f.frozen).count(f.ageMillis));
      case PurchaseLookup l -> l.id.encode(out.tag(15));
      case Cancel c -> c.id.encode(out.tag(16));
      case Balance _ -> out.tag(3);
      case LocalBalance _ -> out.tag(4);
      case Fence f -> out.tag(6).count(f.site).flag(f.asMinority);
      case Move m -> out.tag(17).count(m.to);
      case Retire _ -> out.tag(18);
      case Leave _ -> out.tag(19);
      case Acknowledge a ->
          out.tag(26).text(a.archiver).count(a.seq).flag(a.everySite).count(a.round).word(a.nonce);
      case ReleaseArchiver r -> out.tag(27).text(r.archiver);
      case Credit c -> out.tag(7).count(c.totalUnits);
      case Reconcile r -> r.id.encode(out.tag(8).flag(r.block));
      case Reopen r -> out.tag(9).count(r.firstSteward);
      case HoldCall c ->
          c.redemption.encode(out.tag(11).count(c.site).count(c.action.ordinal()).count(c.amount));
    }
  }

  static Request decode(Decoder in) {
    return decodeFor(Key.decode(in), in);
  }

  /** Reads what {@link #encodeWithoutAccount} wrote. */
  static Request decodeFor(Key account, Decoder in) {
    int kind = in.tag();
    if (kind != 30) {
      return decodeKind(kind, account, in);
    }
    long ageMillis = in.count();
    Request aged = decodeKind(in.tag(), account, in).withAge(ageMillis, 0);
    if (aged.ageMillis() == 0 || aged.takesAgeIn(ProtocolVersion.FIRST)) {
      throw new MalformedException("an age precedes a request that has no use for it");
    }
    return aged;
  }

  private static Label decodeName(Decoder in) {
    Label label = Label.decode(in);
    if (label.equals(Label.NONE)) {
      throw new MalformedException("a freeze's label is empty");
    }
    return label;
  }

  private static Request decodeKind(int kind, Key account, Decoder in) {
    return switch (kind) {
      case 0, 5, 10, 12, 24 -> {
        long units = Units.decodePositive(in);
        long ageMillis = in.count();
        long copy = kind != 0 ? in.signed() : 0;
        boolean forwarded = kind != 0 && in.flag();
        int holdSeconds = kind == 10 || kind == 24 ? in.below(MAX_HOLD_SECONDS + 1) : 0;
        if (kind == 24 && holdSeconds == 0) {
          throw new MalformedException("a hold for a withdrawal has no timeout");
        }
        yield new Redeem(
            account,
            RequestId.decode(in),
            units,
            forwarded,
            ageMillis,
            copy,
            holdSeconds,
            kind == 12 || kind == 24);
      }
      case 1 -> {
        long units = Units.decodePositive(in);
        int madeAt = in.below(Topology.MAX_SITES);
        yield new Purchase(account, in.text(), RequestId.decode(in), units, madeAt);
      }
      case 2 -> new Lookup(account, RequestId.decode(in));
      case 3 -> new Balance(account);
      case 4 -> new LocalBalance(account);
      case 6 -> new Fence(in.below(Topology.MAX_SITES), in.flag());
      case 7 -> new Credit(account, Units.decodePositive(in));
      case 8 -> {
        boolean block = in.flag();
        yield new Reconcile(account, RequestId.decode(in), block);
      }
      case 9 -> new Reopen(in.below(Topology.MAX_SITES));
      case 11 -> {
        int site = in.below(Topology.MAX_SITES);
        HoldCall.Action action = in.oneOf(HoldCall.Action.ALL);
        long amount = action.charges() ? Units.decodePositive(in) : in.below(MAX_HOLD_SECONDS + 1);
        yield new HoldCall(account, RequestId.decode(in), site, action, amount);
      }
      case 13 -> {
        long total = Units.decodePositive(in);
        yield new Refund(account, RequestId.decode(in), total);
      }
      case 20 -> {
        long units = in.count();
        yield new Threshold(account, Label.decode(in), units);
      }
      case 14 -> new Freeze(account, in.flag(), in.count());
      case 25 -> new Freeze(account, in.flag(), in.count(), decodeName(in));
      case 15 -> new PurchaseLookup(account, RequestId.decode(in));
      case 16 -> new Cancel(account, RequestId.decode(in));
      case 17 -> new Move(in.below(Topology.MAX_SITES));
      case 18 -> new Retire();
      case 19 -> new Leave();
      case 26 -> new Acknowledge(in.text(), in.count(), in.flag(), in.count(), in.word());
      case 27 -> new ReleaseArchiver(in.text());
      default -> throw new MalformedException("unknown kind of request");
    };
  }
}
