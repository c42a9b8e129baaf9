package dev.escrow.ledger.channel;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Message.Rare;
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
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries each {@link Rare} message as its kind's number and a Protocol Buffers body. */
final class RareMessages {
  /** A kind's number must never change. */
  private static final List<Kind<?>> KINDS =
      List.of(
          // The expiry of request IDs.
          kind(10, Message.Clock.class, ClockProto.parser(), Message.Clock::of),
          kind(11, Message.Ready.class, ReadyProto.parser(), Message.Ready::of),
          // Asks and verdicts.
          kind(30, Message.Replay.class, ReplayProto.parser(), Message.Replay::of),
          kind(31, Message.Stale.class, StaleProto.parser(), Message.Stale::of),
          kind(32, Message.Yield.class, YieldProto.parser(), Message.Yield::of),
          kind(33, Message.GrantCopy.class, GrantCopyProto.parser(), Message.GrantCopy::of),
          kind(34, Message.Counted.class, CountedProto.parser(), Message.Counted::of),
          about(35, Message.Remainder.class, RemainderProto.parser(), Message.Remainder::of),
          kind(62, Message.Recheck.class, RecheckProto.parser(), Message.Recheck::of),
          kind(63, Message.Rechecked.class, RecheckedProto.parser(), Message.Rechecked::of),
          // Purchases, and the copies of books.
          about(40, Message.Intent.class, IntentProto.parser(), Message.Intent::of),
          about(41, Message.Intents.class, IntentsProto.parser(), Message.Intents::of),
          kind(42, Message.Room.class, RoomProto.parser(), Message.Room::of),
          about(43, Message.Large.class, LargeProto.parser(), Message.Large::of),
          kind(44, Message.Settled.class, SettledProto.parser(), Message.Settled::of),
          kind(45, Message.Token.class, TokenProto.parser(), Message.Token::of),
          kind(46, Message.PassedOn.class, PassedOnProto.parser(), Message.PassedOn::of),
          kind(47, Message.Expiring.class, ExpiringProto.parser(), Message.Expiring::of),
          // Freezes.
          about(50, Message.SetFreeze.class, FreezeProto.parser(), Message.SetFreeze::of),
          kind(51, Message.FreezeState.class, FreezeProto.parser(), Message.FreezeState::of),
          kind(
              52,
              Message.FrozenAccounts.class,
              FrozenAccountsProto.parser(),
              Message.FrozenAccounts::of),
          // Reads.
          kind(36, Message.Keep.class, KeepProto.parser(), Message.Keep::of),
          kind(37, Message.Kept.class, KeptProto.parser(), Message.Kept::of),
          kind(38, Message.LostIds.class, LostIdsProto.parser(), Message.LostIds::of),
          // The feed.
          kind(60, Message.Archiving.class, ArchivingProto.parser(), Message.Archiving::of),
          // Fences and joins.
          kind(5, Message.Reported.class, ReportedProto.parser(), Message.Reported::of),
          kind(0, Message.Listed.class, ListedProto.parser(), Message.Listed::of),
          kind(1, Message.Expected.class, ListedProto.parser(), Message.Expected::of),
          kind(2, Message.Adopted.class, AdoptedProto.parser(), Message.Adopted::of),
          kind(3, Message.Restated.class, RestatedProto.parser(), Message.Restated::of));

  private static final Map<Integer, Kind<?>> BY_NUMBER =
      KINDS.stream().collect(toUnmodifiableMap(Kind::number, kind -> kind));
  private static final Map<Class<?>, Kind<?>> BY_TYPE =
      KINDS.stream().collect(toUnmodifiableMap(Kind::type, kind -> kind));

  private record Kind<P>(
      int number, Class<?> type, Parser<P> parser, BiFunction<@Nullable Key, P, Rare> reader) {
    Rare read(@Nullable Key account, byte[] body) {
      try {
        return reader.apply(account, parser.parseFrom(body));
      } catch (InvalidProtocolBufferException e) {
        throw new MalformedException("a " + type.getSimpleName() + " cannot be parsed", e);
      }
    }
  }

  private RareMessages() {}

  private static <P, M extends Rare> Kind<P> kind(
      int number, Class<M> type, Parser<P> parser, Function<P, M> reader) {
    return new Kind<>(number, type, parser, (_, body) -> reader.apply(body));
  }

  /** A kind whose account is left out of the body, since {@link MessageCodec} names it. */
  private static <P, M extends Rare & Message.About> Kind<P> about(
      int number, Class<M> type, Parser<P> parser, BiFunction<Key, P, M> reader) {
    return new Kind<>(
        number, type, parser, (account, body) -> reader.apply(MessageCodec.named(account), body));
  }

  static void encode(Rare message, Encoder out) {
    Kind<?> kind = requireNonNull(BY_TYPE.get(message.getClass()), "every kind has a number");
    out.count(kind.number).blob(message.toProto().toByteArray());
  }

  static Rare decode(@Nullable Key account, Decoder in) {
    Kind<?> kind = BY_NUMBER.get(in.below(Integer.MAX_VALUE));
    if (kind == null) {
      throw new MalformedException("unknown kind of rare message");
    }
    return kind.read(account, in.blob());
  }
}
