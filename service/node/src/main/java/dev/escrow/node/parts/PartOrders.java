package dev.escrow.node.parts;

import dev.escrow.api.Acknowledgement;
import dev.escrow.api.EventQuery;
import dev.escrow.api.FeedReply;
import dev.escrow.api.FeedSums;
import dev.escrow.api.Reply;
import dev.escrow.ledger.model.Loss;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What an operator or a billing system may ask about one part of the accounts, on that part's loop.
 * Any of it can be repeated.
 */
public interface PartOrders {
  /**
   * One page of the accounts that the node's site stewards.
   *
   * @param heir who would take over from the site in question, if that is a steward
   * @param lostBooks the first stewards whose accounts this site took over without their books
   * @param suspended those whose accounts take no new own-ID purchase until they are reopened here
   * @param fenced the sites whose fences this site has heard of
   * @param counting whether it has yet to work out what was lost with them
   */
  record Survey(
      Loss.Page page,
      @Nullable String heir,
      List<String> lostBooks,
      List<String> suspended,
      List<String> fenced,
      boolean counting) {}

  /** Gives up on a site for ever. It must be cut off from this one, and most sites must not be. */
  void fence(String site, boolean asMinority, Consumer<Reply> done);

  /** Gives the accounts that this site stewards to another member. */
  void moveTo(String site, Consumer<Reply> done);

  /** Has this site take no new work, and hand back all that it has. It cannot be undone. */
  void retire(Consumer<Reply> done);

  /** Takes this site out of the cluster, once it has finished retiring. */
  void leave(Consumer<Reply> done);

  /** Tells what that order would now be told, as far as this replica knows. It changes nothing. */
  void rehearse(SiteChange change, Consumer<Reply> done);

  /** The answer is empty if this replica may be far behind. */
  void standing(Consumer<Optional<Standing>> done);

  /** Gives back units that were written off, until so many have been in all. */
  void credit(String account, long totalUnits, Consumer<Reply> done);

  /**
   * Replies yes if a purchase was credited under this own ID, {@code expired} if the ID is blocked,
   * and otherwise {@code not_found}.
   *
   * @param block whether to block the ID unless it was credited; the account must be suspended
   */
  void reconcile(String account, String id, boolean block, Consumer<Reply> done);

  /** Ends the suspension of a first steward's accounts, which this site must have taken over. */
  void reopen(String firstSteward, Consumer<Reply> done);

  /**
   * Has the site accept a newer version of the protocol, which the other sites then do too. Only
   * the leader takes this order, and only if every member knows the version.
   */
  void acceptVersion(int version, Consumer<Reply> done);

  /**
   * Reads the site's feed, and waits for events only while the read is awaited. That question and
   * the reply may come on any thread.
   */
  void events(EventQuery query, BooleanSupplier isAwaited, Consumer<FeedReply> done);

  default void events(EventQuery query, Consumer<FeedReply> done) {
    events(query, () -> true, done);
  }

  /** Lists the accounts that the site has heard of. The reply may come on any thread. */
  void accounts(long from, Consumer<FeedReply> done);

  /** Tells the site's parts of these accounts, unless this node may be behind its site. */
  void sums(List<String> accounts, Consumer<Optional<FeedSums>> done);

  /** Registers an archiver, and has the site keep its later events for it. */
  void acknowledge(Acknowledgement word, Consumer<Reply> done);

  /** Has all sites keep no more events for an archiver. */
  void releaseArchiver(String archiver, Consumer<Reply> done);

  /**
   * @param isCurrent whether the replica had caught up with all that its site had done by the call
   * @param survey null if it had not, or if the site in question is no member
   */
  record Surveyed(boolean isCurrent, @Nullable Survey survey) {
    public static final Surveyed BEHIND = new Surveyed(false, null);
  }

  /** What a fence of that site would write off, or without a site what has been written off. */
  void survey(@Nullable String site, long from, Consumer<Surveyed> done);
}
