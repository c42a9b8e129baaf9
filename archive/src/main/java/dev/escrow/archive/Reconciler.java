package dev.escrow.archive;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.escrow.api.Event;
import dev.escrow.api.FeedReply;
import dev.escrow.api.FeedSums;
import dev.escrow.api.Parts;
import dev.escrow.client.EscrowClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * After a gap or a fence, gives each account the adjustment that makes its events add up, and takes
 * up its freezes. When there is none of that to do, it compares the {@link Openings}.
 *
 * <p>Each site tells its part of the account's balance, and the number of the last event in that.
 * Once the archive has those events, it can be compared with the parts however busy the account is.
 */
final class Reconciler implements Task {
  private static final Duration PAUSE = Duration.ofMillis(500);

  /**
   * What one site has told of some accounts.
   *
   * @param freezes see {@link Balances#readFreezes}
   * @param nothingExpires whether it knows of no purchase that has ever had an expiry
   */
  record Report(FeedSums sums, Map<String, Boolean> freezes, boolean nothingExpires) {}

  /** The sums were read after the archive had reached that position, and it has caught up since. */
  private interface Booking {
    void book(Tables tables, List<String> accounts, Map<String, Report> bySite, long position);
  }

  /** An account's figures in the cluster, as of the archive's last event. */
  private record Figures(
      String account, String steward, Totals.Sum sum, Map<String, FeedSums.Part> parts) {}

  private final Sources sources;
  private final Archive archive;
  private String lastAccount = "";
  private String lastOpening = "";

  Reconciler(Sources sources, Archive archive) {
    this.sources = sources;
    this.archive = archive;
  }

  @Override
  public Duration step() throws InterruptedException {
    List<Source> members =
        IntStream.range(0, archive.call(tables -> tables.identity().parts()))
            .boxed()
            .flatMap(part -> sources.members(part).stream())
            .toList();
    long gaps = archive.call(tables -> tables.coverage().gaps());
    if (members.isEmpty()) {
      return PAUSE;
    }
    if (archive.call(tables -> tables.coverage().hasUnlistedGaps())) {
      if (!forAccountsOf(members, Reconciler::markUnreconciled)) {
        return PAUSE;
      }
      archive.change(
          tables -> {
            tables.totals().checkpoint();
            tables.coverage().markArchivedAccounts();
          });
      archive.change(tables -> tables.coverage().noteListed(gaps));
    }
    List<String> accounts =
        archive.call(
            tables -> tables.coverage().unreconciledAfter(lastAccount, FeedSums.MOST_ACCOUNTS));
    lastAccount = accounts.isEmpty() ? "" : accounts.getLast();
    if (archive.call(tables -> tables.coverage().leavesSitesOut())) {
      return PAUSE;
    }
    if (accounts.isEmpty()) {
      return compareOpenings(members) ? Duration.ZERO : PAUSE;
    }
    return compare(accounts, members, Balances::readFreezes, Reconciler::adjustAll)
        ? Duration.ZERO
        : PAUSE;
  }

  /** Returns false if none was compared. */
  private boolean compareOpenings(List<Source> members) throws InterruptedException {
    if (!archive.call(tables -> tables.openings().areListed())) {
      if (!forAccountsOf(members, (tables, page) -> page.forEach(tables.openings()::list))) {
        return false;
      }
      archive.change(tables -> tables.openings().noteListed());
    }
    List<String> accounts =
        archive.call(tables -> tables.openings().dueAfter(lastOpening, FeedSums.MOST_ACCOUNTS));
    lastOpening = accounts.isEmpty() ? "" : accounts.getLast();
    return !accounts.isEmpty()
        && compare(accounts, members, (_, _) -> Map.of(), Reconciler::openAll);
  }

  /** The lost events may be any account's, even one of which the archive has no other event. */
  private static void markUnreconciled(Tables tables, List<String> accounts) {
    long sinceMillis = tables.coverage().unlistedSinceMillis();
    accounts.forEach(each -> tables.coverage().markUnreconciled(each, sinceMillis));
  }

  /** Hands over each site's accounts by the page. Returns false if one could not be read. */
  private boolean forAccountsOf(List<Source> members, BiConsumer<Tables, List<String>> action) {
    for (Source member : members) {
      for (OptionalLong from = OptionalLong.of(0); from.isPresent(); ) {
        if (!(member.feed().accounts(from.getAsLong()) instanceof FeedReply.Accounts page)) {
          return false;
        }
        archive.change(tables -> action.accept(tables, page.accounts()));
        from = page.next();
      }
    }
    return true;
  }

  /** Returns false if some site of each of the accounts' parts could not be read. */
  private boolean compare(
      List<String> accounts,
      List<Source> members,
      BiFunction<EscrowClient, List<String>, Map<String, Boolean>> freezesAt,
      Booking booking)
      throws InterruptedException {
    long position = archive.call(tables -> tables.events().lastPosition());
    int parts = archive.call(tables -> tables.identity().parts());
    Map<Integer, List<String>> byPart =
        accounts.stream().collect(groupingBy(account -> Parts.of(account, parts)));
    List<Consumer<Tables>> bookings = new ArrayList<>();
    byPart.forEach(
        (part, ofPart) -> {
          List<Source> feeds = members.stream().filter(feed -> feed.part() == part).toList();
          Map<String, Report> bySite = reportsOf(ofPart, feeds, freezesAt);
          if (!feeds.isEmpty() && bySite.size() == feeds.size()) {
            bookings.add(tables -> booking.book(tables, ofPart, bySite, position));
          }
        });
    if (bookings.isEmpty() || !sources.catchUp(Duration.ofMinutes(1))) {
      return false;
    }
    bookings.forEach(archive::change);
    return true;
  }

  /** By site, for the accounts of one part. A site that does not answer is left out. */
  private static Map<String, Report> reportsOf(
      List<String> accounts,
      List<Source> members,
      BiFunction<EscrowClient, List<String>, Map<String, Boolean>> freezesAt) {
    Map<String, Report> bySite = new HashMap<>();
    for (Source member : members) {
      EscrowClient.Feed site = member.feed();
      FeedSums sums = site.sums(accounts).orElse(null);
      if (sums != null && site.accounts(Long.MAX_VALUE) instanceof FeedReply.Accounts page) {
        var freezes = freezesAt.apply(member.client(), accounts);
        bySite.put(member.site(), new Report(sums, freezes, page.nothingExpires()));
      }
    }
    return bySite;
  }

  /** An account that is in doubt is left to {@link #adjustAll}, which takes up the figure too. */
  static void openAll(
      Tables tables, List<String> accounts, Map<String, Report> bySite, long position) {
    for (Figures figures : figuresOf(tables, accounts, bySite, position)) {
      if (tables.coverage().isReconciled(figures.account)) {
        var _ = tables.totals().notePurchased(figures.account, figures.sum.purchased());
        tables.openings().noteCompared(figures.account);
      }
    }
  }

  static void adjustAll(
      Tables tables, List<String> accounts, Map<String, Report> bySite, long position) {
    List<Figures> all = figuresOf(tables, accounts, bySite, position);
    Map<String, Long> gaps =
        tables.coverage().gapsBySite(tables.identity().partOf(accounts.getFirst()));
    var spending = new SiteSpending(tables);
    List<Figures> unopened =
        all.stream().filter(figures -> tables.openings().mayLackHistory(figures.account)).toList();
    if (!unopened.isEmpty()) {
      spending.bookEarlierSpending(spentAtSitesWithout(gaps, tables, unopened, bySite, position));
    }
    for (Figures figures : all) {
      String account = figures.account;
      if (!bySite.values().stream().allMatch(site -> site.freezes.containsKey(account))) {
        continue;
      }
      bySite.forEach(
          (site, told) ->
              tables.freezes().mend(account, site, told.freezes.getOrDefault(account, false)));
      spending.noteHeard(
          account, figures.steward, requireNonNull(figures.parts.get(figures.steward)), gaps);
      tables.restorePurchases(account, position, figures.sum.purchased());
      long lostCredits = adjust(tables, account, figures.sum, correctLosses(tables, figures));
      if (lostCredits > 0 && !bySite.values().stream().allMatch(Report::nothingExpires)) {
        tables.lots().noteUndated(account, lostCredits);
      }
    }
  }

  /** By account, the spending of each member that has stated it and has no gap. */
  private static Map<String, Map<String, Long>> spentAtSitesWithout(
      Map<String, Long> gaps,
      Tables tables,
      List<Figures> all,
      Map<String, Report> bySite,
      long position) {
    List<String> accounts = all.stream().map(Figures::account).toList();
    Map<String, Map<String, Long>> spent = new HashMap<>();
    bySite.forEach(
        (site, told) -> {
          Map<String, Totals.Sum> later =
              tables.events().sumsAfter(position, Map.of(site, told.sums.seq()), accounts);
          for (Figures figures : all) {
            Long stated = requireNonNull(figures.parts.get(site)).spent().get(site);
            Totals.Sum more = later.getOrDefault(figures.account, Totals.Sum.ZERO);
            if (stated != null && !gaps.containsKey(site)) {
              spent
                  .computeIfAbsent(figures.account, _ -> new HashMap<>())
                  .put(site, stated + more.purchased() - more.remaining());
            }
          }
        });
    return spent;
  }

  /**
   * Those that can be told. A write-off from after that position may offset another site's event,
   * of which the sums count only one, and a freeze may be newer than they are.
   */
  private static List<Figures> figuresOf(
      Tables tables, List<String> accounts, Map<String, Report> bySite, long position) {
    if (tables.coverage().hasUnlistedGaps()
        || !bySite.values().stream()
            .allMatch(site -> site.sums.members().equals(bySite.keySet()))) {
      return List.of();
    }
    Map<String, Long> seqs = new HashMap<>();
    bySite.forEach((site, told) -> seqs.put(site, told.sums.seq()));
    Map<String, Totals.Sum> later = tables.events().sumsAfter(position, seqs, accounts);
    Set<String> unsettled = tables.events().accountsWrittenOffOrFrozenAfter(position);
    List<Figures> figures = new ArrayList<>();
    for (int i = 0; i < accounts.size(); i++) {
      String account = accounts.get(i);
      Totals.Sum sum = later.getOrDefault(account, Totals.Sum.ZERO);
      List<String> stewards = new ArrayList<>();
      Map<String, FeedSums.Part> parts = new HashMap<>();
      for (var site : bySite.entrySet()) {
        FeedSums.Part part = site.getValue().sums.parts().get(i);
        parts.put(site.getKey(), part);
        sum = sum.plus(new Totals.Sum(part.purchased(), part.remaining()));
        if (part.isStewards()) {
          stewards.add(site.getKey());
        }
      }
      if (stewards.size() == 1 && !unsettled.contains(account)) {
        figures.add(new Figures(account, stewards.getFirst(), sum, parts));
      }
    }
    return figures;
  }

  /** Returns what it has added to the write-off, if the steward has stated its totals. */
  private static OptionalLong correctLosses(Tables tables, Figures figures) {
    WriteOffs writeOffs = tables.writeOffs();
    long before = writeOffs.writtenOff(figures.account);
    Optional<List<Event>> corrections =
        writeOffs.correctionsOf(
            figures.account,
            figures.steward,
            figures.sum.purchased() - tables.totals().of(figures.account).purchased(),
            Instant.ofEpochMilli(tables.coverage().throughMillis()));
    corrections.filter(events -> !events.isEmpty()).ifPresent(tables::append);
    return corrections.isPresent()
        ? OptionalLong.of(writeOffs.writtenOff(figures.account) - before)
        : OptionalLong.empty();
  }

  /**
   * An adjustment is dated at the archive's {@code through}, so it changes no complete statement.
   *
   * @param correction see {@link Unheard.Comparison}
   * @return the units of the purchases and other credits whose events are lost
   */
  static long adjust(Tables tables, String account, Totals.Sum balance, OptionalLong correction) {
    long millis = tables.coverage().throughMillis();
    long units = balance.remaining() - tables.totals().of(account).remaining();
    long morePurchased = tables.totals().notePurchased(account, balance.purchased());
    long lostCredits = Math.max(0, morePurchased);
    var comparison =
        new Unheard.Comparison(units - morePurchased, Math.max(0, -morePurchased), correction);
    long unheard = tables.writeOffs().noteComparison(account, comparison);
    tables.lots().allowForUnheard(account, Math.min(unheard, units), millis);
    if (morePurchased > 0 && tables.openings().mayLackHistory(account)) {
      tables.writeOffs().forgetUnheard(account);
    }
    tables.lots().allowForLostDebits(account, lostCredits - units);
    if (units != 0) {
      Instant time = Instant.ofEpochMilli(millis);
      tables.append(
          List.of(new Event("", 0, time, Event.Type.ADJUSTMENT, account, "", "", units, 0)));
    }
    tables.coverage().markReconciled(account);
    return lostCredits;
  }
}
