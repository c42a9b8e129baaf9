package dev.escrow.archive;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.api.Call;
import dev.escrow.api.Event;
import dev.escrow.api.FeedSums;
import dev.escrow.api.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Real archives expire and credit the accounts of a {@link StoryCluster}, and an {@link
 * ExpiryOracle} judges what is left. A seed has 100 stories, and its lowest bits choose the faults.
 * {@code -DfirstSeed=N -Dseeds=M} plays others.
 */
@Tag("long")
class MoneyStoriesTest {
  private static final int ACCOUNTS = 100;

  /** One archiver, which does half of a step of its expirer at a time. */
  private final class Copy {
    final Path folder;
    final Archive archive;
    @Nullable List<Expiry> held;

    Copy(Path folder) throws IOException {
      this.folder = folder;
      archive = new Archive(folder);
      archive.change(tables -> tables.coverage().copyOnly(cluster.feeds.keySet()));
    }

    void catchUp() throws InterruptedException {
      try (var writer = new PageWriter(archive)) {
        for (FakeFeed feed : cluster.feeds.values()) {
          var copier = new FeedCopier(feed, archive, writer);
          while (copier.step().isZero()) {}
        }
        var _ = writer.step();
      }
      if (cluster.cutOff == null) {
        archive.change(MoneyStoriesTest.this::reconcile);
        if (equals(copies.getFirst())) {
          cluster.stories.values().forEach(story -> story.countedTwice = 0);
        }
      }
      archive.commit();
    }

    void step() throws InterruptedException {
      catchUp();
      if (held == null) {
        String site = cluster.members.get(random.nextInt(2));
        held = Expirer.hold(call -> answer(site, call), archive, due());
      } else {
        List<String> accounts = held.stream().map(Expiry::account).toList();
        Expirer.finish(
            archive, held, cluster.cutOff == null ? Expirer.dueLots(archive, accounts) : Map.of());
        held = null;
        var _ = new LotSweeper(archive).step();
      }
    }

    List<String> due() {
      return archive.call(
          tables -> tables.lots().accountsDue(tables.coverage().throughMillis(), "", ACCOUNTS));
    }
  }

  private final Path dir;
  private final List<Copy> copies = new ArrayList<>();
  private final Map<String, String> wrongs = new TreeMap<>();

  // The accounts of which the first archive has lost any event, and a debit.
  private final Set<String> withLostEvents = new HashSet<>();
  private final Set<String> withLostDebits = new HashSet<>();

  /** The sites of whose feeds it has lost events. */
  private final Set<String> sitesWithGaps = new HashSet<>();

  private final Set<String> lostSites = new HashSet<>();
  private boolean hasLostASiteWithAGap;
  private boolean isMigrated;
  private boolean hasGapsInCuts;
  private boolean hasLostWriteOffs;
  private int judgedFromAbove;
  private SplittableRandom random = new SplittableRandom(0);
  private StoryCluster cluster = new StoryCluster(random, 0, false);

  MoneyStoriesTest(@TempDir Path dir) {
    this.dir = dir;
  }

  @AfterEach
  void close() throws IOException {
    for (Copy copy : copies) {
      copy.archive.close();
    }
  }

  static IntStream seeds() {
    Integer first = Integer.getInteger("firstSeed");
    return first == null
        ? IntStream.of(0, 1, 4, 6, 12, 15, 20, 36)
        : IntStream.range(first, first + Integer.getInteger("seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAccountEndsWithItsLastingUnits(int seed) throws Exception {
    boolean hasWrongClocks = (seed & 1) != 0;
    boolean hasGaps = (seed & 2) != 0;
    boolean losesSites = (seed & 4) != 0;
    random = new SplittableRandom(seed);
    cluster = new StoryCluster(random, ACCOUNTS, hasWrongClocks);
    hasGapsInCuts = (seed & 32) != 0;
    isMigrated = (seed & 16) != 0;
    if (isMigrated) {
      cluster.stories.values().forEach(Story::migrate);
    }
    for (int i = (seed & 8) == 0 ? 1 : 2; i > 0; i--) {
      copies.add(new Copy(dir.resolve("archive-" + i)));
    }
    for (String site : List.of("e", "d", "c")) {
      play(3);
      if (losesSites) {
        remove(site, !site.equals("e"), hasGaps && random.nextInt(3) == 0);
      }
      if (hasGaps) {
        play(1);
        talk();
        talk();
        dropEvents();
      }
      play(3);
      if (site.equals("d")) {
        idleFor(Duration.ofDays(40).toMillis());
      }
    }
    cluster.stories.values().forEach(Story::settle);
    idleFor(StoryCluster.LONG_LIFE_MILLIS + 10_000);

    assertThat(copies.getFirst().due()).as("accounts that are due for ever").isEmpty();
    cluster.stories.values().forEach(story -> judge(story, hasWrongClocks));
    assertThat(wrongs).withFailMessage(() -> report(seed)).isEmpty();
    if (!hasWrongClocks && !hasGaps && !hasGapsInCuts) {
      assertThat(judgedFromAbove)
          .as("accounts that were held to the upper bound")
          .isGreaterThanOrEqualTo(losesSites ? ACCOUNTS / 4 : ACCOUNTS / 2);
    }
  }

  private Reply answer(String site, Call call) {
    return requireNonNull(cluster.stories.get(call.account())).answer(site, call);
  }

  private void talk() {
    cluster.stories.values().forEach(Story::act);
    cluster.stories.values().forEach(Story::act);
    cluster.endSecond();
  }

  private void play(int steps) throws InterruptedException {
    for (int i = 0; i < steps; i++) {
      talk();
      copies.get(random.nextInt(copies.size())).step();
      cluster.endSecond();
    }
  }

  /** Every archiver closes its holds, and then the first makes one whole step. */
  private void idleFor(long millis) throws InterruptedException {
    cluster.isQuiet = true;
    cluster.endSecond();
    for (Copy copy : copies) {
      if (copy.held != null) {
        copy.step();
        cluster.endSecond();
      }
    }
    cluster.stories.values().forEach(Story::returnDuplicates);
    cluster.nowMillis += millis;
    for (int i = 0; i < 4; i++) {
      cluster.endSecond();
      copies.getFirst().step();
    }
    cluster.endSecond();
    cluster.isQuiet = false;
  }

  /** The first archive misses what one site has done since it last looked. */
  private void dropEvents() throws InterruptedException {
    dropEventsOf(requireNonNull(cluster.feeds.get(cluster.anySite(random))));
  }

  private void dropEventsOf(FakeFeed feed) throws InterruptedException {
    for (Copy other : copies.subList(1, copies.size())) {
      other.catchUp();
    }
    long seq =
        copies.getFirst().archive.call(tables -> tables.coverage().cursorOf(feed.site).seq());
    for (Event event : feed.events.subList((int) seq, feed.events.size())) {
      withLostEvents.add(event.account());
      if (event.change() != 0 && event.type() != Event.Type.WRITE_OFF) {
        withLostDebits.add(event.account());
      }
    }
    sitesWithGaps.add(feed.site);
    feed.trimmed = feed.events.size();
    copies.getFirst().catchUp();
  }

  /** It retires, or is cut off from the other sites and then fenced. */
  private void remove(String site, boolean isLost, boolean losesWriteOffs)
      throws InterruptedException {
    cluster.stories.values().forEach(story -> story.beforeASiteGoes(isLost));
    cluster.members.remove(site);
    if (isLost) {
      lostSites.add(site);
    }
    cluster.cutOff = site;
    hasLostASiteWithAGap |= isLost && sitesWithGaps.contains(site);
    play(2);
    if (hasGapsInCuts) {
      talk();
      dropEvents();
    }
    for (Copy copy : copies) {
      copy.catchUp();
      copy.archive.change(
          tables -> {
            tables.coverage().noteRetired(site, isLost ? Long.MAX_VALUE : 0);
            tables.coverage().noteFence(site, cluster.nowMillis);
          });
    }
    cluster.cutOff = null;
    int fenced = cluster.feeds.size() - cluster.members.size();
    cluster.stories.values().forEach(story -> story.writeOff(fenced));
    cluster.endSecond();
    if (losesWriteOffs) {
      hasLostWriteOffs = true;
      dropEventsOf(requireNonNull(cluster.feeds.get(StoryCluster.STEWARD)));
    }
    play(random.nextInt(4));
    if (isLost) {
      judgeLosses();
      cluster.stories.values().forEach(Story::credit);
    }
  }

  /** What {@link Reconciler#step} does, with the steward telling each account's whole figures. */
  private void reconcile(Tables tables) {
    Coverage coverage = tables.coverage();
    if (coverage.hasUnlistedGaps()) {
      long sinceMillis = coverage.unlistedSinceMillis();
      cluster.stories.keySet().forEach(account -> coverage.markUnreconciled(account, sinceMillis));
      coverage.noteListed(coverage.gaps());
    }
    List<String> accounts = coverage.unreconciledAfter("", ACCOUNTS);
    Map<String, Boolean> freezes = accounts.stream().collect(toMap(each -> each, _ -> false));
    Map<String, Reconciler.Report> reports = new TreeMap<>();
    for (String site : cluster.members) {
      List<FeedSums.Part> parts =
          accounts.stream()
              .map(account -> requireNonNull(cluster.stories.get(account)))
              .map(story -> partOf(story, site))
              .toList();
      long seq = requireNonNull(cluster.feeds.get(site)).events.size();
      var sums = new FeedSums(seq, Set.copyOf(cluster.members), parts);
      reports.put(site, new Reconciler.Report(sums, freezes, false));
    }
    if (!accounts.isEmpty()) {
      Reconciler.adjustAll(tables, accounts, reports, tables.events().lastPosition());
    }
  }

  private FeedSums.Part partOf(Story story, String site) {
    boolean isSteward = site.equals(StoryCluster.STEWARD);
    Map<String, Long> spent = new TreeMap<>();
    for (String each : cluster.feeds.keySet()) {
      if (each.equals(site) || (isSteward && lostSites.contains(each))) {
        spent.put(each, story.spent.getOrDefault(each, 0L));
      }
    }
    return isSteward
        ? new FeedSums.Part(story.purchased, story.remaining, true, spent, false)
        : new FeedSums.Part(0, 0, false, spent, false);
  }

  /**
   * Lost events may hide spending only if they are a retry's, or if a lost site's own feed has a
   * gap and further events were lost at a fence.
   */
  private void judgeLosses() throws InterruptedException {
    copies.getFirst().catchUp();
    try (var spending = new LostSpending(copies.getFirst().folder, Duration.ofDays(1))) {
      Map<String, Long> spentByAccount =
          spending.spentOf(
              cluster.stories.values().stream()
                  .collect(toMap(story -> story.name, story -> story.writtenOff)));
      boolean mayHide = hasLostASiteWithAGap && (hasLostWriteOffs || hasGapsInCuts);
      for (Story story : cluster.stories.values()) {
        long spent = spentByAccount.getOrDefault(story.name, 0L);
        boolean lacksEvents = withLostDebits.contains(story.name);
        // After a migration, a gap can leave the archive with no figure, and the command says so.
        boolean isRefused =
            isMigrated
                && !spending.knows(story.name)
                && (withLostEvents.contains(story.name)
                    || sitesWithGaps.contains(StoryCluster.STEWARD));
        if (spent != story.unpaid
            && !isRefused
            && !(lacksEvents && (story.hadRetries || (mayHide && spent < story.unpaid)))) {
          wrongs.put(story.name, "miscredited: %d spent, not %d".formatted(spent, story.unpaid));
        }
      }
    }
  }

  private void judge(Story story, boolean hasWrongClocks) {
    boolean isSure =
        !hasWrongClocks
            && !story.hadRetries
            && !withLostEvents.contains(story.name)
            && !story.oracle.hasUncreditedWriteOff();
    judgedFromAbove += isSure ? 1 : 0;
    if (story.remaining < story.oracle.least()) {
      wrongs.put(story.name, "short: %d of %d".formatted(story.remaining, story.oracle.least()));
    } else if (isSure && story.remaining > story.oracle.most() + story.inDoubt) {
      wrongs.put(story.name, "unexpired: %d of %d".formatted(story.remaining, story.oracle.most()));
    }
  }

  private String report(int seed) {
    Story shortest =
        wrongs.keySet().stream()
            .map(name -> requireNonNull(cluster.stories.get(name)))
            .reduce((one, other) -> other.events.size() < one.events.size() ? other : one)
            .orElseThrow();
    return "-DfirstSeed=%d has %s\nThe events of %s:\n%s"
        .formatted(
            seed,
            wrongs,
            shortest.name,
            shortest.events.stream().map(MoneyStoriesTest::line).collect(joining("\n")));
  }

  private static String line(Event event) {
    return "%s %s %s %s %d %s %s"
        .formatted(
            event.time(),
            event.site(),
            event.type().text(),
            event.id(),
            event.units(),
            event.expiresAt() == null ? "" : "until " + event.expiresAt(),
            event.heldAt() == null ? "" : "held at " + event.heldAt());
  }
}
