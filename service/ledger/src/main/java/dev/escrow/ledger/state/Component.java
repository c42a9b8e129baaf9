package dev.escrow.ledger.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Topology;
import java.util.List;

/**
 * A part of the ledger that has state of its own. A snapshot keeps each part's message under a
 * fixed name, so a later release can add both fields and parts.
 */
public interface Component {
  /** The state that is neither in a table nor in storage. Equal states give equal bytes. */
  MessageLite save();

  /** Fills an empty part from what {@link #save} gave. */
  void load(ByteString saved) throws InvalidProtocolBufferException;

  /** Its rows, which a snapshot saves in packed blocks, and loads before the message. */
  default List<Table> tables() {
    return List.of();
  }

  /** Whether it has work that only the passing of time can start. */
  default boolean wantsTicks() {
    return false;
  }

  /** Follows each change of the {@link Configuration}, which the site's topology already shows. */
  default void onReconfigured(Topology before) {}

  /** What it must send the stewards again after a fence or a change of steward. */
  default List<Restatement> restatements() {
    return List.of();
  }
}
