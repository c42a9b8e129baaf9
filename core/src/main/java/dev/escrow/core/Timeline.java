package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import java.util.ArrayList;
import java.util.List;

/**
 * A ledger's clock, with the time that it has lost put back in. Payments are compared on this line.
 * A <em>moment</em> is a point on it, in seconds, whereas a record bears the ledger's own second.
 *
 * <p>The clock stands still while its site is off or suspended, and each such stretch is a
 * <em>gap</em>. A gap is as long as any clock suggests, so true time can be counted across it in
 * either direction. But it ages no ID until another ledger's clock, which never runs fast, has
 * borne it out. So a wrong wall clock can only keep an ID for longer.
 */
final class Timeline {
  /** Beyond so many, the shortest neighbours are joined. */
  private static final int MAX_GAPS = 32;

  /**
   * Records before {@code fromSecond} precede the gap, and those from {@code toSecond} on follow
   * it. Those between may be on either side.
   *
   * @param doubtSeconds how much of it may never have passed. No ID lapses by any part of it
   */
  private record Gap(long fromSecond, long toSecond, long seconds, long doubtSeconds) {
    Gap join(Gap other) {
      return new Gap(
          Math.min(fromSecond, other.fromSecond),
          Math.max(toSecond, other.toSecond),
          seconds + other.seconds,
          doubtSeconds + other.doubtSeconds);
    }
  }

  /**
   * The records of these seconds lie between gaps, whose sum is all that another clock can bear
   * out. A wall clock that was tolerably wrong in between has put them so far out, either way.
   */
  private record Slack(long fromSecond, long toSecond, long seconds) {}

  private final Site site;

  /** The newest comes first. */
  private final List<Slack> slacks = new ArrayList<>();

  /** The newest comes first. */
  private final List<Gap> gaps = new ArrayList<>();

  private long lostSeconds;

  /** The records that follow a long gap never share a second with those before it. */
  private long firstSecond;

  Timeline(Site site) {
    this.site = site;
  }

  /** The second that a record gets now. */
  long second() {
    return Math.max(site.nowMillis / 1000, firstSecond);
  }

  long now() {
    return second() + lostSeconds;
  }

  long nowMillis() {
    return site.nowMillis + 1000 * lostSeconds;
  }

  /** The earliest moment at which a record of that second can have been made. */
  long earliest(long second) {
    long moment = second + lostSeconds;
    for (int i = 0; i < gaps.size() && second < gaps.get(i).toSecond; i++) {
      moment -= gaps.get(i).seconds;
    }
    return Math.max(Math.min(second, moment), moment - slackAt(second));
  }

  private long slackAt(long second) {
    for (int i = 0; i < slacks.size() && second < slacks.get(i).toSecond; i++) {
      if (second >= slacks.get(i).fromSecond) {
        return slacks.get(i).seconds;
      }
    }
    return 0;
  }

  /** The latest. It rises if the clock turns out to have lost time unawares. */
  long latest(long second) {
    long moment = second + lostSeconds;
    for (int i = 0; i < gaps.size() && second < gaps.get(i).fromSecond; i++) {
      moment -= gaps.get(i).seconds;
    }
    return Math.min(second + lostSeconds, moment + slackAt(second));
  }

  /** The records before the resulting second were all made before that moment. */
  long secondAt(long moment) {
    long second = moment - lostSeconds;
    for (Gap gap : gaps) {
      if (second + gap.seconds > gap.fromSecond) {
        return Math.max(second, gap.fromSecond);
      }
      second += gap.seconds;
    }
    return second;
  }

  /** Whatever precedes the result is surely more than so many seconds older than that moment. */
  long before(long moment, long seconds) {
    long result = moment - seconds;
    long earlierSeconds = lostSeconds;
    for (Gap gap : gaps) {
      earlierSeconds -= gap.seconds;
      long start = gap.fromSecond + earlierSeconds;
      if (result >= start + gap.seconds) {
        break;
      }
      result -= Math.clamp(moment - start, 0, gap.doubtSeconds);
    }
    return result;
  }

  /** How long ago that moment surely was, if each gap's doubt is its first part. */
  long leastAge(long moment) {
    long seconds = now() - moment;
    long earlierSeconds = lostSeconds;
    for (Gap gap : gaps) {
      earlierSeconds -= gap.seconds;
      long doubtEnd = gap.fromSecond + earlierSeconds + gap.doubtSeconds;
      seconds -= Math.clamp(doubtEnd - moment, 0, gap.doubtSeconds);
    }
    return Math.max(0, seconds);
  }

  /**
   * The wall clock suggests that so much time has just been lost.
   *
   * @param lastHeard no other site is known to have had a later reading of this line
   */
  void interrupt(long seconds, boolean isLong, long lastHeard, long toleratedSeconds) {
    long next = second() + 1;
    List<Gap> unheard = gaps.subList(0, gapsSince(lastHeard));
    long unheardSeconds = seconds + unheard.stream().mapToLong(Gap::seconds).sum();
    if (!unheard.isEmpty()) {
      long fromSecond = unheard.getLast().fromSecond;
      slacks.removeIf(slack -> slack.fromSecond >= fromSecond);
      slacks.addFirst(new Slack(fromSecond, next, Math.min(unheardSeconds, toleratedSeconds)));
      slacks.subList(Math.min(slacks.size(), MAX_GAPS), slacks.size()).clear();
    }
    add(new Gap(isLong ? next : next - 1, next, seconds, seconds));
    firstSecond = isLong ? next : firstSecond;
  }

  /** Another clock shows that at least so much time has passed since that moment. */
  void bearOut(long moment, long seconds) {
    long unexplained = Math.max(0, now() - moment - seconds);
    for (int i = 0, count = gapsSince(moment); i < count; i++) {
      Gap gap = gaps.get(i);
      if (gap.doubtSeconds > unexplained) {
        gaps.set(i, new Gap(gap.fromSecond, gap.toSecond, gap.seconds, unexplained));
      }
    }
  }

  /**
   * Adds time that was lost unawares, somewhere after that moment. The other gaps since then may
   * have been mistaken for it, so they lose their places too.
   */
  void stretch(long moment, long seconds, boolean surely) {
    List<Gap> later = gaps.subList(0, gapsSince(moment));
    firstSecond = second() + 1;
    var gap = new Gap(firstSecond, firstSecond, seconds, surely ? 0 : seconds);
    for (Gap other : later) {
      gap = gap.join(other);
      lostSeconds -= other.seconds;
    }
    later.clear();
    long fromSecond = Math.max(moment - lostSeconds, gaps.isEmpty() ? 0 : gaps.get(0).fromSecond);
    add(gap.join(new Gap(fromSecond, fromSecond, 0, 0)));
  }

  private int gapsSince(long moment) {
    int count = 0;
    for (long earlierSeconds = lostSeconds; count < gaps.size(); count++) {
      earlierSeconds -= gaps.get(count).seconds;
      if (gaps.get(count).fromSecond + earlierSeconds < moment) {
        break;
      }
    }
    return count;
  }

  private void add(Gap gap) {
    gaps.addFirst(gap);
    lostSeconds += gap.seconds;
    if (gaps.size() > MAX_GAPS) {
      int best = 0;
      for (int i = 1; i + 1 < gaps.size(); i++) {
        best = blur(i) <= blur(best) ? i : best;
      }
      gaps.set(best, gaps.get(best).join(gaps.remove(best + 1)));
    }
  }

  /** The share of their ages by which records would be blurred if a gap joined its predecessor. */
  private double blur(int index) {
    Gap joined = gaps.get(index).join(gaps.get(index + 1));
    return joined.seconds / (now() - earliest(joined.toSecond) + 2.0);
  }

  void save(Encoder out) {
    out.count(firstSecond);
    out.all(
        slacks, slack -> out.count(slack.fromSecond).count(slack.toSecond).count(slack.seconds));
    out.all(
        gaps,
        gap ->
            out.count(gap.fromSecond)
                .count(gap.toSecond)
                .count(gap.seconds)
                .count(gap.doubtSeconds));
  }

  void load(Decoder in) {
    firstSecond = in.count();
    slacks.addAll(in.all(() -> new Slack(in.count(), in.count(), in.count())));
    gaps.addAll(in.all(() -> new Gap(in.count(), in.count(), in.count(), in.count())));
    lostSeconds = gaps.stream().mapToLong(Gap::seconds).sum();
  }
}
