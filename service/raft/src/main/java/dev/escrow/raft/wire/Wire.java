package dev.escrow.raft.wire;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.raft.model.CrashVector;
import dev.escrow.raft.model.DiskSpace;
import dev.escrow.raft.model.EntryBatch;
import dev.escrow.raft.model.Lineage;
import dev.escrow.raft.model.MachineReport;
import dev.escrow.raft.model.Manifest;
import dev.escrow.raft.model.Members;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.wire.Message.Append;
import dev.escrow.raft.wire.Message.AppendResponse;
import dev.escrow.raft.wire.Message.Behind;
import dev.escrow.raft.wire.Message.Chunk;
import dev.escrow.raft.wire.Message.Complaint;
import dev.escrow.raft.wire.Message.Entries;
import dev.escrow.raft.wire.Message.Footing;
import dev.escrow.raft.wire.Message.ForRelay;
import dev.escrow.raft.wire.Message.Nothing;
import dev.escrow.raft.wire.Message.Offer;
import dev.escrow.raft.wire.Message.Piggyback;
import dev.escrow.raft.wire.Message.Poll;
import dev.escrow.raft.wire.Message.Present;
import dev.escrow.raft.wire.Message.Relayed;
import dev.escrow.raft.wire.Message.Report;
import dev.escrow.raft.wire.Message.Reports;
import dev.escrow.raft.wire.Message.RequestVote;
import dev.escrow.raft.wire.Message.RollCall;
import dev.escrow.raft.wire.Message.TimeoutNow;
import dev.escrow.raft.wire.Message.Vote;
import dev.escrow.raft.wire.Message.WantChunk;
import dev.escrow.raft.wire.Message.WantEntries;
import java.util.List;
import java.util.Optional;

/** Messages as bytes: a version, a tag, and the fields. The network adds the checksum. */
public final class Wire {
  public static final int VERSION = 9;
  private static final int FORKED = 24;
  private static final Footing[] FOOTINGS = Footing.values();
  private static final Poll[] POLLS = Poll.values();

  private Wire() {}

  public static byte[] encode(Message message, Encoder out) {
    out.tag(VERSION);
    switch (message) {
      case Append m -> write(m, out.tag(0));
      case AppendResponse m -> write(m, out.tag(1));
      case RequestVote m ->
          m.last().write(out.tag(2).count(m.poll().ordinal()).count(m.term()).word(m.run()));
      case Vote m -> {
        out.tag(3).count(m.poll().ordinal()).count(m.term()).word(m.run()).flag(m.granted());
        m.runs().write(out.word(m.votersRun()));
      }
      case TimeoutNow m -> m.last().write(out.tag(4).count(m.term()));
      case Behind m -> out.tag(5).count(m.source());
      case RollCall m -> {
        m.runs().write(out.tag(6).word(m.round()).count(m.newTerm()).word(m.run()));
        out.count(m.committedIndex());
      }
      case Present m -> {
        m.runs().write(out.tag(7).word(m.round()).word(m.run()));
        out.flag(m.runsSynced()).flag(m.hearsRival()).count(m.term()).count(m.syncedTerm());
        m.last().write(out);
        m.lineage().write(out);
        m.members().write(out);
        m.committedMembers().write(out);
        m.goal().write(out);
        m.committedGoal().write(out);
        m.lost().write(out.count(m.listed()).count(m.returns()));
        out.flag(m.proven())
            .flag(m.hasLeader())
            .flag(m.stalled())
            .count(m.loss().ordinal())
            .flag(m.founded())
            .flag(m.mark().isPresent());
        m.mark().ifPresent(mark -> mark.write(out));
      }
      case WantEntries m -> out.tag(8).word(m.ticket()).count(m.afterIndex()).count(m.firstPart());
      case WantChunk m ->
          out.tag(9).word(m.ticket()).count(m.checkpoint()).count(m.part()).count(m.offset());
      case Complaint m -> out.tag(10).count(m.checkpoint());
      case Entries m -> {
        m.batch().write(out.tag(11).word(m.ticket()));
        out.flag(m.more());
      }
      case Offer m -> {
        m.manifest().write(out.tag(12).word(m.ticket()).count(m.checkpoint()));
        m.runs().write(out);
        out.flag(m.more());
      }
      case Chunk m -> out.tag(13).word(m.ticket()).blob(m.bytes());
      case Nothing m -> out.tag(14).word(m.ticket());
      case Relayed m -> write(m, out.tag(15));
      case Message.Forked m -> {
        out.tag(FORKED).all(m.branches(), it -> it.nodes().write(out.count(it.relay())));
        write(m.relayed(), out);
      }
      case Message.Deposed _ -> out.tag(18);
      case Message.Known m -> m.runs().write(out.tag(19).count(m.term()));
      case Message.Probe _ -> out.tag(20);
      case Message.WantLeave _ -> out.tag(21);
      case Message.Leave _ -> out.tag(22);
      case Message.FromLeader m -> out.tag(23).count(m.leader()).blob(m.piggyback());
      case ForRelay m -> write(m.response(), out.tag(16).blob(m.piggyback()));
      case Reports m -> {
        out.tag(17).all(m.gathered(), r -> write(r.response(), out.count(r.node())));
        write(m.piggybacks(), out);
      }
    }
    return out.take();
  }

  /** Whether the message brings a leader's entries or heartbeat, directly or by way of a relay. */
  public static boolean bringsAppend(byte[] message) {
    return message[1] == 0 || message[1] == 15 || message[1] == FORKED;
  }

  private static void write(Relayed relayed, Encoder out) {
    relayed.group().write(out.count(relayed.leader()));
    relayed.fronts().write(out);
    write(relayed.piggybacks(), out.flag(relayed.leaderIsBusy()));
    write(relayed.append(), out);
  }

  private static Relayed readRelayed(Decoder in) {
    return new Relayed(
        Members.readNode(in),
        Members.read(in),
        Members.read(in),
        in.flag(),
        readPiggybacks(in),
        readAppend(in));
  }

  private static void write(Append append, Encoder out) {
    out.count(append.term()).count(append.commitIndex()).word(append.leaderNanos());
    append.batch().write(out);
  }

  private static void write(AppendResponse response, Encoder out) {
    response.runs().write(out.count(response.term()).word(response.run()));
    out.flag(response.counts()).flag(response.caughtUp());
    out.count(response.footing().ordinal())
        .count(response.syncedIndex())
        .count(response.commitIndex())
        .count(response.space().ordinal())
        .blob(response.summary());
    response.machine().write(out);
  }

  private static void write(List<Piggyback> piggybacks, Encoder out) {
    out.all(piggybacks, each -> out.count(each.follower()).blob(each.bytes()));
  }

  private static List<Piggyback> readPiggybacks(Decoder in) {
    return in.all(() -> new Piggyback(Members.readNode(in), in.blob()));
  }

  private static Append readAppend(Decoder in) {
    return new Append(Position.readTerm(in), in.count(), in.word(), EntryBatch.read(in));
  }

  private static AppendResponse readStanding(Decoder in) {
    return new AppendResponse(
        Position.readTerm(in),
        in.word(),
        CrashVector.read(in),
        in.flag(),
        in.flag(),
        in.oneOf(FOOTINGS),
        in.count(),
        in.count(),
        in.oneOf(DiskSpace.ALL),
        in.blob(),
        MachineReport.read(in));
  }

  public static Message decode(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    int version = in.tag();
    if (version != VERSION) {
      throw new MalformedException("it is in format " + version + ", not " + VERSION);
    }
    return switch (in.tag()) {
      case 0 -> readAppend(in);
      case 1 -> readStanding(in);
      case 2 ->
          new RequestVote(in.oneOf(POLLS), Position.readTerm(in), in.word(), Position.read(in));
      case 3 ->
          new Vote(
              in.oneOf(POLLS),
              Position.readTerm(in),
              in.word(),
              in.flag(),
              in.word(),
              CrashVector.read(in));
      case 4 -> new TimeoutNow(Position.readTerm(in), Position.read(in));
      case 5 -> new Behind(Members.readNode(in));
      case 6 ->
          new RollCall(
              in.word(), Position.readTerm(in), in.word(), CrashVector.read(in), in.count());
      case 7 ->
          new Present(
              in.word(),
              in.word(),
              CrashVector.read(in),
              in.flag(),
              in.flag(),
              Position.readTerm(in),
              Position.readTerm(in),
              Position.read(in),
              Lineage.read(in),
              Members.read(in),
              Members.read(in),
              Members.read(in),
              Members.read(in),
              in.below(Integer.MAX_VALUE),
              in.below(Integer.MAX_VALUE),
              Members.read(in),
              in.flag(),
              in.flag(),
              in.flag(),
              in.oneOf(Message.Loss.values()),
              in.flag(),
              in.flag() ? Optional.of(Position.read(in)) : Optional.empty());
      case 8 -> new WantEntries(in.word(), in.count(), in.below(Integer.MAX_VALUE));
      case 9 -> new WantChunk(in.word(), in.count(), in.below(Integer.MAX_VALUE), in.count());
      case 10 -> new Complaint(in.count());
      case 11 -> new Entries(in.word(), EntryBatch.read(in), in.flag());
      case 12 ->
          new Offer(in.word(), in.count(), Manifest.read(in), CrashVector.read(in), in.flag());
      case 13 -> new Chunk(in.word(), in.blob());
      case 14 -> new Nothing(in.word());
      case 15 -> readRelayed(in);
      case FORKED ->
          new Message.Forked(
              in.all(() -> new Message.Branch(Members.readNode(in), Members.read(in))),
              readRelayed(in));
      case 16 -> {
        byte[] piggyback = in.blob();
        yield new ForRelay(readStanding(in), piggyback);
      }
      case 17 ->
          new Reports(
              in.all(() -> new Report(Members.readNode(in), readStanding(in))), readPiggybacks(in));
      case 18 -> new Message.Deposed();
      case 19 -> new Message.Known(Position.readTerm(in), CrashVector.read(in));
      case 20 -> new Message.Probe();
      case 21 -> new Message.WantLeave();
      case 22 -> new Message.Leave();
      case 23 -> new Message.FromLeader(Members.readNode(in), in.blob());
      default -> throw new MalformedException("unknown kind of message");
    };
  }
}
