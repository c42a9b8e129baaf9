package dev.escrow.ledger.channel;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.LaneHeader;
import dev.escrow.ledger.model.Message;
import dev.escrow.ledger.model.Receipt;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.StreamsProto;
import dev.escrow.ledger.state.Component;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.Lookahead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * This site's ends of the streams between sites.
 *
 * <p>A message joins its outbox in the log entry that caused it, and takes effect in the entry that
 * moves the receiver's cursor past it. So a crash can delay rights, but never copy or lose them.
 * This is the bounded counter's cumulative total of transfers (Balegas et al., 2015), kept once for
 * each link instead of once for each account.
 */
public final class Streams implements Component {
  /** How many of the storage's spools the streams take, from number 0. */
  static final int SPOOLS = 2 * Topology.MAX_SITES;

  /** A record is never split, so it must be small enough for the slowest link. */
  private static final int RECORD_BYTES = 1 << 10;

  /** See {@link Lookahead}. Most records hold a message or two. */
  private static final int RECORDS_AHEAD = 16;

  private final int self;
  private final Supplier<Topology> topology;
  private final Outbox[] outboxes;
  private final MessageCodec[] codecs;
  private final long[] cursors;
  private final int[] checksums;
  private final List<Message> toSelf = new ArrayList<>();
  private final long[] spareMillis = new long[Topology.MAX_SITES];
  private final int[] urgentMessages = new int[Topology.MAX_SITES];

  /** By seller, the purchases that were forwarded from here and lack a third copy, oldest first. */
  private final Map<Integer, SequencedMap<Key, Long>> heldYeses = new TreeMap<>();

  private int hurriedSites;
  private long writtenLanes;

  public Streams(
      Supplier<Topology> topology,
      int self,
      LedgerStorage storage,
      AccountAliases aliases,
      IntFunction<LaneHeader> headerFor) {
    this.self = self;
    this.topology = topology;
    outboxes = new Outbox[SPOOLS];
    Arrays.setAll(
        outboxes,
        index ->
            new Outbox(
                self,
                Lane.ALL.get(index % 2),
                storage.spool(index),
                () -> headerFor.apply(index / 2)));
    codecs = new MessageCodec[outboxes.length];
    Arrays.setAll(codecs, index -> new MessageCodec(aliases, index / 2, Lane.ALL.get(index % 2)));
    cursors = new long[outboxes.length];
    checksums = new int[outboxes.length];
  }

  private Roster roster() {
    return topology.get().roster();
  }

  /** Drops whatever waits for a fenced site. */
  @Override
  public void onReconfigured(Topology before) {
    heldYeses.keySet().removeIf(this::isFenced);
    for (int index = 0; index < outboxes.length; index++) {
      if (isFenced(index / 2)) {
        seal(index);
        outboxes[index].confirm(outboxes[index].end());
      }
    }
  }

  public int members() {
    return roster().members();
  }

  public boolean isFenced(int site) {
    return roster().isFenced(site);
  }

  public Outbox outbox(int to, Lane lane) {
    return outboxes[index(to, lane)];
  }

  /** How many of the site's records have been applied here. */
  public long cursor(int from, Lane lane) {
    return cursors[index(from, lane)];
  }

  /**
   * How many of the site's urgent records have been applied here and ask for no more waiting. A yes
   * for a purchase that was forwarded there may be passed on once this covers its {@link
   * Message.Attest}.
   */
  public long witnessed(int seller) {
    SequencedMap<Key, Long> held = heldYeses.get(seller);
    return held == null ? cursor(seller, Lane.URGENT) : held.firstEntry().getValue();
  }

  /** Holds {@link #witnessed} back at the record that is being received. */
  public void holdYes(int seller, Key id) {
    heldYeses
        .computeIfAbsent(seller, _ -> new LinkedHashMap<>())
        .putIfAbsent(id, cursor(seller, Lane.URGENT) - 1);
  }

  public boolean holdsYes(int seller, Key id) {
    SequencedMap<Key, Long> held = heldYeses.get(seller);
    return held != null && held.containsKey(id);
  }

  public void releaseYes(Key id) {
    if (!heldYeses.isEmpty()) {
      heldYeses.values().removeIf(held -> held.remove(id) != null && held.isEmpty());
    }
  }

  /** The checksum of the records that have been applied. */
  public int checksum(int from, Lane lane) {
    return checksums[index(from, lane)];
  }

  /** Whether the receipt would change anything. */
  public boolean isNews(Receipt receipt) {
    return receipt.received() > outbox(receipt.from(), receipt.lane()).start()
        || contradicts(receipt);
  }

  /** Whether the receipt speaks of records that this site has no memory of. */
  public boolean contradicts(Receipt receipt) {
    int index = index(receipt.from(), receipt.lane());
    return !outboxes[index].began(receipt.received(), receipt.checksum())
        || receipt.confirmed() > cursors[index];
  }

  /** The sites to which the last entry sent something that a caller may be waiting for. */
  public int hurriedSites() {
    return hurriedSites;
  }

  /** The outboxes that the last entry added to, as two bits for each site, in the lanes' order. */
  public long writtenLanes() {
    return writtenLanes;
  }

  /** How long the most pressing of that could wait for a packet, and leave its caller on time. */
  public long spareMillis(int to) {
    return spareMillis[to];
  }

  /** How many messages this entry has put in the urgent lane to that site. */
  public int urgentMessages(int to) {
    return urgentMessages[to];
  }

  public void rush(int to, long millis) {
    spareMillis[to] = Math.min(spareMillis[to], millis);
  }

  public void beginEntry() {
    hurriedSites = 0;
    writtenLanes = 0;
    Arrays.fill(urgentMessages, 0);
    Arrays.fill(spareMillis, Topology.JOURNEY_BUDGET_MILLIS);
  }

  public void send(int to, Message message) {
    send(to, Lane.URGENT, message);
  }

  public void send(int to, Lane lane, Message message) {
    int index = index(to, lane);
    write(index, message);
    sealIfFull(index);
  }

  /** Puts the messages in one record of the urgent lane, so that they take effect together. */
  public void sendTogether(int to, List<Message> messages) {
    int index = index(to, Lane.URGENT);
    messages.forEach(message -> write(index, message));
    sealIfFull(index);
  }

  private void write(int index, Message message) {
    int to = index / 2;
    if (to == self) {
      toSelf.add(message);
    } else if (roster().has(to)) {
      codecs[index].encode(message);
      writtenLanes |= 1L << index;
      urgentMessages[to] += index == index(to, Lane.URGENT) ? 1 : 0;
      hurriedSites |= message instanceof Message.Leisurely ? 0 : 1 << to;
    }
  }

  private void sealIfFull(int index) {
    if (codecs[index].size() >= RECORD_BYTES) {
      seal(index);
    }
  }

  /** The cursor that the site will have once it has applied every urgent message so far. */
  public long urgentEnd(int to) {
    boolean recordIsOpen = codecs[index(to, Lane.URGENT)].size() > 0;
    return outbox(to, Lane.URGENT).end() + (recordIsOpen ? 1 : 0);
  }

  /** How many of each site's urgent records have been applied here. */
  public List<Long> urgentCursors() {
    return IntStream.range(0, roster().size()).mapToObj(from -> cursor(from, Lane.URGENT)).toList();
  }

  /** A steward and the holder at its own site talk like any others, only at once. */
  public List<Message> takeToSelf() {
    List<Message> taken = List.copyOf(toSelf);
    toSelf.clear();
    return taken;
  }

  public boolean hasToSelf() {
    return !toSelf.isEmpty();
  }

  public void receive(Frame frame, ObjIntConsumer<Message> hint, Consumer<Message> receiver) {
    int index = index(frame.from(), frame.lane());
    if (!frame.continues(cursors[index], checksums[index])) {
      return;
    }
    checksums[index] = frame.checksum();
    List<byte[]> records = frame.records();
    while (cursors[index] < frame.end()) {
      int first = (int) (cursors[index] - frame.first());
      List<byte[]> next = records.subList(first, Math.min(first + RECORDS_AHEAD, records.size()));
      // The bulk lane has long messages, so it is decoded only once.
      if (frame.lane() == Lane.URGENT) {
        codecs[index].preview(next, hint);
      }
      for (byte[] record : next) {
        cursors[index]++;
        codecs[index].decode(record, receiver);
      }
    }
  }

  /** Returns the sites whose receipts {@linkplain #contradicts contradict} this one's memory. */
  public int receive(List<Receipt> receipts) {
    int contradicting = 0;
    for (Receipt receipt : receipts) {
      if (roster().isFenced(receipt.from())) {
        continue;
      }
      if (contradicts(receipt)) {
        contradicting |= 1 << receipt.from();
      } else {
        outbox(receipt.from(), receipt.lane()).confirm(receipt.received());
      }
    }
    return contradicting;
  }

  public void sealAll() {
    for (long rest = writtenLanes; rest != 0; rest &= rest - 1) {
      seal(Long.numberOfTrailingZeros(rest));
    }
  }

  private void seal(int index) {
    if (codecs[index].size() > 0) {
      outboxes[index].append(codecs[index].takeRecord());
    }
  }

  static int index(int site, Lane lane) {
    return 2 * site + lane.ordinal();
  }

  @Override
  public StreamsProto save() {
    var saved = StreamsProto.newBuilder();
    for (int index = 0; index < 2 * roster().size(); index++) {
      var pair = saved.addLanesBuilder();
      pair.setCursor(cursors[index]).setReceivedChecksum(checksums[index]);
      outboxes[index].save(pair);
      codecs[index].save(pair);
    }
    heldYeses.forEach(
        (seller, held) ->
            held.forEach(
                (id, record) ->
                    saved
                        .addHeldYesesBuilder()
                        .setSeller(seller)
                        .setId(id.toProto())
                        .setRecord(record)));
    return saved.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    var saved = StreamsProto.parseFrom(bytes);
    for (int index = 0; index < saved.getLanesCount(); index++) {
      StreamsProto.LanePair pair = saved.getLanes(index);
      cursors[index] = pair.getCursor();
      checksums[index] = pair.getReceivedChecksum();
      outboxes[index].load(pair);
      codecs[index].load(pair);
    }
    for (StreamsProto.HeldYes held : saved.getHeldYesesList()) {
      heldYeses
          .computeIfAbsent(held.getSeller(), _ -> new LinkedHashMap<>())
          .put(Key.of(held.getId()), held.getRecord());
    }
  }
}
