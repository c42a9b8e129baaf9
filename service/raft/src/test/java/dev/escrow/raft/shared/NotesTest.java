package dev.escrow.raft.shared;

import static dev.escrow.raft.model.ReplicatedLog.NOBODY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.NodeId;
import dev.escrow.raft.model.Cadence;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.shared.Backing.Ping;
import dev.escrow.raft.shared.Backing.Resign;
import dev.escrow.raft.shared.Item.Facts;
import dev.escrow.raft.shared.Item.Link;
import dev.escrow.raft.shared.Note.Advice;
import dev.escrow.raft.shared.Note.Beat;
import dev.escrow.raft.shared.Note.Bequest;
import dev.escrow.raft.shared.Note.Bulletin;
import dev.escrow.raft.shared.Note.Offer;
import dev.escrow.raft.shared.Note.Poll;
import dev.escrow.raft.shared.Note.Receipt;
import dev.escrow.raft.shared.Note.Release;
import dev.escrow.raft.shared.Note.Resignation;
import dev.escrow.raft.shared.Note.Stood;
import dev.escrow.raft.shared.Note.Testimony;
import dev.escrow.raft.shared.Note.Word;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Wire;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class NotesTest {
  private static final int PARTS = 2;
  private static final Ping PING = new Ping(3, -9, true);

  static Stream<Note> notes() {
    var facts = new Facts(1, 3, 300, new Link(-1, 2), new SiteFacts(6, 4, 0, true, false));
    return Stream.of(
        new Offer(1, PING, 40, new Release(7, 3, 8), List.of(facts)),
        new Resignation(1, new Resign(3, true, NOBODY)),
        wordNaming(NOBODY),
        wordNaming(7),
        new Poll(1, -77, List.of(new NodeId(2, 5))),
        new Testimony(1, 3, -77, new Sightings(200, List.of(new Sightings.Asker(9, true)))),
        new Bulletin(
            4, -1, true, 800, false, List.of(new Beat(0, 0, 0, 0), new Beat(3, -9, 20, -1))),
        new Receipt(3, -9),
        new Note.WantCensus(1),
        new Note.WantSettings(),
        new Bequest(3),
        new Stood(3));
  }

  private static Word wordNaming(int exchange) {
    var advice = new Advice(true, DiskSpace.LOW, -2, 63, false, 13, exchange);
    return new Word(
        1,
        3,
        4,
        300,
        -5,
        new Position(4, 900),
        302,
        Optional.of(PING),
        new Cadence(16_000_000, -3),
        advice);
  }

  @ParameterizedTest
  @MethodSource("notes")
  void aNoteIsReadBackOnlyIfItIsWhole(Note note) {
    byte[] bytes = Notes.encode(note, new Encoder());
    assertThat(Notes.isNote(bytes)).isTrue();
    assertThat(Notes.decode(bytes, PARTS)).isEqualTo(note);
    for (int length = 0; length < bytes.length; length++) {
      byte[] start = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> Notes.decode(start, PARTS)).isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void raftsMessagesAreNoNotes() {
    var append = new Message.Append(1, 1, 1, EntryBatch.emptyAfter(Position.ORIGIN));
    var relayed = new Message.Relayed(0, Members.NONE, Members.NONE, false, List.of(), append);
    var forked = new Message.Forked(List.of(new Message.Branch(1, Members.NONE)), relayed);
    List<byte[]> messages =
        Stream.of(append, relayed, forked, new Message.Probe())
            .map(message -> Wire.encode(message, new Encoder()))
            .toList();

    assertThat(messages).noneMatch(Notes::isNote);
    assertThat(messages).map(Wire::bringsAppend).containsExactly(true, true, true, false);
  }
}
