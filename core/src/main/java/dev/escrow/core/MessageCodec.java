package dev.escrow.core;

import dev.escrow.core.Message.About;
import dev.escrow.core.Message.Ask;
import dev.escrow.core.Message.Borrow;
import dev.escrow.core.Message.Bought;
import dev.escrow.core.Message.Bound;
import dev.escrow.core.Message.Charged;
import dev.escrow.core.Message.Confirm;
import dev.escrow.core.Message.Gift;
import dev.escrow.core.Message.Grant;
import dev.escrow.core.Message.Heard;
import dev.escrow.core.Message.Help;
import dev.escrow.core.Message.Lend;
import dev.escrow.core.Message.Offer;
import dev.escrow.core.Message.Ping;
import dev.escrow.core.Message.Poll;
import dev.escrow.core.Message.Polled;
import dev.escrow.core.Message.Pong;
import dev.escrow.core.Message.Race;
import dev.escrow.core.Message.Recall;
import dev.escrow.core.Message.Refuse;
import dev.escrow.core.Message.Release;
import dev.escrow.core.Message.Report;
import dev.escrow.core.Message.Return;
import dev.escrow.core.Message.Withdraw;
import dev.escrow.core.Nicknames.Form;
import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.core.bytes.MalformedException;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Packs messages into the records of one lane to and from a peer. Accounts go by their {@link
 * Nicknames}, and a message about the same account as the one before leaves even that out.
 */
final class MessageCodec {
  private static final int KIND_BITS = 5;
  private static final Form[] FORMS = Form.values();
  private static final Key ANYONE = new Key(0, 1);

  private interface Resolver {
    Key resolve(Form form, int nickname);
  }

  private final Nicknames nicknames;
  private final int peer;
  private final Encoder out = new Encoder();
  private @Nullable Key lastAccount;

  MessageCodec(Nicknames nicknames, int peer) {
    this.nicknames = nicknames;
    this.peer = peer;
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
      case Charged m -> m.id().encode(begin(0, m).count(m.units()));
      case Report m -> begin(1, m).signed(m.change()).count(m.spentMinted()).count(m.requests());
      case Ask m -> m.id().encode(begin(2, m).count(m.ticket()).flag(m.minted()).count(m.units()));
      case Confirm m -> out.tag(3).count(m.ticket());
      case Withdraw m -> out.tag(4).count(m.ticket());
      case Return m -> begin(5, m).count(m.units()).count(m.wanted());
      case Offer m -> begin(6, m).count(m.units()).count(m.pledges());
      case Bought m -> m.id().encode(begin(7, m).text(m.name()).count(m.units()));
      case Polled m -> out.tag(8).count(m.ticket()).count(m.bulkEnd());
      case Pong _ -> out.tag(9);
      case Lend m -> begin(10, m).count(m.units());
      case Recall m -> begin(11, m).count(m.units());
      case Release m -> begin(12, m);
      case Grant m -> out.tag(13).count(m.ticket()).count(m.site()).flag(m.open());
      case Refuse m -> out.tag(14).count(m.ticket()).count(m.reason().ordinal());
      case Heard m -> m.id().encode(out.tag(15));
      case Poll m -> begin(16, m).count(m.ticket());
      case Ping _ -> out.tag(17);
      case Help m -> begin(18, m).count(m.units());
      case Borrow m -> begin(19, m).count(m.round()).count(m.units()).flag(m.first());
      case Gift m -> begin(20, m).count(m.round()).count(m.units());
      case Race m -> begin(21, m);
      case Bound m -> out.tag(22).count(m.ticket());
    }
  }

  private Encoder begin(int kind, About message) {
    Key account = message.account();
    Form form = account.equals(lastAccount) ? Form.NONE : nicknames.choose(peer, account);
    lastAccount = account;
    out.tag(form.ordinal() << KIND_BITS | kind);
    if (form == Form.FULL || form == Form.INTRODUCTION) {
      account.encode(out);
    } else if (form != Form.NONE) {
      int nickname = Index.prefixOf(account);
      out.tag(nickname >> 16).tag(nickname >> 8).tag(nickname);
    }
    return out;
  }

  void decode(byte[] record, Consumer<Message> receiver) {
    decode(
        record,
        nicknames::introduced,
        (form, nickname) -> nicknames.resolve(peer, form, nickname),
        receiver);
  }

  /** Shows the messages before their turn, when an account's prefix is all that is sure of it. */
  static void preview(byte[] record, ObjIntConsumer<Message> viewer) {
    int[] nickname = {0};
    Resolver noting =
        (_, named) -> {
          nickname[0] = named;
          return ANYONE;
        };
    decode(
        record,
        _ -> {},
        noting,
        message -> {
          if (message instanceof About about) {
            Key account = about.account();
            viewer.accept(message, account.equals(ANYONE) ? nickname[0] : Index.prefixOf(account));
          }
        });
  }

  /** Reads a record through without a ledger, and so without knowing whom its nicknames mean. */
  static void validate(byte[] record) {
    decode(record, _ -> {}, (_, _) -> ANYONE, _ -> {});
  }

  private static void decode(
      byte[] record, Consumer<Key> introduced, Resolver resolver, Consumer<Message> receiver) {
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
              introduced.accept(full);
              yield full;
            }
            case SENDERS_NICKNAME, RECEIVERS_NICKNAME ->
                resolver.resolve(form, in.tag() << 16 | in.tag() << 8 | in.tag());
          };
      receiver.accept(decode(tag & ((1 << KIND_BITS) - 1), account, in));
    }
  }

  private static Message decode(int kind, @Nullable Key account, Decoder in) {
    return switch (kind) {
      case 0 -> {
        long units = Units.decodePositive(in);
        yield new Charged(named(account), Key.decode(in), units);
      }
      case 1 -> new Report(named(account), in.signed(), in.count(), in.count());
      case 2 -> {
        long ticket = in.count();
        boolean minted = in.flag();
        long units = Units.decodePositive(in);
        yield new Ask(named(account), ticket, Key.decode(in), minted, units);
      }
      case 3 -> new Confirm(in.count());
      case 4 -> new Withdraw(in.count());
      case 5 -> new Return(named(account), in.count(), in.count());
      case 6 -> new Offer(named(account), in.count(), in.count());
      case 7 -> {
        String name = in.text();
        long units = Units.decodePositive(in);
        yield new Bought(named(account), Key.decode(in), name, units);
      }
      case 8 -> new Polled(in.count(), in.count());
      case 9 -> new Pong();
      case 10 -> new Lend(named(account), in.count());
      case 11 -> new Recall(named(account), in.count());
      case 12 -> new Release(named(account));
      case 13 -> new Grant(in.count(), in.below(Topology.MAX_SITES), in.flag());
      case 14 -> new Refuse(in.count(), in.oneOf(Answer.No.ALL));
      case 15 -> new Heard(Key.decode(in));
      case 16 -> new Poll(named(account), in.count());
      case 17 -> new Ping();
      case 18 -> new Help(named(account), in.count());
      case 19 -> new Borrow(named(account), in.count(), in.count(), in.flag());
      case 20 -> new Gift(named(account), in.count(), in.count());
      case 21 -> new Race(named(account));
      case 22 -> new Bound(in.count());
      default -> throw new MalformedException("unknown kind of message");
    };
  }

  private static Key named(@Nullable Key account) {
    if (account == null) {
      throw new MalformedException("a message lacks its account");
    }
    return account;
  }
}
