package dev.escrow.archive;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.ClockError;
import dev.escrow.api.Code;
import dev.escrow.api.Event;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.LostTime;
import dev.escrow.api.Reply;
import dev.escrow.api.v1.StatusResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One site's feed in memory. */
final class FakeFeed implements Feed {
  final String site;
  final List<Event> events = new ArrayList<>();
  final List<ClockError> clockErrors = new ArrayList<>();
  final List<LostTime> lostTimes = new ArrayList<>();
  final List<Acknowledgement> acknowledged = new ArrayList<>();
  long throughMillis;
  int trimmed;
  long stamp;
  int part;
  int parts;
  List<String> fenced = List.of();

  /** It is empty for release 1.0. */
  String cluster = "";

  volatile @Nullable Code failure;

  /** A larger page does not get through the link. */
  int largestPage = Integer.MAX_VALUE;

  FakeFeed(String site) {
    this.site = site;
  }

  void add(long millis, Event.Type type, String account, String id, long units) {
    add(millis, type, account, id, units, null);
  }

  void add(
      long millis,
      Event.Type type,
      String account,
      String id,
      long units,
      @Nullable Instant expiry) {
    events.add(
        new Event(
            site,
            events.size() + 1,
            Instant.ofEpochMilli(millis),
            type,
            account,
            id,
            refOf(id),
            units,
            0,
            expiry));
    throughMillis = millis + 1;
  }

  void addCapture(long millis, String account, String id, long units, @Nullable Instant heldAt) {
    events.add(
        new Event(
            site,
            events.size() + 1,
            Instant.ofEpochMilli(millis),
            Event.Type.REDEMPTION,
            account,
            id,
            refOf(id),
            units,
            0,
            null,
            true,
            heldAt));
    throughMillis = millis + 1;
  }

  static String refOf(String id) {
    return "%024x".formatted(id.hashCode());
  }

  @Override
  public String site() {
    return site;
  }

  @Override
  public int part() {
    return part;
  }

  @Override
  public List<String> addresses() {
    return List.of(cluster + ":8200");
  }

  @Override
  public Optional<StatusResponse> status() {
    return Optional.of(
        StatusResponse.newBuilder()
            .setSite(site)
            .setCluster(cluster)
            .setParts(parts)
            .putReach(site, "up")
            .addAllFenced(fenced)
            .build());
  }

  @Override
  public FeedReply read(EventQuery query) {
    Code code = failure;
    if (code != null) {
      return new FeedReply.Failure(code, "");
    }
    long after = query.after().orElse(trimmed);
    if (after < trimmed || after > events.size()) {
      return new FeedReply.Failure(after < trimmed ? Code.EXPIRED : Code.INVALID, "");
    }
    int end = (int) Math.min(events.size(), after + query.limit());
    if (end - after > largestPage) {
      return new FeedReply.Failure(Code.UNAVAILABLE, "deadline exceeded");
    }
    return new FeedReply.Events(
        List.copyOf(events.subList((int) after, end)),
        end,
        end < events.size(),
        Instant.ofEpochMilli(throughMillis),
        List.copyOf(clockErrors),
        stamp,
        List.copyOf(lostTimes));
  }

  @Override
  public Optional<Reply.Problem> acknowledge(Acknowledgement word) {
    acknowledged.add(word);
    return Optional.ofNullable(failure).map(code -> new Reply.Problem(code, ""));
  }

  /** Copies it as an archiver does that has just started. */
  void copyTo(Archive archive) {
    var writer = new PageWriter(archive);
    var copier = new FeedCopier(this, archive, writer);
    try {
      while (copier.step().isZero()) {}
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    writer.step();
  }
}
