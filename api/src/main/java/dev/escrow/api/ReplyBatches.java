package dev.escrow.api;

import com.google.protobuf.ByteString;
import dev.escrow.api.v1.Problem;
import dev.escrow.api.v1.Question;
import dev.escrow.api.v1.ReplyBatch;
import dev.escrow.api.v1.TaggedReply;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Replies, as they travel on the batching stream. */
public final class ReplyBatches {
  private ReplyBatches() {}

  /** Takes the replies of a batch. */
  public interface Receiver {
    void reply(long tag, Reply reply);
  }

  /** Gathers one stream's replies into batches, on one thread at a time. */
  public static final class Writer {
    private final String site;
    private final int number;
    private final int parts;
    private ReplyBatch.Builder batch = ReplyBatch.newBuilder();

    // An overloaded node says the same to most calls, and must spend little on saying it.
    private Reply.@Nullable Problem lastProblem;
    private Problem lastEncoded = Problem.getDefaultInstance();

    /** Takes the writing node's site, and its position there. */
    public Writer(String site, int number) {
      this(site, number, 1);
    }

    public Writer(String site, int number, int parts) {
      this.parts = parts;
      this.site = site;
      this.number = number;
    }

    public void add(long tag, Reply reply) {
      if (reply instanceof Reply.Yes yes && !yes.replayed() && yes.site().equals(site)) {
        batch.addYesTags(tag).addYesUnits(yes.units());
      } else if (reply instanceof Reply.Problem problem) {
        batch.addReplies(TaggedReply.newBuilder().setTag(tag).setProblem(encode(problem)));
      } else {
        batch.addReplies(toMessage(tag, reply));
      }
    }

    /** Precedes the reply to a call that waited for another site. */
    public void markWaitedOnWan(long tag) {
      batch.addWanTags(tag);
    }

    public void add(Question question) {
      batch.addQuestions(question);
    }

    private Problem encode(Reply.Problem problem) {
      if (!problem.equals(lastProblem)) {
        lastProblem = problem;
        lastEncoded =
            Problem.newBuilder()
                .setCodeBytes(ByteString.copyFromUtf8(problem.code().text()))
                .setDetailBytes(ByteString.copyFromUtf8(problem.detail()))
                .setHoldState(problem.state() == null ? "" : problem.state().text())
                .setStewardBusy(problem.equals(Reply.Problem.STEWARD_BUSY))
                .build();
      }
      return lastEncoded;
    }

    public int size() {
      return batch.getYesTagsCount() + batch.getRepliesCount();
    }

    /** Returns what was added since the last batch, which may be nothing, and starts the next. */
    public ReplyBatch take(
        int leader,
        long fronts,
        long batchGapNanos,
        boolean ready,
        long nowNanos,
        Behind behind,
        long addedDelayNanos) {
      batch.setSite(site).setNumber(number).setLeader(leader).setFronts(fronts).setReady(ready);
      batch.setBatchGapNanos(batchGapNanos).setParts(parts == 1 ? 0 : parts);
      batch.setBehindNanos(behind.freshNanos()).setOverdueBehindNanos(behind.overdueNanos());
      ReplyBatch taken = batch.setNodeNanos(nowNanos).setAddedDelayNanos(addedDelayNanos).build();
      batch = ReplyBatch.newBuilder();
      return taken;
    }
  }

  /**
   * Loads what a balance's map needs, which is all of protobuf's descriptors. That takes about 100
   * ms, and would otherwise hold up every call that shares a thread with the first balance.
   */
  public static void preload() {
    toReply(toMessage(0, new Reply.Balance(0, 0, Map.of("site", 0L))));
  }

  public static NodeHint hint(ReplyBatch batch) {
    return new NodeHint(
        batch.getSite(),
        batch.getNumber(),
        batch.getLeader(),
        batch.getFronts(),
        batch.getBatchGapNanos(),
        batch.getReady(),
        batch.getNodeNanos(),
        new Behind(batch.getBehindNanos(), batch.getOverdueBehindNanos()),
        batch.getAddedDelayNanos());
  }

  public static void read(ReplyBatch batch, Receiver receiver) {
    String site = batch.getSite();
    for (int i = 0; i < batch.getYesTagsCount(); i++) {
      receiver.reply(batch.getYesTags(i), new Reply.Yes(batch.getYesUnits(i), site, false));
    }
    for (TaggedReply message : batch.getRepliesList()) {
      receiver.reply(message.getTag(), toReply(message));
    }
  }

  private static TaggedReply toMessage(long tag, Reply reply) {
    TaggedReply.Builder message = TaggedReply.newBuilder().setTag(tag);
    if (reply instanceof Reply.Yes yes) {
      message.setReceipt(Messages.toMessage(yes));
    } else if (reply instanceof Reply.Hold hold) {
      message.setHold(HoldMessages.toMessage(hold));
    } else if (reply instanceof Reply.Refund refund) {
      message.setRefund(Messages.toMessage(refund));
    } else if (reply instanceof Reply.Cancellation outcome) {
      message.setCancel(Messages.toMessage(outcome));
    } else if (reply instanceof Reply.Freeze freeze) {
      message.setFreeze(Messages.toMessage(freeze));
    } else if (reply instanceof Reply.Balance balance) {
      message.setBalance(Messages.toMessage(balance));
    } else if (reply instanceof Reply.PartialBalance partial) {
      message.setBalance(Messages.toMessage(partial));
    } else {
      message.setLocalBalance(Messages.toMessage((Reply.LocalBalance) reply));
    }
    return message.build();
  }

  private static Reply toReply(TaggedReply message) {
    return switch (message.getOutcomeCase()) {
      case RECEIPT -> Messages.toReply(message.getReceipt());
      case PROBLEM ->
          message.getProblem().getStewardBusy()
              ? Reply.Problem.STEWARD_BUSY
              : new Reply.Problem(
                  Code.ofText(message.getProblem().getCode()),
                  message.getProblem().getDetail(),
                  HoldState.ofText(message.getProblem().getHoldState()));
      case HOLD -> HoldMessages.toReply(message.getHold());
      case REFUND -> Messages.toReply(message.getRefund());
      case CANCEL -> Messages.toReply(message.getCancel());
      case FREEZE -> Messages.toReply(message.getFreeze());
      case BALANCE -> Messages.toReply(message.getBalance());
      case LOCAL_BALANCE -> Messages.toReply(message.getLocalBalance());
      case OUTCOME_NOT_SET ->
          new Reply.Problem(Code.UNAVAILABLE, "the node's reply is newer than this client");
    };
  }
}
