package dev.escrow.archive;

import dev.escrow.api.ClockError;
import dev.escrow.api.Event;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sites, clocks and feeds that many {@link Story}s share. Time passes a second at a time. */
final class StoryCluster {
  /** It stays, and its clock is right. */
  static final String STEWARD = "a";

  static final long LONG_LIFE_MILLIS = Duration.ofDays(50).toMillis();
  private static final long MOST_ERROR_MILLIS = 1_500;

  final List<String> members = new ArrayList<>(List.of(STEWARD, "b", "c", "d", "e"));
  final Map<String, FakeFeed> feeds = new TreeMap<>();
  final Map<String, Story> stories = new TreeMap<>();
  long nowMillis = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  boolean isQuiet;
  @Nullable String cutOff;

  private final Map<String, Long> errorsMillis = new TreeMap<>();
  private final Map<String, Integer> published = new TreeMap<>();

  StoryCluster(SplittableRandom random, int accounts, boolean hasWrongClocks) {
    for (String site : members) {
      var feed = new FakeFeed(site);
      feed.stamp = 1;
      feeds.put(site, feed);
      if (hasWrongClocks && !site.equals(STEWARD)) {
        errorsMillis.put(site, random.nextLong(-MOST_ERROR_MILLIS, MOST_ERROR_MILLIS));
        feed.clockErrors.add(
            new ClockError(
                Instant.EPOCH,
                Instant.ofEpochMilli(2 * nowMillis),
                Duration.ofMillis(2 * MOST_ERROR_MILLIS)));
      }
    }
    for (int i = 0; i < accounts; i++) {
      stories.put("a" + i, new Story("a" + i, this, random.split()));
    }
  }

  String anySite(SplittableRandom random) {
    return members.get(random.nextInt(members.size()));
  }

  long anyLifeMillis(SplittableRandom random) {
    return random.nextInt(8) == 0 ? LONG_LIFE_MILLIS : random.nextLong(-500, 15_000);
  }

  Instant clockOf(String site, long millis) {
    return Instant.ofEpochMilli(millis + errorsMillis.getOrDefault(site, 0L));
  }

  /** Puts the stories' new events into the feeds. */
  void endSecond() {
    List<Event> news = new ArrayList<>();
    stories.forEach(
        (name, story) -> {
          news.addAll(story.events.subList(published.getOrDefault(name, 0), story.events.size()));
          published.put(name, story.events.size());
        });
    news.sort(Comparator.comparing(Event::time));
    nowMillis += 1_000;
    for (FakeFeed feed : feeds.values()) {
      for (Event event : news) {
        if (event.site().equals(feed.site)) {
          feed.events.add(numbered(event, feed.events.size() + 1));
        }
      }
      feed.throughMillis = clockOf(feed.site, nowMillis).toEpochMilli();
    }
  }

  private static Event numbered(Event event, long seq) {
    return new Event(
        event.site(),
        seq,
        event.time(),
        event.type(),
        event.account(),
        event.id(),
        event.ref(),
        event.units(),
        0,
        event.expiresAt(),
        event.isCapture(),
        event.heldAt(),
        event.totals());
  }
}
