// java Model.java 1000000          plays a million games (JDK 25)
// java Model.java 1 SEED [BUG]     traces one game
// java Model.java bugs [GAMES]     plants each bug in turn, and fails if one goes unnoticed
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/**
 * An executable model of docs/protocol.md, for one account. The numbers in comments are the rules
 * that ../rebuilding-the-ledger.md lists.
 *
 * <p>A site's log is a reliable machine with two FIFO lanes to each other site. Its index nodes are
 * not reliable: they lag behind the log, crash and lose their disks, and their reports are lost,
 * repeated and reordered. A cut, an outage and a full disk are all links that stand still.
 * Placement is random transfers. Fields named "ghost" are the oracle's alone.
 */
public class Model {
  enum Bug {
    NONE, RECOUNT_BEHIND_MEMBERS, SETTLED_NOT_PASSED_ON, NO_REWIND, NO_SUMS, SUMS_REPEAT, NO_RECOUNTED_DUPLICATES, SETTLE_BEFORE_RECOUNT, RECOUNT_BEFORE_RECOVERED, SETTLED_DUPLICATE_AGAIN, WINDOW_TOO_SHORT, MAJORITY_ADVANCES, JOINER_SERVES_AT_ONCE, JOINER_IGNORES_TICKS,
    VOID_ADDS, VOID_IN_FULL, VOID_SECOND_ARRIVAL, ORDER_BY_SITE, VOIDED_WITHOUT_TOTALS, TOTALS_OVERTAKE_CONFIRM,
    WATERMARKS_MERGED_BY_MAX, WATERMARKS_MAY_FALL, ONE_RANGE_IS_ENOUGH, MATCHES_SENT_ONCE,
    CURSOR_OUTLIVES_MATCHES, CURSOR_OUTLIVES_DISK, REBUILD_SKIPS_IF_EITHER_IS_OLD,
    COUNT_UNCHECKED_SPENDING, CHECKED_IGNORES_GENERATIONS, CEILING_OMITS_DUE, CEILING_OMITS_LOST_NET,
    NO_BARRIER, NO_BARRIER_FOR_MINTED_IDS, OLD_BARRIER_COUNTS, NO_WAIT_FOR_POSITIONS, NO_WAIT_FOR_ASK_WATERMARK,
    UNCHECKED_CLAIM_COUNTS, CLAIM_OUTLIVES_MATCH, UNBOUND_GRANT_COUNTS, OWN_CLAIM_COUNTS,
    REFUSE_BEFORE_RESTATED, REFUSE_BEFORE_RECOVERED, RECOVERED_UNDER_ANY_CONFIG, RECOVER_FROM_ONE_NODE,
    RECOVER_BEFORE_FENCE_IS_KNOWN, ONLY_STEWARD_RECOVERS, SETTLE_WITH_OPEN_VOIDS, SETTLE_BEFORE_RECOVERED,
    SETTLED_AHEAD_OF_SWEEP, FORGET_ONE_EARLY, FORGET_BY_GENERATION, HEARD_BEFORE_RESTATED, SELL_WITHOUT_TOKEN, TOKEN_AHEAD_OF_IDS,
    WRITE_OFF_OMITS_DUE, GRANT_AND_ITS_COPY, RESTATE_BEFORE_COPIES,
    REFUND_ADDS, REFUND_AT_ONE_PAYER, REFUND_UNANNOUNCED, REFUND_ANY_USE, REPORT_LEAVES_TICK, RECALL_TO_REFUSE,
    YES_WITH_A_WITNESS_TOO_FEW, FENCED_WITNESS_COUNTS,
    REPLAYS_NOT_RECOVERED, LOST_REFUNDS_FROM_TOTALS, REFUNDS_NOT_PASSED_ON, PAYER_KEEPS_ITS_PART, VOID_KEEPS_ITS_PART, PART_OMITS_EARLIER_PAYER, SHARED_PART_IS_LOST, NEWEST_SITE_STATES_REFUNDS,
    NO_READING_ON, EVICT_WITHOUT_READING_ON, EVICT_ONE_EARLY, EVICT_BEFORE_MATCHES_ARE_LOGGED, EVICT_BEFORE_RECOUNT, PASS_OUTLIVES_STORING, EVICTION_OUTLIVES_CONFIG, CURSOR_OUTLIVES_SHEDDING, MATCH_LEAVES_TWINS, PAST_CEILING_KEEPS_A_GRANT, REFERRAL_ENDS_ANY_ASK
  }

  static final int SITES = 7, STEP = 10, URGENT = 0, BULK = 1, STREAM = 2, LANES = 3, MINTED = -1;
  static final int RANGES = 2, REPLICAS = 2;
  /** A position is its generation times this, plus an offset. */
  static final int GEN = 10_000;
  /** The steward's own-ID asks have a watermark too, after the payers'. */
  static final int ASKS = SITES;
  static Bug bug = Bug.NONE;
  static boolean tracing;
  static final String OMIT = System.getProperty("omit");
  static final Map<String, LongAdder> counts = new ConcurrentHashMap<>();

  /** The roster, and the slot's preference list with its version. */
  record Config(int size, int fenced, int version, List<Integer> list) {
    boolean has(int s) { return s < size && !lost(s); }
    boolean lost(int s) { return (fenced >> s & 1) != 0; }
    int members() { return (1 << size) - 1 & ~fenced; }
    int steward() { for (int s : list) if (has(s)) return s; return -1; }
    Config merge(Config o) {
      return new Config(Math.max(size, o.size), fenced | o.fenced, Math.max(version, o.version), o.version > version ? o.list : list);
    }
  }

  record Charge(int id, int payer, int units, int position, int tick, int number) {
    int gen() { return position / GEN; }
    long bit() { return 1L << number; }
  }
  /** Grow-only counters. "refunded" is the part of "returned" that must be announced. */
  record Totals(int sold, int spent, int returned, int refunded, int position, TreeMap<Integer, Integer> unsettled, int ghostUnannounced) {
    static final Totals ZERO = new Totals(0, 0, 0, 0, 0, new TreeMap<>(), 0);
    Totals max(Totals o) {
      if (o == null) return this;
      Totals l = o.spent > spent || o.spent == spent && o.returned > returned ? o : this;
      return new Totals(Math.max(sold, o.sold), l.spent, l.returned, Math.max(refunded, o.refunded), l.position, l.unsettled, Math.max(ghostUnannounced, o.ghostUnannounced));
    }
    Totals plus(int gen, int more, int back, int at) {
      var next = new TreeMap<>(unsettled);
      next.merge(gen, more - back, Integer::sum);
      return new Totals(sold, spent + more, returned + back, refunded, at, next, ghostUnannounced);
    }
    Totals rewound(int settled) {
      var open = unsettled.tailMap(settled + 1);
      if (open.isEmpty()) return this;
      return new Totals(sold, spent, returned + open.values().stream().mapToInt(x -> x).sum(), refunded, open.firstKey() * GEN, new TreeMap<>(unsettled.headMap(settled + 1)), ghostUnannounced);
    }
  }
  record Sum(int payer, int first, int last, int units) {}

  sealed interface Message {}
  record Ready(int gen) implements Message {}
  record Report(Totals totals) implements Message {}
  record Heard(int credits) implements Message {}
  record Barrier(int number, int steward) implements Message {}
  record Passed(int origin, int number, Totals totals, boolean wasCut) implements Message {}
  record Void(Charge c, int upTo, Charge earlier) implements Message {}
  record Voided(Void v, Totals totals) implements Message {}
  /** The charge's payer owes the units of a refund above "voided", up to "upTo". */
  record Part(Charge c, int voided, int upTo) {
    Part max(Part o) { return new Part(c, Math.max(voided, o.voided), Math.max(upTo, o.upTo)); }
  }
  record Parts(int origin, List<Part> parts) implements Message {}
  record Refund(Charge of, int upTo, Parts news, int ghostNumber) implements Message {}
  record Settled(int gen, Totals[] sweep) implements Message {}
  record Restated(int settled, int lostNet, Totals[] totals) implements Message {}
  record Token(int saleIds) implements Message {}
  record Sale(int sold, int saleIds) implements Message {}
  /** The sender has this sale or refund. */
  record Witnessed(Message news) implements Message {}
  record Ask(int barrier, int asker, int steward, int id, int units, boolean bound, long ghostCharges, int[] ghostUnannounced) implements Message {}
  record Withdraw(Ask ask) implements Message {}
  record Recall(int units) implements Message {}
  record Transfer(int units, Ask grant) implements Message {}
  record Confirm(Ask grant, Totals totals) implements Message {}
  record GrantCopy(Ask grant) implements Message {}
  record Verdict(Ask ask, Charge replay) implements Message {}
  /** To a winner, without a charge, and from there to its twin. */
  record Referral(Ask twin, Charge c) implements Message {}
  record Packet(Message m, Config config, int gen, int tick, long ghostPast) {}

  /** One range's watermarks. They are true only as a whole. */
  record Marks(int[] at, Config recovered) {
    boolean cover(Charge c) { return c.position <= at[c.payer] || recovered != null && recovered.lost(c.payer); }
    boolean cover(Match m) { return cover(m.earlier) && cover(m.later); }
    public String toString() { return Arrays.toString(at) + " " + recovered; }
  }
  record Match(Charge earlier, Charge later) {}
  record AskMatch(Open ask, Charge c) {}
  record IndexReport(int range, int gen, int tick, Marks marks, List<Match> matches, List<AskMatch> askMatches) {}

  /** A past ceiling that was below its ask, with the grants that were open then. */
  record Low(int ceiling, List<Open> grants, int ghostBalance) {}
  /** An ask at its steward: waiting, or granted. */
  static class Open {
    Ask ask;
    int position, ownBarrier = Integer.MAX_VALUE, passed;
    boolean granted, promised, recalled;
    final int[] awaited = new int[SITES], soldAtPassing = new int[SITES];
    final List<Low> lows = new ArrayList<>();
    public String toString() { return ask + " at " + position + (granted ? " granted" : "") + (promised ? " promised" : ""); }
  }

  /** One replica of one hash range. */
  class IndexNode {
    final Site site;
    final int range;
    // What it has applied of its site's log.
    Config config;
    Marks logged;
    int settled = -1, ownEnd, lastAsk;
    List<Open> asks = List.of();
    long replayed;
    boolean knowsAllPayers;
    // On its disk.
    long stored, ghostOwed, ghostSecondHand;
    int[] fetched = new int[SITES];
    Config evictedUnder;
    int evictedGen = -1;
    // In its memory.
    /** How far a full index has read each stream without storing it, since it last stored a record. */
    int[] readOn;
    long compared;
    int[] cursor = new int[SITES];
    int recoveredFrom;
    final List<Match> matches = new ArrayList<>();

    IndexNode(Site site, int range) { this.site = site; this.range = range; }

    void applyLog() {
      if (!site.config.equals(config)) { recoveredFrom = 0; readOn = null; }
      config = site.config;
      knowsAllPayers = site.complete() && site.recovered() && (config.fenced == 0 || site.recounted || bug == Bug.EVICT_BEFORE_RECOUNT);
      if (evictedUnder != null && evictedGen > site.forgotten() && !evictedUnder.equals(config) && bug != Bug.EVICTION_OUTLIVES_CONFIG) { // 14: a recount, or another steward, may need what has gone.
        evictedUnder = null;
        fetched = new int[SITES];
        cursor = new int[SITES];
      }
      logged = site.marks[range];
      settled = site.settled;
      ownEnd = site.end();
      lastAsk = site.lastAsk;
      asks = List.copyOf(site.asks);
      replayed = 0;
      for (Charge c : site.replayNotes) if (c.gen() > site.forgotten() && bug != Bug.REPLAYS_NOT_RECOVERED) replayed |= c.bit();
      for (long rest = stored; rest != 0; rest &= rest - 1) if (first(rest).gen() <= site.forgotten()) stored &= ~Long.lowestOneBit(rest);
      compared &= stored;
      matches.removeIf(m -> isDone(m) || site.lastLoggedMatches.get(range).contains(m));
    }
    boolean isDone(Match m) {
      if (bug == Bug.REBUILD_SKIPS_IF_EITHER_IS_OLD && logged.cover(m.later)) return true;
      return m.later.gen() <= settled || logged.cover(m);
    }

    boolean fetch(int payer, boolean all) { // 3
      if (!config.has(payer) || payer != site.me && (!reads(config, site.me, payer) || !reaches(payer))) return false;
      int end = payer == site.me ? ownEnd : sites[payer].end();
      if (end <= fetched[payer]) return false;
      int before = fetched[payer], streamEnd = end;
      for (Charge c : sites[payer].stream) {
        if (c.position <= fetched[payer] || c.position > end) continue;
        if (c.id % RANGES == range && isFull() && (stored & c.bit()) == 0) { end = c.position - 1; break; }
        store(c);
        if (!all && pick(2) == 0) end = c.position;
      }
      fetched[payer] = end;
      return end > before || readOn(payer, streamEnd, all);
    }
    boolean isFull() { return config.steward() == site.me && Long.bitCount(stored) >= room; }

    /** 14: a full index compares the rest of the stream with what it has, and stores none of it. */
    boolean readOn(int payer, int end, boolean all) {
      if (!isFull() || stored != compared || bug == Bug.NO_READING_ON) return false;
      if (readOn == null) readOn = new int[SITES];
      if (end <= readOn[payer]) return false;
      for (Charge c : sites[payer].stream) {
        if (c.position <= Math.max(fetched[payer], readOn[payer]) || c.position > end) continue;
        if (bug != Bug.EVICT_WITHOUT_READING_ON) match(c, false);
        ghostUnsure |= c.bit();
        if (!all && pick(2) == 0) end = c.position;
      }
      readOn[payer] = end;
      return true;
    }
    /** 14: it then evicts the records that nothing more can match. */
    boolean evict() {
      if (readOn == null || !knowsAllPayers || stored != compared || !config.equals(report().marks.recovered)) return false;
      if ((!matches.isEmpty() || !report().askMatches.isEmpty()) && bug != Bug.EVICT_BEFORE_MATCHES_ARE_LOGGED) return false;
      int lowest = Integer.MAX_VALUE;
      for (int p : BITS[config.members()]) lowest = Math.min(lowest, Math.max(fetched[p], readOn[p]) / GEN);
      long gone = 0;
      for (long rest = stored; rest != 0; rest &= rest - 1)
        if (first(rest).gen() + window < lowest + (bug == Bug.EVICT_ONE_EARLY ? 1 : 0)) gone |= Long.lowestOneBit(rest);
      if (gone == 0) return false;
      if (tracing) trace("index node of " + site.me + ", range " + range + " evicts " + Long.toBinaryString(gone));
      count(playing ? "evictions amid faults" : "evictions afterwards");
      evictedUnder = config;
      evictedGen = Math.max(evictedGen, lowest - window - 1);
      compared = stored &= ~gone;
      ghostUnsure |= gone;
      for (Site s : sites) for (IndexNode n : s.nodes[range]) n.ghostOwed &= ~(gone & n.ghostSecondHand);
      ghostOwed &= ~gone;
      return true;
    }
    void store(Charge c) { if (c.id % RANGES == range) { if (bug != Bug.PASS_OUTLIVES_STORING) readOn = null; stored |= c.bit(); ghostOwed |= c.bit(); ghostSecondHand &= ~c.bit(); } }
    boolean reaches(int s) { return sites[s].running && sites[s].active && (s == site.me || !stopped[link(s, site.me, STREAM)]); }

    boolean recover(int member, int replica) { // 10: fetches what that node stores, or its site has replayed, of fenced payers.
      IndexNode source = sites[member].nodes[range][replica];
      int bit = 1 << member * REPLICAS + replica;
      if (config.fenced == 0 || !config.has(member) || (recoveredFrom & bit) != 0 || !reaches(member)) return false;
      if (!reads(config, site.me, BITS[config.fenced][0]) || bug == Bug.ONLY_STEWARD_RECOVERS && config.steward() != site.me) return false;
      if (!config.equals(source.config) && bug != Bug.RECOVER_BEFORE_FENCE_IS_KNOWN) return false;
      long records = (source.stored | source.replayed) & paidBy(config.fenced);
      ghostSecondHand |= records & source.ghostOwed & ~ghostOwed;
      ghostOwed |= records & (source.ghostOwed | source.site.ghostReplayed) & ofRange(range);
      stored |= records & ofRange(range);
      readOn = null;
      recoveredFrom |= bug == Bug.RECOVER_FROM_ONE_NODE ? (1 << REPLICAS) - 1 << member * REPLICAS : bit;
      return true;
    }

    void compare(int payer, boolean all) { // 4
      int end = fetched[payer];
      for (long rest = stored & ~compared & chargesOf[payer]; rest != 0; rest &= rest - 1) {
        Charge c = first(rest);
        if (c.position > end && !config.lost(payer) && !isFull()) break;
        match(c, bug == Bug.VOID_SECOND_ARRIVAL);
        compared |= c.bit();
        ghostEverStored |= c.bit();
        if (!all && pick(2) == 0) { end = Math.min(end, c.position); break; }
      }
      cursor[payer] = Math.max(cursor[payer], end);
    }

    void match(Charge c, boolean asLater) {
      for (long others = compared & chargesFor[c.id] & ~c.bit(); others != 0; others &= others - 1) {
        Charge o = first(others);
        Match m = before(o, c) || asLater ? new Match(o, c) : new Match(c, o);
        if (duplicates(o, c) && !isDone(m)) matches.add(m);
      }
    }

    IndexReport report() { // 5
      int[] at = Arrays.copyOf(cursor, SITES + 1);
      at[ASKS] = lastAsk;
      boolean recovered = (config.fenced == 0 || Integer.bitCount(recoveredFrom) == REPLICAS * Integer.bitCount(config.members()))
          && (stored & ~compared & paidBy(config.fenced)) == 0;
      List<AskMatch> found = new ArrayList<>();
      for (Open o : asks)
        for (long rest = o.ask.id == MINTED ? 0 : compared & chargesFor[o.ask.id]; rest != 0; rest &= rest - 1)
          if (first(rest).gen() >= o.position / GEN - window) found.add(new AskMatch(o, first(rest)));
      int gen = 0, tick = 0;
      for (long rest = compared; rest != 0; rest &= rest - 1) { gen = Math.max(gen, first(rest).gen()); tick = Math.max(tick, first(rest).tick); }
      IndexReport r = new IndexReport(range, gen, tick, new Marks(at, recovered ? config : null), List.copyOf(matches), found);
      if (bug == Bug.MATCHES_SENT_ONCE) matches.clear();
      return r;
    }

    /** 15: a node without space gives up its newest generation, unless a fenced payer has records in it. */
    void shed() {
      int newest = -1;
      for (long rest = stored; rest != 0; rest &= rest - 1) newest = Math.max(newest, first(rest).gen());
      long gone = 0;
      for (long rest = stored; rest != 0; rest &= rest - 1) if (first(rest).gen() == newest) gone |= Long.lowestOneBit(rest);
      if (gone == 0 || (gone & paidBy(config.fenced)) != 0) return;
      if (tracing) trace("index node of " + site.me + ", range " + range + " sheds " + Long.toBinaryString(gone));
      count("generations shed");
      ghostUnsure |= gone;
      for (Site s : sites) for (IndexNode n : s.nodes[range]) n.ghostOwed &= ~(gone & n.ghostSecondHand);
      ghostOwed &= ~gone;
      stored &= ~gone;
      if (bug != Bug.CURSOR_OUTLIVES_SHEDDING) for (int p : BITS[config.members()]) fetched[p] = Math.min(fetched[p], newest * GEN);
      crash(false);
    }

    void crash(boolean losesDisk) {
      if (tracing) trace("index node of " + site.me + ", range " + range + (losesDisk ? " loses its disk" : " crashes"));
      count(losesDisk ? "index disks lost" : "index crashes");
      ghostDiskLost |= losesDisk;
      if (losesDisk) { // What others had only from this disk may be missed by a recovery that is under way.
        for (Site s : sites) for (IndexNode n : s.nodes[range]) n.ghostOwed &= ~(stored & n.ghostSecondHand);
        ghostOwed &= ~stored;
        stored = 0;
        if (bug != Bug.CURSOR_OUTLIVES_DISK) fetched = new int[SITES];
      }
      matches.clear();
      readOn = null;
      if (losesDisk || config == null || Integer.bitCount(recoveredFrom) < REPLICAS * Integer.bitCount(config.members())) recoveredFrom = 0;
      compared = 0;
      if (bug != Bug.CURSOR_OUTLIVES_MATCHES || losesDisk) Arrays.setAll(cursor, s -> Math.min(fetched[s], logged.at[s]));
      for (long rest = stored; rest != 0; rest &= rest - 1) if (first(rest).position <= cursor[first(rest).payer]) compared |= Long.lowestOneBit(rest);
    }
  }

  class Site {
    final int me;
    Config config;
    boolean running, active, deciding, token, mustRestate, owesTotals;
    int gen, tick, elapsed, settled = -1, heardFrom, saleIds, barriers;
    final int[] ready = filled(-1), fencesKnownAt = new int[SITES];
    long ghostPast, ghostReplayed;
    // As a payer.
    int held, sold, spent, returned, refunded, released, lastPosition, offset, ghostUnannounced;
    final int[] net = new int[SITES];
    final List<Charge> stream = new ArrayList<>(), replayNotes = new ArrayList<>();
    final List<Ask> parked = new ArrayList<>(), takenFromCopies = new ArrayList<>();
    // As a steward or reader.
    final Totals[] latest = new Totals[SITES], waiting = new Totals[SITES], checked = new Totals[SITES];
    final int[] lostNet = new int[SITES];
    final int[][] passed = new int[SITES][SITES];
    final Config[] restated = new Config[SITES];
    final Marks[] marks = new Marks[RANGES];
    final Map<Charge, Integer> due = new LinkedHashMap<>(), writtenOff = new HashMap<>();
    final List<Open> asks = new ArrayList<>();
    int lastAsk;
    final List<List<Match>> lastLoggedMatches = new ArrayList<>(Collections.nCopies(RANGES, List.of()));
    // Outside the log.
    final IndexNode[][] nodes = new IndexNode[RANGES][REPLICAS];
    final List<IndexReport> reports = new ArrayList<>();

    Site(int me) {
      this.me = me;
      for (Totals[] t : List.of(latest, waiting, checked)) Arrays.fill(t, Totals.ZERO);
      for (int r = 0; r < RANGES; r++) {
        marks[r] = new Marks(new int[SITES + 1], null);
        for (int i = 0; i < REPLICAS; i++) nodes[r][i] = new IndexNode(this, r);
      }
    }

    void send(int to, int lane, Message m) { if (config.has(to)) lanes.get(link(me, to, lane)).add(new Packet(m, config, gen, tick, ghostPast)); }
    void tellAll(int lane, Message m) { for (int s : BITS[config.members()]) send(s, lane, m); }
    int[] others() { return BITS[config.members() & ~(1 << me)]; }
    Totals totals() { return new Totals(sold, spent, returned, refunded, lastPosition, new TreeMap<>(own.tailMap(settled + 1)), ghostUnannounced); }
    final TreeMap<Integer, Integer> own = new TreeMap<>();
    final Map<Integer, Integer> early = new HashMap<>();
    boolean rewound, recounted;
    void learn(int site, Totals t) { latest[site] = latest[site].max(t); }
    void report() { send(config.steward(), URGENT, new Report(totals())); }
    int end() { return gen * GEN + offset; }
    int forgotten() { return (bug == Bug.FORGET_BY_GENERATION ? Math.max(settled, gen - 3) : bug == Bug.FORGET_ONE_EARLY ? settled + 1 : settled) - window; }

    /** A new site takes nothing but configurations until every member has sent it one. */
    boolean greet(int from, Packet newest) {
      if (config.lost(from) || (heardFrom >> from & 1) != 0 && config.merge(newest.config).equals(config)) return false;
      heardFrom |= 1 << from;
      if (bug != Bug.JOINER_IGNORES_TICKS) tick = Math.max(tick, newest.tick);
      adopt(config.merge(newest.config));
      enter(newest.gen);
      advance();
      return true;
    }

    void receive(int from, int lane, Packet p) {
      if (config.lost(from)) return;
      if (tracing) trace(from + " -> " + me + " gen " + p.gen + " " + p.m);
      tick = Math.max(tick, p.tick);
      ghostPast |= p.ghostPast;
      if (p.config != config) adopt(config.merge(p.config));
      enter(p.gen);
      heardFrom |= 1 << from;
      if (lane == URGENT) fencesKnownAt[from] = p.config.fenced;
      switch (p.m) {
        case Ready r -> ready[from] = Math.max(ready[from], r.gen);
        case Report r -> {
          learn(from, r.totals);
          if (deciding) send(from, URGENT, new Heard(r.totals.sold + r.totals.refunded));
        }
        case Heard h -> release(h.credits);
        case Barrier b -> { send(b.steward, URGENT, new Passed(from, b.number, totals(), (wasCut >> b.steward & 1) != 0)); wasCut &= ~(1 << b.steward); }
        case Passed b -> { learn(from, b.totals); passed[b.origin][from] = b.number; if (b.wasCut && !omit("cut")) forget(); }
        case Void v -> {
          ghostVoiders |= 1 << from;
          if (stream.contains(v.c)) {
            held += giveBack(v.c, v.upTo, bug == Bug.VOID_ADDS, true);
            Fact f = facts.get(v.c.number);
            if (v.upTo > f.voided) {
              f.voided = v.upTo;
              f.earlier = v.earlier;
              if (f.refunded > 0 && bug != Bug.VOID_KEEPS_ITS_PART) tellAll(BULK, new Parts(me, partsOf(v.c, f.refunded)));
            }
          }
          checkNotOverspent();
          send(from, URGENT, new Voided(v, bug == Bug.VOIDED_WITHOUT_TOTALS ? null : totals()));
        }
        case Voided v -> { learn(from, v.totals); due.remove(v.v.c, v.v.upTo); }
        case Parts news -> record(news, news);
        case Refund r -> { // 13
          record(r.news, r);
          ghostOrders.add(r);
          witness(from, r);
          for (Charge c : stream)
            if (duplicates(c, r.of) && !r.news.parts.containsAll(partsOf(c, r.upTo)) && bug != Bug.PAYER_KEEPS_ITS_PART) tellAll(BULK, new Parts(me, partsOf(c, r.upTo)));
          for (Charge c : stream)
            if (duplicates(c, r.of) || bug == Bug.REFUND_ANY_USE && c.id == r.of.id) refunded += giveBack(c, r.upTo, bug == Bug.REFUND_ADDS, false);
          if (bug == Bug.REFUND_UNANNOUNCED) release(sold + refunded);
          refundAppliedAt.set(r.ghostNumber, now);
          checkNotOverspent();
          report();
        }
        case Settled s -> { for (int i = 0; i < SITES; i++) learn(i, s.sweep[i]); settled = Math.max(settled, s.gen); }
        case Restated r -> {
          restated[from] = p.config;
          lostNet[from] = r.lostNet;
          if (bug != Bug.SETTLED_NOT_PASSED_ON && p.config.equals(config)) settled = Math.max(settled, r.settled);
          for (int s = 0; s < SITES; s++) learn(s, r.totals[s]);
        }
        case Token t -> { saleIds |= t.saleIds; token = true; }
        case Sale s -> { saleIds |= s.saleIds; learn(from, new Totals(s.sold, 0, 0, 0, 0, new TreeMap<>(), 0)); witness(from, s); }
        case Witnessed w -> { witnesses.computeIfPresent(w.news, (_, at) -> at | 1 << from); acknowledge(); }
        case Ask a -> {
          if (config.steward() != me) break;
          Open o = new Open();
          o.ask = a;
          o.position = lastAsk = gen * GEN + lastAsk % GEN + 1;
          asks.add(o);
          for (Open won : asks) refer(o, won);
          if (held < a.units && (!playing || pick(2) == 0)) tellAll(URGENT, new Barrier(o.ownBarrier = ++barriers, me));
        }
        case Withdraw w -> { for (Open o : asks) if (o.ask == w.ask && o.granted) uncount(o); asks.removeIf(o -> o.ask == w.ask); }
        case Recall r -> { report(); if (held > 0) give(from, Math.min(held, r.units), null); }
        case Transfer t -> { if (!takenFromCopies.remove(t.grant)) take(from, t.units, t.grant); }
        case Confirm c -> {
          learn(from, c.totals);
          for (Open o : asks) o.promised |= o.ask == c.grant;
          for (Open o : List.copyOf(asks))
            if (o.ask == c.grant && (o.ask.id == MINTED || pick(4) == 0) && asks.remove(o) && c.grant.id != MINTED && !omit("forgotten")) uncount(o);
        }
        case GrantCopy g -> {
          if (g.grant.asker != me) send(g.grant.asker, URGENT, g);
          else if (parked.contains(g.grant)) {
            if (bug != Bug.GRANT_AND_ITS_COPY) takenFromCopies.add(g.grant);
            take(g.grant.steward, g.grant.units, g.grant);
            count("grants taken from a copy");
          }
          ghostCarriers.merge(g.grant, 1 << me, (a, b) -> a | b);
        }
        case Referral r -> { // 8: a winner sends its charge straight to its twin.
          if (r.c == null) {
            Charge c = current(r.twin.id);
            if (c != null && c.payer == me) send(r.twin.asker, URGENT, new Referral(r.twin, c));
          } else if (current(r.c.id) == null && (r.c.units == r.twin.units || !r.twin.bound || bug == Bug.REFERRAL_ENDS_ANY_ASK) && parked.remove(r.twin)) {
            send(r.twin.steward, URGENT, new Withdraw(r.twin));
            if (r.c.units == r.twin.units) { replayNotes.add(r.c); ghostReplayed |= r.c.bit(); ghostReferred.add(r.twin); }
            count("asks answered by their twins");
          }
        }
        case Verdict v -> {
          parked.remove(v.ask);
          ghostVerdict = v;
          if (v.replay != null) replayNotes.add(v.replay);
          if (v.replay != null && !config.lost(v.replay.payer)) ghostReplayed |= v.replay.bit();
          else if (v.replay != null) ghostUnsure |= v.replay.bit(); // A recovery may or may not find it.
        }
      }
      advance();
    }

    boolean log(IndexReport r) { // 5
      Marks old = marks[r.range], next = r.marks;
      boolean falls = false;
      for (int s : BITS[config.members() | 1 << ASKS]) falls |= next.at[s] < old.at[s];
      if (bug == Bug.WATERMARKS_MERGED_BY_MAX) {
        next = new Marks(new int[SITES + 1], next.recovered);
        Arrays.setAll(next.at, s -> Math.max(old.at[s], r.marks.at[s]));
      } else if (falls && bug != Bug.WATERMARKS_MAY_FALL) next = old; // Its matches still count.
      boolean changed = !Arrays.equals(old.at, next.at) || !Objects.equals(old.recovered, next.recovered);
      if (tracing && changed) trace("site " + me + " logs " + r);
      marks[r.range] = next;
      if (bug != Bug.REPORT_LEAVES_TICK) tick = Math.max(tick, r.tick);
      if (r.gen > gen) { enter(r.gen); tellAll(URGENT, new Ready(ready[me])); }
      if (!r.matches.isEmpty()) changed |= !lastLoggedMatches.set(r.range, r.matches).equals(r.matches);
      for (Match m : r.matches) { // 6
        int upTo = bug == Bug.VOID_IN_FULL ? m.later.units : Math.min(m.earlier.units, m.later.units);
        if (old.cover(m) || due.getOrDefault(m.later, 0) >= upTo) continue;
        due.put(m.later, upTo);
        send(m.later.payer, URGENT, new Void(m.later, upTo, m.earlier));
        count(config.steward() == me ? "voids by a steward" : "voids by another reader");
      }
      for (AskMatch m : r.askMatches) {
        if (m.ask.granted && bug == Bug.CLAIM_OUTLIVES_MATCH || !asks.remove(m.ask)) continue;
        if (m.ask.granted && gen - m.c.gen() > window && !omit("lapsed")) uncount(m.ask);
        if (!m.ask.granted) send(m.ask.ask.asker, URGENT, new Verdict(m.ask.ask, m.c));
        else if (bug != Bug.MATCH_LEAVES_TWINS) for (Open twin : List.copyOf(asks)) // The replica may not have seen these yet.
          if (!twin.granted && twin.ask.id == m.c.id && m.c.gen() >= twin.position / GEN - window && asks.remove(twin)) send(twin.ask.asker, URGENT, new Verdict(twin.ask, m.c));
        changed = true;
      }
      advance();
      probe(this);
      return changed;
    }

    void enter(int next) { if (next > gen) { gen = next; elapsed = 0; } }

    void advance() {
      active |= (config.members() & ~heardFrom & ~(1 << me)) == 0 || bug == Bug.JOINER_SERVES_AT_ONCE;
      if (active && elapsed >= STEP && ready[me] < gen) tellAll(URGENT, new Ready(ready[me] = gen)); // 2
      int missing = 0;
      for (int s : others()) if (ready[s] < gen) missing++;
      if (ready[me] == gen && (missing == 0 || bug == Bug.MAJORITY_ADVANCES && 2 * missing <= others().length)) enter(gen + 1);
      while (!stream.isEmpty() && stream.getFirst().gen() <= forgotten()) stream.removeFirst(); // 9
      deciding = config.steward() == me && (deciding || complete() || bug == Bug.HEARD_BEFORE_RESTATED);
      if (token && config.steward() != me) { token = false; send(config.steward(), BULK, new Token(bug == Bug.TOKEN_AHEAD_OF_IDS ? 0 : saleIds)); }
      if (config.steward() != me) return;
      learn(me, totals());
      for (int s : BITS[config.members()]) // 7: the book keeps one older total, so that a busy account makes progress.
        for (int twice = 0; twice < 2 && (isChecked(s, waiting[s].position) || bug == Bug.COUNT_UNCHECKED_SPENDING); twice++) {
          checked[s] = waiting[s];
          waiting[s] = latest[s];
        }
      if (complete() && config.fenced != 0) writeOff();
      if (complete() && (recovered() || bug == Bug.SETTLE_BEFORE_RECOVERED) && (config.fenced == 0 || recounted || bug == Bug.SETTLE_BEFORE_RECOUNT)) settle();
      if (!asks.isEmpty()) for (Open o : List.copyOf(asks)) serve(o);
    }

    boolean complete() {
      for (int s : others()) if (!config.equals(restated[s])) return false;
      return !mustRestate;
    }
    boolean recovered() {
      for (Marks m : marks) if (config.fenced != 0 && (bug == Bug.RECOVERED_UNDER_ANY_CONFIG ? m.recovered == null : !config.equals(m.recovered))) return false;
      return true;
    }
    int watermark(int stream) {
      int least = marks[0].at[stream];
      for (Marks m : marks) least = bug == Bug.ONE_RANGE_IS_ENOUGH ? Math.max(least, m.at[stream]) : Math.min(least, m.at[stream]);
      return least;
    }
    int lowestGeneration() {
      int least = Integer.MAX_VALUE;
      for (int s : BITS[config.members()]) least = Math.min(least, watermark(s) / GEN);
      return least;
    }
    boolean isChecked(int stream, int position) {
      return position <= watermark(stream) && (position / GEN <= lowestGeneration() || bug == Bug.CHECKED_IGNORES_GENERATIONS);
    }

    void settle() { // 9
      int through = lowestGeneration() - 1;
      if (bug != Bug.SETTLE_WITH_OPEN_VOIDS) for (Charge c : due.keySet()) through = Math.min(through, c.gen() - 1);
      if (through > settled) tellAll(BULK, new Settled(settled = through, bug == Bug.SETTLED_AHEAD_OF_SWEEP ? new Totals[SITES] : latest.clone()));
    }

    void writeOff() { // 11
      if (!rewound) {
        if (bug != Bug.NO_REWIND) for (int f : BITS[config.fenced]) latest[f] = latest[f].rewound(settled);
        for (Fact x : facts) ghostLongUnreported |= config.lost(x.c.payer) && x.c.gen() < settled && x.c.position > latest[x.c.payer].position && (ghostEverStored & x.c.bit()) != 0;
        writtenOff.clear();
        early.clear();
        rewound = true; if (tracing) trace("DIAG rewind at "+me+" settled "+settled+" "+config);
      }
      due.entrySet().removeIf(e -> {
        if (config.lost(e.getKey().payer) && bug != Bug.WRITE_OFF_OMITS_DUE) duplicate(e.getKey(), e.getValue());
        return config.lost(e.getKey().payer);
      });
    }
    void duplicate(Charge c, int upTo) {
      int more = upTo - writtenOff.getOrDefault(c, 0);
      if (more <= 0 || c.gen() <= settled) return;
      writtenOff.put(c, upTo);
      Totals t = latest[c.payer];
      if (c.position > t.position) early.merge(c.gen() * SITES + c.payer, more, Integer::sum);
      else if (t.unsettled.containsKey(c.gen()) || bug == Bug.SETTLED_DUPLICATE_AGAIN) latest[c.payer] = t.plus(c.gen(), 0, more, t.position);
    }
    /** One replica sends its duplicates and then its sums, and may stop anywhere. */
    boolean recount(int replica, int items) {
      if (!rewound || recounted) return false;
      long all = 0;
      for (IndexNode[] range : nodes) {
        IndexNode n = range[replica];
        if (!config.equals(n.config) || Integer.bitCount(n.recoveredFrom) < REPLICAS * Integer.bitCount(config.members()) && bug != Bug.RECOUNT_BEFORE_RECOVERED) return false;
        for (int m : BITS[config.members()]) if (n.fetched[m] < Math.max(latest[m].position, marks[n.range].at[m]) && bug != Bug.RECOUNT_BEHIND_MEMBERS) return false;
        all |= n.stored;
      }
      var sums = new TreeMap<Integer, Sum>();
      for (long rest = all & paidBy(config.fenced); rest != 0; rest &= rest - 1) {
        Charge c = first(rest);
        if (items-- == 0) return true;
        if (bug != Bug.NO_RECOUNTED_DUPLICATES) duplicate(c, coveredBy(all, c));
        if (c.position <= latest[c.payer].position) continue;
        if (c.gen() < settled) { ghostLongUnreported = true; continue; }
        sums.merge(c.gen() * SITES + c.payer, new Sum(c.payer, c.position, c.position, c.units), (a, b) -> new Sum(a.payer, a.first, b.last, a.units + b.units));
      }
      for (var e : sums.entrySet()) for (int again = pick(2); again >= 0; again--) {
        Sum sum = e.getValue();
        if (items-- == 0) return true;
        if (sum.first <= latest[sum.payer].position && bug != Bug.SUMS_REPEAT) continue;
        latest[sum.payer] = latest[sum.payer].plus(sum.last / GEN, sum.units, Math.min(sum.units, early.getOrDefault(e.getKey(), 0)), sum.last);
      }
      recounted = true;
      advance();
      return true;
    }

    /** By the latest totals this is the remainder, and by the checked ones it is the ceiling less what is due. */
    int left(Totals[] spending) {
      int sum = 0;
      for (int s : BITS[config.members()]) sum += latest[s].sold + latest[s].returned - spending[s].spent + (bug == Bug.CEILING_OMITS_LOST_NET ? 0 : lostNet[s]);
      return sum;
    }
    boolean counts(Open o) { return o.promised && (o.ask.id == MINTED || isChecked(ASKS, o.position) || bug == Bug.UNCHECKED_CLAIM_COUNTS); }
    int ceiling() { return ceiling(-1); }
    boolean own(Open o, int site) { return o.granted && o.ask.asker == site && !(site == me && ghostWinners.contains(o.ask)) && (o.ask.id == MINTED || isChecked(ASKS, o.position)); }
    int ceiling(int site) { // 7
      int sum = left(checked);
      if (bug != Bug.CEILING_OMITS_DUE) for (var e : due.entrySet()) if (config.has(e.getKey().payer)) sum += e.getValue();
      int[] promised = new int[ids];
      for (Open o : asks) {
        if (!counts(o) && !own(o, site)) continue;
        if (o.ask.id == MINTED) sum -= o.ask.units;
        else promised[o.ask.id] = Math.max(promised[o.ask.id], o.ask.units);
      }
      for (int p : promised) sum -= p;
      return sum;
    }
    boolean mayRefuse(int id) {
      boolean needsIndex = id != MINTED;
      for (int s : BITS[config.members()]) needsIndex |= checked[s].position > 0;
      for (Open o : asks) needsIndex |= o.granted && o.ask.id != MINTED;
      return (complete() || bug == Bug.REFUSE_BEFORE_RESTATED) && (!needsIndex || recovered() || bug == Bug.REFUSE_BEFORE_RECOVERED);
    }

    void refer(Open twin, Open won) {
      if (won.granted && !twin.granted && twin.ask.id == won.ask.id && won.ask.id != MINTED && twin.ask.asker != won.ask.asker) send(won.ask.asker, URGENT, new Referral(twin.ask, null));
    }

    void serve(Open o) { // 8
      Ask a = o.ask;
      if (o.granted) return;
      if (held >= a.units) {
        o.granted = true;
        o.promised = a.asker != me && (a.bound || bug == Bug.UNBOUND_GRANT_COUNTS);
        give(a.asker, a.units, a);
        for (Open twin : asks) refer(twin, o);
        return;
      }
      if (!o.recalled && (a.units <= left(latest) || bug == Bug.RECALL_TO_REFUSE) && (recalls || !playing)) {
        o.recalled = true;
        for (int s : others()) send(s, URGENT, new Recall(a.units));
      }
      boolean sure = true;
      for (int s : BITS[config.members()]) {
        int wanted = bug == Bug.NO_BARRIER || bug == Bug.NO_BARRIER_FOR_MINTED_IDS && a.id == MINTED ? 0 : bug == Bug.OLD_BARRIER_COUNTS ? 1 : a.barrier;
        if ((o.passed >> s & 1) == 0 && (s == me || passed[a.asker][s] >= wanted || passed[me][s] >= o.ownBarrier)) {
          o.passed |= 1 << s;
          o.awaited[s] = latest[s].position;
          o.soldAtPassing[s] = latest[s].sold + latest[s].returned;
        }
        sure &= (o.passed >> s & 1) != 0;
        if (a.id != MINTED && bug != Bug.NO_WAIT_FOR_POSITIONS) sure &= o.awaited[s] <= marks[a.id % RANGES].at[s];
      }
      if (a.id != MINTED) {
        sure &= o.position <= marks[a.id % RANGES].at[ASKS] || bug == Bug.NO_WAIT_FOR_ASK_WATERMARK;
        for (Open rival : asks) sure &= !rival.granted || rival.ask.id != a.id || bug == Bug.OWN_CLAIM_COUNTS;
      }
      if (o.lows.isEmpty() && mayRefuse(MINTED) && a.units > ceiling(a.asker)) {
        int during = 0;
        for (int i : BITS[config.members()]) during += sites[i].ghostUnannounced - a.ghostUnannounced[i];
        boolean declined = false;
        for (Open g : asks) if (own(g, a.asker)) { ghostOwn.add(g.ask); declined |= !sites[a.asker].parked.contains(g.ask) && !ghostWinners.contains(g.ask); }
        o.lows.add(new Low(ceiling(a.asker), asks.stream().filter(g -> g.granted).toList(), declined ? -1 : balance(config, a.id) - during));
        ghostOwn.clear();
      }
      if (sure && mayRefuse(a.id) && a.units <= ceiling(a.asker) && !o.lows.isEmpty()) {
        check((fenced >> me & 1) != 0 || o.lows.getFirst().ghostBalance < a.units, "wrong refusal: the balance was enough at the earlier moment");
        count("refusals by an earlier ceiling");
        asks.remove(o);
        for (Open winner : asks) if (winner.promised) send(a.asker, URGENT, new GrantCopy(winner.ask));
        send(a.asker, URGENT, new Verdict(a, null));
        return;
      }
      if (!sure || !mayRefuse(a.id) || a.units <= ceiling(a.asker)) return;
      boolean declined = false;
      for (Open g : asks) if (own(g, a.asker)) { ghostOwn.add(g.ask); declined |= !sites[a.asker].parked.contains(g.ask) && !ghostWinners.contains(g.ask); }
      if (!declined) { checkRefusal(this, a); if (a.units <= ceiling()) count("refusals that rest on the asker's own grants"); }
      ghostOwn.clear();
      asks.remove(o);
      for (Open winner : asks) if (counts(winner)) send(a.asker, URGENT, new GrantCopy(winner.ask));
      send(a.asker, URGENT, new Verdict(a, null));
    }

    Charge current(int id) {
      for (List<Charge> known : List.of(replayNotes, stream)) for (Charge c : known) if (c.id == id && gen - c.gen() <= window) return c;
      return null;
    }

    void redeem(int id, int units) {
      if (current(id) != null) return;
      if (held >= units) { spend(id, units); advance(); return; }
      int[] unannounced = new int[SITES];
      Arrays.setAll(unannounced, s -> sites[s].ghostUnannounced);
      Ask a = new Ask(++barriers, me, config.steward(), id, units, random.nextBoolean(), paidBy((1 << SITES) - 1), unannounced);
      parked.add(a);
      send(a.steward, URGENT, a);
      tellAll(URGENT, new Barrier(a.barrier, a.steward));
    }

    void spend(int id, int units) { // 1
      held -= units;
      spent += units;
      if (id == MINTED) { ghostMinted[me] += units; return; }
      offset++;
      Charge c = new Charge(id, me, units, lastPosition = end(), ++tick, facts.size());
      stream.add(c);
      own.merge(gen, units, Integer::sum);
      facts.add(new Fact(c, now, ghostPast, (fenced >> me & 1) != 0));
      chargesOf[me] |= c.bit();
      chargesFor[id] |= c.bit();
      ghostPast |= c.bit();
      if (tracing) trace("charge " + c);
      int standIn = pick(2 * SITES); // 3: any site may store a part of the stream for a reader that seems cut off.
      if (standIns && standIn < size)
        for (IndexNode n : sites[standIn].nodes[id % RANGES]) if (n.config != null && n.config.has(me)) n.store(c);
    }

    int giveBack(Charge c, int upTo, boolean adds, boolean isVoid) { // 6
      Fact f = facts.get(c.number); // Its "returned" is the payer's own state.
      int more = Math.max(0, Math.min(c.units, adds ? f.returned + upTo : upTo) - f.returned);
      if (isVoid) ghostUnannounced += Math.max(0, f.returned + more - Math.max(f.returned, coveredBy(owed(fenced), c)));
      f.returned += more;
      if (!isVoid) f.refunded = Math.max(f.refunded, Math.min(c.units, upTo));
      if (isVoid) own.merge(c.gen(), -more, Integer::sum);
      returned += more;
      if (more > 0) count(isVoid ? "duplicates returned" : "refunds paid");
      return more;
    }

    void refund(int id) { // 13: the charge is the answer to a lookup.
      Charge c = current(id);
      if (c == null) return;
      int total = 1 + pick(c.units);
      Refund r = new Refund(c, total, new Parts(me, c.payer == me ? partsOf(c, total) : List.of(new Part(c, 0, total))), refunds.size());
      refunds.add(r);
      refundAppliedAt.add(now);
      witnesses.put(r, 0);
      if (bug == Bug.REFUND_AT_ONE_PAYER) send(c.payer, URGENT, r);
      else tellAll(URGENT, r);
    }

    // 16: every member records who owes each unit of each refund.
    final Map<Charge, Part> parts = new LinkedHashMap<>();
    /** By message, its origin. */
    final Map<Message, Integer> kept = new LinkedHashMap<>();
    final Set<Refund> ghostOrders = new HashSet<>();
    void record(Parts news, Message m) {
      for (Part p : news.parts) parts.merge(p.c, p, Part::max);
      kept.put(m, news.origin);
    }
    List<Part> partsOf(Charge c, int total) {
      Fact f = facts.get(c.number);
      Part own = new Part(c, f.voided, Math.min(c.units, total));
      return f.voided == 0 || bug == Bug.PART_OMITS_EARLIER_PAYER ? List.of(own) : List.of(own, new Part(f.earlier, 0, Math.min(f.voided, total)));
    }
    /** The units of the ID's refund that only fenced sites owe. */
    int lostRefund(int id) {
      int units = 0;
      for (int unit = parts.values().stream().mapToInt(Part::upTo).max().orElse(0); unit > 0; unit--) {
        int payers = 0;
        for (Part p : parts.values()) if (p.c.id == id && p.voided < unit && unit <= p.upTo) payers |= 1 << p.c.payer;
        if ((payers & config.fenced) != 0 && ((payers & ~config.fenced) == 0 || bug == Bug.SHARED_PART_IS_LOST)) units++;
      }
      return units;
    }

    void take(int from, int units, Ask grant) { // A grant is a transfer, spent in the same entry.
      held += units;
      net[from] += units;
      if (!parked.remove(grant)) return;
      ghostWinners.add(grant);
      spend(grant.id, grant.units);
      send(grant.steward, URGENT, new Confirm(grant, totals()));
    }
    void give(int to, int units, Ask grant) {
      held -= units;
      net[to] -= units;
      ghostGiven[me][to] += units;
      send(to, URGENT, new Transfer(units, grant));
    }
    void release(int upTo) { if (upTo > released) { held += upTo - released; released = upTo; } }
    int wasCut;
    boolean omit(String what) { return what.equals(OMIT); }
    void forget() { for (Open o : asks) o.lows.clear(); }
    /** 8: the past ceilings that may have counted the grant rise by its units, and the others stand. */
    void uncount(Open g) {
      for (Open o : asks) {
        if (bug == Bug.PAST_CEILING_KEEPS_A_GRANT || !g.promised && g.ask.asker != o.ask.asker) continue;
        o.lows.replaceAll(l -> l.grants.contains(g) ? new Low(l.ceiling + g.ask.units, l.grants, l.ghostBalance) : l);
        o.lows.removeIf(l -> l.ceiling >= o.ask.units);
      }
    }
    void releaseInACut() { wasCut = ~0; ghostUnannounced += sold + refunded - released; release(sold + refunded); }

    void sellOwn(int id, int units) { // 12
      if (!deciding || (saleIds >> id & 1) != 0 || !token && bug != Bug.SELL_WITHOUT_TOKEN) return;
      check((ghostSaleIds >> id & 1) == 0, "overspent: a purchase was credited twice");
      ghostSaleIds |= 1 << id;
      saleIds |= 1 << id;
      release((sold += units) + refunded);
      tellAll(BULK, new Sale(sold, saleIds));
      witnesses.put(new Sale(sold, saleIds), 0);
      advance();
    }

    /** The sales and refunds that have had no yes, with the sites that are known to have each. */
    final Map<Message, Integer> witnesses = new LinkedHashMap<>();
    final Set<Message> ghostWitnessed = new HashSet<>();
    void witness(int origin, Message news) { ghostWitnessed.add(news); send(origin, URGENT, new Witnessed(news)); }
    /** A yes needs two other members, or one in a cluster of two or three. */
    void acknowledge() {
      int needed = Math.min(2, (others().length + 1) / 2) - (bug == Bug.YES_WITH_A_WITNESS_TOO_FEW ? 1 : 0);
      int counted = (bug == Bug.FENCED_WITNESS_COUNTS ? ~0 : config.members()) & ~(1 << me);
      witnesses.entrySet().removeIf(call -> {
        if (Integer.bitCount(call.getValue() & counted) < needed) return false;
        int holders = 1, members = others().length + 1;
        for (int s : others()) if (sites[s].ghostWitnessed.contains(call.getKey())) holders++;
        check(holders > (members > 3 ? 2 : members > 1 ? 1 : 0), "lost: a yes would not outlive its site");
        count("witnessed sales and refunds");
        return true;
      });
    }

    void adopt(Config next) { // 10: a fence, a join and a move are all this.
      if (next.equals(config)) return;
      owesTotals |= next.fenced != config.fenced || next.steward() != config.steward();
      config = next;
      deciding &= config.steward() == me;
      rewound = recounted = false;
      asks.removeIf(o -> config.steward() != me || !config.has(o.ask.asker));
      if (!asks.isEmpty()) { tellAll(URGENT, new Barrier(++barriers, me)); for (Open o : asks) { o.ownBarrier = barriers; o.lows.clear(); } count("claims kept"); }
      mustRestate = true;
      if (bug != Bug.REFUNDS_NOT_PASSED_ON) kept.forEach((m, origin) -> { if (config.lost(origin)) tellAll(BULK, m); });
      tellAll(URGENT, new Ready(ready[me]));
    }

    boolean restate() {
      int everywhere = config.fenced;
      if (bug != Bug.RESTATE_BEFORE_COPIES) for (int s : others()) everywhere &= fencesKnownAt[s];
      boolean awaitsCopies = false;
      for (Ask a : List.copyOf(parked)) {
        if ((everywhere >> a.steward & 1) != 0) parked.remove(a);
        else awaitsCopies |= a.bound && config.lost(a.steward);
      }
      if (awaitsCopies) return false;
      if (pick(restateDelay) != 0) return true;
      mustRestate = false;
      lostNet[me] = 0;
      Totals[] totals = new Totals[SITES];
      for (int f : BITS[config.fenced]) { lostNet[me] += net[f]; totals[f] = latest[f]; }
      totals[me] = totals();
      if (config.steward() != me) send(config.steward(), URGENT, new Restated(settled, lostNet[me], owesTotals ? totals : new Totals[SITES]));
      owesTotals = false;
      advance();
      probe(this);
      return true;
    }
  }

  boolean duplicates(Charge a, Charge b) { return a.id == b.id && Math.abs(a.gen() - b.gen()) <= window; }
  static boolean before(Charge a, Charge b) {
    if (a.gen() != b.gen()) return a.gen() < b.gen();
    return a.tick != b.tick && (bug != Bug.ORDER_BY_SITE || a.payer == b.payer) ? a.tick < b.tick : a.payer < b.payer;
  }
  boolean reads(Config c, int site, int payer) {
    int left = c.lost(payer) ? copies : copies - 1;
    for (int s : c.list) if (c.has(s) && s != payer && left-- > 0 && s == site) return true;
    return false;
  }

  // ---- The world ----

  final SplittableRandom random;
  final Site[] sites = new Site[SITES];
  final List<ArrayDeque<Packet>> lanes = new ArrayList<>();
  final boolean[] stopped = new boolean[SITES * SITES * LANES];
  final long[] chargesOf = new long[SITES], chargesFor = new long[8];
  final int steps, window, copies, ids, restateDelay, indexPace;
  int now, size, fenced, room;
  boolean playing = true, standIns, recalls, racing;

  static int link(int from, int to, int lane) { return (from * SITES + to) * LANES + lane; }
  int pick(int n) { return random.nextInt(n); }
  int[] survivors() { return BITS[(1 << size) - 1 & ~fenced]; }
  Charge first(long records) { return facts.get(Long.numberOfTrailingZeros(records)).c; }
  long paidBy(int payers) { long all = 0; for (int s : BITS[payers]) all |= chargesOf[s]; return all; }
  long ofRange(int range) { long all = 0; for (int id = range; id < chargesFor.length; id += RANGES) all |= chargesFor[id]; return all; }
  List<Integer> anyList() {
    List<Integer> list = new ArrayList<>();
    for (int s = 0; s < SITES; s++) list.add(pick(s + 1), s);
    return list;
  }

  Model(long seed) {
    random = new SplittableRandom(seed);
    steps = 1 + pick(3);
    window = bug == Bug.WINDOW_TOO_SHORT ? steps : steps + 1;
    copies = pick(4) == 0 ? 2 : 3;
    ids = 2 + pick(5); // The last is kept for the closing audit.
    restateDelay = 1 + pick(2) * pick(8);
    indexPace = 2 + pick(12);
    standIns = pick(3) == 0;
    recalls = pick(2) == 0;
    ghostFounders = size = 2 + pick(4);
    for (int i = 0; i < stopped.length; i++) lanes.add(new ArrayDeque<>(2));
    Config first = new Config(size, 0, 0, anyList());
    int most = 1 + pick(16);
    for (int i = 0; i < SITES; i++) {
      Site s = sites[i] = new Site(i);
      s.config = i < size ? first : new Config(0, 0, 0, first.list);
      if (i >= size) continue;
      s.running = s.active = true;
      s.token = i == first.steward();
      s.tick = pick(8);
      Arrays.fill(s.restated, first);
      s.release(s.sold = pick(most));
    }
    room = pick(2) == 0 ? 1 + pick(6) : Long.SIZE;
    for (int i : survivors()) { for (int j : survivors()) sites[i].learn(j, sites[j].totals()); sites[i].advance(); }
  }

  boolean deliver(int most) {
    boolean any = false;
    for (Site s : sites) if (s.running && s.mustRestate) any |= s.restate();
    for (int n = 0, i = pick(stopped.length), stride = STRIDES[pick(STRIDES.length)]; n < stopped.length && most > 0; n++, i = (i + stride) % stopped.length) {
      if (stopped[i] || lanes.get(i).isEmpty()) continue;
      Site to = sites[i / LANES % SITES];
      if (!to.running) continue;
      if (!to.active) {
        any |= to.greet(i / LANES / SITES, lanes.get(i).peekLast());
        if (to.active && racesRefunds()) { to.sold += 4; to.releaseInACut(); to.redeem(pick(ids - 1), 1 + pick(4)); }
        continue;
      }
      for (int burst = 1 + pick(4); burst > 0 && !lanes.get(i).isEmpty(); burst--, most--) {
        Packet p = lanes.get(i).poll();
        to.receive(i / LANES / SITES, i % LANES, p);
        if (p.m instanceof Verdict v && v.replay != null && racesRefunds()) to.refund(v.replay.id);
        if (p.m instanceof Refund r && racesRefunds()) to.redeem(r.of.id, r.of.units);
        probe(to);
        any = true;
      }
    }
    return any;
  }

  /** One index node does a part of its work. Any reader may compare, whether or not its steward is in reach. */
  void stepIndex() {
    Site s = sites[pick(size)];
    if (pick(3) != 0) s = sites[s.config.steward()];
    if (!s.running || !s.active) return;
    IndexNode n = s.nodes[pick(RANGES)][pick(REPLICAS)];
    boolean all = pick(2) == 0;
    if (n.config == null || pick(4) != 0) n.applyLog();
    for (int p = 0; p < n.config.size; p++) {
      if (all || pick(2) == 0) n.fetch(p, all);
      for (int i = 0; i < REPLICAS && n.config.fenced != 0; i++) if (all || pick(2) == 0) n.recover(p, i);
    }
    if (n.config.steward() != s.me && pick(3) != 0) return;
    for (int p = 0; p < n.config.size; p++) if (all || pick(2) == 0) n.compare(p, all);
    n.evict();
    s.recount(pick(REPLICAS), pick(20));
    s.reports.add(n.report());
    while (!s.reports.isEmpty() && pick(4) != 0) {
      int which = pick(s.reports.size()), fate = pick(12);
      IndexReport r = fate == 0 ? s.reports.get(which) : s.reports.remove(which);
      if (fate != 1) s.log(r);
    }
  }

  /** Every node stores all that it can, but only one replica of each range compares. */
  boolean runIndexes(int replica) {
    boolean any = false;
    for (int i : survivors()) for (IndexNode[] range : sites[i].nodes) for (IndexNode n : range) n.applyLog();
    for (int i : survivors())
      for (IndexNode[] range : sites[i].nodes) {
        for (IndexNode n : range)
          for (int p = 0; p < size; p++) {
            any |= n.fetch(p, true);
            for (int r = 0; r < REPLICAS; r++) any |= n.recover(p, r);
          }
        if (sites[i].config.steward() != i) continue;
        for (int p = 0; p < size; p++) range[replica].compare(p, true);
        any |= range[replica].evict();
        any |= sites[i].log(range[replica].report());
        any |= sites[i].recount(replica, 1000);
      }
    return any;
  }
  void drain(boolean withIndexes) {
    int replica = pick(REPLICAS), rounds = 0;
    do while (deliver(1000)) check(rounds++ < 10_000, "stall: messages never end");
    while (withIndexes && (runIndexes(replica) || deliver(1000)));
  }

  void pass(int time, boolean lossy) {
    now += time;
    for (Site s : sites) if (s.running) { s.elapsed += lossy && pick(4) == 0 ? pick(time + 1) : time; s.advance(); }
  }

  void play() {
    int fences = pick(4), moves = pick(3) * pick(3), amounts = 1 + pick(2) * 3, pace = 4 + pick(60), cuts = pick(5), time = 1 + pick(21), style = pick(3);
    int crashes = pick(3) * pick(4), refunding = pick(2) * pick(8);
    racing = refunding > 4;
    if (racing && pick(2) == 0) time = fences = 0;
    for (int turn = 40 + pick(260); turn > 0; turn--) {
      deliver(pick(pace));
      for (int n = pick(indexPace); n > 0; n--) stepIndex();
      Site s = sites[pick(size)];
      int dice = pick(112), other = pick(size);
      s.tick += pick(4) * pick(8); // Ticks also advance with each site's own elapsed time.
      if (!ghostWinners.containsAll(ghostCarriers.keySet()) && pick(3) == 0) dice = 30;
      if (dice < time) pass(pick(12) == 0 ? pick(10 * STEP) : pick(2) == 0 ? STEP : pick(STEP), true);
      else if (dice < 22 || !s.running) continue;
      else if (dice < 22 + cuts) { // A partition, a one-way cut, a backlog of IDs, or any links.
        int side = pick(2) == 0 ? 1 << other : pick(1 << size), kind = style == 0 ? 2 : pick(4);
        for (int i = 0; i < stopped.length; i++) {
          int from = side >> i / LANES / SITES & 1, to = side >> i / LANES % SITES & 1;
          stopped[i] |= kind == 0 ? from != to : kind == 1 ? from > to : kind == 2 ? from > to && i % LANES == STREAM : pick(8) == 0;
        }
      } else if (dice < 30) { if (dice >= (style == 0 ? 29 : 27)) Arrays.fill(stopped, false); }
      else if (!s.active) continue;
      else if (dice < 34) operate(s, other, fences, moves);
      else if (dice < 36) s.send(other, bug == Bug.TOTALS_OVERTAKE_CONFIRM ? BULK : URGENT, new Report(s.totals())); // The sweep.
      else if (dice < 38) s.parked.removeIf(a -> { if (!a.bound) s.send(a.steward, URGENT, new Withdraw(a)); return !a.bound; });
      else if (dice < 42) { s.sold += 1 + pick(6); s.report(); }
      else if (dice < 44) { s.sold += pick(4); s.releaseInACut(); s.advance(); } // Its report is put off, as in a cut.
      else if (dice < 47) s.sellOwn(pick(4), 1 + pick(6));
      else if (dice < 52) s.report();
      else if (dice < 64) {
        int to = pick(2) == 0 ? s.config.steward() : other;
        if (s.held > 0 && s.config.has(to)) s.give(to, pick(2) == 0 ? s.held : 1 + pick(s.held), null);
      } else if (dice < 68) s.redeem(MINTED, pick(2) == 0 ? 1 + pick(3) : 1 + Math.max(0, balance(s.config) - pick(2)));
      else if (dice < 100) {
        int id = pick(ids - 1);
        if (facts.size() + parkedAsks() < 62) s.redeem(id, pick(8) == 0 ? 1 + Math.max(0, balance(s.config) + pick(8) - 2) : 1 + (id + pick(amounts)) % 4);
      } else if (dice < 106) {
        Site at = pick(3) == 0 ? s : sites[s.config.steward()];
        if (dice - 100 >= crashes) continue;
        if (pick(3) == 0) at.reports.clear(); // A change of leader.
        for (IndexNode n : at.nodes[pick(RANGES)]) if (n.config != null && pick(3) != 0) { if (pick(4) == 0) n.shed(); else n.crash(pick(2) == 0); }
      } else if (dice - 106 < refunding) s.refund(pick(ids - 1));
      probe(s);
    }
    playing = false;
    Arrays.fill(stopped, false);
    for (int f : BITS[fenced]) sites[f].running = false;
    Site last = sites[survivors()[0]]; // An order that was lost with its site is given again.
    last.adopt(last.config.merge(new Config(size, fenced, 0, null)));
    last.advance();
    audit();
  }
  /** In some games, callers refund and retry at the worst moments. */
  boolean racesRefunds() { return playing && racing && facts.size() + parkedAsks() < 62 && pick(2) == 0; }
  int parkedAsks() { int n = 0; for (Site s : sites) n += s.parked.size(); return n; }

  void operate(Site s, int other, int fences, int moves) {
    if ((fenced >> s.me & 1) != 0) return;
    Config c = s.config;
    int kind = pick(4);
    if (pick(3) == 0) other = c.steward();
    if (kind < 2 && other != s.me && c.has(other) && Integer.bitCount(fenced | 1 << other) <= fences) {
      fenced |= 1 << other;
      sites[other].running &= pick(3) == 0; // It may run on, against the operator's guide.
      s.adopt(new Config(c.size, c.fenced | 1 << other, c.version, c.list));
    } else if (kind == 2 && size < SITES && pick(2) == 0) {
      s = sites[size++];
      s.running = true;
      s.adopt(new Config(size, 0, 0, s.config.list)); // It knows only its cluster file.
      count("joins");
    } else if (kind == 3 && c.version / SITES < moves) {
      s.adopt(new Config(c.size, c.fenced, (c.version / SITES + 1) * SITES + s.me, anyList()));
      count("moves");
    }
    if (tracing) trace("site " + s.me + " has " + s.config);
    s.advance();
  }

  // ---- The oracle ----

  static class Fact {
    final Charge c; final int time; final long past; final boolean afterFence; int returned, voided, refunded; Charge earlier;
    Fact(Charge c, int time, long past, boolean afterFence) { this.c = c; this.time = time; this.past = past; this.afterFence = afterFence; }
    int paid() { return c.units - returned; }
  }
  final List<Fact> facts = new ArrayList<>();
  final List<Refund> refunds = new ArrayList<>();
  final List<Integer> refundAppliedAt = new ArrayList<>();
  final int[][] ghostGiven = new int[SITES][SITES];
  final int[] ghostMinted = new int[SITES];
  final Map<Ask, Integer> ghostCarriers = new HashMap<>();
  final Set<Ask> ghostWinners = new HashSet<>(), ghostReferred = new HashSet<>();
  long ghostEverStored;
  /** The records that a recovery may or may not find, though some member has known them. */
  long ghostUnsure;
  boolean ghostSettledLost, ghostLongUnreported, ghostDiskLost;
  int ghostFounders, ghostSaleIds, ghostVoiders;
  Verdict ghostVerdict;
  final Set<Ask> ghostOwn = new HashSet<>();

  /** Every request, which is a run of charges with no gap of over a window, costs its largest charge less its largest refund. */
  void checkNotOverspent() {
    int unspent = 0;
    for (Site s : sites) unspent += s.sold - ghostMinted[s.me] - s.held - (s.sold + s.refunded - s.released);
    for (Fact f : facts) unspent -= f.paid();
    check(unspent >= 0, "overspent: rights were made");
    List<Fact> all = new ArrayList<>(facts);
    all.sort(Comparator.comparingInt(f -> f.c.id * GEN + f.c.gen()));
    for (int i = 0, paid = 0, most = 0, refunded = 0; i < all.size(); i++) {
      Fact f = all.get(i);
      paid += f.paid();
      most = Math.max(most, f.c.units);
      for (Refund r : refunds) if (r.of == f.c) refunded = Math.max(refunded, r.upTo);
      if (i + 1 < all.size() && duplicates(f.c, all.get(i + 1).c)) continue;
      check(paid >= most - refunded, "overspent: a request is not paid for");
      paid = most = refunded = 0;
    }
  }

  /** After every event at a steward: the ceiling misses nothing but credits that could not be announced. */
  void probe(Site s) {
    if (s.config.steward() != s.me || (fenced >> s.me & 1) != 0 || !s.mayRefuse(MINTED)) return;
    int unheard = 0;
    for (int i : BITS[s.config.members()]) unheard += sites[i].ghostUnannounced - s.latest[i].ghostUnannounced;
    check(s.ceiling() >= balance(s.config) - unheard, "wrong refusal: the ceiling is too low");
  }

  void checkRefusal(Site s, Ask a) {
    if ((fenced >> s.me & 1) != 0) return;
    if (playing) count(s.config.fenced == 0 ? "refusals amid faults, before any fence" : "refusals amid faults, after a fence");
    int duringTheCall = 0;
    for (int i : BITS[s.config.members()]) duringTheCall += sites[i].ghostUnannounced - a.ghostUnannounced[i];
    check(balance(s.config, a.id) - duringTheCall < a.units, "wrong refusal: the balance was enough");
    long earlier = owed(s.config.fenced) & a.ghostCharges;
    for (Fact f : facts)
      check(f.c.id != a.id || now - f.time >= steps * STEP || f.afterFence || (earlier & f.c.bit()) == 0, "wrong refusal: the ID was charged");
  }

  /** The records that must be honoured: members' own, those that a member has replayed, and those on an intact disk at a member. */
  long owed(int lost) {
    long known = paidBy((1 << size) - 1 & ~lost);
    if (lost != 0) for (int i : BITS[(1 << size) - 1 & ~lost]) for (IndexNode[] range : sites[i].nodes) for (IndexNode n : range) known |= n.ghostOwed;
    for (int i : BITS[(1 << size) - 1 & ~lost]) known |= sites[i].ghostReplayed;
    return known;
  }
  int coveredBy(long among, Charge c) {
    int most = 0;
    for (long rest = among & chargesFor[c.id]; rest != 0; rest &= rest - 1) if (duplicates(first(rest), c) && before(first(rest), c)) most = Math.max(most, first(rest).units);
    return Math.min(most, c.units);
  }

  int balance(Config c) { return balance(c, MINTED); }

  /** What the members would hold once everything on its way had arrived, apart from grants for that ID. */
  int balance(Config c, int exceptId) {
    int sum = 0;
    long known = owed(c.fenced);
    int[] promised = new int[ids];
    for (int to : BITS[(1 << size) - 1 & ~c.fenced]) {
      sum += sites[to].held;
      for (int from = 0; from < size; from++) {
        if (ghostGiven[from][to] == 0 || sites[to].config.lost(from) || c.lost(from) && !sites[to].active) continue;
        for (Packet p : lanes.get(link(from, to, URGENT))) {
          if (!(p.m instanceof Transfer t) || sites[to].takenFromCopies.contains(t.grant)) continue;
          sum += t.units;
          if (t.grant == null || !t.grant.bound && !ghostOwn.contains(t.grant)) continue;
          if (t.grant.id == MINTED) { sum -= t.units; continue; }
          int paid = 0;
          for (Fact f : facts)
            if (f.c.id == t.grant.id && (known & f.c.bit()) != 0 && Math.max(p.gen, sites[to].gen) - f.c.gen() <= window) paid = Math.max(paid, f.c.units);
          if (t.grant.id != exceptId) promised[t.grant.id] = Math.max(promised[t.grant.id], t.units - paid);
        }
      }
    }
    for (Fact f : facts) if (!c.lost(f.c.payer) && f.paid() > 0) sum += Math.max(0, coveredBy(known, f.c) - f.returned);
    for (int p : promised) sum -= p;
    return sum;
  }

  int heldInAll() { int held = 0; for (int i : survivors()) held += sites[i].held; return held; }
  Site anySurvivor() { return sites[survivors()[pick(survivors().length)]]; }

  void audit() {
    drain(false); // The indexes stand still, as behind an endless backlog.
    for (int i : survivors()) sites[i].report();
    drain(false);
    Site steward = sites[sites[survivors()[0]].config.steward()];
    steward.asks.removeIf(o -> !o.granted); // Their callers have timed out.
    check(steward.complete() && steward.left(steward.latest) == heldInAll(), "books: behind a backlog, the remainder is not what is held");
    if (heldInAll() > 0 && pick(2) == 0) {
      anySurvivor().redeem(MINTED, heldInAll());
      drain(false);
      check(heldInAll() == 0, "stall: behind a backlog, the remainder cannot be redeemed");
    }
    if (room < Long.SIZE && pick(2) == 0) { // Only a recount needs room for all of its records.
      drain(true);
      int through = steward.gen;
      boolean mayRecover = fenced == 0 || steward.recounted && steward.recovered();
      for (int step = 0; step < window + 3; step++) { pass(STEP, false); drain(true); }
      check(steward.settled >= through || !mayRecover, "stall: a full steward needs an operator");
      count(steward.settled >= through ? "recoveries without more room" : "recounts that need more room");
    }
    room = Long.SIZE;
    drain(true);
    int held = heldInAll();
    ghostVerdict = null;
    anySurvivor().redeem(pick(2) == 0 ? MINTED : ids - 1, held + 1);
    drain(true);
    check(ghostVerdict != null && ghostVerdict.replay == null, "stall: too much is not refused");
    check(steward.ceiling() == held, "books: the ceiling is not what is held");
    if (steward.held > 0) steward.give(anySurvivor().me, steward.held, null);
    drain(false);
    int pool = steward.held;
    anySurvivor().redeem(ids - 1, held + 1);
    drain(true);
    check(steward.held == pool, "rights were recalled only to refuse");
    checkSettled(steward, held);
    for (int step = 0; step < steps + 2; step++) { pass(STEP, false); drain(true); }
    for (int i : survivors()) {
      for (int id = 0; id < ids; id++) check(sites[i].current(id) == null, "stall: an ID is not new in time");
      for (IndexNode[] range : sites[i].nodes) for (IndexNode n : range) check(n.stored == 0, "stall: records are not forgotten");
    }
    counts.computeIfAbsent("charges", k -> new LongAdder()).add(facts.size());
  }

  void checkSettled(Site steward, int held) {
    checkNotOverspent();
    long known = owed(fenced);
    int[] mostKept = ghostMinted.clone(), exactKept = ghostMinted.clone();
    for (Fact f : facts) {
      int covered = coveredBy(known, f.c), paid = 0, most = 0, holders = 0;
      boolean isKnown = (known & f.c.bit()) != 0, lost = (fenced >> f.c.payer & 1) != 0;
      mostKept[f.c.payer] += isKnown ? f.c.units - covered : ghostDiskLost || (ghostUnsure & f.c.bit()) != 0 ? f.c.units : 0;
      for (int x : BITS[fenced]) ghostSettledLost |= !isKnown && f.c.gen() <= sites[x].settled && (ghostEverStored & f.c.bit()) != 0;
      exactKept[f.c.payer] += isKnown ? f.c.units - covered : 0;
      check(lost || f.returned >= covered, "paid twice: a duplicate stayed");
      for (Fact o : facts) { // These two go by true time and causality, and know nothing of generations.
        if (o.c.id != f.c.id || o.time < f.time || o.time - f.time >= steps * STEP || (fenced >> o.c.payer & 1) != 0) continue;
        paid += o.paid();
        most = Math.max(most, o.c.units);
        if (isKnown && !f.afterFence && (o.past & f.c.bit()) != 0 && lost)
          check(o.returned >= Math.min(o.c.units, f.c.units), "paid twice: the retry of a lost site's yes");
      }
      check(paid <= most, "paid twice: within one period");
      for (int i : survivors()) if ((sites[i].nodes[f.c.id % RANGES][0].stored & f.c.bit()) != 0) holders++;
      check(!isKnown || steward.gen - f.c.gen() > window || holders >= Math.min(copies, survivors().length), "too few copies");
    }
    ghostCarriers.forEach((a, at) -> check((at & ~fenced) == 0 || (fenced >> a.asker & 1) != 0 || ghostWinners.contains(a) || ghostReferred.contains(a), "wrong refusal: nobody won the race"));
    if (fenced == 0) {
      check(steward.token, "stall: purchases are suspended without a fence");
      int expected = 0;
      for (int i : survivors()) expected += sites[i].sold - ghostMinted[i];
      for (int id = 0; id < ids; id++) expected -= checkCost(id, steward.gen);
      check(held == expected, "books: held plus redeemed is not purchased");
    }
    if (fenced != 0) for (int id = 0; id < ids; id++) checkLostRefund(id, steward);
    for (int f : BITS[fenced]) { // The write-off is the rest, so it is too small just if this is too large.
      Totals t = steward.latest[f];
      if (tracing) { trace("DIAG f "+f+" steward "+steward.me+" "+t+" minted "+ghostMinted[f]+" most "+mostKept[f]+" exact "+exactKept[f]); for (Fact x : facts) if (x.c.payer==f) trace("DIAG "+x.c+" known "+((known & x.c.bit())!=0)+" cov "+coveredBy(known,x.c)+" ret "+x.returned+" after "+x.afterFence); }
      int kept = t.spent - t.returned;
      if (ghostSettledLost) { count("fences with a settled record lost"); continue; }
      check(kept <= mostKept[f], "books: the write-off is too small" + (steward.me >= ghostFounders ? " at a new site" : steward.config.version > 0 ? " after a move" : size > ghostFounders ? " after a join" : "") + (ghostDiskLost ? " with a lost disk" : ""));
      for (int i : survivors()) check(t.sold >= sites[i].latest[f].sold && (t.spent >= sites[i].latest[f].spent), "books: a lost site's totals were not passed on");
      count("fences");
      if (ghostDiskLost || (ghostUnsure & ~known) != 0 || ghostLongUnreported || !refunds.isEmpty()) continue;
      check(kept >= exactKept[f] - ghostMinted[f], "books: the write-off is too large" + (steward.me >= ghostFounders ? " at a new site" : steward.config.version > 0 ? " after a move" : size > ghostFounders ? " after a join" : ""));
      count(ghostMinted[f] == 0 ? "write-offs checked exactly" : "write-offs checked but for minted spending");
    }
  }

  /** What the members have given back and what is written off add up to the highest total that reached a member. */
  void checkLostRefund(int id, Site steward) {
    int[] members = survivors();
    Site recorder = bug == Bug.NEWEST_SITE_STATES_REFUNDS ? sites[members[members.length - 1]] : steward.me < ghostFounders ? steward : sites[members[0]];
    int total = 0, givenBack = 0, paidByLost = 0, from = Integer.MAX_VALUE, until = 0;
    for (int i : members) for (Refund r : sites[i].ghostOrders) if (r.of.id == id) { total = Math.max(total, r.upTo); until = Math.max(until, refundAppliedAt.get(r.ghostNumber)); }
    for (Fact f : facts) {
      if (f.c.id != id) continue;
      if ((fenced >> f.c.payer & 1) == 0) givenBack += f.returned - f.voided;
      else paidByLost += f.returned - f.voided;
      from = Math.min(from, f.time);
      until = Math.max(until, f.time);
    }
    if (total == 0 || until - from >= steps * STEP || members[0] >= ghostFounders) return;
    int writtenOff = bug == Bug.LOST_REFUNDS_FROM_TOTALS ? paidByLost : recorder.lostRefund(id), most = 0;
    for (Refund r : refunds) if (r.of.id == id) most = Math.max(most, r.upTo);
    check(givenBack + writtenOff >= total, "lost: a refund is neither given back nor written off");
    check(givenBack + writtenOff <= most, "books: a refund counts twice");
    count(total < most ? "refunds checked after a fence that lost an order" : writtenOff > 0 ? "written-off refunds checked exactly" : "other refunds checked exactly after a fence");
  }

  /** Checks an ID's cost against a closed form, and returns it. */
  int checkCost(int id, int lastGen) {
    int paid = 0, largest = 0, refunded = 0, from = Integer.MAX_VALUE, until = 0, cost = 0;
    int[] most = new int[lastGen + 1];
    for (Fact f : facts) {
      if (f.c.id != id) continue;
      paid += f.paid();
      largest = Math.max(largest, f.c.units);
      most[f.c.gen()] = Math.max(most[f.c.gen()], f.c.units);
      from = Math.min(from, f.time);
      until = f.time;
    }
    for (Refund r : refunds) if (r.of.id == id) { refunded = Math.max(refunded, r.upTo); until = Math.max(until, refundAppliedAt.get(r.ghostNumber)); }
    for (int g = 0; g <= lastGen; g++) cost += Math.max(0, most[g] - Arrays.stream(most, Math.max(0, g - window), g).max().orElse(0));
    if (refunded == 0) check(paid == cost, "books: an ID has the wrong cost");
    else if (until - from < steps * STEP) { check(paid == largest - refunded, "books: a refund has the wrong effect"); count("refunded IDs checked exactly"); }
    return paid;
  }

  // ---- The runner ----

  static final int[] STRIDES = {1, 2, 5, 8, 11, 13, 16, 97};
  static final int[][] BITS = new int[2 << SITES][];
  static {
    for (int m = 0; m < BITS.length; m++) BITS[m] = BitSet.valueOf(new long[] {m}).stream().toArray();
  }
  static int[] filled(int value) { int[] a = new int[SITES]; Arrays.fill(a, value); return a; }
  static void count(String what) { counts.computeIfAbsent(what, k -> new LongAdder()).increment(); }
  void check(boolean holds, String what) {
    if (holds) return;
    if (tracing) {
      trace("window " + window + ", copies " + copies + ", fenced " + Arrays.toString(BITS[fenced]));
      for (Site s : Arrays.copyOf(sites, size))
        trace("site " + s.me + " gen " + s.gen + " settled " + s.settled + " held " + s.held + " ceiling " + s.ceiling() + " " + s.config + " " + s.asks + " " + s.due + " " + Arrays.toString(s.marks));
    }
    throw new AssertionError(what);
  }
  void trace(String line) { System.out.println("t=" + now + " " + line); }

  static boolean run(long first, long games) {
    Map<String, long[]> failures = new ConcurrentHashMap<>();
    long played = 0;
    for (long batch; played < games && (bug == Bug.NONE || failures.isEmpty()); played += batch) {
      batch = Math.min(games - played, 2000);
      LongStream.range(first + played, first + played + batch).parallel().forEach(seed -> {
        try {
          new Model(seed).play();
        } catch (AssertionError e) {
          failures.merge(e.getMessage(), new long[] {1, seed}, (a, b) -> new long[] {a[0] + b[0], Math.min(a[1], b[1])});
        }
      });
    }
    System.out.println(bug + ", " + played + " games from seed " + first + (failures.isEmpty() ? ": no failure" : ":"));
    new TreeMap<>(failures).forEach((what, n) -> System.out.println("    " + n[0] + " x " + what + " (first: seed " + n[1] + ")"));
    return failures.isEmpty();
  }

  public static void main(String[] args) {
    if (args[0].equals("bugs")) {
      boolean survived = false;
      for (Bug b : Bug.values()) if ((bug = b) != Bug.NONE) survived |= run(0, args.length > 1 ? Long.parseLong(args[1]) : 1_000_000);
      System.exit(survived ? 1 : 0);
    }
    if (args.length > 2) bug = Bug.valueOf(args[2]);
    tracing = args[0].equals("1");
    boolean passed = run(args.length > 1 ? Long.parseLong(args[1]) : 0, Long.parseLong(args[0]));
    new TreeMap<>(counts).forEach((what, n) -> System.out.println("  " + what + ": " + n));
    System.exit(passed ? 0 : 1);
  }
}
