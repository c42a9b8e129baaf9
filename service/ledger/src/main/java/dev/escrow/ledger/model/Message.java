package dev.escrow.ledger.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.context.Generations;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.context.Listings;
import dev.escrow.ledger.context.WallClock;
import dev.escrow.ledger.holder.Barriers;
import dev.escrow.ledger.holder.Gifts;
import dev.escrow.ledger.holder.GivenLeases;
import dev.escrow.ledger.holder.LateRefusals;
import dev.escrow.ledger.membership.Handover;
import dev.escrow.ledger.membership.TotalsSweep;
import dev.escrow.ledger.proto.AdoptedProto;
import dev.escrow.ledger.proto.ArchivingProto;
import dev.escrow.ledger.proto.ClockProto;
import dev.escrow.ledger.proto.CountedProto;
import dev.escrow.ledger.proto.ExpiringProto;
import dev.escrow.ledger.proto.FreezeProto;
import dev.escrow.ledger.proto.FrozenAccountsProto;
import dev.escrow.ledger.proto.GrantCopyProto;
import dev.escrow.ledger.proto.IntentProto;
import dev.escrow.ledger.proto.IntentsProto;
import dev.escrow.ledger.proto.KeepProto;
import dev.escrow.ledger.proto.KeptProto;
import dev.escrow.ledger.proto.LargeProto;
import dev.escrow.ledger.proto.ListedProto;
import dev.escrow.ledger.proto.LostIdsProto;
import dev.escrow.ledger.proto.PassedOnProto;
import dev.escrow.ledger.proto.ReadyProto;
import dev.escrow.ledger.proto.RecheckProto;
import dev.escrow.ledger.proto.RecheckedProto;
import dev.escrow.ledger.proto.RemainderProto;
import dev.escrow.ledger.proto.ReplayProto;
import dev.escrow.ledger.proto.ReportedProto;
import dev.escrow.ledger.proto.RestatedProto;
import dev.escrow.ledger.proto.RoomProto;
import dev.escrow.ledger.proto.SettledProto;
import dev.escrow.ledger.proto.StaleProto;
import dev.escrow.ledger.proto.TokenProto;
import dev.escrow.ledger.proto.YieldProto;
import dev.escrow.ledger.purchase.Headroom;
import dev.escrow.ledger.purchase.SaleCopies;
import dev.escrow.ledger.purchase.Subscriptions;
import dev.escrow.ledger.purchase.Suspensions;
import dev.escrow.ledger.steward.RemainderHints;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one site's ledger tells another's. Each is delivered exactly once, in its lane's order. A
 * ticket is the number that the asking site gave to an attempt.
 */
public sealed interface Message {
  /** A message that names an account. */
  sealed interface About extends Message {
    Key account();
  }

  /** A message that no caller waits for, and that can share the next heartbeat's packet. */
  sealed interface Leisurely extends Message {}

  /** A message that travels as Protocol Buffers. {@code RareMessages} lists every such kind. */
  sealed interface Rare extends Message {
    MessageLite toProto();
  }

  // From a holder to the account's steward.

  /**
   * All that a holder has done to an account.
   *
   * @param received its net transfers from everywhere but this steward's loans. It may wrap round
   * @param fromFenced its net transfers from the sites that it knows to be fenced
   * @param requests how many it has served from its own rights since its last report
   * @param bought whether it has sold under a minted ID since then
   * @param reserved its rights that are in open holds. They count as sent away in {@code received}
   * @param declared the part of those that the steward may count as unavailable
   * @param promised the most that refunds which it has acknowledged may yet free at other sites
   * @param announcement the key of the {@link Heard} that the holder waits for, if it is freeing
   *     units
   */
  record Report(
      Key account,
      Totals totals,
      long received,
      long fromFenced,
      long requests,
      boolean bought,
      long reserved,
      long declared,
      long promised,
      @Nullable Key announcement)
      implements About, Leisurely {
    private static final int RECEIVED = 1;

    /** The figures of fences and holds follow, which most reports do not have. */
    private static final int MORE = 2;

    private static final int BOUGHT = 4;
    private static final int FLAG_BITS = 3;

    public void encode(Encoder out) {
      boolean hasMore = fromFenced != 0 || reserved != 0 || promised != 0 || announcement != null;
      int flags = (received == 0 ? 0 : RECEIVED) | (hasMore ? MORE : 0) | (bought ? BOUGHT : 0);
      totals.encode(out.count(requests << FLAG_BITS | flags));
      if (received != 0) {
        out.anySigned(received);
      }
      if (hasMore) {
        out.anySigned(fromFenced)
            .count(reserved)
            .count(declared)
            .count(promised)
            .flag(announcement != null);
        if (announcement != null) {
          announcement.encode(out);
        }
      }
    }

    public static Report decode(Key account, Decoder in) {
      long head = in.count();
      boolean hasMore = (head & MORE) != 0;
      return new Report(
          account,
          Totals.decode(in),
          (head & RECEIVED) == 0 ? 0 : in.anySigned(),
          hasMore ? in.anySigned() : 0,
          head >> FLAG_BITS,
          (head & BOUGHT) != 0,
          hasMore ? in.count() : 0,
          hasMore ? in.count() : 0,
          hasMore ? in.count() : 0,
          hasMore && in.flag() ? Key.decode(in) : null);
    }
  }

  /**
   * The reply to a {@link VoidCharge}. It follows the {@link Report} of what has come back.
   *
   * @param units how many rights this void has brought back
   * @param reclassifies whether it has lowered what the payer has refunded or withdrawn
   */
  record Voided(Key account, long position, long upTo, long units, boolean reclassifies)
      implements About {}

  /**
   * The holder cannot cover this attempt, and asks the steward to pay for it.
   *
   * @param minted whether the request can count at no other site, as under a minted ID or in a hold
   * @param barrier the number of the holder's {@link Barrier} that names the account
   * @param barrierSites the sites that are sent that barrier, a bit each
   */
  record Ask(
      Key account, long ticket, Key id, boolean minted, long units, long barrier, int barrierSites)
      implements About {
    public void encode(Encoder out) {
      id.encode(out.count(ticket));
      out.flag(minted).count(units).count(barrier).count(barrierSites);
    }

    public static Ask decode(Key account, Decoder in) {
      return new Ask(
          account,
          in.count(),
          Key.decode(in),
          in.flag(),
          Units.decodePositive(in),
          in.count(),
          in.below(1 << Topology.MAX_SITES));
    }
  }

  /**
   * To every member: report these accounts to their steward. See {@link Barriers}.
   *
   * @param last whether the barrier's list of accounts ends here, so that {@link Passed} is due
   */
  record Barrier(int steward, long number, List<Key> accounts, boolean last) implements Message {
    public void encode(Encoder out) {
      out.count(steward).count(number).all(accounts, account -> account.encode(out)).flag(last);
    }

    public static Barrier decode(Decoder in) {
      return new Barrier(
          in.below(Topology.MAX_SITES), in.count(), in.all(() -> Key.decode(in)), in.flag());
    }
  }

  /**
   * The holder has reported the accounts of that site's {@link Barrier}.
   *
   * @param wasCut whether any purchase that it has reported since its last reply may have been
   *     acknowledged before the steward heard of it
   */
  record Passed(int origin, long number, boolean wasCut) implements Message {}

  /** The holder has charged the attempt's ID from its {@link Grant}. */
  record Confirm(long ticket) implements Message {}

  /** The holder will say yes if the attempt is granted, however long that takes to arrive. */
  record Bound(long ticket) implements Message {}

  /** The attempt is stale, and its grant will be held for about so long after its ask. */
  record Stale(long ticket, long waitMillis) implements Rare {
    @Override
    public StaleProto toProto() {
      return StaleProto.newBuilder().setTicket(ticket).setWaitMillis(waitMillis).build();
    }

    public static Stale of(StaleProto proto) {
      return new Stale(proto.getTicket(), proto.getWaitMillis());
    }
  }

  /** The holder will never say yes to this attempt. */
  record Withdraw(long ticket) implements Message {}

  /** The reply to a {@link Recall} of {@code wanted}. */
  record Return(Key account, long units, long wanted) implements About {}

  /**
   * Units for the pool, mostly in reply to a {@link Help}. If the holder had too little, it {@code
   * pledges} the rest out of any loans still on their way to it, which the steward may take back at
   * once.
   */
  record Offer(Key account, long units, long pledges) implements About {}

  /**
   * A minted purchase. Its rights start at the site that decided it.
   *
   * @param sold all that the holder has now sold to the account
   */
  record Bought(Key account, Key id, String name, long units, long sold) implements About {}

  /**
   * The reply to a {@link Poll}. For a balance, it follows the {@link Report} of these totals.
   *
   * @param held its rights, of which {@code reserved} are in open holds
   * @param undecided whether the holder may yet charge the ID that the poll asked about
   * @param charged the largest charge of that ID that it knows of
   */
  record Polled(
      long number,
      Totals totals,
      long held,
      long reserved,
      boolean undecided,
      Cost charged,
      List<Exchange> gifts)
      implements Message {
    public void encode(Encoder out) {
      charged.encode(
          totals.encode(out.count(number)).count(held).count(reserved << 1 | (undecided ? 1 : 0)));
      out.all(gifts, each -> each.encode(out));
    }

    public static Polled decode(Decoder in) {
      long number = in.count();
      Totals totals = Totals.decode(in);
      long held = in.count();
      long reservedAndFlag = in.count();
      return new Polled(
          number,
          totals,
          held,
          reservedAndFlag >> 1,
          (reservedAndFlag & 1) != 0,
          Cost.decode(in),
          in.all(() -> Exchange.decode(in)));
    }

    /** What a site has charged an ID, and whether that charge is known to be a duplicate. */
    public record Cost(long units, int site, long generation, boolean voided) {
      public static final Cost NONE = new Cost(0, 0, 0, false);

      /** Of two equal charges, it prefers the one that has stood. */
      public Cost orLarger(Cost other) {
        return other.units > units || (other.units == units && voided) ? other : this;
      }

      void encode(Encoder out) {
        out.count(units);
        if (units > 0) {
          out.count(site).count(generation).flag(voided);
        }
      }

      static Cost decode(Decoder in) {
        long units = in.count();
        return units == 0
            ? NONE
            : new Cost(units, in.below(Topology.MAX_SITES), in.count(), in.flag());
      }
    }

    /** The holder's {@link Gifts} to one other site and from it. */
    public record Exchange(int site, long gave, long got) {
      void encode(Encoder out) {
        out.count(site).word(gave).word(got);
      }

      static Exchange decode(Decoder in) {
        return new Exchange(in.below(Topology.MAX_SITES), in.word(), in.word());
      }
    }
  }

  /** The reply to a {@link Ping}. */
  record Pong() implements Message {}

  /** The reply to that seller's {@link Intent}: what the holder's waiting purchases may add. */
  record Intents(Key account, int seller, long ticket, long units) implements Rare, About {
    @Override
    public IntentsProto toProto() {
      return IntentsProto.newBuilder().setSeller(seller).setTicket(ticket).setUnits(units).build();
    }

    public static Intents of(Key account, IntentsProto proto) {
      return new Intents(
          account, Topology.checkSite(proto.getSeller()), proto.getTicket(), proto.getUnits());
    }
  }

  // From a steward to its heir.

  // From the seller of a purchase, or its witness, to those who keep the account's figures.

  /**
   * The copy of a purchase that outlives its seller. It may come twice, and by any route.
   *
   * @param sold all that the seller had sold to the account, with this purchase
   * @param credited all that an operator had given back. It goes wherever {@code sold} does, since
   *     a credit that was known only as a sale could be given again
   */
  record Sale(
      Key account, String name, Key id, Kind kind, long units, int seller, long sold, long credited)
      implements About, Leisurely {
    public enum Kind {
      OWN_ID,
      MINTED_ID,
      CREDIT;

      private static final Kind[] ALL = values();
    }

    /** Its units are the total that has been credited. */
    public static Sale ofCredit(Key account, long total, int steward, long sold) {
      Key id = new Request.Credit(account, total).key();
      return new Sale(account, "", id, Kind.CREDIT, total, steward, sold, total);
    }

    /** It brings only a caller's own ID, and leaves the totals to other messages. */
    public static Sale ofId(Key account, Key id, long units, int seller) {
      return new Sale(account, "", id, Kind.OWN_ID, units, seller, 0, 0);
    }

    public boolean minted() {
      return kind == Kind.MINTED_ID;
    }

    public Sale withSold(long total) {
      return new Sale(account, name, id, kind, units, seller, total, credited);
    }

    public Encoder encode(Encoder out) {
      id.encode(out.text(name));
      return out.count(kind.ordinal()).count(units).count(seller).count(sold).count(credited);
    }

    public static Sale decode(Key account, Decoder in) {
      return new Sale(
          account,
          in.text(),
          Key.decode(in),
          in.oneOf(Kind.ALL),
          Units.decodePositive(in),
          in.below(Topology.MAX_SITES),
          in.count(),
          in.count());
    }
  }

  /**
   * Some sales to one account: see {@link SaleCopies}.
   *
   * @param latest the last of them, whose total includes the others
   * @param earlier those of the others that have own IDs
   * @param number its place among the seller's copies, from 1
   * @param spread every member has the seller's copies up to this number
   */
  record Copy(Sale latest, List<Earlier> earlier, long number, long spread) implements Leisurely {
    public record Earlier(Key id, long units) {}

    public void encode(Encoder out) {
      latest.encode(out).all(earlier, each -> each.id.encode(out.count(each.units)));
      out.count(number).count(number - spread);
    }

    public static Copy decode(Key account, Decoder in) {
      Sale latest = Sale.decode(account, in);
      List<Earlier> earlier = in.all(() -> decodeEarlier(in));
      long number = in.count();
      return new Copy(latest, earlier, number, number - in.count());
    }

    private static Earlier decodeEarlier(Decoder in) {
      long units = Units.decodePositive(in);
      return new Earlier(Key.decode(in), units);
    }
  }

  /**
   * Goes ahead of each {@link Attest} and {@link Bought} of a purchase that expires, so that the
   * expiry outlives the seller wherever the purchase does.
   */
  record Expiring(Label label, long units) implements Rare {
    @Override
    public ExpiringProto toProto() {
      var out = new Encoder();
      label.encode(out);
      return ExpiringProto.newBuilder()
          .setLabel(ByteString.copyFrom(out.take()))
          .setUnits(units)
          .build();
    }

    public static Expiring of(ExpiringProto proto) {
      return new Expiring(
          Label.decode(new Decoder(proto.getLabel().toByteArray())), proto.getUnits());
    }
  }

  /**
   * Asks a witness to pass the sale on, and to reply with {@link Heard}.
   *
   * @param forwarders the sites that keep its yes until they get a {@link Heard} too, a bit each
   * @param copy every member has the sale once the {@link Copy} with this number has spread
   */
  record Attest(Sale sale, int forwarders, long copy) implements Message {
    public void encode(Encoder out) {
      sale.encode(out).count(forwarders).count(copy);
    }

    public static Attest decode(Key account, Decoder in) {
      return new Attest(Sale.decode(account, in), in.below(1 << Topology.MAX_SITES), in.count());
    }
  }

  /**
   * What the sender knows of an account: see {@link TotalsSweep} and {@link Handover}.
   *
   * @param name the account's, or empty
   * @param credited all that an operator has given back
   * @param totals by site. Those at the end may be left out
   */
  record BookCopy(Key account, String name, long credited, List<Totals> totals)
      implements About, Leisurely {
    public void encode(Encoder out) {
      out.text(name).count(credited).all(totals, each -> each.encode(out));
    }

    public static BookCopy decode(Key account, Decoder in) {
      return new BookCopy(account, in.text(), in.count(), in.all(() -> Totals.decode(in)));
    }
  }

  /** No charge of the slot up to this generation will be voided again: see {@link TotalsSweep}. */
  record Settled(int slot, long generation) implements Rare, Leisurely {
    @Override
    public SettledProto toProto() {
      return SettledProto.newBuilder().setSlot(slot).setGeneration(generation).build();
    }

    public static Settled of(SettledProto proto) {
      return new Settled(Topology.checkSite(proto.getSlot()), proto.getGeneration());
    }
  }

  /** The right to decide the slot's purchases under callers' own IDs: see {@link Suspensions}. */
  record Token(int slot) implements Rare {
    @Override
    public TokenProto toProto() {
      return TokenProto.newBuilder().setSlot(slot).build();
    }

    public static Token of(TokenProto proto) {
      return new Token(Topology.checkSite(proto.getSlot()));
    }
  }

  /**
   * Ends a stage of a {@link Handover}.
   *
   * @param fenced the sites whose sales and totals the sender has passed on, a bit each
   * @param wholeSlots the slots of which the receiver now has all that an heir needs, a bit each
   * @param moves the sender's {@link Configuration#moves}
   */
  record PassedOn(int fenced, int wholeSlots, long moves) implements Rare {
    @Override
    public PassedOnProto toProto() {
      return PassedOnProto.newBuilder()
          .setFenced(fenced)
          .setWholeSlots(wholeSlots)
          .setMoves(moves)
          .build();
    }

    public static PassedOn of(PassedOnProto proto) {
      return new PassedOn(proto.getFenced(), proto.getWholeSlots(), proto.getMoves());
    }
  }

  // From a steward to a holder.

  record Lend(Key account, long units) implements About, Leisurely {}

  record Recall(Key account, long units) implements About {}

  /**
   * Another site is after the same units, and could not wait for the holder's confirmation. So its
   * asks for them should be {@link Bound}.
   */
  record Race(Key account) implements About {}

  /** The oldest pledge of an {@link Offer} is void from here on. */
  record Release(Key account) implements About, Leisurely {}

  /**
   * Rights from the pool, for this attempt to spend. It gets {@link Confirm} or {@link Withdraw}.
   */
  record Grant(Key account, long ticket, long units) implements About {}

  /**
   * The account has only these units left: see {@link RemainderHints}.
   *
   * @param ageMillis of a correction, the age of the hint that it replaces
   */
  record Remainder(Key account, long units, long ageMillis) implements About, Rare {
    @Override
    public RemainderProto toProto() {
      return RemainderProto.newBuilder().setUnits(units).setAgeMillis(ageMillis).build();
    }

    public static Remainder of(Key account, RemainderProto proto) {
      return new Remainder(account, proto.getUnits(), proto.getAgeMillis());
    }
  }

  /**
   * The sender asks whether these accounts have changed, so that it can repeat their refusals. Only
   * version 13 and later send it.
   *
   * @param ticket that of the sender's newest retry
   */
  record Recheck(long ticket, List<Recheck.Item> items) implements Rare {
    /** The number is the ticket of the attempt whose refusal is to be repeated. */
    public record Item(long number, Key account, boolean ownId) {}

    @Override
    public RecheckProto toProto() {
      var proto = RecheckProto.newBuilder().setTicket(ticket);
      for (Recheck.Item item : items) {
        proto
            .addItemsBuilder()
            .setNumber(item.number)
            .setAccount(item.account.toProto())
            .setOwnId(item.ownId);
      }
      return proto.build();
    }

    public static Recheck of(RecheckProto proto) {
      return new Recheck(
          proto.getTicket(),
          proto.getItemsList().stream()
              .map(
                  item ->
                      new Recheck.Item(
                          item.getNumber(), Key.of(item.getAccount()), item.getOwnId()))
              .toList());
    }
  }

  /** The reply to a {@link Recheck}, whose ticket it repeats. */
  record Rechecked(long ticket, List<Rechecked.Item> items) implements Rare {
    /**
     * Only the account's steward gives the last two.
     *
     * @param mark rises with each credit at the sender, and for an own ID with each such charge
     * @param booksDigest of all members' marks, as far as they have been reported
     * @param ceiling the most that the balance can be by those reports
     */
    public record Item(long number, long mark, long booksDigest, long ceiling) {
      /** The mark of a site that cannot vouch for the account. */
      public static final long UNSURE = -1;

      private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

      /** One member's term in the digest, which is the sum of these. */
      public static long digestOf(int member, long mark) {
        long mixed = (mark * Topology.MAX_SITES + member + 1) * MULTIPLIER;
        mixed = (mixed ^ mixed >>> 32) * MULTIPLIER;
        return mixed ^ mixed >>> 29;
      }
    }

    @Override
    public RecheckedProto toProto() {
      var proto = RecheckedProto.newBuilder().setTicket(ticket);
      for (Rechecked.Item item : items) {
        proto
            .addItemsBuilder()
            .setNumber(item.number)
            .setMark(item.mark)
            .setBooksDigest(item.booksDigest)
            .setCeiling(item.ceiling);
      }
      return proto.build();
    }

    public static Rechecked of(RecheckedProto proto) {
      return new Rechecked(
          proto.getTicket(),
          proto.getItemsList().stream()
              .map(
                  it ->
                      new Rechecked.Item(
                          it.getNumber(), it.getMark(), it.getBooksDigest(), it.getCeiling()))
              .toList());
    }
  }

  /**
   * The attempt's ID has been charged already, by that charge. A steward also sends this to a site
   * that it has just granted the ID to, which fills in its charge and passes it on to the asker.
   *
   * @param charge on its way to that payer, it has no position or tick yet
   */
  record Replay(int asker, long ticket, ChargeRecord charge) implements Rare {
    @Override
    public ReplayProto toProto() {
      return ReplayProto.newBuilder()
          .setAsker(asker)
          .setTicket(ticket)
          .setCharge(Encoder.pack(charge::encode))
          .build();
    }

    public static Replay of(ReplayProto proto) {
      return new Replay(
          proto.getAsker(),
          proto.getTicket(),
          ChargeRecord.decode(new Decoder(proto.getCharge().toByteArray())));
    }
  }

  /**
   * A {@link Bound} attempt's {@link Grant}, on which a refusal rests. It goes to the loser's site
   * ahead of that refusal, and on to the winner's.
   */
  record GrantCopy(int winner, long ticket) implements Rare {
    @Override
    public GrantCopyProto toProto() {
      return GrantCopyProto.newBuilder().setWinner(winner).setTicket(ticket).build();
    }

    public static GrantCopy of(GrantCopyProto proto) {
      return new GrantCopy(Topology.checkSite(proto.getWinner()), proto.getTicket());
    }
  }

  /** The grant of this {@link Stale} attempt keeps another waiting, and should be given back. */
  record Yield(long ticket) implements Rare {
    @Override
    public YieldProto toProto() {
      return YieldProto.newBuilder().setTicket(ticket).build();
    }

    public static Yield of(YieldProto proto) {
      return new Yield(proto.getTicket());
    }
  }

  /**
   * @param lacking of a {@code CUT_OFF}, at least how many more units it would have taken
   * @param missed of a {@code CUT_OFF}, the sites whose rights were not counted, a bit each
   */
  record Refuse(long ticket, Answer.No reason, long lacking, int missed) implements Message {
    public static Refuse insufficient(long ticket) {
      return new Refuse(ticket, Answer.No.INSUFFICIENT, 0, 0);
    }

    public static Refuse cutOff(long ticket, long lacking, int missed) {
      return new Refuse(ticket, Answer.No.CUT_OFF, lacking, missed);
    }

    public static Refuse undecided(long ticket) {
      return new Refuse(ticket, Answer.No.UNDECIDED, 0, 0);
    }

    public void encode(Encoder out) {
      out.count(ticket).count(reason.ordinal());
      if (reason == Answer.No.CUT_OFF) {
        out.count(lacking).count(missed);
      }
    }

    public static Refuse decode(Decoder in) {
      long ticket = in.count();
      return switch (in.oneOf(Answer.No.ALL)) {
        case INSUFFICIENT -> insufficient(ticket);
        case CUT_OFF -> cutOff(ticket, in.count(), in.below(1 << Topology.MAX_SITES));
        case UNDECIDED -> undecided(ticket);
        default -> throw new MalformedException("a steward gives no such refusal");
      };
    }
  }

  /** How far the steward had read each site's urgent lane for the refusals that follow. */
  record Counted(List<Long> cursors) implements Rare {
    public static final Counted NOTHING = new Counted(List.of());

    public long cursorOf(int site) {
      return site < cursors.size() ? cursors.get(site) : 0;
    }

    @Override
    public CountedProto toProto() {
      return CountedProto.newBuilder().addAllCursors(cursors).build();
    }

    public static Counted of(CountedProto proto) {
      return new Counted(List.copyOf(proto.getCursorsList()));
    }
  }

  record Heard(Key id) implements Message {}

  /** Passes on a holder's {@link Intents}, with all that the account has purchased. */
  record Room(long ticket, int holder, long purchased, long intended) implements Rare {
    @Override
    public RoomProto toProto() {
      return RoomProto.newBuilder()
          .setTicket(ticket)
          .setHolder(holder)
          .setPurchased(purchased)
          .setIntended(intended)
          .build();
    }

    public static Room of(RoomProto proto) {
      return new Room(
          proto.getTicket(),
          Topology.checkSite(proto.getHolder()),
          proto.getPurchased(),
          proto.getIntended());
    }
  }

  /** Asks for a holder's figures on behalf of a read. A lookup's poll names the ID. */
  record Poll(Key account, long number, @Nullable Key id) implements About {
    public void encode(Encoder out) {
      out.count(number).flag(id != null);
      if (id != null) {
        id.encode(out);
      }
    }

    public static Poll decode(Key account, Decoder in) {
      return new Poll(account, in.count(), in.flag() ? Key.decode(in) : null);
    }
  }

  /** From version 14, a poll by whose replies the steward will order a refund. */
  record RefundPoll(Poll poll) implements About {
    @Override
    public Key account() {
      return poll.account();
    }
  }

  /** The lookup with that poll is about to show this charge, which must then outlive its payer. */
  record Keep(long number, ChargeRecord charge) implements Rare {
    /** The number of one that goes ahead of the charge's refund instead. */
    public static final long NO_REPLY = 0;

    @Override
    public KeepProto toProto() {
      return KeepProto.newBuilder()
          .setNumber(number)
          .setCharge(Encoder.pack(charge::encode))
          .build();
    }

    public static Keep of(KeepProto proto) {
      return new Keep(
          proto.getNumber(), ChargeRecord.decode(new Decoder(proto.getCharge().toByteArray())));
    }
  }

  /** To a new member: callers may count on the IDs of these lost sites for this much longer. */
  record LostIds(int lost, long leftMillis) implements Rare {
    @Override
    public LostIdsProto toProto() {
      return LostIdsProto.newBuilder().setLost(lost).setLeftMillis(leftMillis).build();
    }

    public static LostIds of(LostIdsProto proto) {
      return new LostIds(proto.getLost(), proto.getLeftMillis());
    }
  }

  /** The reply to a {@link Keep} of a charge of so many units. */
  record Kept(long number, long units) implements Rare {
    @Override
    public KeptProto toProto() {
      return KeptProto.newBuilder().setNumber(number).setUnits(units).build();
    }

    public static Kept of(KeptProto proto) {
      return new Kept(proto.getNumber(), proto.getUnits());
    }
  }

  /**
   * An earlier charge of the same ID has paid for so many of this charge's units.
   *
   * @param earlierAge by how many generations it precedes this one, or {@link #FAR}
   */
  record VoidCharge(ChargeRecord charge, long upTo, int earlierPayer, int earlierAge)
      implements Message {
    /** Stands for any age beyond the window. Only version 12 has those. */
    public static final int FAR = ChargeRecord.WINDOW + 1;

    public void encode(Encoder out) {
      charge.encode(out);
      out.count(upTo).count(earlierPayer).count(earlierAge);
    }

    public static VoidCharge decode(Decoder in) {
      return new VoidCharge(
          ChargeRecord.decode(in), in.count(), in.below(Topology.MAX_SITES), in.below(FAR + 1));
    }
  }

  /** Its {@link Pong} shows that all that the holder did while out of reach has arrived. */
  record Ping() implements Message {}

  // From one holder to another.

  /** The sender means to sell to an account that may be nearly full: see {@link Headroom}. */
  record Intent(Key account, long ticket, boolean insists) implements Rare, About {
    @Override
    public IntentProto toProto() {
      return IntentProto.newBuilder().setTicket(ticket).setInsists(insists).build();
    }

    public static Intent of(Key account, IntentProto proto) {
      return new Intent(account, proto.getTicket(), proto.getInsists());
    }
  }

  /** The most that the sender's sales can come to, if all that have asked are credited. */
  record MaySell(Key account, long total) implements About {}

  /** Tells a new site of such an account, and whether it is the last that the sender knows. */
  record Large(Key account, boolean last) implements Rare, About {
    @Override
    public LargeProto toProto() {
      return LargeProto.newBuilder().setLast(last).build();
    }

    public static Large of(Key account, LargeProto proto) {
      return new Large(account, proto.getLast());
    }
  }

  /** Says nothing, but is remembered: see {@link LedgerContext#leaveTrace}. */
  record Trace() implements Leisurely {}

  /** The sender's wall clock, and its own retention period: see {@link WallClock}. */
  record Clock(long wallMillis, long retentionSeconds) implements Rare, Leisurely {
    @Override
    public ClockProto toProto() {
      return ClockProto.newBuilder()
          .setWallMillis(wallMillis)
          .setRetentionSeconds(retentionSeconds)
          .build();
    }

    public static Clock of(ClockProto proto) {
      return new Clock(proto.getWallMillis(), proto.getRetentionSeconds());
    }
  }

  /** The sender is ready to leave this generation, or none if it is -1: see {@link Generations}. */
  record Ready(long generation, boolean firstIsImported) implements Rare {
    public Ready(long generation) {
      this(generation, /* firstIsImported= */ false);
    }

    @Override
    public ReadyProto toProto() {
      return ReadyProto.newBuilder()
          .setGeneration(generation)
          .setFirstIsImported(firstIsImported)
          .build();
    }

    public static Ready of(ReadyProto proto) {
      return new Ready(proto.getGeneration(), proto.getFirstIsImported());
    }
  }

  /**
   * The sender has reported all that it had spent under minted IDs by this time on its clock.
   *
   * @param lastCharges by slot, a position that no own ID's charge from before that time exceeds
   */
  record Reported(long wallMillis, List<Long> lastCharges) implements Rare {
    @Override
    public ReportedProto toProto() {
      return ReportedProto.newBuilder()
          .setWallMillis(wallMillis)
          .addAllLastCharges(lastCharges)
          .build();
    }

    public static Reported of(ReportedProto proto) {
      return new Reported(proto.getWallMillis(), List.copyOf(proto.getLastChargesList()));
    }
  }

  /** The sender's cluster file names this many sites: see {@link Listings}. */
  record Listed(int sites) implements Rare {
    @Override
    public ListedProto toProto() {
      return ListedProto.newBuilder().setSites(sites).build();
    }

    public static Listed of(ListedProto proto) {
      return new Listed(Topology.checkSiteCount(proto.getSites()));
    }
  }

  /** To a site that has just joined: so many may have been admitted without its word. */
  record Expected(int sites) implements Rare {
    @Override
    public ListedProto toProto() {
      return new Listed(sites).toProto();
    }

    public static Expected of(ListedProto proto) {
      return new Expected(Listed.of(proto).sites());
    }
  }

  /** The sender has logged this configuration, and has sent all that it did under earlier ones. */
  record Adopted(Configuration configuration, Consent consent) implements Rare {
    @Override
    public AdoptedProto toProto() {
      return AdoptedProto.newBuilder()
          .setConfiguration(configuration.toProto())
          .setConsent(consent.toProto())
          .build();
    }

    public static Adopted of(AdoptedProto proto) {
      return new Adopted(
          Configuration.of(proto.getConfiguration()), Consent.of(proto.getConsent()));
    }
  }

  /**
   * The sender has sent the stewards all the figures that this configuration calls for.
   *
   * @param slots those for which it has, a bit each
   */
  record Restated(Configuration configuration, int slots) implements Rare {
    @Override
    public RestatedProto toProto() {
      return RestatedProto.newBuilder()
          .setConfiguration(configuration.toProto())
          .setSlots(slots)
          .build();
    }

    public static Restated of(RestatedProto proto) {
      return new Restated(Configuration.of(proto.getConfiguration()), proto.getSlots());
    }
  }

  /** The sender is partitioned, and wants news of top-ups: see {@link Subscriptions}. */
  record Subscribe() implements Message {}

  /** To a new subscriber: the account was last topped up at the sender so long ago. */
  record ToppedUpEarlier(Key account, long ageMillis) implements About {}

  /** The receiver has now been sent every top-up of the last so many milliseconds. */
  record Subscribed(long knownMillis) implements Message {}

  record Unsubscribe() implements Message {}

  /** To a subscriber: the sender has gained these units, so an earlier refusal may not hold. */
  record ToppedUp(Key account, long units) implements About {}

  /**
   * In a partition: a caller at the sender wants this ID of the receiver's, so a refusal should be
   * leased to the sender. See {@link GivenLeases}.
   *
   * @param millis the sender's time, from which it counts the top-ups that may end the refusal
   * @param toppedUp its {@link LateRefusals#toppedUp} at that time
   */
  record Watch(Key account, Key id, long units, long millis, long toppedUp) implements About {
    public void encode(Encoder out) {
      id.encode(out);
      out.count(units).count(millis).word(toppedUp);
    }

    public static Watch decode(Key account, Decoder in) {
      return new Watch(account, Key.decode(in), Units.decodePositive(in), in.count(), in.word());
    }
  }

  /** The receiver may call that request cut off, since at most so many units are in reach. */
  record Lease(Watch watch, long reachable) implements Message {}

  record Revoke(Key id, long number) implements Message {}

  /** Asks for a term from this time on, and confirms each {@link Revoke} up to that number. */
  record Renew(long millis, long revocation) implements Message {}

  record Renewed(long millis) implements Message {}

  /** Does the work of a {@link Recall} and a {@link Race} sooner. It gets an {@link Offer}. */
  record Help(Key account, long units) implements About {}

  /**
   * Asks for rights directly, because the steward is cut off from the sender or the receiver.
   *
   * @param first whether no earlier round is still open, which may bring more than it asked for
   * @param insistent whether an earlier round has left a request short: see {@code Borrowing}
   */
  record Borrow(Key account, long round, long units, boolean first, boolean insistent)
      implements About {}

  /**
   * @param left the sender's stock once it had given these units
   */
  record Gift(Key account, long round, long units, Stock left) implements About {}

  // From the site that takes a refund or a freeze to every member, and back.

  /**
   * What the origin knows of who owes this own ID's refund. Every member records it.
   *
   * @param number its place among the origin's statements
   * @param spread every member has those up to this number
   */
  record RefundOwed(Key account, Key id, RefundParts parts, int origin, long number, long spread)
      implements About, Leisurely {
    public void encode(Encoder out) {
      id.encode(out);
      parts.encode(out);
      out.count(origin).count(number).count(spread);
    }

    public static RefundOwed decode(Key account, Decoder in) {
      return new RefundOwed(
          account,
          Key.decode(in),
          RefundParts.decode(in),
          in.below(Topology.MAX_SITES),
          in.count(),
          in.count());
    }
  }

  /**
   * The receiver should have refunded so many units of each of its charges of an own ID.
   *
   * @param generation that of the charge which the sender has found. Only its duplicates are meant
   * @param ticket for the {@link ChargeRefunded}, or {@link #NO_REPLY}
   */
  record RefundCharge(RefundOwed owed, long generation, long totalUnits, long ticket)
      implements About, Leisurely {
    public static final long NO_REPLY = 0;

    @Override
    public Key account() {
      return owed.account();
    }

    public Key id() {
      return owed.id();
    }

    public RefundCharge withoutReply() {
      return new RefundCharge(owed, generation, totalUnits, NO_REPLY);
    }

    public void encode(Encoder out) {
      owed.encode(out);
      out.count(generation).count(totalUnits).count(ticket);
    }

    public static RefundCharge decode(Key account, Decoder in) {
      return new RefundCharge(
          RefundOwed.decode(account, in), in.count(), Units.decodePositive(in), in.count());
    }
  }

  /**
   * The date that the sender's feed gives its events now, and the latest expiry that it knows of.
   */
  record FeedTime(long millis, long latestExpiryMillis) implements Message {}

  /**
   * All that the sender knows of the archivers.
   *
   * @param finalSeqs by site, the number of the last event of each that has finished retiring
   */
  record Archiving(
      SortedMap<String, Registration> registrations, SortedMap<Integer, Long> finalSeqs)
      implements Rare {
    @Override
    public ArchivingProto toProto() {
      var proto = ArchivingProto.newBuilder();
      registrations.forEach(
          (name, each) ->
              proto
                  .addRegistrationsBuilder()
                  .setName(name)
                  .setReleases(each.releases())
                  .setSites(each.sites()));
      finalSeqs.forEach((site, seq) -> proto.addEndsBuilder().setSite(site).setSeq(seq));
      return proto.build();
    }

    public static Archiving of(ArchivingProto proto) {
      var news = new Archiving(new TreeMap<>(), new TreeMap<>());
      for (var each : proto.getRegistrationsList()) {
        news.registrations.put(
            each.getName(), new Registration(each.getReleases(), each.getSites()));
      }
      for (var end : proto.getEndsList()) {
        if (end.getSite() < 0 || end.getSite() >= Topology.MAX_SITES) {
          throw new MalformedException("the feed of no site has ended");
        }
        news.finalSeqs.put(end.getSite(), end.getSeq());
      }
      return news;
    }
  }

  /** The steward counts none of the receiver's holds from now until it has the reply. */
  record HoldsUncounted(Key account) implements About, Leisurely {}

  /** The reply to {@link HoldsUncounted}. What the sender's later reports declare counts again. */
  record UncountedSeen(Key account) implements About, Leisurely {}

  /**
   * Goes from a site that has promised refunds to a member, on to the steward, and back. It follows
   * the orders and then the member's report, so its return shows that the steward counts them.
   *
   * @param total all that the origin had promised for the account
   */
  record RefundMarker(Key account, int origin, int member, long total, Hop hop) implements About {
    public enum Hop {
      TO_MEMBER,
      TO_STEWARD,
      TO_ORIGIN;

      static final List<Hop> ALL = List.of(values());
    }

    public RefundMarker on(Hop next) {
      return new RefundMarker(account, origin, member, total, next);
    }

    public void encode(Encoder out) {
      out.count(origin).count(member).anySigned(total).count(Hop.ALL.indexOf(hop));
    }

    public static RefundMarker decode(Key account, Decoder in) {
      return new RefundMarker(
          account,
          in.below(Topology.MAX_SITES),
          in.below(Topology.MAX_SITES),
          in.anySigned(),
          Hop.ALL.get(in.below(Hop.ALL.size())));
    }
  }

  /**
   * From the steward to every member: a charge of a later generation duplicates this one, which
   * must therefore stay refundable for as long as that.
   */
  record Prolong(ChargeRecord earlier, RefundPart later) implements Leisurely {
    public void encode(Encoder out) {
      earlier.encode(out);
      later.encode(out);
    }

    public static Prolong decode(Decoder in) {
      return new Prolong(ChargeRecord.decode(in), RefundPart.decode(in));
    }
  }

  /** To every member: the sums of the feeds' events for the account's write-off. */
  record WriteOffListed(Key account, long rises, long falls) implements About, Leisurely {}

  /** An order that its payer carries out even if it has used up its share for refunds. */
  record BindingRefund(RefundCharge order) implements About, Leisurely {
    @Override
    public Key account() {
      return order.account();
    }
  }

  /**
   * All that a site has refunded, so that the figures outlive it.
   *
   * @param ticket for the {@link ChargeRefunded}, or {@link RefundCharge#NO_REPLY}
   */
  record RefundedInAll(Key account, int payer, long ofMintedIds, long ofOwnIds, long ticket)
      implements About, Leisurely {
    public void encode(Encoder out) {
      out.count(payer).count(ofMintedIds).count(ofOwnIds).count(ticket);
    }

    public static RefundedInAll decode(Key account, Decoder in) {
      return new RefundedInAll(
          account, in.below(Topology.MAX_SITES), in.count(), in.count(), in.count());
    }
  }

  /** To the steward: these fenced sites together owe so many units of own IDs' refunds. */
  record LostRefunds(Key account, int fenced, long units) implements About, Leisurely {
    public void encode(Encoder out) {
      out.count(fenced).count(units);
    }

    public static LostRefunds decode(Key account, Decoder in) {
      return new LostRefunds(account, in.below(1 << Topology.MAX_SITES), in.count());
    }
  }

  /**
   * The reply to a {@link RefundCharge}, once the steward has heard of any units that it has freed.
   *
   * @param earlierTotal the highest total of the ID's refunds that the sender knew of before
   * @param share how much of the total it has given back, now or before
   * @param isFull whether it has changed nothing, since the account has no room for the units
   * @param corrections the sender's own parts, unless the order has stated them
   */
  record ChargeRefunded(
      long ticket, long earlierTotal, long share, boolean isFull, RefundParts corrections)
      implements Leisurely {
    public void encode(Encoder out) {
      corrections.encode(out.count(ticket).count(earlierTotal).count(share).flag(isFull));
    }

    public static ChargeRefunded decode(Decoder in) {
      return new ChargeRefunded(
          in.count(), in.count(), in.count(), in.flag(), RefundParts.decode(in));
    }
  }

  /**
   * Freezes or unfreezes the account at the receiver, if its freeze there has that version.
   *
   * @param version it is {@link #NO_VERSION} in the first round, which only reads
   */
  record SetFreeze(Key account, long ticket, boolean frozen, long version) implements Rare, About {
    public static final long NO_VERSION = -1;

    @Override
    public FreezeProto toProto() {
      return new FreezeState(ticket, frozen, version).toProto();
    }

    public static SetFreeze of(Key account, FreezeProto proto) {
      return new SetFreeze(account, proto.getTicket(), proto.getFrozen(), proto.getVersion());
    }
  }

  /** Names to a site that has joined some of the accounts that are frozen at the sender. */
  record FrozenAccounts(List<Key> accounts, boolean last) implements Rare {
    @Override
    public FrozenAccountsProto toProto() {
      return FrozenAccountsProto.newBuilder()
          .addAllAccounts(accounts.stream().map(Key::toProto).toList())
          .setLast(last)
          .build();
    }

    public static FrozenAccounts of(FrozenAccountsProto proto) {
      return new FrozenAccounts(
          proto.getAccountsList().stream().map(Key::of).toList(), proto.getLast());
    }
  }

  /** The reply to a {@link SetFreeze}: how the account stands at the sender after it. */
  record FreezeState(long ticket, boolean frozen, long version) implements Rare {
    @Override
    public FreezeProto toProto() {
      return FreezeProto.newBuilder()
          .setTicket(ticket)
          .setFrozen(frozen)
          .setVersion(version)
          .build();
    }

    public static FreezeState of(FreezeProto proto) {
      return new FreezeState(proto.getTicket(), proto.getFrozen(), proto.getVersion());
    }
  }
}
