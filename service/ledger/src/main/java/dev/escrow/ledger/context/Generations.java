package dev.escrow.ledger.context;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.LedgerImport;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Message.Ready;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.proto.GenerationsState;
import dev.escrow.ledger.state.Component;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The logical time by which callers' own IDs expire, and by which their duplicates are ordered.
 *
 * <p>A site that has spent a 16th of the retention period in a generation sends {@link Ready}. It
 * enters the next generation once every member has done so, or once it sees that another site has
 * entered it. Members therefore differ by at most one generation, and two charges within one period
 * are at most {@link ChargeRecord#WINDOW} generations apart. The ledger's clock never runs fast, so
 * a cut, an outage or a wrong wall clock can only make a generation last longer.
 */
public final class Generations implements Component {
  private static final int PER_RETENTION = ChargeRecord.WINDOW - 1;

  /** A tick is a microsecond, so that time advances it faster than any site's charges do. */
  private static final long TICKS_PER_MILLI = 1000;

  private static final long NONE = -1;

  private final LedgerContext site;

  /** The last generation that each site is ready to leave. */
  private final long[] readyBySite = new long[Topology.MAX_SITES];

  private final long[] settledBySlot;
  private long current;
  private long tick;
  private long enteredMillis;
  private boolean firstIsImported;
  private boolean hasToldOfImport;

  /** When this site entered each of the last period's generations before the current one. */
  private final List<Long> earlierEnteredMillis = new ArrayList<>();

  Generations(LedgerContext site) {
    this.site = site;
    settledBySlot = new long[site.topology.slots()];
    Arrays.fill(readyBySite, NONE);
    Arrays.fill(settledBySlot, NONE);
  }

  public long current() {
    return current;
  }

  /** A Lamport clock that also advances with elapsed time. */
  public long tick() {
    return tick;
  }

  /** The tick of a new charge, which follows every charge that this site can have heard of. */
  long nextTick() {
    return ++tick;
  }

  /** Adopts the figures in a lane's header, where they are higher. */
  public void observe(long generation, long theirTick) {
    tick = Math.max(tick, theirTick);
    enter(generation);
  }

  /** Adopts the figures in an index report. They may be a fenced site's, so it passes them on. */
  void observeInIndex(long generation, long theirTick) {
    boolean isNews = generation > current;
    observe(generation, theirTick);
    if (isNews) {
      announce();
    }
  }

  /** Follows the time of an entry. */
  public void advance(long elapsedMillis) {
    tick += TICKS_PER_MILLI * elapsedMillis;
    tellOfImportIfDue();
    if (millisUntilReady() == 0) {
      readyBySite[site.self] = current;
      announce();
    }
  }

  /** How long the ledger may go without an entry before it keeps the other sites waiting. */
  public long millisUntilReady() {
    return readyBySite[site.self] < current && site.reconfiguration.isActive()
        ? Math.max(0, enteredMillis + lengthMillis() - site.nowMillis)
        : Long.MAX_VALUE;
  }

  /** Each site goes by its own period. Since all must be ready, the longest period prevails. */
  private long lengthMillis() {
    return Math.ceilDiv(1000 * site.topology.retentionSeconds(), PER_RETENTION);
  }

  /** A new member has heard from no site yet, and a fenced one is no longer waited for. */
  @Override
  public void onReconfigured(Topology before) {
    announce();
  }

  private void tellOfImportIfDue() {
    if (!hasToldOfImport && sharesImport()) {
      hasToldOfImport = true;
      announce();
    }
  }

  /** Whether this site passes on what it knows of a migration, which version 11 did not. */
  public boolean sharesImport() {
    return firstIsImported && site.upgrade.active() >= ProtocolVersion.SECOND;
  }

  /**
   * Tells every member how far this site is ready. A new member has this ahead of any verdict or
   * restatement, so it knows of a migration before it can meet an imported charge.
   */
  private void announce() {
    site.sendToAll(site.others(), new Ready(readyBySite[site.self], sharesImport()));
    leaveIfAllAreReady();
  }

  public void onReady(int from, Ready ready) {
    readyBySite[from] = Math.max(readyBySite[from], ready.generation());
    firstIsImported |= ready.firstIsImported();
    tellOfImportIfDue();
    leaveIfAllAreReady();
  }

  private void leaveIfAllAreReady() {
    for (int rest = site.topology.roster().members(); rest != 0; rest &= rest - 1) {
      if (readyBySite[Integer.numberOfTrailingZeros(rest)] < current) {
        return;
      }
    }
    enter(current + 1);
  }

  private void enter(long generation) {
    for (long steps = Math.min(generation - current, ChargeRecord.WINDOW); steps > 0; steps--) {
      if (earlierEnteredMillis.size() == PER_RETENTION) {
        earlierEnteredMillis.removeFirst();
      }
      earlierEnteredMillis.add(enteredMillis);
      enteredMillis = site.nowMillis;
    }
    current = Math.max(current, generation);
  }

  /**
   * How far back every member still knows its own IDs' charges, up to this site's retention period.
   * It is less while the generations of a shorter period are still leaving the window.
   */
  public long rememberedSeconds() {
    long periodSeconds = site.topology.retentionSeconds();
    // Another site may be a generation ahead once this one is ready. It may also have been one
    // behind when it charged, so the window's oldest generation does not count.
    int lead = readyBySite[site.self] < current ? 0 : 1;
    return current + lead <= ChargeRecord.WINDOW
        ? periodSeconds
        : Math.min(periodSeconds, (site.nowMillis - earlierEnteredMillis.get(lead)) / 1000);
  }

  /** Settles and leaves generation 0, which a {@link LedgerImport} has filled. */
  public void endImport() {
    firstIsImported = true;
    Arrays.fill(settledBySlot, 0);
    enter(1);
  }

  /** Whether generation 0 holds imported charges, whose positions no totals name. */
  public boolean firstIsImported() {
    return firstIsImported;
  }

  /** Whether the charges of that generation were made before a migration. */
  public boolean isImported(long generation) {
    return firstIsImported && generation == 0;
  }

  /** None of the slot's charges up to this generation will be voided again. It starts at -1. */
  public long settled(int slot) {
    return settledBySlot[slot];
  }

  /** The records that this frees are dropped at the end of the entry. */
  public void onSettled(int slot, long generation) {
    settledBySlot[slot] = Math.max(settledBySlot[slot], generation);
  }

  /** The slot's charges up to this generation duplicate none that can still be voided. */
  public long forgotten(int slot) {
    return settledBySlot[slot] - ChargeRecord.WINDOW;
  }

  public long forgottenInEverySlot() {
    long least = Long.MAX_VALUE;
    for (int slot = 0; slot < settledBySlot.length; slot++) {
      least = Math.min(least, forgotten(slot));
    }
    return least;
  }

  @Override
  public GenerationsState save() {
    var state =
        GenerationsState.newBuilder()
            .setCurrent(current)
            .setTick(tick)
            .setEnteredMillis(enteredMillis)
            .addAllEarlierEnteredMillis(earlierEnteredMillis)
            .setFirstIsImported(firstIsImported)
            .setHasToldOfImport(hasToldOfImport);
    Arrays.stream(readyBySite).forEach(state::addReadyBySite);
    Arrays.stream(settledBySlot).forEach(state::addSettledBySlot);
    return state.build();
  }

  @Override
  public void load(ByteString saved) throws InvalidProtocolBufferException {
    GenerationsState state = GenerationsState.parseFrom(saved);
    current = state.getCurrent();
    tick = state.getTick();
    enteredMillis = state.getEnteredMillis();
    earlierEnteredMillis.addAll(state.getEarlierEnteredMillisList());
    firstIsImported = state.getFirstIsImported();
    hasToldOfImport = state.getHasToldOfImport();
    Arrays.setAll(readyBySite, state::getReadyBySite);
    Arrays.setAll(settledBySlot, state::getSettledBySlot);
  }
}
