package dev.escrow.raft.replication;

import dev.escrow.host.Loop;
import dev.escrow.raft.model.MachineReport;
import dev.escrow.raft.model.Replica;
import dev.escrow.raft.model.StateMachine;
import java.util.concurrent.TimeUnit;

/** Describes this node's machine, for the leader's choice of {@link Roles}. */
public final class OwnMachine {
  /** The lead comes back to a machine at most this often on account of its speed. */
  private static final long LED_LATELY_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Another duty may take half of a core, so its machine counts as half as fast. */
  private static final int OTHER_DUTY_FACTOR = 2;

  private final Loop loop;
  private final Replica replica;
  private final StateMachine stateMachine;
  private long ledNanos;

  public OwnMachine(Loop loop, Replica replica, StateMachine stateMachine) {
    this.loop = loop;
    this.replica = replica;
    this.stateMachine = stateMachine;
    ledNanos = loop.nanos() - LED_LATELY_NANOS;
  }

  public void stoppedLeading() {
    ledNanos = loop.nanos();
  }

  /** A small site has no roles to move, and a machine with processors to spare needs no relief. */
  MachineReport report() {
    if (replica.members().size() < Roles.LARGE_SITE_NODES || loop.hasSpareProcessors()) {
      return MachineReport.UNKNOWN;
    }
    int nanos = loop.referenceNanos();
    return new MachineReport(
        nanos > 0 && stateMachine.hasOtherDuty() ? OTHER_DUTY_FACTOR * nanos : nanos,
        loop.nanos() - ledNanos < LED_LATELY_NANOS);
  }
}
