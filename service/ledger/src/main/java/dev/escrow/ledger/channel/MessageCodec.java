package dev.escrow.ledger.channel;

import static dev.escrow.base.Invariants.check;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.channel.AccountAliases.Form;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Message.About;
import dev.escrow.ledger.model.Message.Ask;
import dev.escrow.ledger.model.Message.Attest;
import dev.escrow.ledger.model.Message.Borrow;
import dev.escrow.ledger.model.Message.Bought;
import dev.escrow.ledger.model.Message.Bound;
import dev.escrow.ledger.model.Message.Confirm;
import dev.escrow.ledger.model.Message.Copy;
import dev.escrow.ledger.model.Message.Gift;
import dev.escrow.ledger.model.Message.Grant;
import dev.escrow.ledger.model.Message.Heard;
import dev.escrow.ledger.model.Message.Help;
import dev.escrow.ledger.model.Message.Lease;
import dev.escrow.ledger.model.Message.Lend;
import dev.escrow.ledger.model.Message.Offer;
import dev.escrow.ledger.model.Message.Ping;
import dev.escrow.ledger.model.Message.Poll;
import dev.escrow.ledger.model.Message.Polled;
import dev.escrow.ledger.model.Message.Pong;
import dev.escrow.ledger.model.Message.Race;
import dev.escrow.ledger.model.Message.Recall;
import dev.escrow.ledger.model.Message.Refuse;
import dev.escrow.ledger.model.Message.Release;
import dev.escrow.ledger.model.Message.Renew;
import dev.escrow.ledger.model.Message.Renewed;
import dev.escrow.ledger.model.Message.Report;
import dev.escrow.ledger.model.Message.Return;
import dev.escrow.ledger.model.Message.Revoke;
import dev.escrow.ledger.model.Message.Sale;
import dev.escrow.ledger.model.Message.ToppedUp;
import dev.escrow.ledger.model.Message.Trace;
import dev.escrow.ledger.model.Message.Voided;
import dev.escrow.ledger.model.Message.Watch;
import dev.escrow.ledger.model.Message.Withdraw;
import dev.escrow.ledger.model.Stock;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.Units;
import dev.escrow.ledger.proto.StreamsProto;
import dev.escrow.ledger.state.Index;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Packs messages into the records of one lane to and from a peer. Accounts go by their {@link
 * AccountAliases}, and a message about the same account as the one before leaves even that out. So
 * does a {@link Return}, since recalls are answered at once and in order.
 */
public final class MessageCodec {
  private static final int KIND_BITS = 5;

  /** The kind that all {@link RareMessages} share. */
  private static final int PROTO = 27;

  /** Kinds are few, so the copies of sales and books share one. */
  private static final int COPIES = 28;

  /** So do those about time, and those about an account that is nearly full. */
  private static final int RARE = 31;

  private static final Form[] FORMS = Form.values();
  private static final Key ANYONE = new Key(0, 1);

  /** What a record leaves to the two ends' memory. */
  private interface Memory {
    default Form choose(Key account) {
      return Form.FULL;
    }

    default void introduced(Key account) {}

    default Key resolve(Form form, int alias) {
      return ANYONE;
    }

    default Recall nextToBeAnswered() {
      return new Recall(ANYONE, 0);
    }
  }

  private final Encoder out = new Encoder();
  private final Memory memory;
  private @Nullable Key lastAccount;

  /** The recalls that the peer has yet to answer, oldest first. */
  private final ArrayDeque<Recall> unanswered = new ArrayDeque<>();

  /** The peer's recall that is being answered. */
  private @Nullable Recall answering;

  MessageCodec(AccountAliases aliases, int peer, Lane lane) {
    memory = new Shared(aliases, peer, lane);
  }

  private MessageCodec() {
    memory = new Memory() {};
  }

  /** A record for no peer in particular, which {@link #skim} can read in full. */
  public static byte[] recordOf(Message message) {
    MessageCodec codec = new MessageCodec();
    codec.encode(message);
    return codec.takeRecord();
  }

  int size() {
    return out.size();
  }

  byte[] takeRecord() {
    lastAccount = null;
    return out.take();
  }

  void encode(Message message) {
    switch (message) {
      case Message.VoidCharge m -> m.encode(out.tag(0));
      case Voided m ->
          begin(26, m).count(m.position()).count(m.upTo()).count(m.units()).flag(m.reclassifies());
      case Report m -> m.encode(begin(1, m));
      case Ask m -> m.encode(begin(2, m));
      case Message.Barrier m -> m.encode(out.tag(23));
      case Message.Passed m -> out.tag(25).count(m.origin()).count(m.number()).flag(m.wasCut());
      case Confirm m -> out.tag(3).count(m.ticket());
      case Withdraw m -> out.tag(4).count(m.ticket());
      case Return m -> encodeReturn(m);
      case Offer m -> begin(6, m).count(m.units()).count(m.pledges());
      case Bought m -> m.id().encode(begin(7, m).text(m.name()).count(m.units()).count(m.sold()));
      case Polled m -> m.encode(out.tag(8));
      case Pong _ -> out.tag(9);
      case Lend m -> begin(10, m).count(m.units());
      case Recall m -> {
        unanswered.add(m);
        begin(11, m).count(m.units());
      }
      case Release m -> begin(12, m);
      case Grant m -> begin(13, m).count(m.ticket()).count(m.units());
      case Refuse m -> m.encode(out.tag(14));
      case Heard m -> m.id().encode(out.tag(15));
      case Poll m -> m.encode(begin(16, m));
      case Ping _ -> out.tag(17);
      case Help m -> begin(18, m).count(m.units());
      case Borrow m ->
          begin(19, m).count(m.round()).count(m.units()).flag(m.first()).flag(m.insistent());
      case Gift m -> m.left().encode(begin(20, m).count(m.round()).count(m.units()));
      case Race m -> begin(21, m);
      case Watch m -> m.encode(begin(RARE, m).tag(14));
      case Lease m -> {
        m.watch().encode(begin(RARE, m.watch()).tag(15));
        out.count(m.reachable());
      }
      case Revoke m -> m.id().encode(out.tag(RARE).tag(43).count(m.number()));
      case Renew m -> out.tag(RARE).tag(44).count(m.millis()).count(m.revocation());
      case Renewed m -> out.tag(RARE).tag(45).count(m.millis());
      case Message.RefundCharge m -> m.encode(begin(RARE, m).tag(50));
      case Message.ChargeRefunded m -> m.encode(out.tag(RARE).tag(51));
      case Message.RefundOwed m -> m.encode(begin(RARE, m).tag(52));
      case Message.LostRefunds m -> m.encode(begin(RARE, m).tag(53));
      case Message.RefundMarker m -> m.encode(begin(RARE, m).tag(57));
      case Message.RefundedInAll m -> m.encode(begin(RARE, m).tag(48));
      case Message.BindingRefund m -> m.order().encode(begin(RARE, m).tag(49));
      case Message.RefundPoll m -> m.poll().encode(begin(RARE, m).tag(47));
      case Message.Prolong m -> m.encode(out.tag(RARE).tag(58));
      case Message.WriteOffListed m -> begin(RARE, m).tag(59).count(m.rises()).count(m.falls());
      case Message.HoldsUncounted m -> begin(RARE, m).tag(55);
      case Message.UncountedSeen m -> begin(RARE, m).tag(56);
      case Message.MaySell m -> begin(RARE, m).tag(46).count(m.total());
      case Message.FeedTime m ->
          out.tag(RARE).tag(54).count(m.millis()).count(m.latestExpiryMillis());
      case Message.Subscribe _ -> out.tag(RARE).tag(60);
      case Message.ToppedUpEarlier m -> begin(RARE, m).tag(63).count(m.ageMillis());
      case Message.Subscribed m -> out.tag(RARE).tag(61).count(m.knownMillis());
      case Message.Unsubscribe _ -> out.tag(RARE).tag(62);
      case Bound m -> out.tag(22).count(m.ticket());
      case Message.Rare m ->
          RareMessages.encode(
              m, message instanceof About about ? begin(PROTO, about) : out.tag(PROTO));
      case Sale m -> m.encode(begin(COPIES, m).tag(10));
      case Attest m -> m.encode(begin(COPIES, m.sale()).tag(11));
      case Message.BookCopy m -> m.encode(begin(COPIES, m).tag(12));
      case Copy m -> m.encode(begin(COPIES, m.latest()).tag(9));
      case Trace _ -> out.tag(29);
      case ToppedUp m -> begin(30, m).count(m.units());
    }
  }

  private void encodeReturn(Return returned) {
    check(new Recall(returned.account(), returned.wanted()).equals(answering), "it is a reply");
    answering = null;
    if (returned.units() == returned.wanted()) {
      out.tag(24);
    } else {
      out.tag(5).count(returned.units());
    }
  }

  private Encoder begin(int kind, About message) {
    Key account = message.account();
    return begin(kind, account, account.equals(lastAccount) ? Form.NONE : memory.choose(account));
  }

  private Encoder begin(int kind, Key account, Form form) {
    lastAccount = account;
    out.tag(form.ordinal() << KIND_BITS | kind);
    if (form == Form.FULL || form == Form.INTRODUCTION) {
      account.encode(out);
    } else if (form != Form.NONE) {
      int alias = Index.prefixOf(account);
      out.tag(alias >> 16).tag(alias >> 8).tag(alias);
    }
    return out;
  }

  void decode(byte[] record, Consumer<Message> receiver) {
    decode(
        record,
        memory,
        message -> {
          answering = message instanceof Recall recall ? recall : null;
          receiver.accept(message);
          check(answering == null, "a recall is answered at once");
        });
  }

  /**
   * Shows the next records' messages before their turn, with their accounts' prefixes, since a
   * alias may mean nothing yet. Nothing else may be done until it has shown the last.
   */
  void preview(List<byte[]> records, ObjIntConsumer<Message> viewer) {
    Preview preview = new Preview(unanswered.iterator(), viewer);
    records.forEach(record -> decode(record, preview, preview));
  }

  /** Reads a record through without a ledger, and so without knowing whom its aliases mean. */
  public static void skim(byte[] record, Consumer<Message> viewer) {
    decode(record, new Memory() {}, viewer);
  }

  private static void decode(byte[] record, Memory memory, Consumer<Message> receiver) {
    Decoder in = new Decoder(record);
    Key account = null;
    while (in.hasMore()) {
      int tag = in.tag();
      if (tag >> KIND_BITS >= FORMS.length) {
        throw new MalformedException("unknown form of name");
      }
      Form form = FORMS[tag >> KIND_BITS];
      account =
          switch (form) {
            case NONE -> account;
            case FULL -> Key.decode(in);
            case INTRODUCTION -> {
              Key full = Key.decode(in);
              memory.introduced(full);
              yield full;
            }
            case SENDERS_NICKNAME, RECEIVERS_NICKNAME ->
                memory.resolve(form, in.tag() << 16 | in.tag() << 8 | in.tag());
          };
      receiver.accept(decode(tag & ((1 << KIND_BITS) - 1), account, in, memory));
    }
  }

  private static Message decode(int kind, @Nullable Key account, Decoder in, Memory memory) {
    return switch (kind) {
      case 0 -> Message.VoidCharge.decode(in);
      case 1 -> Report.decode(named(account), in);
      case 2 -> Ask.decode(named(account), in);
      case 3 -> new Confirm(in.count());
      case 4 -> new Withdraw(in.count());
      case 5, 24 -> {
        Recall recall = memory.nextToBeAnswered();
        yield new Return(recall.account(), kind == 5 ? in.count() : recall.units(), recall.units());
      }
      case 6 -> new Offer(named(account), in.count(), in.count());
      case 7 -> {
        String name = in.text();
        long units = Units.decodePositive(in);
        long sold = in.count();
        yield new Bought(named(account), Key.decode(in), name, units, sold);
      }
      case 8 -> Polled.decode(in);
      case 9 -> new Pong();
      case 10 -> new Lend(named(account), in.count());
      case 11 -> new Recall(named(account), in.count());
      case 12 -> new Release(named(account));
      case 13 -> new Grant(named(account), in.count(), Units.decodePositive(in));
      case 14 -> Refuse.decode(in);
      case 15 -> new Heard(Key.decode(in));
      case 16 -> Poll.decode(named(account), in);
      case 17 -> new Ping();
      case 18 -> new Help(named(account), in.count());
      case 19 -> new Borrow(named(account), in.count(), in.count(), in.flag(), in.flag());
      case 20 -> new Gift(named(account), in.count(), in.count(), Stock.decode(in));
      case 21 -> new Race(named(account));
      case 22 -> new Bound(in.count());
      case 23 -> Message.Barrier.decode(in);
      case 25 -> new Message.Passed(in.below(Topology.MAX_SITES), in.count(), in.flag());
      case 26 -> new Voided(named(account), in.count(), in.count(), in.count(), in.flag());
      case COPIES -> decodeCopy(account, in);
      case PROTO -> RareMessages.decode(account, in);
      case 29 -> new Trace();
      case 30 -> new ToppedUp(named(account), in.count());
      case RARE -> decodeRare(account, in);
      default -> throw new MalformedException("unknown kind of message");
    };
  }

  private static Message decodeCopy(@Nullable Key account, Decoder in) {
    return switch (in.tag()) {
      case 9 -> Copy.decode(named(account), in);
      case 10 -> Sale.decode(named(account), in);
      case 11 -> Attest.decode(named(account), in);
      case 12 -> Message.BookCopy.decode(named(account), in);
      default -> throw new MalformedException("unknown kind of copy");
    };
  }

  private static Message decodeRare(@Nullable Key account, Decoder in) {
    return switch (in.tag()) {
      case 14 -> Watch.decode(named(account), in);
      case 15 -> new Lease(Watch.decode(named(account), in), in.count());
      case 43 -> {
        long number = in.count();
        yield new Revoke(Key.decode(in), number);
      }
      case 44 -> new Renew(in.count(), in.count());
      case 45 -> new Renewed(in.count());
      case 46 -> new Message.MaySell(named(account), in.count());
      case 47 -> new Message.RefundPoll(Poll.decode(named(account), in));
      case 48 -> Message.RefundedInAll.decode(named(account), in);
      case 49 -> new Message.BindingRefund(Message.RefundCharge.decode(named(account), in));
      case 50 -> Message.RefundCharge.decode(named(account), in);
      case 51 -> Message.ChargeRefunded.decode(in);
      case 52 -> Message.RefundOwed.decode(named(account), in);
      case 53 -> Message.LostRefunds.decode(named(account), in);
      case 54 -> new Message.FeedTime(in.count(), in.count());
      case 55 -> new Message.HoldsUncounted(named(account));
      case 56 -> new Message.UncountedSeen(named(account));
      case 57 -> Message.RefundMarker.decode(named(account), in);
      case 58 -> Message.Prolong.decode(in);
      case 59 -> new Message.WriteOffListed(named(account), in.count(), in.count());
      case 60 -> new Message.Subscribe();
      case 61 -> new Message.Subscribed(in.count());
      case 62 -> new Message.Unsubscribe();
      case 63 -> new Message.ToppedUpEarlier(named(account), in.count());
      default -> throw new MalformedException("unknown kind of rare message");
    };
  }

  static Key named(@Nullable Key account) {
    if (account == null) {
      throw new MalformedException("a message lacks its account");
    }
    return account;
  }

  void save(StreamsProto.LanePair.Builder saved) {
    for (Recall recall : unanswered) {
      saved.addRecallsBuilder().setAccount(recall.account().toProto()).setUnits(recall.units());
    }
  }

  void load(StreamsProto.LanePair saved) {
    for (StreamsProto.OpenRecall recall : saved.getRecallsList()) {
      unanswered.add(new Recall(Key.of(recall.getAccount()), recall.getUnits()));
    }
  }

  private final class Shared implements Memory {
    private final AccountAliases aliases;
    private final int peer;
    private final Lane lane;

    Shared(AccountAliases aliases, int peer, Lane lane) {
      this.lane = lane;
      this.aliases = aliases;
      this.peer = peer;
    }

    @Override
    public Form choose(Key account) {
      return aliases.choose(peer, lane, account);
    }

    @Override
    public void introduced(Key account) {
      aliases.introduced(peer, account);
    }

    @Override
    public Key resolve(Form form, int alias) {
      return aliases.resolve(peer, form, alias);
    }

    @Override
    public Recall nextToBeAnswered() {
      return unanswered.remove();
    }
  }

  private static final class Preview implements Memory, Consumer<Message> {
    private final Iterator<Recall> recalls;
    private final ObjIntConsumer<Message> viewer;
    private int lastNickname;

    Preview(Iterator<Recall> recalls, ObjIntConsumer<Message> viewer) {
      this.recalls = recalls;
      this.viewer = viewer;
    }

    @Override
    public Key resolve(Form form, int alias) {
      lastNickname = alias;
      return ANYONE;
    }

    @Override
    public Recall nextToBeAnswered() {
      return recalls.next();
    }

    @Override
    public void accept(Message message) {
      if (message instanceof About about) {
        Key account = about.account();
        viewer.accept(message, account.equals(ANYONE) ? lastNickname : Index.prefixOf(account));
      }
    }
  }
}
