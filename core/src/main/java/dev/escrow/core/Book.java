package dev.escrow.core;

import static dev.escrow.core.Invariants.check;

import org.jspecify.annotations.Nullable;

/**
 * A steward's record of one account, as {@link Placement} may see and change it.
 *
 * <p>The pool is rights that the steward holds. The other figures are upper bounds, since spending
 * is heard of late: the true balance is at most the ceiling, and a site holds at most what is out.
 */
public final class Book {
  static final int PURCHASED = 0;
  private static final int CEILING = 1;
  static final int POOL = 2;
  static final int BUYER = 3;
  static final int SETTLES_MILLIS = 4;
  static final int INTRODUCED_AT = 5;
  private static final int RECALLING = 6;

  /** A running sum, which may wrap round, of every rise of the ceiling. */
  private static final int RISEN = 7;

  // From here on, two columns for each site.
  private static final int OUT = 8;

  /** The spending on own IDs that the site has reported, less that whose IDs have arrived. */
  private static final int UNREAD = 9;

  final Key account;
  final Table.Row row;
  private final Site site;
  private final Notes notes;
  private long reserved;

  Book(Site site, Notes notes, Key account, Table.Row row) {
    this.site = site;
    this.notes = notes;
    this.account = account;
    this.row = row;
  }

  public int sites() {
    return site.topology.size();
  }

  /** The site that keeps this book, and whose requests the pool can serve at once. */
  public int steward() {
    return site.self;
  }

  /** The ledger's own clock. */
  public long nowMillis() {
    return site.nowMillis;
  }

  /** Where the latest purchase was made. */
  public int buyer() {
    return (int) row.get(BUYER);
  }

  /** Until this time, the latest purchase may well be claimed whole by whoever made it. */
  public long settlesMillis() {
    return row.get(SETTLES_MILLIS);
  }

  /** A copy of placement's notes, or null if it has written none lately. */
  public long @Nullable [] notes() {
    return notes.read(account);
  }

  public void writeNotes(long[] words) {
    notes.write(account, words);
  }

  /** Counts the account towards a site's {@link #sightings}, as each purchase is counted. */
  public void sighted(int holder) {
    notes.sighted(holder);
  }

  /** How many of all the steward's accounts have lately been seen at the site. */
  public long sightings(int holder) {
    return notes.sightings(holder);
  }

  /** Whether a site in reach has yet to answer a recall. */
  public boolean recalling() {
    return (row.get(RECALLING) & site.upSites()) != 0;
  }

  /** Whether a link has a queue, so that any move that can wait should. */
  public boolean congested() {
    return site.congestion.queued();
  }

  public boolean reachable(int holder) {
    return (site.upSites() >> holder & 1) != 0;
  }

  /** The rights that may be lent: those in the pool that no waiting request needs. */
  public long pool() {
    return Math.max(0, row.get(POOL) - reserved);
  }

  /** What the site holds or is about to, as far as the steward knows. */
  public long out(int holder) {
    return row.get(OUT + 2 * holder);
  }

  /** Lends up to this many units from the pool. */
  public void lend(int holder, long units) {
    long lent = Math.min(units, pool());
    if (lent > 0 && site.topology.roster().has(holder)) {
      row.add(POOL, -lent);
      addOut(holder, lent);
      site.transfer(holder, new Message.Lend(account, lent), lent);
    }
  }

  /** Asks the site to return up to this many units to the pool. */
  public void recall(int holder, long units) {
    if (units > 0) {
      row.set(RECALLING, row.get(RECALLING) | 1L << holder);
      site.send(holder, new Message.Recall(account, units));
    }
  }

  void recalled(int holder, long units) {
    row.set(RECALLING, row.get(RECALLING) & ~(1L << holder));
    takeBack(holder, units);
  }

  void reserve(long units) {
    reserved = units;
  }

  /** Whether the rights in reach are more than the waiting requests need. */
  boolean hasRightsToPlace() {
    return within(site.upSites()) > reserved;
  }

  long ceiling() {
    return row.get(CEILING);
  }

  long risen() {
    return row.get(RISEN);
  }

  void moveCeiling(long change) {
    row.add(CEILING, change);
    if (change > 0) {
      row.set(RISEN, risen() + change);
    }
  }

  /** All of the account's rights, in the pool and at every site. */
  public long rights() {
    return within(~0);
  }

  /** The most that the pool and these sites could raise between them. */
  long within(int holders) {
    long units = row.get(POOL);
    for (int holder = 0; holder < sites(); holder++) {
      units += (holders >> holder & 1) * out(holder);
    }
    return units;
  }

  void addOut(int holder, long change) {
    check(out(holder) + change >= 0, "a site parts with no more than it had");
    row.add(OUT + 2 * holder, change);
  }

  void addUnread(int holder, long change) {
    row.add(UNREAD + 2 * holder, change);
  }

  /** The most that duplicates could bring back of the spending that these sites have reported. */
  long unread(int holders) {
    long units = 0;
    for (int holder = 0; holder < sites(); holder++) {
      units += (holders >> holder & 1) * Math.max(0, row.get(UNREAD + 2 * holder));
    }
    return units;
  }

  /** Moves rights from a site's column to the pool. */
  void takeBack(int holder, long units) {
    addOut(holder, -units);
    row.add(POOL, units);
  }

  /** Takes in part of the figures of a lost steward's book. */
  void inherit(long purchased, long unspent) {
    row.add(PURCHASED, purchased);
    moveCeiling(unspent);
  }

  /**
   * Brings the ceiling to what the members hold or are giving each other, and returns by how much
   * it fell. It rises if they hold more, out of a purchase or a returned duplicate that only a lost
   * site knew of.
   */
  long writeOff(long giftsInFlight) {
    Roster roster = site.topology.roster();
    for (int holder = 0; holder < sites(); holder++) {
      if (roster.isFenced(holder)) {
        addOut(holder, -out(holder));
      }
    }
    long lost = ceiling() - within(roster.members()) - giftsInFlight;
    moveCeiling(-lost);
    return lost;
  }

  /** Books a change in what one ID costs, towards which a site has {@code paid} of its own. */
  void charge(long extraCost, long paid) {
    check(row.get(POOL) + paid >= extraCost, "the steward pays only what it has");
    moveCeiling(-extraCost);
    if (paid > extraCost) {
      giveBack(paid - extraCost);
    } else {
      row.add(POOL, paid - extraCost);
    }
  }

  /** Puts units that had counted as spent back in the pool. */
  void giveBack(long units) {
    row.add(POOL, units);
    site.noteGivenBack(account, units);
  }
}
