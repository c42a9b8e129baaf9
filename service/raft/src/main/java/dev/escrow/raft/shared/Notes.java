package dev.escrow.raft.shared;

import static dev.escrow.raft.model.ReplicatedLog.NOBODY;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.Limits;
import dev.escrow.base.MalformedException;
import dev.escrow.host.NodeId;
import dev.escrow.raft.model.Cadence;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.shared.Backing.Ping;
import dev.escrow.raft.shared.Backing.Resign;
import dev.escrow.raft.shared.Item.Numbered;
import dev.escrow.raft.shared.Note.Advice;
import dev.escrow.raft.shared.Note.Beat;
import dev.escrow.raft.shared.Note.Bequest;
import dev.escrow.raft.shared.Note.Bulletin;
import dev.escrow.raft.shared.Note.Census;
import dev.escrow.raft.shared.Note.Offer;
import dev.escrow.raft.shared.Note.Poll;
import dev.escrow.raft.shared.Note.Receipt;
import dev.escrow.raft.shared.Note.Release;
import dev.escrow.raft.shared.Note.Report;
import dev.escrow.raft.shared.Note.Resignation;
import dev.escrow.raft.shared.Note.Settings;
import dev.escrow.raft.shared.Note.Stood;
import dev.escrow.raft.shared.Note.Testimony;
import dev.escrow.raft.shared.Note.WantCensus;
import dev.escrow.raft.shared.Note.WantSettings;
import dev.escrow.raft.shared.Note.Word;
import java.util.List;
import java.util.Optional;

/** {@link Note}s as bytes. Their first byte tells them from Raft's messages on the same channel. */
final class Notes {
  private static final int MARK = 0x80;

  /** Since version 14. */
  private static final int WORD_WITH_EXCHANGE = 14;

  private Notes() {}

  static boolean isNote(byte[] message) {
    return message.length > 0 && (message[0] & 0xff) == MARK;
  }

  static byte[] encode(Note note, Encoder out) {
    out.tag(MARK);
    switch (note) {
      case Offer it -> {
        write(it.ping(), out.tag(0).count(it.part()));
        out.count(it.idlePercent());
        out.bits(it.release().goal()).bits(it.release().staying()).bits(it.release().nodes());
        out.all(it.items(), item -> item.write(out));
      }
      case Resignation(int part, Resign it) ->
          out.tag(1).count(part).count(it.epoch()).flag(it.hadGrant()).count(it.successor() + 1L);
      case Word it -> {
        it.at()
            .write(
                out.tag(it.advice().exchange() == NOBODY ? 2 : WORD_WITH_EXCHANGE)
                    .count(it.part())
                    .count(it.epoch())
                    .count(it.term())
                    .count(it.next())
                    .checksum(it.digest()));
        out.count(it.taken()).flag(it.grant().isPresent());
        it.grant().ifPresent(ping -> write(ping, out));
        out.count(it.cadence().gapNanos() - 1).word(it.cadence().slotNanos());
        Advice advice = it.advice();
        out.flag(advice.paused()).count(advice.space().ordinal()).bits(advice.inTouch());
        out.count(advice.heir() + 1L).flag(advice.yields()).count(advice.knownVersion());
        if (advice.exchange() != NOBODY) {
          out.count(advice.exchange());
        }
      }
      case Poll it ->
          out.tag(3)
              .count(it.part())
              .word(it.number())
              .all(it.askers(), asker -> out.count(asker.site()).count(asker.number()));
      case Testimony it ->
          it.sightings().write(out.tag(4).count(it.part()).count(it.epoch()).word(it.number()));
      case Bulletin it -> {
        out.tag(5).count(it.term()).word(it.nanos()).flag(it.backed());
        out.count(it.floor()).flag(it.wantsCheckpoints());
        for (Beat beat : it.beats()) {
          out.count(beat.epoch()).word(beat.primaryNanos()).count(beat.ageMillis());
          out.bits(beat.fronts());
        }
      }
      case Report it -> out.tag(6).count(it.epoch()).blob(it.summary());
      case Receipt it -> out.tag(7).count(it.epoch()).word(it.primaryNanos());
      case Bequest it -> out.tag(8).count(it.epoch());
      case Stood it -> out.tag(9).count(it.epoch());
      case WantCensus it -> out.tag(10).count(it.part());
      case WantSettings _ -> out.tag(11);
      case Settings it -> out.tag(12).blob(it.bytes());
      case Census it -> out.tag(13).count(it.part()).all(it.settings(), out::blob);
    }
    return out.take();
  }

  private static void write(Ping ping, Encoder out) {
    out.count(ping.epoch()).word(ping.nanos()).flag(ping.hadGrant());
  }

  static Note decode(byte[] message, int parts) {
    Decoder in = new Decoder(message);
    if (in.tag() != MARK) {
      throw new MalformedException("it is no note");
    }
    int kind = in.tag();
    return switch (kind) {
      case 0 ->
          new Offer(
              in.below(parts),
              readPing(in),
              in.below(Metronome.AMPLE_PERCENT + 1),
              new Release(in.bits(), in.bits(), in.bits()),
              in.all(() -> readNumbered(in, parts)));
      case 1 -> new Resignation(in.below(parts), new Resign(in.count(), in.flag(), readNode(in)));
      case 2, WORD_WITH_EXCHANGE ->
          new Word(
              in.below(parts),
              in.count(),
              in.count(),
              in.count(),
              in.checksum(),
              Position.read(in),
              in.count(),
              in.flag() ? Optional.of(readPing(in)) : Optional.empty(),
              new Cadence(in.below(Integer.MAX_VALUE) + 1L, in.word()),
              new Advice(
                  in.flag(),
                  in.oneOf(DiskSpace.ALL),
                  in.bits(),
                  readNode(in),
                  in.flag(),
                  in.below(Integer.MAX_VALUE),
                  kind == WORD_WITH_EXCHANGE ? in.below(Long.SIZE) : NOBODY));
      case 3 ->
          new Poll(
              in.below(parts),
              in.word(),
              in.all(() -> new NodeId(in.below(Limits.MAX_SITES), in.below(Long.SIZE))));
      case 4 -> new Testimony(in.below(parts), in.count(), in.word(), Sightings.read(in));
      case 5 ->
          new Bulletin(
              in.count(), in.word(), in.flag(), in.count(), in.flag(), readBeats(in, parts));
      case 6 -> new Report(in.count(), in.blob());
      case 7 -> new Receipt(in.count(), in.word());
      case 8 -> new Bequest(in.count());
      case 9 -> new Stood(in.count());
      case 10 -> new WantCensus(in.below(parts));
      case 11 -> new WantSettings();
      case 12 -> new Settings(in.blob());
      case 13 -> new Census(in.below(parts), in.all(in::blob));
      default -> throw new MalformedException("unknown kind of note");
    };
  }

  private static Ping readPing(Decoder in) {
    return new Ping(in.count(), in.word(), in.flag());
  }

  private static List<Beat> readBeats(Decoder in, int parts) {
    Beat[] beats = new Beat[parts];
    for (int part = 0; part < parts; part++) {
      beats[part] = readBeat(in);
    }
    return List.of(beats);
  }

  private static Beat readBeat(Decoder in) {
    return new Beat(in.count(), in.word(), in.count(), in.bits());
  }

  private static int readNode(Decoder in) {
    return in.below(Long.SIZE + 1) - 1;
  }

  private static Numbered readNumbered(Decoder in, int parts) {
    if (Item.read(in, parts) instanceof Numbered item) {
      return item;
    }
    throw new MalformedException("a primary offers only records and facts");
  }
}
