package dev.escrow.node;

import static dev.escrow.base.Invariants.check;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.escrow.base.Decoder;
import dev.escrow.host.Loop;
import dev.escrow.ledger.EntryIds;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.node.config.Ownership;
import dev.escrow.node.feed.FeedRoom;
import dev.escrow.node.leader.EntryBatcher;
import dev.escrow.node.leader.Leader;
import dev.escrow.node.leader.RecentCharges;
import dev.escrow.node.leader.ReplicaSummary;
import dev.escrow.node.lookup.IdPrefetch;
import dev.escrow.node.request.OtherClock;
import dev.escrow.node.request.SeenEntries;
import dev.escrow.node.request.Translator;
import dev.escrow.node.wan.FarLeader;
import dev.escrow.raft.model.StateMachine;
import dev.escrow.store.Store;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The ledger and its store, as the state machine that the site's log drives. */
final class LedgerMachine implements StateMachine {
  /** What the log says of the site's leader, which concerns the node and not its ledger. */
  interface LeaderNews {
    void heardLeader(long term, long leaderNanos);

    void leadershipChanged();
  }

  private final Node node;
  private final Loop loop;
  private final Store store;
  private final Translator translator;
  private final RecentCharges recent;
  private final SeenEntries seen;
  private final OtherClock ledgerClock;
  private final Alarm clockAlarm;
  private final Supplier<Ledger> emptyLedger;
  private final LeaderNews news;
  private Ledger ledger;
  private IntConsumer onVersion = _ -> {};
  private int announcedVersion;
  private FeedRoom.Use otherFeeds = FeedRoom.Use.NONE;

  /**
   * How much of the feed the latest checkpoint no longer holds. The rest takes room on the disk.
   */
  private long freedFeedBytes;

  LedgerMachine(
      Node node,
      Loop loop,
      Store store,
      Translator translator,
      RecentCharges recent,
      SeenEntries seen,
      OtherClock ledgerClock,
      Alarm clockAlarm,
      Supplier<Ledger> emptyLedger,
      LeaderNews news) {
    this.node = node;
    this.loop = loop;
    this.store = store;
    this.translator = translator;
    this.recent = recent;
    this.seen = seen;
    this.ledgerClock = ledgerClock;
    this.clockAlarm = clockAlarm;
    this.emptyLedger = emptyLedger;
    this.news = news;
    ledger = emptyLedger.get();
  }

  /** Each restoration replaces it. */
  Ledger ledger() {
    return ledger;
  }

  @Override
  public void apply(byte[] entry) {
    apply(entry, loop.nanos(), /* hasMore= */ false);
  }

  @Override
  public void apply(byte[] entry, long committedNanos, boolean hasMore) {
    Leader leader = node.leader();
    if (leader != null) {
      leader.applyCommitted();
    } else {
      follow(new Decoder(entry));
    }
    announceVersion();
    seen.note(leader != null ? loop.nanos() : committedNanos, ledger.entries(), ledger.nowMillis());
    translator.learnSites(ledger.topology().sites());
    if (!hasMore) {
      node.packetRouter().forgetSettledNotices();
      if (node.log().ready()) {
        ledgerClock.note(loop.nanos(), ledger.nowMillis());
      }
      node.indexes().advance();
    }
  }

  /**
   * A node dates the calls that it takes by the entries that it has applied, and so does an owner
   * its findings. Refusals wait for those that compare charges, and every node has a part in a
   * fence or a cut.
   */
  @Override
  public boolean isAwaited() {
    return node.hasOpenCalls()
        || Ownership.sliceCount(node.log().members().size()) > 1
        || (ledger.isSteward() && ledger.topology().size() > 1)
        || ledger.view().cut() != 0
        || ledger.stopped()
        || ledger.isCounting();
  }

  /** See {@link Node#onVersion}. */
  void onVersion(IntConsumer listener) {
    onVersion = listener;
  }

  private void announceVersion() {
    if (ledger.activeVersion() > announcedVersion) {
      announcedVersion = ledger.activeVersion();
      onVersion.accept(announcedVersion);
    }
  }

  private void follow(Decoder in) {
    Entry entry = Entry.decode(in, translator.keys());
    IdPrefetch.decode(EntryIds.of(entry), in).prime(store);
    long errorMinutes = MILLISECONDS.toMinutes(entry.wallMillis() - loop.wallMillis());
    if (Math.abs(errorMinutes) > FarLeader.MAX_CLOCK_ERROR_MINUTES && node.serving()) {
      clockAlarm.raise("this node's clock and its leader's differ by over an hour; set them right");
    }
    recent.applying(in.all(() -> RecentCharges.Run.decode(in)), ledger.nextTicket(), loop.nanos());
    ledger.apply(entry);
  }

  @Override
  public void checkpoint(String folder, boolean inFull, Runnable done) {
    long trimmedBytes = ledger.site.feed.trimmedBytes();
    store.checkpoint(
        folder,
        inFull ? ledger.image() : ledger.nextImage(),
        () -> {
          freedFeedBytes = trimmedBytes;
          done.run();
        });
  }

  @Override
  public Set<String> namesIn(String folder) {
    return store.namesIn(folder);
  }

  @Override
  public void verify(String folder, Predicate<String> chosenNames, Consumer<Boolean> sound) {
    store.verify(folder, chosenNames, sound);
  }

  @Override
  public boolean isNamedUniquely(String name) {
    return Store.isNamedUniquely(name);
  }

  @Override
  public byte[] summary() {
    long retentionSeconds = node.cluster().topology().retentionSeconds();
    FeedRoom room = feedRoom();
    boolean isCountedBySite =
        node.cluster().parts() > 1 && ledger.activeVersion() >= ProtocolVersion.FOURTH;
    return new ReplicaSummary(
            ledger.digest(),
            retentionSeconds,
            isCountedBySite ? room.fittingBytes() : room.keptBytes(),
            ProtocolVersion.NEWEST,
            room.isCrowded())
        .encode();
  }

  /** A node that is catching up cannot tell its room, since what it copies is not yet its feed. */
  FeedRoom feedRoom() {
    long roomBytes =
        node.log().ready() ? feedUse().bytes() + node.log().bytesUntilLow() : Entry.WHOLE_FEED;
    return new FeedRoom(
        ledger.site.feed,
        roomBytes,
        node.log().marginBytes(),
        node.cluster().feedBytesOfAPart(),
        otherFeeds);
  }

  FeedRoom.Use feedUse() {
    return FeedRoom.Use.of(ledger.site.feed, ledger.site.feed.appendedBytes() - freedFeedBytes);
  }

  void setOtherFeeds(FeedRoom.Use use) {
    otherFeeds = use;
  }

  @Override
  public boolean isBriefedFor(long term) {
    return node.interregnum().hasBriefingFor(term);
  }

  @Override
  public boolean hasTakenCalls() {
    Leader leader = node.leader();
    return leader != null && leader.hasTakenCalls();
  }

  @Override
  public boolean isCold() {
    return store.isCold();
  }

  @Override
  public boolean hasOtherDuty() {
    return node.indexes().isHomeNode();
  }

  @Override
  public boolean mayLeave(int member) {
    return node.indexes().mayLeave(member);
  }

  @Override
  public long imageBytes() {
    return ledger.imageBytes();
  }

  @Override
  public long workingBytesExcept(Set<String> names) {
    return store.workingBytesExcept(names);
  }

  @Override
  public long promisedBytes() {
    return store.promisedBytes();
  }

  @Override
  public boolean cannotWaitForSpace() {
    return EntryBatcher.canFreeSpace(ledger);
  }

  @Override
  public boolean congested() {
    return store.congested();
  }

  @Override
  public void restore(@Nullable String folder) {
    check(!node.leads(), "a leader's ledger is never replaced");
    Iterator<byte[]> image = store.restore(folder);
    ledger = emptyLedger.get();
    ledger.load(image);
    announceVersion();
    freedFeedBytes = ledger.site.feed.trimmedBytes();
    seen.note(loop.nanos(), ledger.entries(), ledger.nowMillis());
    translator.learnSites(ledger.topology().sites());
    recent.forgetAll(loop.nanos());
    node.lookups().restored();
  }

  @Override
  public void heardLeader(long term, long leaderNanos) {
    news.heardLeader(term, leaderNanos);
  }

  @Override
  public byte[] takePiggyback(int to) {
    return node.outboxes().takePiggyback(to);
  }

  @Override
  public void sentEntriesTo(int follower) {
    node.outboxes().flush(follower);
  }

  @Override
  public void receivePiggyback(int from, byte[] bytes) {
    node.packetRouter().receivePiggyback(from, bytes);
  }

  @Override
  public void leadershipChanged() {
    news.leadershipChanged();
  }
}
