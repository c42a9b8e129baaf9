package dev.escrow.core.dedup;

import java.util.List;

/**
 * What an index replica tells its site's log. Reports may be lost, repeated and reordered.
 *
 * @param ranges the hash ranges that it speaks for, a bit each
 * @param generation the highest among the records that it has compared
 * @param tick likewise
 * @param matches every match within these watermarks that the logged ones do not cover
 */
public record IndexReport(
    int slot,
    int ranges,
    long generation,
    long tick,
    Watermarks watermarks,
    List<Match> matches,
    List<AskMatch> askMatches) {
  /** Two duplicates, in {@link ChargeRecord#ORDER}. */
  public record Match(ChargeRecord earlier, ChargeRecord later) {}

  /** A charge of the ID of the {@link OpenAsk} at that position. */
  public record AskMatch(long ask, ChargeRecord charge) {}
}
