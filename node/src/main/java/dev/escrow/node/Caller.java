package dev.escrow.node;

import dev.escrow.api.Reply;

/** Where the replies to one connection's calls go. Its methods run on the node's loop. */
public interface Caller {
  /** Each call gets exactly one reply, though not in order. */
  void reply(long tag, Reply reply);

  /** Follows each run of replies, so that they can leave together. */
  void flush();

  /** False once the caller may have gone, after which the node must not retry a call for it. */
  default boolean isWaiting() {
    return true;
  }
}
