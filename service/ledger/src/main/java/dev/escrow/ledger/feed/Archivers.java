package dev.escrow.ledger.feed;

import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Message.Archiving;
import dev.escrow.ledger.model.Registration;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.proto.ArchiversState;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The archivers that this site keeps its events for, and how far each has them.
 *
 * <p>An archiver registers with its first acknowledgement at any site. Each site passes on what is
 * new to it, so one that the archiver cannot reach, or that joins later, keeps its events too.
 * Acknowledgements stay at their site. See journal/bug-events-dropped-unarchived.md.
 */
public final class Archivers {
  public static final int MOST = 100;

  private record Round(long number, long nonce) {
    static final Round FIRST = new Round(0, 0);
  }

  private final int self;
  private final SortedMap<String, Registration> registrations = new TreeMap<>();
  private final SortedMap<Integer, Long> finalSeqs = new TreeMap<>();

  /** It has exactly the archivers whose registrations cover this site. */
  private final SortedMap<String, Long> acknowledged = new TreeMap<>();

  /** Each archiver's last. Two clones draw different nonces, so only one can go on from it. */
  private final Map<String, Round> rounds = new TreeMap<>();

  private int toldSites;

  Archivers(int self) {
    this.self = self;
  }

  /** The latest word counts, even if it is lower, since an archive may go back to its backup. */
  Answer acknowledge(Request.Acknowledge word) {
    Registration known = registrations.getOrDefault(word.archiver(), Registration.NONE);
    if (!known.covers(self) && acknowledged.size() >= MOST) {
      return Answer.No.TOO_MANY_ARCHIVERS;
    }
    var round = new Round(word.round(), word.nonce());
    Round last = roundOf(word.archiver());
    if (round.number <= last.number && !round.equals(last)) {
      return Answer.No.ARCHIVER_CLONED;
    }
    rounds.put(word.archiver(), round);
    learn(word.archiver(), known.covering(word.everySite() ? Registration.EVERY_SITE : 1 << self));
    acknowledged.put(word.archiver(), word.seq());
    return new Answer.Yes(0, self, false);
  }

  private Round roundOf(String archiver) {
    return rounds.getOrDefault(archiver, Round.FIRST);
  }

  /** An archiver that still runs registers again with its next acknowledgement. */
  public Answer release(String archiver) {
    Registration known = registrations.get(archiver);
    if (known == null) {
      return Answer.No.NO_SUCH_ARCHIVER;
    }
    if (known.sites() != 0) {
      learn(archiver, known.released());
    }
    return new Answer.Yes(0, self, known.sites() == 0);
  }

  public void learn(Archiving news) {
    news.registrations().forEach(this::learn);
    news.finalSeqs().forEach(this::learnEnd);
  }

  private void learn(String archiver, Registration heard) {
    Registration merged = registrations.getOrDefault(archiver, Registration.NONE).merge(heard);
    if (!merged.equals(registrations.put(archiver, merged))) {
      toldSites = 0;
    }
    if (merged.covers(self)) {
      acknowledged.putIfAbsent(archiver, 0L);
    } else {
      acknowledged.remove(archiver);
      rounds.remove(archiver);
    }
  }

  /** Notes where a retiring site's feed ends, so that archivers can find out once it is gone. */
  public void learnEnd(int site, long seq) {
    if (!knowsEnd(site, seq)) {
      finalSeqs.put(site, seq);
      toldSites = 0;
    }
  }

  public boolean knowsEnd(int site, long seq) {
    return finalSeqs.getOrDefault(site, -1L) >= seq;
  }

  /** Whether no archiver has ever registered, as far as this site knows. */
  public boolean areUnknown() {
    return registrations.isEmpty();
  }

  /** Those of these sites that the caller must now send what is {@link #shared}, a bit each. */
  public int takeUntold(int sites) {
    int untold = areUnknown() ? 0 : sites & ~toldSites;
    toldSites |= untold;
    return untold;
  }

  public Archiving shared() {
    return new Archiving(new TreeMap<>(registrations), new TreeMap<>(finalSeqs));
  }

  /** By name, the number of the last event that each of this site's archivers has on its disk. */
  public Map<String, Long> acknowledged() {
    return Collections.unmodifiableMap(acknowledged);
  }

  /** No archiver lacks an event up to this number. */
  public long leastAcknowledged() {
    return acknowledged.isEmpty() ? Long.MAX_VALUE : Collections.min(acknowledged.values());
  }

  ArchiversState save() {
    var state = ArchiversState.newBuilder().setShared(shared().toProto()).setToldSites(toldSites);
    acknowledged.forEach(
        (name, seq) ->
            state
                .addAcknowledgementsBuilder()
                .setName(name)
                .setSeq(seq)
                .setRound(roundOf(name).number)
                .setNonce(roundOf(name).nonce));
    return state.build();
  }

  void load(ArchiversState state) {
    learn(Archiving.of(state.getShared()));
    for (ArchiversState.Acknowledgement each : state.getAcknowledgementsList()) {
      acknowledged.put(each.getName(), each.getSeq());
      rounds.put(each.getName(), new Round(each.getRound(), each.getNonce()));
    }
    toldSites = state.getToldSites();
  }
}
