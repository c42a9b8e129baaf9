package dev.escrow.archive;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import dev.escrow.api.Event;
import dev.escrow.api.FeedReply;
import dev.escrow.api.LostTime;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * How much of each feed an archive has, and what it lacks. What is about one site's feed takes a
 * {@link FeedName#text}. A gap or a delay in any feed counts for the accounts of all parts.
 */
record Coverage(Database database) {
  /** Any two clocks, the archiver's included, may each be an hour off. */
  static final long MOST_SKEW_MILLIS = 2 * 60 * 60 * 1000;

  private static final String CURSORS =
      "SELECT site, seq, seq_time_ms, through_ms, state = 'fenced' FROM sites";

  /**
   * @param seqMillis the time of the event with that number, or 0 if it was not archived
   */
  record Cursor(long seq, long seqMillis, long throughMillis, boolean isFenced) {
    static final Cursor UNREAD = new Cursor(0, 0, 0, false);

    /** Whether it has got beyond that time, and may have archived an event since. */
    boolean hasReadPast(long millis) {
      return seq > 0 && throughMillis > millis && (seqMillis == 0 || seqMillis >= millis);
    }

    /** Whether this is the last event that was archived. */
    boolean isAt(Event event) {
      return event.seq() == seq && event.time().toEpochMilli() == seqMillis;
    }
  }

  /**
   * How far some feeds have been read.
   *
   * @param asOfMillis the archive has all their events from before this time
   * @param behind that time for each site that has not been read lately
   */
  record Reach(long asOfMillis, Map<String, Long> behind) {}

  private record Gap(String feed, long sinceMillis, long untilMillis) {}

  private record Members(Map<FeedName, Long> throughByFeed) {}

  /** Names the sites that this archiver copies. A site that is fenced stays so. */
  void copyOnly(Set<String> sites) {
    database.update("UPDATE sites SET state = 'uncopied' WHERE state = 'copied'");
    for (String site : sites) {
      noteSite(site);
      for (String feed : feedsOf(site)) {
        database.update(
            "UPDATE sites SET state = 'copied' WHERE site = ? AND state = 'uncopied'", feed);
      }
    }
  }

  /**
   * A site that is new to the archive did nothing while every other was known and being read. Its
   * {@code seq_time_ms} is 0 until its first page, and null while it has no last event.
   */
  void noteSite(String site) {
    feedsOf(site).forEach(this::noteFeed);
  }

  List<String> feedsOf(String site) {
    return IntStream.range(0, new Identity(database).parts())
        .mapToObj(part -> new FeedName(site, part).text())
        .toList();
  }

  /** The sites whose feeds of that part are fenced. */
  List<String> fencedSites(int part) {
    return database
        .list(
            "SELECT site FROM sites WHERE state = 'fenced'",
            row -> FeedName.parse(row.getString(1)))
        .stream()
        .filter(feed -> feed.part() == part)
        .map(FeedName::site)
        .toList();
  }

  private void noteFeed(String feed) {
    database.update(
        """
        INSERT OR IGNORE INTO sites (site, state, seq_time_ms, through_ms)
        SELECT ?, 'uncopied', 0, coalesce(min(through_ms), 0) FROM sites WHERE state != 'fenced'
        """,
        feed);
  }

  /** Notes all that a node has named, and drops the placeholders of their positions. */
  void noteAllSites(Set<String> names) {
    names.forEach(this::noteSite);
    for (int position = 0; position < names.size(); position++) {
      String placeholder = "site-" + position;
      if (!names.contains(placeholder) && isPlaceholder(placeholder)) {
        feedsOf(placeholder)
            .forEach(feed -> database.update("DELETE FROM sites WHERE site = ?", feed));
      }
    }
  }

  /** A node whose file lacks a site calls it {@code site-N}, after its position. */
  boolean isPlaceholder(String site) {
    return database.number(
            "SELECT site GLOB 'site-[0-9]*' AND state = 'uncopied' AND seq = 0 FROM sites WHERE site = ?",
            site)
        != 0;
  }

  /** Whatever the site did after it was last read is lost. */
  void noteFence(String site, long nowMillis) {
    noteSite(FeedName.parse(site).site());
    if (!cursorOf(site).isFenced) {
      noteLoss(site, nowMillis);
      noteGone(site);
    }
  }

  private void noteGone(String site) {
    new Freezes(database).beforeASiteGoes();
    database.update("UPDATE sites SET state = 'fenced' WHERE site = ?", site);
  }

  /** The events that the site has lost stay in the archive, since their callers were told yes. */
  void noteRewind(String site, Rewind.Fork fork, long nowMillis) {
    noteLoss(site, nowMillis);
    database.update(
        "INSERT INTO rewinds VALUES (?, ?, ?)", site, fork.seq(), cursorOf(site).throughMillis);
    database.update(
        "UPDATE sites SET seq = ?, seq_time_ms = nullif(?, 0) WHERE site = ?",
        fork.seq(),
        fork.seqMillis(),
        site);
  }

  /**
   * The site says that it has started from a shorter log, and repeats that in every page. What it
   * had been read through is not lost, so no complete statement changes.
   */
  void noteLostTime(String site, LostTime lost) {
    long sinceMillis = lost.since().toEpochMilli();
    if (database.number(
            "SELECT count(*) FROM lost_times WHERE site = ? AND since_ms = ?", site, sinceMillis)
        == 0) {
      long throughMillis = cursorOf(site).throughMillis;
      database.update("INSERT INTO lost_times VALUES (?, ?)", site, sinceMillis);
      database.update(
          "INSERT INTO gaps VALUES (?, ?, ?)",
          site,
          Math.max(sinceMillis, throughMillis),
          Math.max(lost.until().toEpochMilli(), throughMillis) + MOST_SKEW_MILLIS);
    }
  }

  /** Nothing is left to tell how fast the clock was that dated the site's last events. */
  private void noteLoss(String site, long nowMillis) {
    noteGap(site, Math.max(nowMillis, cursorOf(site).throughMillis) + MOST_SKEW_MILLIS);
  }

  /**
   * Turns the site's times into the archive's. A rewound feed has forgotten how far its time had
   * got, so a slow clock would date its new events into complete statements.
   */
  UnaryOperator<Instant> datingOf(String site) {
    long leastMillis = database.number("SELECT max(through_ms) FROM rewinds WHERE site = ?", site);
    return time -> {
      long earlyMillis = leastMillis - time.toEpochMilli();
      return earlyMillis > 0 && earlyMillis <= MOST_SKEW_MILLIS
          ? time.plusMillis(earlyMillis)
          : time;
    };
  }

  /** Whether {@link #datingOf} has ever moved the site's early events to that time. */
  boolean datesEventsAt(String site, long millis) {
    return database.number(
            "SELECT count(*) FROM rewinds WHERE site = ? AND through_ms = ?", site, millis)
        > 0;
  }

  /** A retired site leaves no gap if its feed has been copied up to that number. */
  void noteRetired(String site, long finalSeq) {
    if (database.number(
            "SELECT state != 'fenced' AND seq >= ? FROM sites WHERE site = ?", finalSeq, site)
        != 0) {
      noteGone(site);
    }
  }

  /** The site's events between its cursor and that time are lost. */
  void noteGap(String site, long untilMillis) {
    database.update(
        "INSERT INTO gaps VALUES (?, ?, ?)", site, cursorOf(site).throughMillis, untilMillis);
  }

  Cursor cursorOf(String site) {
    return database.list(CURSORS + " WHERE site = ?", Coverage::cursorOf, site).getFirst();
  }

  private static Cursor cursorOf(ResultSet row) throws SQLException {
    return new Cursor(row.getLong(2), row.getLong(3), row.getLong(4), row.getBoolean(5));
  }

  /** Each feed's, in the order of their names. */
  Map<String, Cursor> cursors() {
    Map<String, Cursor> cursors = new TreeMap<>();
    database.forEach(
        CURSORS,
        row -> Map.entry(row.getString(1), cursorOf(row)),
        site -> cursors.put(site.getKey(), site.getValue()));
    return cursors;
  }

  List<String> copiedFeeds() {
    return database.list("SELECT site FROM sites WHERE state = 'copied'", row -> row.getString(1));
  }

  boolean isFenced(String site) {
    return database.number("SELECT state = 'fenced' FROM sites WHERE site = ?", site) != 0;
  }

  void advance(String site, FeedReply.Events page) {
    database.update(
        "UPDATE sites SET seq = ?2, seq_time_ms = nullif(iif(seq = ?2, seq_time_ms, ?3), 0), through_ms = ?4 WHERE site = ?1",
        site,
        page.next(),
        page.events().isEmpty() ? 0 : page.events().getLast().time().toEpochMilli(),
        datingOf(site).apply(page.through()).toEpochMilli());
  }

  /** The time up to which every site that is being copied has been read. */
  long throughMillis() {
    return database.number("SELECT min(through_ms) FROM sites WHERE state = 'copied'");
  }

  /** It counts every such feed that is not fenced, whether or not this archiver copies it. */
  Reach reachOf(Predicate<FeedName> counts, Set<String> currentFeeds) {
    var times = new LongSummaryStatistics();
    Map<String, Long> behind = new TreeMap<>();
    for (var member :
        database.remembering("members", Members.class, this::members).throughByFeed.entrySet()) {
      FeedName feed = member.getKey();
      if (counts.test(feed)) {
        times.accept(member.getValue());
        if (!currentFeeds.contains(feed.text())) {
          behind.merge(feed.site(), member.getValue(), Math::min);
        }
      }
    }
    return new Reach(times.getCount() == 0 ? 0 : times.getMin(), behind);
  }

  private Members members() {
    return new Members(
        cursors().entrySet().stream()
            .filter(feed -> !feed.getValue().isFenced)
            .collect(
                toMap(
                    feed -> FeedName.parse(feed.getKey()), feed -> feed.getValue().throughMillis)));
  }

  /** Whether the archive has every site's events from the first time until before the second. */
  boolean isComplete(long sinceMillis, long untilMillis) {
    return incompleteSites(sinceMillis, untilMillis).isEmpty();
  }

  /** Those of which the archive may lack events of that time. */
  List<String> incompleteSites(long sinceMillis, long untilMillis) {
    return database.list(
        """
        SELECT site FROM sites WHERE state != 'fenced' AND through_ms < max(?2, 1)
        UNION SELECT site FROM gaps WHERE until_ms >= ?1 AND since_ms < ?2
        UNION SELECT 'any site' WHERE NOT EXISTS (SELECT * FROM sites)
        """,
        row -> row.getString(1),
        sinceMillis,
        untilMillis);
  }

  /** Whether its balances are right up to the last event that it has from each site. */
  boolean addsUp() {
    return !leavesSitesOut() && !hasUnlistedGaps() && unreconciledAfter("", 1).isEmpty();
  }

  /** Whether some member is not being copied, or has never been read. */
  boolean leavesSitesOut() {
    return !knowsSites()
        || database.number(
                "SELECT count(*) FROM sites WHERE state = 'uncopied' OR state = 'copied' AND 0 IN (through_ms, seq_time_ms)")
            > 0;
  }

  private boolean knowsSites() {
    return database.number("SELECT count(*) FROM sites") > 0;
  }

  long gaps() {
    return database.number("SELECT count(*) FROM gaps");
  }

  /** By site, how many gaps its feed of that part has, if it has any. A fence leaves one. */
  Map<String, Long> gapsBySite(int part) {
    return allGaps().stream()
        .map(gap -> FeedName.parse(gap.feed))
        .filter(feed -> feed.part() == part)
        .collect(groupingBy(FeedName::site, counting()));
  }

  /**
   * Whether it has read each feed as far as the other, with no gap of its own among the other's
   * events. An archive that has merely gone on from the other has, since a gap begins at its
   * cursor. One that went back to an older copy may not have.
   */
  boolean covers(Coverage other) {
    Map<String, Cursor> own = cursors();
    Map<String, Cursor> others = other.cursors();
    Set<Gap> shared = Set.copyOf(other.allGaps());
    for (var feed : others.entrySet()) {
      Cursor cursor = own.getOrDefault(feed.getKey(), Cursor.UNREAD);
      if (cursor.seq < feed.getValue().seq && feed.getValue().hasReadPast(cursor.throughMillis)) {
        return false;
      }
    }
    return allGaps().stream()
        .filter(gap -> !shared.contains(gap))
        .noneMatch(
            gap -> others.getOrDefault(gap.feed, Cursor.UNREAD).hasReadPast(gap.sinceMillis));
  }

  private List<Gap> allGaps() {
    return database.list(
        "SELECT site, since_ms, until_ms FROM gaps",
        row -> new Gap(row.getString(1), row.getLong(2), row.getLong(3)));
  }

  /** Whether there has been a gap since all accounts were last marked as unreconciled. */
  boolean hasUnlistedGaps() {
    return gaps() > database.number("SELECT listed_gaps FROM progress");
  }

  /**
   * No site lists an account that only a lost one knew, so the archive's own are marked too. It
   * takes those of the last {@link Totals#checkpoint}.
   */
  void markArchivedAccounts() {
    long sinceMillis = unlistedSinceMillis();
    database
        .list("SELECT account FROM totals WHERE account != ''", row -> row.getString(1))
        .forEach(account -> markUnreconciled(account, sinceMillis));
  }

  void noteListed(long gaps) {
    database.update("UPDATE progress SET listed_gaps = ?", gaps);
  }

  /** When the earliest of those gaps began. */
  long unlistedSinceMillis() {
    return database.number(
        "SELECT min(since_ms) FROM gaps WHERE rowid > (SELECT listed_gaps FROM progress)");
  }

  /** Whether lost events may make the account's balance wrong at either time, or between them. */
  boolean isInDoubt(String account, long sinceMillis, long untilMillis) {
    return (hasUnlistedGaps() && unlistedSinceMillis() < untilMillis)
        || database.number(
                "SELECT count(*) FROM doubts WHERE account = ? AND since_ms < ? AND (until_ms IS NULL OR until_ms >= ?)",
                account,
                untilMillis,
                sinceMillis)
            > 0;
  }

  /** The account's events may not add up from that time on. */
  void markUnreconciled(String account, long sinceMillis) {
    database.update("INSERT OR REPLACE INTO doubts VALUES (?, ?, NULL)", account, sinceMillis);
    database.update("INSERT OR IGNORE INTO unreconciled VALUES (?)", account);
  }

  /** Whether the account's events add up, as far as they have been read. */
  boolean isReconciled(String account) {
    return !leavesSitesOut()
        && !hasUnlistedGaps()
        && database.number("SELECT count(*) FROM unreconciled WHERE account = ?", account) == 0;
  }

  void markReconciled(String account) {
    database.update(
        "UPDATE doubts SET until_ms = ? WHERE account = ? AND until_ms IS NULL",
        throughMillis(),
        account);
    database.update("DELETE FROM unreconciled WHERE account = ?", account);
  }

  List<String> unreconciledAfter(String account, int most) {
    return database.list(
        "SELECT account FROM unreconciled WHERE account > ? ORDER BY account LIMIT ?",
        row -> row.getString(1),
        account,
        most);
  }
}
