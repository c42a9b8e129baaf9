package dev.escrow.api;

import static dev.escrow.api.Timestamps.toInstant;
import static dev.escrow.api.Timestamps.toTimestamp;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.escrow.api.v1.AcknowledgeRequest;
import dev.escrow.api.v1.FeedClockError;
import dev.escrow.api.v1.FeedEvent;
import dev.escrow.api.v1.ListAccountsResponse;
import dev.escrow.api.v1.ListEventsRequest;
import dev.escrow.api.v1.ListEventsResponse;
import dev.escrow.api.v1.SumAccountsResponse;
import io.grpc.Metadata;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Converts between the feed's types and the messages of feed.proto. */
public final class FeedMessages {
  private static final Metadata.Key<String> OLDEST =
      Metadata.Key.of("escrow-oldest", Metadata.ASCII_STRING_MARSHALLER);

  private FeedMessages() {}

  /** The query must be valid. */
  public static ListEventsRequest toMessage(EventQuery query) {
    var request =
        ListEventsRequest.newBuilder()
            .setLimit((int) query.limit())
            .setAccount(requireNonNullElse(query.account(), ""))
            .setWaitSeconds(query.waitSeconds());
    query.after().ifPresent(request::setAfter);
    query.last().ifPresent(request::setLast);
    return request.build();
  }

  public static ListEventsResponse toMessage(FeedReply.Events page) {
    var response =
        ListEventsResponse.newBuilder()
            .setNext(page.next())
            .setMore(page.more())
            .setStamp(page.stamp())
            .setThrough(toTimestamp(page.through()));
    for (ClockError error : page.clockErrors()) {
      response
          .addClockErrorsBuilder()
          .setSince(toTimestamp(error.since()))
          .setUntil(toTimestamp(error.until()))
          .setMostMillis(error.most().toMillis());
    }
    for (LostTime lost : page.lostTimes()) {
      response
          .addLostTimesBuilder()
          .setSince(toTimestamp(lost.since()))
          .setUntil(toTimestamp(lost.until()));
    }
    for (Event event : page.events()) {
      var message =
          FeedEvent.newBuilder()
              .setSite(event.site())
              .setSeq(event.seq())
              .setTime(toTimestamp(event.time()))
              .setType(event.type().text())
              .setAccount(event.account())
              .setId(event.id())
              .setRef(event.ref())
              .setUnits(event.units())
              .setRefunded(event.refunded())
              .setCapture(event.isCapture());
      Instant heldAt = event.heldAt();
      if (heldAt != null) {
        message.setHeldAt(toTimestamp(heldAt));
      }
      Event.Totals totals = event.totals();
      if (totals != null) {
        message
            .getTotalsBuilder()
            .setWrittenOff(totals.writtenOff())
            .setRefunded(totals.refunded())
            .setFencedSites(totals.fencedSites());
      }
      Instant expiry = event.expiresAt();
      response.addEvents(expiry == null ? message : message.setExpiresAt(toTimestamp(expiry)));
    }
    return response.build();
  }

  public static ListAccountsResponse toMessage(FeedReply.Accounts page) {
    var response =
        ListAccountsResponse.newBuilder()
            .addAllAccounts(page.accounts())
            .setNothingExpires(page.nothingExpires());
    page.next().ifPresent(response::setNext);
    return response.build();
  }

  public static AcknowledgeRequest toMessage(Acknowledgement word) {
    return AcknowledgeRequest.newBuilder()
        .setArchiver(word.archiver())
        .setCluster(word.cluster())
        .setSite(word.site())
        .setSeq(word.seq())
        .setEverySite(word.everySite())
        .setStamp(word.proof().stamp())
        .setSeqMillis(word.proof().seqMillis())
        .setRound(word.proof().round())
        .setNonce(word.proof().nonce())
        .build();
  }

  public static SumAccountsResponse toMessage(FeedSums sums) {
    var response =
        SumAccountsResponse.newBuilder().setSeq(sums.seq()).addAllMembers(sums.members());
    for (FeedSums.Part part : sums.parts()) {
      response
          .addPartsBuilder()
          .setPurchased(part.purchased())
          .setRemaining(part.remaining())
          .setStewards(part.isStewards())
          .putAllSpent(part.spent())
          .setUnfrozen(part.wasUnfrozen());
    }
    return response.build();
  }

  public static FeedSums toSums(SumAccountsResponse response) {
    return new FeedSums(
        response.getSeq(),
        Set.copyOf(response.getMembersList()),
        response.getPartsList().stream()
            .map(
                part ->
                    new FeedSums.Part(
                        part.getPurchased(),
                        part.getRemaining(),
                        part.getStewards(),
                        part.getSpentMap(),
                        part.getUnfrozen()))
            .toList());
  }

  public static Acknowledgement toAcknowledgement(AcknowledgeRequest request) {
    return new Acknowledgement(
        request.getArchiver(),
        request.getCluster(),
        request.getSite(),
        request.getSeq(),
        request.getEverySite(),
        new Acknowledgement.Proof(
            request.getStamp(), request.getSeqMillis(), request.getRound(), request.getNonce()));
  }

  public static EventQuery toQuery(ListEventsRequest request) {
    return new EventQuery(
        request.hasAfter() ? OptionalLong.of(request.getAfter()) : OptionalLong.empty(),
        request.hasLast() ? OptionalLong.of(request.getLast()) : OptionalLong.empty(),
        request.getLimit() == 0 ? EventQuery.DEFAULT_LIMIT : request.getLimit(),
        request.getAccount().isEmpty() ? null : request.getAccount(),
        Duration.ofSeconds(Integer.toUnsignedLong(request.getWaitSeconds())));
  }

  public static FeedReply toReply(ListEventsResponse response) {
    return new FeedReply.Events(
        response.getEventsList().stream().map(FeedMessages::toEvent).toList(),
        response.getNext(),
        response.getMore(),
        toInstant(response.getThrough()),
        response.getClockErrorsList().stream().map(FeedMessages::toClockError).toList(),
        response.getStamp(),
        response.getLostTimesList().stream()
            .map(lost -> new LostTime(toInstant(lost.getSince()), toInstant(lost.getUntil())))
            .toList());
  }

  public static FeedReply toReply(ListAccountsResponse response) {
    return new FeedReply.Accounts(
        List.copyOf(response.getAccountsList()),
        response.hasNext() ? OptionalLong.of(response.getNext()) : OptionalLong.empty(),
        response.getNothingExpires());
  }

  public static StatusRuntimeException toError(FeedReply.Failure failure) {
    StatusRuntimeException error = Messages.toError(failure.problem());
    if (failure.problem().code() == Code.EXPIRED) {
      requireNonNull(error.getTrailers()).put(OLDEST, Long.toString(failure.oldest()));
    }
    return error;
  }

  public static FeedReply.Failure toFailure(StatusRuntimeException error) {
    String oldest = error.getTrailers() == null ? null : error.getTrailers().get(OLDEST);
    return new FeedReply.Failure(
        Messages.toProblem(error), oldest == null ? 0 : Long.parseLong(oldest));
  }

  private static ClockError toClockError(FeedClockError error) {
    return new ClockError(
        toInstant(error.getSince()),
        toInstant(error.getUntil()),
        Duration.ofMillis(error.getMostMillis()));
  }

  private static Event toEvent(FeedEvent event) {
    var totals = event.getTotals();
    return new Event(
        event.getSite(),
        event.getSeq(),
        toInstant(event.getTime()),
        Event.Type.ofText(event.getType()),
        event.getAccount(),
        event.getId(),
        event.getRef(),
        event.getUnits(),
        event.getRefunded(),
        event.hasExpiresAt() ? toInstant(event.getExpiresAt()) : null,
        event.getCapture(),
        event.hasHeldAt() ? toInstant(event.getHeldAt()) : null,
        event.hasTotals()
            ? new Event.Totals(
                totals.getWrittenOff(), totals.getRefunded(), totals.getFencedSites())
            : null);
  }
}
