package dev.escrow.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.NodeId;
import dev.escrow.raft.model.Content;
import dev.escrow.raft.model.CrashVector;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.Entry;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Frame;
import dev.escrow.raft.model.HardState;
import dev.escrow.raft.model.Lineage;
import dev.escrow.raft.model.MachineReport;
import dev.escrow.raft.model.Manifest;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Membership;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.recovery.Detours;
import dev.escrow.raft.recovery.Vouching;
import dev.escrow.raft.wal.Seal;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever the bytes, a decoder gives a value or a {@link MalformedException}. */
class DecodersTest {
  private static final int SALT = 7;
  private static final Position HERE = new Position(7, 300);
  private static final Members THREE = new Members(List.of(0, 1, 19));
  private static final CrashVector RUNS = CrashVector.NONE.with(1, 5).with(19, 1L << 60);
  private static final EntryBatch STRETCH =
      new EntryBatch(
          HERE,
          List.of(
              new Entry(8, 301, new Content.Opening(THREE, 5)),
              new Entry(8, 302, new Content.Data(new byte[] {1, 2, 3})),
              new Entry(8, 303, new Content.Rejoin(RUNS)),
              new Entry(9, 304, new Content.Change(THREE.with(4))),
              new Entry(9, 305, new Content.Goal(THREE.with(5), 20, 1)),
              new Entry(9, 306, new Content.Announced()),
              new Entry(9, 307, new Content.Heard(Map.of(2, HERE)))));
  private static final Lineage LINEAGE = Lineage.NONE.after(STRETCH.entries().getFirst());
  private static final Manifest MANIFEST =
      new Manifest(
          HERE,
          Membership.foundedBy(THREE.with(4))
              .after(new Content.Goal(THREE, 21, 2))
              .after(new Content.Change(THREE))
              .after(new Content.Heard(Map.of(2, HERE))),
          LINEAGE,
          List.of(new Manifest.Part("runs/17.run", 1L << 33)));
  private static final Frame FRAME = new Frame(HardState.blank(9), RUNS, HERE, STRETCH);

  static Stream<Message> messages() {
    return Stream.of(
        new Message.Append(9, 299, -7, STRETCH),
        new Message.AppendResponse(
            9,
            -1,
            RUNS,
            true,
            false,
            Message.Footing.ADRIFT,
            300,
            299,
            DiskSpace.LOW,
            new byte[] {7},
            new MachineReport(90_000, true, MachineReport.Condition.STARVED)),
        new Message.RequestVote(Message.Poll.SUCCESSION, 9, -2, HERE),
        new Message.Vote(Message.Poll.ELECTION, 9, -3, true, 5, RUNS),
        new Message.Known(9, RUNS),
        new Message.Probe(),
        new Message.WantLeave(),
        new Message.Leave(),
        new Message.TimeoutNow(9, HERE),
        new Message.Behind(19),
        new Message.RollCall(-4, 10, 5, RUNS, 299),
        new Message.Present(
            -4,
            -5,
            RUNS,
            true,
            false,
            9,
            8,
            HERE,
            LINEAGE,
            THREE.with(4),
            THREE,
            THREE.with(5),
            THREE.with(6),
            21,
            2,
            THREE.without(1),
            false,
            true,
            false,
            Message.Loss.DAMAGE,
            false,
            Optional.of(HERE)),
        new Message.WantEntries(-6, 300, 2),
        new Message.WantChunk(-7, 12, 3, 1L << 32),
        new Message.Complaint(12),
        new Message.Entries(-6, STRETCH, true),
        new Message.Offer(-6, 12, MANIFEST, RUNS, true),
        new Message.Chunk(-7, new byte[] {4, 5}),
        new Message.Nothing(-7));
  }

  @ParameterizedTest
  @MethodSource("messages")
  void aMessageSurvivesTheWireAndItsMutantsAreHarmless(Message message) {
    byte[] bytes = Wire.encode(message, new Encoder());
    assertThat(Wire.decode(bytes)).usingRecursiveComparison().isEqualTo(message);
    fuzz(bytes, Wire::decode);
  }

  @Test
  void aNoteBetweenSitesSurvivesTheWireAndItsMutantsAreHarmless() {
    var note = new Vouching.Note(Vouching.Kind.DOUBT, new NodeId(11, 63), -8, HERE);
    assertThat(Vouching.Note.decode(new Decoder(note.encode()))).isEqualTo(note);
    fuzz(note.encode(), bytes -> Vouching.Note.decode(new Decoder(bytes)));
  }

  @Test
  void aLetterOnADetourSurvivesTheWireAndItsMutantsAreHarmless() {
    var route = List.of(new NodeId(11, 63), new NodeId(3, 0), new NodeId(0, 2));
    var letter = new Detours.Letter(route, List.copyOf(route.reversed()), new byte[] {4, 5});
    assertThat(Detours.Letter.decode(new Decoder(letter.encode())))
        .usingRecursiveComparison()
        .isEqualTo(letter);
    fuzz(letter.encode(), bytes -> Detours.Letter.decode(new Decoder(bytes)));
  }

  @Test
  void mutantsOfWhatIsOnDiskAreHarmless() {
    Encoder out = new Encoder();
    FRAME.write(out);
    fuzz(out.take(), bytes -> Frame.read(new Decoder(bytes)));
    MANIFEST.write(out);
    fuzz(out.take(), bytes -> Manifest.read(new Decoder(bytes)));
    fuzz(sealedFrameAt(0), bytes -> Frame.read(Seal.open(bytes, 0, 0, SALT)));
  }

  private static byte[] sealedFrameAt(int offset) {
    ByteBuffer record = Seal.around(FRAME::write, new Encoder(), offset, SALT);
    byte[] bytes = new byte[record.remaining()];
    record.get(bytes);
    return bytes;
  }

  @Test
  void aSealExposesEveryFlippedBitAndAMisplacedRecord() {
    byte[] record = sealedFrameAt(4096);
    assertThat(Frame.read(Seal.open(record, 4096, 4096, SALT)))
        .usingRecursiveComparison()
        .isEqualTo(FRAME);
    assertThat(Seal.intactLength(record, 0, 0, SALT)).isZero();
    assertThat(Seal.intactLength(record, 4096, 4096, SALT + 1)).isZero();
    for (int bit = 0; bit < record.length * Byte.SIZE; bit++) {
      byte[] flipped = record.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(Seal.intactLength(flipped, 4096, 4096, SALT)).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "..", "../log/1", "/etc/passwd", "a/../../b", "a//b", "a\\b"})
  void aPeerCannotNameAFileOutsideTheCheckpoint(String name) {
    assertThatThrownBy(() -> new Manifest.Part(name, 1)).isInstanceOf(MalformedException.class);
  }

  private static void fuzz(byte[] valid, Consumer<byte[]> decoder) {
    SplittableRandom random = new SplittableRandom(valid.length);
    for (int attempt = 0; attempt < 10_000; attempt++) {
      int length = random.nextBoolean() ? valid.length : random.nextInt(1, 2 * valid.length);
      byte[] mutant = Arrays.copyOf(valid, length);
      for (int edits = random.nextInt(4); edits > 0; edits--) {
        int from = random.nextInt(length);
        int to = random.nextInt(4) == 0 ? Math.min(length, from + random.nextInt(10)) : from + 1;
        Arrays.fill(mutant, from, to, (byte) random.nextInt());
      }
      try {
        decoder.accept(mutant);
      } catch (MalformedException expected) {
        // The one way to fail.
      }
    }
  }
}
