package dev.escrow.node;

import dev.escrow.api.Reply;

/** Where the replies to one connection's calls go. Both methods run on the node's loop. */
public interface Caller {
  /** Each call gets exactly one reply, though not in order. */
  void reply(long tag, Reply reply);

  /** Follows each run of replies, so that they can leave together. */
  void flush();
}
