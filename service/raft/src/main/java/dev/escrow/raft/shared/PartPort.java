package dev.escrow.raft.shared;

import dev.escrow.raft.shared.Note.Bulletin;
import dev.escrow.raft.vault.Lender;
import java.util.List;

/**
 * All that passes from a node's {@link SharedLog} to one of its parts. Each call runs as a task on
 * the part's loop, in order, and its arguments never change afterwards.
 */
interface PartPort {
  /** The next of the log, for the part's run that asked for it. Its checkpoint fits this log. */
  void take(long run, List<Step> steps);

  /** The log cannot bring this run further, unless it has a checkpoint beyond the index. */
  void lack(long run, long index);

  /** The site's log has been read again, and may no longer hold all that the run has applied. */
  void rewound(long run);

  /** The run's checkpoint is of another history than the site's log. */
  void forked(long run);

  Lender lender();

  void see(SiteView view);

  /**
   * @param heardNanos when this process got it
   */
  void hear(Bulletin bulletin, long heardNanos);

  void receive(Note.OfPart note);

  void handOver(Runnable done);
}
