package dev.escrow.ledger.ids;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.proto.TimedIdsState;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.LedgerStorage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The purchases that this site has credited or has a copy of, and its notes about their IDs. A note
 * lies in storage under a key that is derived from the ID's, and expires like an ID.
 */
public final class PurchaseIds implements Component {
  // The units of a note.
  private static final long SET = 1;
  private static final long CLEARED = 2;

  /** The key of a note that is stored with each block, and so expires with the last. */
  private static final Key ANY_BLOCK = new Key(1, 1);

  private final LedgerContext site;
  private final TimedIds ids;
  private final LedgerStorage.Charges charges;

  public PurchaseIds(LedgerContext site, LedgerStorage storage) {
    this.site = site;
    ids = new TimedIds(site, IdKind.PURCHASE, storage);
    charges = storage.charges(IdKind.PURCHASE);
  }

  /** Follows the time of an entry. */
  public void advance(boolean disksFull) {
    ids.advance(disksFull);
  }

  public @Nullable Charge find(RequestId id) {
    return ids.find(id);
  }

  /** The answer that the ID alone decides, or null if it is new. */
  public @Nullable Answer settled(RequestId id, long units) {
    return ids.settled(id, units);
  }

  public boolean expired(RequestId id) {
    return ids.expired(id);
  }

  public void remember(RequestId id, long units, int seller) {
    ids.remember(id, units, seller);
  }

  /** Whether every ID that was stored in that second of the ledger's clock is forgotten. */
  public boolean hasEnded(long second) {
    return ids.hasEnded(second);
  }

  /** Keeps a caller's own ID from being credited here, for the retention period. */
  public void block(RequestId id) {
    note(blockedKey(id.key()), true);
    note(ANY_BLOCK, true);
  }

  public boolean hasBlocks() {
    return isNoted(ANY_BLOCK);
  }

  public boolean isBlocked(RequestId id) {
    return isNoted(blockedKey(id.key()));
  }

  /** Notes whether this site has the only copy of a purchase that it has acknowledged. */
  public void setSoleCopy(Key id, boolean sole) {
    note(soleCopyKey(id), sole);
  }

  public boolean isSoleCopy(Key id) {
    return isNoted(soleCopyKey(id));
  }

  /** Whether this site has had witnesses' replies for a purchase that it replayed. */
  public boolean isWitnessed(Key id) {
    Charge note = charges.get(soleCopyKey(id));
    return note != null && note.units() == CLEARED;
  }

  private void note(Key key, boolean isSet) {
    charges.put(key, new Charge(isSet ? SET : CLEARED, site.self, site.nowSecond()));
  }

  private boolean isNoted(Key key) {
    Charge note = charges.get(key);
    return note != null && note.units() == SET;
  }

  /** The keys that are looked up once the ID's record has been found. */
  public static List<Key> keysFollowing(Key id) {
    return List.of(soleCopyKey(id));
  }

  private static Key blockedKey(Key id) {
    return new Key(~id.high(), id.low());
  }

  private static Key soleCopyKey(Key id) {
    return new Key(~id.high(), ~id.low());
  }

  @Override
  public TimedIdsState save() {
    return ids.save();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    ids.load(TimedIdsState.parseFrom(saved));
  }
}
