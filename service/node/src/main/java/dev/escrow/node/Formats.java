package dev.escrow.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;

import dev.escrow.base.Decoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Network;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.node.wire.Beacon;
import dev.escrow.node.wire.Packet;
import dev.escrow.raft.RaftLog;
import dev.escrow.store.Store;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * What two builds that claim the same versions of the protocol must have in common before they
 * exchange a message. Otherwise one could read a call or an answer as one of another kind.
 *
 * <p>Versions are raised by hand, which can be forgotten. So the shapes of the messages count too:
 * their kinds, the types of their fields, the order of their constants, and the tags of calls and
 * answers.
 */
public final class Formats {
  /** Raising it keeps unreleased builds apart. A release needs a new {@link ProtocolVersion}. */
  private static final int VERSION = 6;

  private static final int TAGS = 32;
  private static final int PROBE_BYTES = 128;

  public static final int FINGERPRINT =
      fingerprint(
          List.of(
              VERSION,
              ProtocolVersion.NEWEST,
              RaftLog.MESSAGE_FORMAT,
              Store.FORMAT, // Checkpoints carry the store's files from node to node.
              kindsByTag(in -> Request.decodeFor(new Key(0, 0), in)),
              kindsByTag(Answer::decode)),
          List.of(Network.Channel.class, Packet.class, Packet.Envelope.class, Beacon.class));

  private final StringBuilder description = new StringBuilder();
  private final Set<Class<?>> described = new HashSet<>();

  private Formats() {}

  static int fingerprint(List<?> facts, List<Class<?>> messages) {
    var formats = new Formats();
    messages.forEach(formats::describe);
    var checksum = new CRC32C();
    checksum.update((facts + " " + formats.description).getBytes(UTF_8));
    return (int) checksum.getValue();
  }

  /** What the decoder makes of each tag, when every field after it is small. */
  static List<String> kindsByTag(Function<Decoder, ?> decoder) {
    List<String> kinds = new ArrayList<>();
    for (byte tag = 0; tag < TAGS; tag++) {
      byte[] message = new byte[PROBE_BYTES];
      Arrays.fill(message, (byte) 1);
      message[0] = tag;
      try {
        kinds.add(decoder.apply(new Decoder(message)).getClass().getSimpleName());
      } catch (MalformedException _) {
        kinds.add("");
      }
    }
    return kinds;
  }

  private void describe(Type type) {
    if (type instanceof ParameterizedType generic) {
      describe(generic.getRawType());
      Arrays.stream(generic.getActualTypeArguments()).forEach(this::describe);
    } else if (type instanceof Class<?> plain) {
      description.append(plain.getSimpleName()).append('(');
      if (described.add(plain)) {
        describeParts(plain);
      }
      description.append(')');
    }
  }

  private void describeParts(Class<?> type) {
    if (type.isEnum()) {
      description.append(Arrays.toString(type.getEnumConstants()));
    } else if (type.isRecord()) {
      Arrays.stream(type.getRecordComponents())
          .map(RecordComponent::getGenericType)
          .forEach(this::describe);
    } else if (type.isSealed()) {
      Arrays.stream(type.getPermittedSubclasses())
          .sorted(comparing(Class::getName))
          .forEach(this::describe);
    }
  }
}
