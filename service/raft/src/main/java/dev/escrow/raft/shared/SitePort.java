package dev.escrow.raft.shared;

import dev.escrow.raft.model.Lineage;
import dev.escrow.raft.wire.Message.Answer;
import dev.escrow.raft.wire.Message.Request;
import java.util.function.Consumer;

/** All that passes from a part to its node's {@link SharedLog}, as with {@link PartPort}. */
interface SitePort {
  /**
   * A new run wants the log after its checkpoint.
   *
   * @param isCopied whether it is a teammate's, which may be ahead of this node's log for a while
   */
  void follow(long run, Lineage checkpoint, boolean isCopied);

  void report(PartStatus status);

  void sendToSequencer(Note.OfPart note);

  /** See {@link SharedLog.Beats}. */
  void heeded(Note.Word word, boolean hasApplied);

  /** The reply is called on the site's loop, if at all. */
  void askVault(Request request, Consumer<Answer> reply);

  void askLeave(Runnable granted);
}
