package dev.escrow.ledger;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.channel.Frame;
import dev.escrow.ledger.channel.MessageCodec;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.ids.MintedRefunds;
import dev.escrow.ledger.ids.OwnIds;
import dev.escrow.ledger.ids.PurchaseIds;
import dev.escrow.ledger.ids.RefundRecords;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.FlatRequests;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.RequestId;
import dev.escrow.ledger.state.LedgerStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys that the ledger will look up on its {@link LedgerStorage} when it applies some frames
 * and requests. A node uses this to read the disk beforehand. A key that is missing here costs a
 * read on the loop, and never an answer.
 */
public final class EntryIds {
  private final List<Key> own = new ArrayList<>();
  private final List<Key> minted = new ArrayList<>();
  private final List<Key> purchases = new ArrayList<>();
  private final List<Key> holds = new ArrayList<>();

  /**
   * Keys are looked up for the newest version. A replica must cache only those of its entry's
   * version, since it takes a key for new if the findings, perhaps an older release's, omit it.
   */
  private final int version;

  public EntryIds() {
    this(List.of(), List.of(), List.of());
  }

  public EntryIds(List<Frame> frames, List<Request> requests, List<IndexReport> reports) {
    this(frames, requests, reports, ProtocolVersion.NEWEST);
  }

  private EntryIds(
      List<Frame> frames, List<Request> requests, List<IndexReport> reports, int version) {
    this.version = version;
    for (Frame frame : frames) {
      frame.records().forEach(record -> MessageCodec.skim(record, this::add));
    }
    reports.forEach(this::add);
    if (requests instanceof FlatRequests flat) {
      add(flat);
    } else {
      requests.forEach(this::add);
    }
  }

  private void add(FlatRequests requests) {
    for (int i = 0; i < requests.size(); i++) {
      if (requests.isPlain(i)) {
        (requests.isMinted(i) ? minted : own).add(requests.id(i));
      } else {
        add(requests.get(i));
      }
    }
  }

  public void add(Request request) {
    RequestId id = request.id();
    if (id != null) {
      of(IdKind.of(request, id)).add(id.key());
      if (id.minted() && (request instanceof Request.Lookup || request instanceof Request.Refund)) {
        holds.add(RequestId.holdKeyOf(id.key()));
      }
      if (id.minted() && request instanceof Request.Refund) {
        minted.add(MintedRefunds.totalKey(id.key()));
      } else if (request instanceof Request.Refund || readsLinks(request, id)) {
        own.add(RefundRecords.firstKey(id.key()));
      }
      if (request instanceof Request.Redeem redeem && redeem.isHold()) {
        addIdOfHold(id.ofRedemption());
      }
    } else if (request instanceof Request.HoldCall call) {
      add(call);
    }
  }

  private boolean readsLinks(Request request, RequestId id) {
    return request instanceof Request.Lookup && !id.minted() && version >= ProtocolVersion.SECOND;
  }

  public static EntryIds of(Entry entry) {
    return new EntryIds(entry.frames(), entry.requests(), entry.indexReports(), entry.version());
  }

  /**
   * A key with the prefix of all the request's keys, or null if it has none of a {@linkplain
   * IdKind#isSliced sliced} kind.
   */
  public static @Nullable Key slicedKeyOf(Request request) {
    RequestId id = request instanceof Request.HoldCall call ? call.redemption() : request.id();
    return id != null && IdKind.of(request, id).isSliced() ? id.key() : null;
  }

  private void add(Request.HoldCall call) {
    holds.add(call.hold());
    if (call.action().charges()) {
      of(IdKind.of(call, call.redemption())).add(call.redemption().key());
    } else if (call.action() == Request.HoldCall.Action.EXTEND) {
      addIdOfHold(call.redemption());
    }
  }

  private void addIdOfHold(RequestId id) {
    if (version >= ProtocolVersion.SECOND) {
      (id.minted() ? minted : own).add(id.key());
    }
  }

  private void add(Message message) {
    if (message instanceof Message.VoidCharge order) {
      own.add(OwnIds.noteKey(order.charge()));
    } else if (message instanceof Message.RefundCharge order) {
      own.add(order.id());
      add(order.owed());
    } else if (message instanceof Message.RefundOwed owed) {
      own.add(RefundRecords.firstKey(owed.id()));
    } else if (message instanceof Message.Prolong news) {
      own.add(news.earlier().id());
      own.add(RefundRecords.firstKey(news.earlier().id()));
    } else if (message instanceof Message.Replay replay) {
      own.add(replay.charge().id());
    } else if (message instanceof Message.Poll poll && poll.id() != null) {
      own.add(poll.id());
      holds.add(RequestId.holdKeyOf(poll.id()));
    } else if (message instanceof Message.RefundPoll(Message.Poll poll) && poll.id() != null) {
      add(poll);
      own.add(RefundRecords.firstKey(poll.id()));
    }
  }

  /** A steward's own duplicates and asks are answered in the entry that reports their matches. */
  private void add(IndexReport report) {
    report.matches().forEach(match -> own.add(OwnIds.noteKey(match.later())));
    for (IndexReport.AskMatch match : report.askMatches()) {
      if (match.awaitedHere()) {
        own.add(match.charge().id());
      }
    }
  }

  public void addAll(EntryIds more) {
    IdKind.ALL.forEach(kind -> of(kind).addAll(more.of(kind)));
  }

  public int size() {
    return own.size() + minted.size() + purchases.size() + holds.size();
  }

  public Encoder encode(Encoder out) {
    IdKind.ALL.forEach(kind -> out.all(of(kind), key -> key.encode(out)));
    return out;
  }

  public static EntryIds decode(Decoder in) {
    var ids = new EntryIds();
    IdKind.ALL.forEach(kind -> in.repeat(() -> ids.of(kind).add(Key.decode(in))));
    return ids;
  }

  public List<Key> of(IdKind kind) {
    return switch (kind) {
      case OWN -> own;
      case MINTED -> minted;
      case PURCHASE -> purchases;
      case HOLD -> holds;
    };
  }

  /** The further keys that the ledger will look up once it has found these charges. */
  public List<Key> following(IdKind kind, Map<Key, Charge> found) {
    if (found.isEmpty() || kind == IdKind.MINTED || kind == IdKind.HOLD) {
      return List.of();
    }
    List<Key> further = new ArrayList<>();
    for (Key id : of(kind)) {
      Charge charge = found.get(id);
      if (charge != null && kind == IdKind.OWN) {
        further.addAll(OwnIds.keysFollowing(id));
        further.add(OwnIds.noteKey(id, charge));
      } else if (charge != null) {
        further.addAll(PurchaseIds.keysFollowing(id));
      }
    }
    return further;
  }
}
