package dev.escrow.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The keys that the ledger will look up on its {@link Shelf} when it applies some frames and
 * requests. A node uses this to read the disk beforehand. A key that is missing here costs a read
 * on the loop, and never an answer.
 */
public final class EntryIds {
  private final List<Key> redemptions;
  private final List<Key> purchases = new ArrayList<>();

  /** Those of the redemptions' IDs that a census is recounting. */
  private final List<Key> recounted = new ArrayList<>();

  /** A key that is looked up only if that ID is on record. */
  private record Note(Key id, Key key) {}

  private final List<Note> notes = new ArrayList<>();

  public EntryIds(List<Frame> frames, List<Request> requests) {
    redemptions = new ArrayList<>(requests.size());
    for (Frame frame : frames) {
      frame.records().forEach(record -> MessageCodec.skim(record, m -> add(frame.from(), m)));
    }
    for (Request request : requests) {
      RequestId id = request.id();
      if (id != null) {
        of(IdKind.of(request)).add(id.key());
      }
    }
  }

  public static EntryIds of(Entry entry) {
    var ids = new EntryIds(entry.frames(), entry.requests());
    Unsettled unsettled = entry.unsettled();
    if (unsettled != null) {
      ids.addAll(of(unsettled));
    }
    return ids;
  }

  public static EntryIds of(Unsettled unsettled) {
    var ids = new EntryIds(List.of(unsettled.frame()), List.of());
    ids.recounted.addAll(ids.redemptions); // An heir's own payments reach it in the same entry.
    ids.recounted.forEach(id -> ids.addCopies(id, 1 << unsettled.fencedSite()));
    return ids;
  }

  public void addAll(EntryIds more) {
    redemptions.addAll(more.redemptions);
    purchases.addAll(more.purchases);
    recounted.addAll(more.recounted);
    notes.addAll(more.notes);
  }

  private void add(int from, Message message) {
    if (message instanceof Message.Recounted payment) {
      recounted.add(payment.id());
      redemptions.add(RequestIds.payerKey(payment.id(), from));
      redemptions.add(RequestIds.voidedByStewardKey(payment.id(), from, payment.units()));
      notes.add(
          new Note(
              payment.id(), RequestIds.voidedInCensusKey(payment.id(), from, payment.units())));
      addCopies(payment.id(), payment.lost());
    } else if (message instanceof Message.Found payment) {
      redemptions.add(RequestIds.payerKey(payment.id(), payment.payer()));
      redemptions.add(
          RequestIds.voidedByStewardKey(payment.id(), payment.payer(), payment.units()));
      redemptions.add(RequestIds.paidBeforeFenceKey(payment.id()));
    }
    if (message instanceof Message.Payment payment) {
      redemptions.add(payment.id());
    } else if (message instanceof Message.Ask ask && !ask.minted()) {
      redemptions.add(ask.id());
    } else if (message instanceof Message.Voided payment) {
      redemptions.add(payment.id());
      addCopies(payment.id(), 1 << payment.countedPayer());
    } else if (message instanceof Message.Poll poll && poll.id() != null) {
      redemptions.add(poll.id());
      addCopies(poll.id(), poll.lost());
    } else if (message instanceof Message.Preview preview) {
      redemptions.add(preview.id());
    } else if (message instanceof Message.Inquiry inquiry) {
      redemptions.add(inquiry.id());
      addCopies(inquiry.id(), inquiry.missing());
    } else if (message instanceof Message.Probe probe) {
      redemptions.add(probe.id());
      addCopies(probe.id(), probe.missing());
    } else if (message instanceof Message.IdCopy copy && copy.again()) {
      addCopies(copy.id(), 1 << copy.payer());
    } else if (message instanceof Message.RecountedFor payment) {
      redemptions.add(payment.id());
    }
  }

  private void addCopies(Key id, int payers) {
    for (int rest = payers; rest != 0; rest &= rest - 1) {
      redemptions.add(RequestIds.copyKey(id, Integer.numberOfTrailingZeros(rest)));
    }
  }

  public List<Key> of(IdKind kind) {
    return kind == IdKind.REDEMPTION ? redemptions : purchases;
  }

  /** The further keys that the ledger will look up once it has found these charges. */
  public List<Key> following(IdKind kind, Map<Key, Charge> found) {
    List<Key> further = new ArrayList<>();
    if (kind == IdKind.REDEMPTION && !found.isEmpty()) {
      for (Key id : redemptions) {
        Charge first = found.get(id);
        if (first != null) {
          further.addAll(RequestIds.keysFollowing(id, first));
        }
      }
      notes.stream()
          .filter(note -> found.containsKey(note.id))
          .map(Note::key)
          .forEach(further::add);
      recounted.stream()
          .filter(found::containsKey)
          .forEach(id -> further.addAll(RequestIds.keysOfRefund(id)));
    }
    if (kind == IdKind.PURCHASE) {
      purchases.stream()
          .filter(found::containsKey)
          .map(RequestIds::soleCopyKey)
          .forEach(further::add);
    }
    return further;
  }
}
