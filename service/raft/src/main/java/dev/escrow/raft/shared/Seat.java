package dev.escrow.raft.shared;

import static dev.escrow.base.Invariants.check;

import dev.escrow.base.Encoder;
import dev.escrow.raft.shared.Item.Appoint;
import dev.escrow.raft.shared.Item.Facts;
import dev.escrow.raft.shared.Item.Link;
import dev.escrow.raft.shared.Item.Numbered;
import dev.escrow.raft.shared.Item.PartRecord;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One run's place in a part: what its machine applies, and whether it leads. Rules 3 to 7, and 20.
 */
final class Seat {
  private final int node;
  private final long run;
  private final Consumer<byte[]> machine;

  /** By this node's own log. */
  private PartState logged;

  /** By what the machine has taken, which notices can put ahead of the log. */
  private PartState applied;

  private boolean leads;

  /** Its own offers that the log has yet to show, with those that it has applied first. */
  private final ArrayDeque<Numbered> noticed = new ArrayDeque<>();

  private final ArrayDeque<Numbered> waiting = new ArrayDeque<>();

  /** The run must be random and new, and the machine must have applied just what the state has. */
  Seat(int node, long run, PartState checkpoint, Consumer<byte[]> machine) {
    this.node = node;
    this.run = run;
    this.machine = machine;
    logged = checkpoint;
    applied = checkpoint;
  }

  /**
   * Whether the next item of the log shows that this primary has forgotten an offer of its own. It
   * must then resign before it reads the item. Rule 20.
   */
  boolean hasForgotten(Item item) {
    return item instanceof Numbered it
        && logged.counts(item)
        && hasForgotten(it.number() + 1, it.link().digest());
  }

  /** The same for a notice of this epoch. */
  boolean hasForgotten(long next, int digest) {
    return leads
        && next > applied.next()
        && waiting.stream()
            .noneMatch(it -> it.number() + 1 == next && it.link().digest() == digest);
  }

  /** Takes the next item of the committed log, whether or not it counts or is of this part. */
  void read(Item item) {
    if (!logged.counts(item)) {
      return;
    }
    check(!hasForgotten(item), "a primary applies only its own records");
    logged = logged.after(item);
    if (item instanceof Appoint appoint) {
      check(noticed.isEmpty(), "the log has every record of which a notice came");
      applied = logged;
      waiting.clear();
      leads = appoint.node() == node && appoint.run() == run;
    } else if (noticed.isEmpty()) {
      waiting.poll();
      apply(item);
    } else {
      check(noticed.remove().link().digest() == logged.digest(), "the log bears out each notice");
    }
  }

  /** Takes the sequencer's word that an epoch's offers below that number are committed. */
  void notice(long epoch, long next) {
    while (epoch == logged.primary().epoch() && applied.next() < next && !waiting.isEmpty()) {
      noticed.add(waiting.remove());
      apply(noticed.getLast());
    }
  }

  private void apply(Item item) {
    applied = applied.after(item);
    if (item instanceof PartRecord record) {
      machine.accept(record.bytes());
    }
  }

  boolean leads() {
    return leads;
  }

  PartState logged() {
    return logged;
  }

  PartState applied() {
    return applied;
  }

  Numbered offer(byte[] bytes) {
    Appoint own = logged.primary();
    return keep(new PartRecord(own.part(), own.epoch(), next(), linkTo(bytes), bytes));
  }

  Numbered offer(SiteFacts facts) {
    Appoint own = logged.primary();
    Encoder contents = new Encoder();
    facts.write(contents);
    return keep(new Facts(own.part(), own.epoch(), next(), linkTo(contents.take()), facts));
  }

  private Link linkTo(byte[] contents) {
    return Link.after(
        waiting.isEmpty() ? applied.digest() : waiting.getLast().link().digest(), contents);
  }

  /** The number of the next offer. */
  long next() {
    return applied.next() + waiting.size();
  }

  private Numbered keep(Numbered item) {
    check(leads, "only a primary offers");
    waiting.add(item);
    return item;
  }

  /** The offers that are not known to count, oldest first. A briefing needs there to be none. */
  List<Numbered> waiting() {
    return List.copyOf(waiting);
  }

  long unloggedBytes() {
    return Item.weightOf(noticed) + Item.weightOf(waiting);
  }

  /** What a new sequencer is sent, since an operator may have given up the disks that had it. */
  List<Numbered> unlogged() {
    return Stream.concat(noticed.stream(), waiting.stream()).toList();
  }

  /** Ends this run's lead in this epoch. What it has offered may still count, as for any backup. */
  void resign() {
    leads = false;
    waiting.clear();
  }
}
