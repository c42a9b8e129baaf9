package dev.escrow.ledger;

import dev.escrow.ledger.dedup.ChargeSource;
import dev.escrow.ledger.dedup.IndexInput;
import dev.escrow.ledger.dedup.IndexReport;
import dev.escrow.ledger.dedup.Ranges;
import dev.escrow.ledger.dedup.StreamBatch;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Roster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Two replicas of each slice of one slot's index at every site of an {@link OracleGame}. They lag,
 * crash and lose their disks, and their reports are lost, repeated and reordered.
 */
final class FaultyIndexes {
  static final int REPLICAS = 2;

  private static final int ALL = 1_000;

  private final class Replica {
    final int site;
    final IndexNode node;

    /** The records that the members must honour for as long as this disk lasts. */
    final Set<ChargeRecord> owed = new HashSet<>();

    /** Those of them that it has only from another replica. */
    final Set<ChargeRecord> secondHand = new HashSet<>();

    /** A new site's replicas start only once it knows the members' configuration. */
    boolean hasStarted;

    Replica(int site, int number, int slices) {
      this.site = site;
      node =
          new IndexNode(
              slot, number, member -> REPLICAS * slicesAt(member), sites.ledger(site).indexInput());
      node.index.assign(Ranges.ofSlice(number / REPLICAS, slices));
    }

    boolean takeFrom(int other, int records) {
      long before = node.index.held(other).position();
      boolean moved = node.fetch(other, streamsOf(other), records);
      if (moved) {
        long after = node.index.held(other).position();
        node.storage.records().stream()
            .filter(it -> it.payer() == other && it.position() > before && it.position() <= after)
            .forEach(this::oweFirstHand);
      }
      for (Replica source : at(other)) {
        if (node.recoverFrom(source.node, records)) {
          moved = true;
          Roster roster = sites.ledger(site).topology().roster();
          node.storage.records().stream()
              .filter(it -> roster.isFenced(it.payer()) && source.owed.contains(it) && owed.add(it))
              .forEach(secondHand::add);
        }
      }
      return moved;
    }

    void oweFirstHand(ChargeRecord charge) {
      owed.add(charge);
      secondHand.remove(charge);
    }

    void loseDisk() {
      excuse(node.storage.records());
      node.storage.lose();
    }

    void shed() {
      List<ChargeRecord> gone = new ArrayList<>(node.storage.records());
      node.index.shed();
      gone.removeAll(node.storage.records());
      if (!gone.isEmpty()) {
        excuse(gone);
      }
    }

    /** Lets the index work. What it evicts is excused, as the records of a lost disk are. */
    void work(Consumer<IndexInput> work) {
      List<ChargeRecord> before =
          new ArrayList<>(node.storage.isFull() ? node.storage.records() : List.of());
      IndexInput input = sites.ledger(site).indexInput();
      work.accept(input);
      before.removeAll(node.storage.records());
      before.removeIf(it -> it.generation() <= input.settled(slot) - ChargeRecord.WINDOW);
      if (!before.isEmpty()) {
        excuse(before);
        evictions++;
      }
    }

    /** What others had only from this disk may be missed by a recovery that is under way. */
    private void excuse(List<ChargeRecord> lost) {
      for (Replica other : replicas) {
        lost.stream().filter(other.secondHand::contains).forEach(other.owed::remove);
      }
      lost.forEach(owed::remove);
      hasDroppedRecords = true;
    }
  }

  private final Sites sites;
  private final int slot;
  private final boolean sliced;
  private final SplittableRandom random;
  private final List<Replica> replicas = new ArrayList<>();
  private final List<List<IndexReport>> unlogged = new ArrayList<>();

  /** By site, the charges that it replayed before it knew their payers to be fenced. */
  private final List<Set<ChargeRecord>> replayed = new ArrayList<>();

  /** Whether a replica has lost its disk or been full. */
  boolean hasDroppedRecords;

  int evictions;

  FaultyIndexes(Sites sites, int slot, SplittableRandom random, boolean sliced) {
    this.sliced = sliced;
    this.sites = sites;
    this.slot = slot;
    this.random = random;
    sites.slotsIndexedByTest = 1 << slot;
    addNewSites();
  }

  void addNewSites() {
    for (int site = unlogged.size(); site < sites.count(); site++) {
      unlogged.add(new ArrayList<>());
      replayed.add(new HashSet<>());
      for (int number = 0; number < REPLICAS * slicesAt(site); number++) {
        replicas.add(new Replica(site, number, slicesAt(site)));
      }
    }
  }

  /** Sites differ in size, so their slices overlap in every way. */
  private int slicesAt(int site) {
    return sliced ? 1 + (site + slot + 1) % 3 : 1;
  }

  private List<Replica> at(int site) {
    int first = REPLICAS * IntStream.range(0, site).map(this::slicesAt).sum();
    return replicas.subList(first, first + REPLICAS * slicesAt(site));
  }

  /** That replica of each of the site's slices. */
  private List<Replica> wholeCopy(int site, int number) {
    return IntStream.range(0, slicesAt(site))
        .mapToObj(slice -> at(site).get(slice * REPLICAS + number))
        .toList();
  }

  private ChargeSource streamsOf(int site) {
    return sites.ledger(site).indexInput().ownStreams();
  }

  /** The records that the sites other than these have on intact disks, or have replayed. */
  Set<ChargeRecord> copiesWithout(int lost) {
    Set<ChargeRecord> copies = new HashSet<>();
    if (lost != 0) {
      replicas.stream()
          .filter(it -> (lost >> it.site & 1) == 0)
          .forEach(it -> copies.addAll(it.owed));
      IntStream.range(0, replayed.size())
          .filter(site -> (lost >> site & 1) == 0)
          .forEach(site -> copies.addAll(replayed.get(site)));
    }
    return copies;
  }

  void noteReplay(int site, ChargeRecord charge) {
    if (!sites.ledger(site).topology().roster().isFenced(charge.payer())) {
      replayed.get(site).add(charge);
    }
  }

  List<ChargeRecord> storedAt(int site, int number) {
    return wholeCopy(site, number).stream()
        .flatMap(it -> it.node.storage.records().stream())
        .toList();
  }

  /** One replica of most of the site's slices does a part of its work. */
  void step(int site, IntPredicate reaches) {
    for (Replica replica : wholeCopy(site, random.nextInt(REPLICAS))) {
      if (!sliced || random.nextInt(4) != 0) {
        step(replica, reaches);
      }
    }
  }

  private void step(Replica replica, IntPredicate reaches) {
    int site = replica.site;
    boolean thorough = random.nextBoolean();
    replica.hasStarted = true;
    replica.work(replica.node::step);
    for (int other = 0; other < sites.count(); other++) {
      if (reaches.test(other) && (thorough || random.nextBoolean())) {
        replica.takeFrom(other, thorough ? ALL : 1 + random.nextInt(3));
      }
    }
    List<IndexReport> reports = unlogged.get(site);
    IndexReport latest = replica.node.index.report();
    if (latest != null) {
      reports.add(latest);
    }
    while (!reports.isEmpty() && random.nextInt(4) != 0) {
      int which = random.nextInt(reports.size());
      int fate = random.nextInt(12);
      IndexReport report = fate == 0 ? reports.get(which) : reports.remove(which);
      if (fate != 1) {
        sites.log(site, List.of(report));
      }
    }
  }

  /** Every replica stores all that it can, but only one reports. Tells whether anything moved. */
  boolean run(int[] members, int reporter) {
    boolean moved = false;
    for (int site : members) {
      at(site).forEach(replica -> replica.work(replica.node::catchUp));
    }
    for (int site : members) {
      for (Replica replica : at(site)) {
        for (int other : members) {
          moved |= replica.takeFrom(other, ALL);
        }
      }
      for (Replica replica : wholeCopy(site, reporter)) {
        IndexReport report = replica.node.index.report();
        if (report != null) {
          sites.log(site, List.of(report));
          moved = true;
        }
      }
    }
    return moved;
  }

  /** The site stores a record for a reader that seems to be cut off. */
  void standIn(int site, ChargeRecord charge) {
    long position = charge.position();
    StreamBatch batch = streamsOf(charge.payer()).read(slot, position - 1, 1);
    for (Replica replica : at(site)) {
      if (site != charge.payer()
          && replica.hasStarted
          && replica.node.index.accept(batch)
          && replica.node.storage.records().contains(charge)) {
        replica.oweFirstHand(charge);
      }
    }
  }

  /** Each of the site's replicas has room for records of at most so many IDs. */
  void limitRoom(int site, int ids) {
    at(site).forEach(replica -> replica.node.storage.setRoom(ids));
  }

  /** Returns whether any disk was lost. */
  boolean crashSome(int site) {
    if (random.nextInt(3) == 0) {
      unlogged.get(site).clear(); // As at a change of leader.
    }
    boolean anyDiskIsLost = false;
    for (Replica replica : at(site)) {
      int fate = random.nextInt(4);
      if (fate == 3) {
        replica.shed();
      } else if (fate == 0) {
        replica.loseDisk();
        anyDiskIsLost = true;
      } else if (fate == 1) {
        replica.node.crash();
      }
    }
    return anyDiskIsLost;
  }
}
