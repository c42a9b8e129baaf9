package dev.escrow.client.core;

import dev.escrow.api.Call;
import dev.escrow.api.NodeHint;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.Confirmation;
import dev.escrow.api.v1.Question;
import java.util.List;

/** Opens batching streams to a site's nodes. No method calls a listener before it has returned. */
public interface Connector {
  /** The node is a position in the client's list of addresses. */
  Connection connect(int node, Listener listener);

  /** The call's deadline, on the node's clock, is its batch's time plus the timeout. */
  record TimedCall(long tag, Call call, long timeoutNanos) {}

  /** One stream, in order. */
  interface Connection {
    /** An empty batch asks the node for a hint. The connection may keep the list. */
    void send(long sentNodeNanos, List<TimedCall> calls);

    /** Answers a {@link Listener#question}. */
    void confirm(Confirmation confirmation);

    /** Whether so much is waiting to leave that more should not be sent. */
    boolean congested();

    /** Anything that its listener hears afterwards is ignored. */
    void close();
  }

  /** What a stream brings back. */
  interface Listener {
    /** Comes when the stream opens, before each run of replies, and for each empty batch. */
    void hint(NodeHint hint);

    /** Precedes the reply to a call that waited for another site. */
    default void waitedOnWan(long tag) {}

    void reply(long tag, Reply reply);

    /** The node asks whether a call is still awaited. */
    void question(Question question);

    /** The stream broke or never opened. Any code but {@code unavailable} turns the client away. */
    void closed(Reply.Problem why);
  }
}
