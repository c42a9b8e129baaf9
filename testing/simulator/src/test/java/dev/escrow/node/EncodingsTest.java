package dev.escrow.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.dedup.Coverage;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.dedup.RecoveryPage;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Label;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import dev.escrow.node.request.Forwarded;
import dev.escrow.raft.RaftLog;
import dev.escrow.raft.wire.Message.Forked;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Pins how the messages between nodes are written, which {@link Formats} cannot see. Each decoder
 * reads the same pseudorandom inputs in every build, and all that it makes of them has a checksum.
 */
class EncodingsTest {
  private static final int INPUTS = 30_000;
  private static final int INPUT_BYTES = 160;
  private static final int RARE_MESSAGES_KIND = 27;

  /** The version that brought each kind which the first lacks. */
  private static final Map<Class<?>, Integer> NEW_KINDS =
      Map.ofEntries(
          entry(Message.Archiving.class, 12),
          entry(Message.RefundPoll.class, 14),
          entry(Message.Expiring.class, 13),
          entry(Forked.class, 13),
          entry(Message.Recheck.class, 13),
          entry(Message.Rechecked.class, 13),
          entry(Request.Acknowledge.class, 12),
          entry(Request.ReleaseArchiver.class, 12),
          entry(Message.FrozenAccounts.class, 13),
          entry(Message.Prolong.class, 12),
          entry(Message.Keep.class, 12),
          entry(Message.Kept.class, 12),
          entry(Message.LostIds.class, 12),
          entry(Message.RefundedInAll.class, 12),
          entry(Message.BindingRefund.class, 12),
          entry(Message.MaySell.class, 12),
          entry(Message.WriteOffListed.class, 12),
          entry(Message.Reported.class, 12));

  private final StringBuilder description = new StringBuilder();
  private final Set<Class<?>> seen = new HashSet<>();

  private int version;

  /** Whether the description has met a request that the version refuses. */
  private boolean hasNewRequest;

  @ParameterizedTest(name = "{1} in version {0}")
  @CsvSource({
    "11, ledger.context.Entry, ledger.context.Entry, decode, 37a09d40",
    "11, ledger.model.Request, ledger.model.Request, decode, 195c5d9f",
    "11, ledger.model.Answer, ledger.model.Answer, decode, ecabc0e9",
    "11, ledger.model.Message, ledger.channel.MessageCodec, skim, 61b707ac",
    "11, store.ids.Findings, store.ids.Findings, decode, c9289ad5",
    "11, raft.wire.Message, raft.wire.Wire, decode, a88b2409",
    "11, raft.model.Content, raft.model.Content, read, 2c4737f8",
    "11, node.wire.Packet, node.wire.Packet, decode, eb3f99f5",
    "11, node.wire.Packet$Envelope, node.wire.Packet$Envelope, decode, 85e9913f",
    "11, node.wire.Beacon, node.wire.Beacon, decode, a91df40e",
    "11, node.request.Forwarded, node.request.Forwarded, decode, 85f56066",
    "11, node.request.Forwarded$News, node.request.Forwarded$News, decode, a9073491",
    "11, node.dedup.IndexMessage, node.dedup.IndexMessage, decode, 6fe60002",
    "11, node.wire.Parcel, node.wire.Parcel, decode, baacab9f",
    "11, node.leader.ReplicaSummary, node.leader.ReplicaSummary, decode, d95e8a2a",
    "12, ledger.context.Entry, ledger.context.Entry, decode, 8913e065",
    "12, ledger.model.Request, ledger.model.Request, decode, 75a1afb3",
    "12, ledger.model.Answer, ledger.model.Answer, decode, 5e3cfca3",
    "12, ledger.model.Message, ledger.channel.MessageCodec, skim, 55792231",
    "12, store.ids.Findings, store.ids.Findings, decode, c9289ad5",
    "12, raft.wire.Message, raft.wire.Wire, decode, a88b2409",
    "12, raft.model.Content, raft.model.Content, read, 2c4737f8",
    "12, node.wire.Packet, node.wire.Packet, decode, 228f7fe9",
    "12, node.wire.Packet$Envelope, node.wire.Packet$Envelope, decode, 85e9913f",
    "12, node.wire.Beacon, node.wire.Beacon, decode, a91df40e",
    "12, node.request.Forwarded, node.request.Forwarded, decode, 27a525fa",
    "12, node.request.Forwarded$News, node.request.Forwarded$News, decode, a7bd0f04",
    "12, node.dedup.IndexMessage, node.dedup.IndexMessage, decode, 8442da6b",
    "12, node.wire.Parcel, node.wire.Parcel, decode, baacab9f",
    "12, node.leader.ReplicaSummary, node.leader.ReplicaSummary, decode, 657bd0ab",
    "13, ledger.context.Entry, ledger.context.Entry, decode, fc288b91",
    "13, ledger.model.Request, ledger.model.Request, decode, 75a1afb3",
    "13, ledger.model.Answer, ledger.model.Answer, decode, d84d6da8",
    "13, ledger.model.Message, ledger.channel.MessageCodec, skim, 6fe332ef",
    "13, store.ids.Findings, store.ids.Findings, decode, c9289ad5",
    "13, raft.wire.Message, raft.wire.Wire, decode, ca328d2f",
    "13, raft.model.Content, raft.model.Content, read, 2c4737f8",
    "13, node.wire.Packet, node.wire.Packet, decode, 228f7fe9",
    "13, node.wire.Packet$Envelope, node.wire.Packet$Envelope, decode, 85e9913f",
    "13, node.wire.Beacon, node.wire.Beacon, decode, a91df40e",
    "13, node.request.Forwarded, node.request.Forwarded, decode, 27a525fa",
    "13, node.request.Forwarded$News, node.request.Forwarded$News, decode, 3c2c2054",
    "13, node.dedup.IndexMessage, node.dedup.IndexMessage, decode, 82845512",
    "13, node.wire.Parcel, node.wire.Parcel, decode, baacab9f",
    "13, node.leader.ReplicaSummary, node.leader.ReplicaSummary, decode, 657bd0ab",
  })
  @Tag("long")
  void anEncodingChangesOnlyWithItsVersion(
      int version, String message, String owner, String method, String pinned)
      throws ReflectiveOperationException {
    this.version = version;
    Method decoder =
        Stream.of(Class.forName("dev.escrow." + owner).getDeclaredMethods())
            .filter(each -> each.getName().equals(method))
            .findAny()
            .orElseThrow();
    decoder.setAccessible(true);
    var random = new Random(1);
    var checksum = new CRC32C();
    // The ledger has so many kinds of message that the rarest need more.
    int inputs = owner.equals("ledger.channel.MessageCodec") ? 5 * INPUTS : INPUTS;
    for (int input = 0; input < inputs; input++) {
      description.setLength(0);
      byte[] bytes = input(owner, random);
      List<Object> messages = decode(decoder, bytes);
      messages.stream()
          .filter(Objects::nonNull)
          .map(Object::getClass)
          .filter(kind -> Set.of("FetchAll", "Compares", "Bequeath").contains(kind.getSimpleName()))
          .forEach(seen::add);
      hasNewRequest = false;
      describe(isOfVersion12(owner, bytes, messages) ? List.of() : untilANewKind(messages));
      if (hasNewRequest) {
        description.setLength(0);
        describe(List.of());
      }
      checksum.update(description.toString().getBytes(UTF_8));
    }

    assertThat(seen)
        .as("the kinds read")
        .containsAll(kindsOf(Class.forName("dev.escrow." + message)));
    for (Class<?> type : seen) {
      assertThat(type.getMethod("toString").getDeclaringClass())
          .as("what describes %s", type)
          .isNotEqualTo(Object.class);
    }
    assertThat(Long.toHexString(checksum.getValue()))
        .as("See docs/releasing.md before you pin the new value")
        .isEqualTo(pinned);
  }

  /** Version 11 refuses these, so its pin has nothing for them. */
  private boolean isOfVersion12(String owner, byte[] bytes, List<Object> messages) {
    if (version >= 12) {
      return false;
    }
    if (!owner.equals("node.dedup.IndexMessage")) {
      return messages.stream()
          .anyMatch(
              message ->
                  message instanceof Entry entry
                      && entry.indexReports().stream().anyMatch(report -> report.stored() != null));
    }
    var in = new Decoder(bytes);
    int tag = in.tag();
    return tag >= 12 || (tag == 3 && in.count() >= Topology.MAX_SITES);
  }

  private boolean isNew(Request request) {
    return !request.equals(request.inVersion(version))
        || (request.ageMillis() > 0 && !request.takesAgeIn(version));
  }

  /** A version reads messages up to the first that holds a kind that it lacks. */
  private List<Object> untilANewKind(List<Object> messages) throws ReflectiveOperationException {
    for (int at = 0; at < messages.size(); at++) {
      if (hasANewKind(messages.get(at))) {
        seen.add(messages.get(at).getClass());
        return messages.subList(0, at);
      }
    }
    return messages;
  }

  private boolean hasANewKind(@Nullable Object value) throws ReflectiveOperationException {
    if (value instanceof Message.VoidCharge order && order.earlierAge() == Message.VoidCharge.FAR) {
      return version < 12;
    }
    List<@Nullable Object> parts =
        new ArrayList<>(value instanceof List<?> items ? items : List.of());
    if (value instanceof Record record) {
      for (RecordComponent field : record.getClass().getRecordComponents()) {
        field.getAccessor().setAccessible(true);
        parts.add(field.getAccessor().invoke(record));
      }
    }
    for (Object part : parts) {
      if (hasANewKind(part)) {
        return true;
      }
    }
    if (value != null && Set.of("Bequeath", "Legacy").contains(value.getClass().getSimpleName())) {
      return version < 14;
    }
    if (value == Answer.No.STEWARD_BUSY
        || (value != null && value.getClass().getSimpleName().equals("Compares"))) {
      return version < 13;
    }
    return value instanceof Answer.No no
        ? version < 12 && no.compareTo(Answer.No.NOT_CLOSED) > 0
        : value != null && NEW_KINDS.getOrDefault(value.getClass(), 0) > version;
  }

  /** Most bytes are small, or few inputs would be valid. */
  private byte[] input(String owner, Random random) {
    byte[] bytes = new byte[INPUT_BYTES];
    int[] bounds = {2, 2, 2, 2, 2, 4, 16, 32, 64, 256};
    for (int at = 0; at < bytes.length; at++) {
      bytes[at] = (byte) random.nextInt(bounds[random.nextInt(bounds.length)]);
    }
    switch (owner) {
      case "ledger.context.Entry" -> bytes[0] = (byte) version;
      case "node.wire.Packet$Envelope" -> bytes[0] = ProtocolVersion.FIRST;
      case "raft.wire.Wire" -> {
        bytes[0] = (byte) RaftLog.MESSAGE_FORMAT;
        bytes[1] = (byte) random.nextInt(32);
      }
      case "ledger.channel.MessageCodec" -> {
        bytes[0] = (byte) random.nextInt(128);
        bytes[1 + 16] = (byte) random.nextInt(16); // After an account, a kind's own tag.
        if (random.nextInt(8) == 0) {
          return rareMessage(random);
        }
      }
      default -> {}
    }
    return bytes;
  }

  /** Few random bytes are valid Protocol Buffers, so this has two fields that are well formed. */
  private byte[] rareMessage(Random random) {
    int form = random.nextInt(4);
    Encoder out = new Encoder().tag(form << 5 | RARE_MESSAGES_KIND);
    if (random.nextBoolean()) {
      out.word(1).word(2); // An account.
    }
    Encoder fields = new Encoder().tag(1 << 3).count(random.nextInt(16));
    fields.tag(2 << 3 | 2).blob(input("", random));
    return out.count(random.nextInt(64)).blob(fields.take()).take();
  }

  /** The messages that it gives before the input proves to be malformed, if it does. */
  private static List<Object> decode(Method decoder, byte[] bytes)
      throws ReflectiveOperationException {
    List<Object> messages = new ArrayList<>();
    List<Object> arguments = new ArrayList<>();
    for (Class<?> type : decoder.getParameterTypes()) {
      if (type == Decoder.class) {
        arguments.add(new Decoder(bytes));
      } else if (type == Consumer.class) {
        arguments.add((Consumer<Object>) messages::add);
      } else {
        arguments.add(type == int.class ? Topology.MAX_SITES : bytes);
      }
    }
    try {
      messages.add(decoder.invoke(null, arguments.toArray()));
    } catch (InvocationTargetException e) {
      if (!(e.getCause() instanceof MalformedException)) {
        throw e;
      }
    }
    return messages;
  }

  /** Fields go by their names, so that two of one type cannot change places unnoticed. */
  private void describe(@Nullable Object value) throws ReflectiveOperationException {
    description.append('(');
    switch (value) {
      case null -> {}
      case byte[] bytes -> description.append(HexFormat.of().formatHex(bytes));
      case int[][] table -> description.append(Arrays.deepToString(table));
      case Optional<?> optional -> describe(optional.orElse(null));
      case List<?> items -> {
        for (Object item : items) {
          describe(item);
        }
      }
      case Record record -> {
        seen.add(record.getClass());
        if ((record instanceof Request request && isNew(request))
            || (record instanceof Forwarded copy && copy.modest() && version < 12)) {
          hasNewRequest = true;
          return;
        }
        description.append(record.getClass().getSimpleName());
        RecordComponent[] fields = record.getClass().getRecordComponents();
        Arrays.sort(fields, comparing(RecordComponent::getName));
        for (RecordComponent field : fields) {
          field.getAccessor().setAccessible(true);
          describeField(record, field.getName(), field.getAccessor().invoke(record));
        }
      }
      default -> {
        seen.add(value.getClass());
        description.append(value);
      }
    }
    description.append(')');
  }

  private void describeField(Record record, String name, @Nullable Object value)
      throws ReflectiveOperationException {
    if (record instanceof IndexReport && name.equals("legacy") && value == null) {
      return; // Version 14 has added it.
    }
    if (record instanceof Entry entry && name.equals("followsLoss") && !entry.followsLoss()) {
      return; // This too.
    }
    if (version < 12) {
      describeFieldBefore12(record, name, value);
    } else {
      describeWholeField(name, value);
    }
  }

  private void describeWholeField(String name, @Nullable Object value)
      throws ReflectiveOperationException {
    description.append(name);
    describe(value);
  }

  /** A field that version 12 has added is left out, but only while it says nothing. */
  private void describeFieldBefore12(Record record, String name, @Nullable Object value)
      throws ReflectiveOperationException {
    switch (record.getClass().getSimpleName() + "." + name) {
      case "Poll.present", "RecoveryRequest.namedPayers" -> assertThat(value).hasToString("0");
      case "Purchase.ageMillis", "HoldCall.ageMillis", "Refund.ageMillis", "Threshold.ageMillis" ->
          assertThat(value).isEqualTo(0L);
      case "Freeze.label" -> assertThat(value).isEqualTo(Label.NONE);
      case "Status.custody", "IndexReport.stored" -> assertThat(value).isNull();
      case "Ready.firstIsImported", "Forwarded.modest" -> assertThat(value).isEqualTo(false);
      case "ReplicaSummary.feedCrowdsDisk" -> {} // Version 11 reads nothing of its byte.
      case "Sources.stored" -> assertThat(value).isEqualTo(Coverage.NONE);
      case "RecoveryPage.coverage" -> {
        description.append("cursors");
        describe(((RecoveryPage) record).coverage().least(ChargeRecord.ALL_RANGES));
      }
      default -> describeWholeField(name, value);
    }
  }

  private static List<Class<?>> kindsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(kind -> kindsOf(kind).stream()).toList()
        : List.of(type);
  }
}
