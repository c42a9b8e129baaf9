package dev.escrow.raft;

import dev.escrow.host.Loop;
import dev.escrow.raft.consensus.Consensus;
import dev.escrow.raft.election.Elections;
import dev.escrow.raft.model.Position;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.raft.recovery.Recovery;
import dev.escrow.raft.recovery.Rivals;
import dev.escrow.raft.replication.Following;
import dev.escrow.raft.replication.Leadership;
import dev.escrow.raft.replication.Relay;
import dev.escrow.raft.snapshot.CatchUp;
import dev.escrow.raft.snapshot.CatchUpSource;
import dev.escrow.raft.wire.Message;
import dev.escrow.raft.wire.Message.Append;
import dev.escrow.raft.wire.Message.AppendResponse;
import dev.escrow.raft.wire.Peers;
import java.util.List;
import java.util.function.IntPredicate;

/** Gives each message from a node of this site to the part of the log that it concerns. */
final class Reception {

  private final Loop loop;
  private final Peers peers;
  private final Replica replica;
  private final Consensus consensus;
  private final Recovery recovery;
  private final Rivals rivals;
  private final Elections elections;
  private final Succession succession;
  private final Following following;
  private final Relay relay;
  private final CatchUp catchUp;
  private final CatchUpSource catchUpSource;
  private final StateMachine machine;
  private final NodeRole role;
  private final IntPredicate hasLeft;
  private final Runnable onLeaveGranted;

  Reception(
      Loop loop,
      Peers peers,
      Replica replica,
      Consensus consensus,
      Recovery recovery,
      Rivals rivals,
      Elections elections,
      Succession succession,
      Following following,
      Relay relay,
      CatchUp catchUp,
      CatchUpSource catchUpSource,
      StateMachine machine,
      NodeRole role,
      IntPredicate hasLeft,
      Runnable onLeaveGranted) {
    this.loop = loop;
    this.peers = peers;
    this.replica = replica;
    this.consensus = consensus;
    this.recovery = recovery;
    this.rivals = rivals;
    this.elections = elections;
    this.succession = succession;
    this.following = following;
    this.relay = relay;
    this.catchUp = catchUp;
    this.catchUpSource = catchUpSource;
    this.machine = machine;
    this.role = role;
    this.hasLeft = hasLeft;
    this.onLeaveGranted = onLeaveGranted;
  }

  void receive(int from, Message message) {
    if (role.isLoading()) {
      return;
    }
    if (hasLeft.test(from) && !(message instanceof Message.RollCall)) {
      return; // A node that has left may ask how the site stands, but has no say in it.
    }
    if (message instanceof Message.Relayed relayed) {
      following.heed(relayed);
    }
    Leadership leadership = role.leadership();
    switch (message) {
      case Append append -> follow(from, from, append);
      case Message.Forked forked -> passOn(from, forked.relayed(), forked.branches());
      case Message.Relayed relayed when relayed.group().size() > 0 ->
          passOn(from, relayed, List.of());
      case Message.Relayed relayed -> follow(relayed.leader(), from, relayed.append());
      case Message.ForRelay report -> relay.gather(from, report.response(), report.piggyback());
      case Message.FromLeader passed ->
          machine.receivePiggyback(passed.leader(), passed.piggyback());
      case Message.Reports reports when leadership == null && relay.hasBranchAt(from) ->
          relay.gatherAll(reports.gathered());
      case Message.Reports reports -> {
        reports.gathered().forEach(r -> hear(r.node(), r.response()));
        role.settle();
        reports.piggybacks().forEach(p -> machine.receivePiggyback(p.follower(), p.bytes()));
      }
      case AppendResponse response -> hear(from, response);
      case Message.Probe _ -> {
        if (leadership != null) {
          leadership.tellRuns(from);
        } else {
          following.missedBy(from);
        }
      }
      case Message.Known known -> {
        recovery.learn(known.runs());
        following.heed(known);
      }
      case Message.RequestVote voteRequest -> {
        rivals.heard(from, voteRequest.run());
        if (leadership != null) {
          leadership.hearCandidate(from);
        }
        elections.consider(from, voteRequest);
      }
      case Message.Vote vote -> {
        recovery.learn(vote.runs());
        elections.count(from, vote);
      }
      case Message.WantLeave _ -> {
        if (leadership != null && leadership.grantLeave(from)) {
          peers.send(from, new Message.Leave());
        }
      }
      case Message.Leave _ -> onLeaveGranted.run();
      case Message.Deposed _ -> elections.noteMistake();
      case Message.TimeoutNow takeOver -> {
        if (takeOver.term() == replica.term()) {
          succession.calledIn(takeOver.term());
        }
        elections.takeOver(from, takeOver);
      }
      case Message.RollCall call -> {
        if (leadership != null) {
          leadership.greet(from);
        }
        if (!hasLeft.test(from)) {
          recovery.learn(call.runs());
          recovery.enter(call.newTerm());
        }
        rivals.heard(from, call.run());
        recovery.answer(from, call);
      }
      case Message.Present answer -> {
        recovery.learn(answer.runs());
        rivals.heard(from, answer.run());
        recovery.hear(from, answer);
      }
      case Message.Behind behind -> following.heed(from, behind);
      case Message.Request request -> {
        if (!recovery.yields()) {
          catchUpSource.serve(from, request);
        }
      }
      case Message.Answer answer -> catchUp.receive(from, answer);
    }
    role.settle();
  }

  private void passOn(int from, Message.Relayed relayed, List<Message.Branch> branches) {
    relay.passOn(from, relayed, branches);
    // Behind the tasks that send, so that the group does not wait while this node applies.
    loop.execute(() -> followAsRelay(relayed));
  }

  private void followAsRelay(Message.Relayed relayed) {
    if (!role.isLoading()) {
      follow(relayed.leader(), peers.self(), relayed.append());
      for (Message.Piggyback piggyback : relayed.piggybacks()) {
        if (piggyback.follower() == peers.self()) {
          machine.receivePiggyback(relayed.leader(), piggyback.bytes());
        }
      }
    }
  }

  private void follow(int from, int courier, Append append) {
    if (!recovery.mayFollow(from, append.term()) || elections.hasJustExited(from)) {
      return;
    }
    if (append.term() < replica.term()) {
      following.rebuff(from);
      return;
    }
    following.take(from, courier, append);
    rivals.heard(from, replica.runs().of(from));
    role.heardLeader(from);
    machine.heardLeader(append.term(), append.leaderNanos());
    role.settle();
    // The first entry names the founders, who may not be those that MicroRaft was built with.
    if (!append.batch().isEmpty() && append.batch().previous().equals(Position.ORIGIN)) {
      consensus.rebuild();
    }
    if (consensus.commitIndex() >= append.commitIndex()) {
      role.noteCaughtUp();
    }
    following.answer(append);
  }

  private void hear(int from, AppendResponse response) {
    Leadership leadership = role.leadership();
    recovery.learn(response.runs());
    rivals.heard(from, response.run());
    if (response.term() > replica.term()) {
      consensus.standDown(response.term());
    } else if (leadership != null
        && consensus.isLeader()
        && response.term() == leadership.term()
        && (response.counts() || !rivals.hasRival(from, response.run()))) {
      if (leadership.hasForgotten(response)) {
        startOver(leadership);
      } else {
        if (!replica.runs().supersedes(from, response.run())) {
          boolean backs = response.counts() && response.caughtUp();
          machine.heardFollower(
              from, backs, response.summary(), response.machine(), response.space());
        }
        leadership.hear(from, response);
      }
    }
  }

  /** This machine has gone back in time with its memory, so it counts as one with an old disk. */
  private void startOver(Leadership leadership) {
    leadership.withdrawOpenEntries();
    recovery.revoke();
    consensus.rebuild();
  }
}
