package dev.escrow.ledger.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.EvenSplit;
import dev.escrow.ledger.Ledger;
import dev.escrow.ledger.MemoryLedgerStorage;
import dev.escrow.ledger.Sites;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.Objections;
import dev.escrow.ledger.context.Observer;
import dev.escrow.ledger.state.LedgerStorage;
import dev.escrow.ledger.state.RunningDigest;
import dev.escrow.ledger.state.Snapshot;
import dev.escrow.ledger.state.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two replicas of one site, of which the second may be made wrong. */
class DigestTest {
  private static final Topology ONE_SITE =
      new Topology(List.of("lab"), List.of(0), new int[1][1], Topology.DEFAULT_RETENTION_SECONDS);
  private static final Key ACME = Sites.key("acme");
  private static final Request ORDER =
      new Request.Purchase(ACME, "acme", Sites.own("order"), 100, 0);
  private static final Request JOB = new Request.Redeem(ACME, Sites.own("job"), 5);

  private final LedgerStorage secondShelf = new MemoryLedgerStorage();
  private final Ledger first = ledgerOn(new MemoryLedgerStorage());
  private Ledger second = ledgerOn(secondShelf);

  @Test
  void aReplicaThatIsLoadedFromAnImageInMidRoundAgrees() {
    finishRound(ORDER);
    List.of(first, second).forEach(ledger -> ledger.apply(entry(null, JOB)));
    List<byte[]> blocks = blocksOf(second);
    second = ledgerOn(secondShelf);
    second.load(blocks.iterator());
    finishRound();
    assertThat(second.digest()).isEqualTo(first.digest());
  }

  @ParameterizedTest
  @ValueSource(longs = {3_600, 864_000})
  void aReplicaThatReplaysTheLogUnderAFileWithAnotherPeriodAgrees(long editedSeconds) {
    List<String> names = List.of("lab", "far");
    var logged = new Topology(names, List.of(0), new int[2][2], 86_400);
    var edited = new Topology(names, List.of(0), new int[2][2], editedSeconds);
    List<Ledger> replicas =
        Stream.of(logged, edited)
            .map(
                file ->
                    new Ledger(
                        file, 0, new EvenSplit(), new MemoryLedgerStorage(), new Observer() {}))
            .toList();

    for (Entry entry : List.of(entryWith(logged.timing(), null, ORDER), entry(null, JOB))) {
      replicas.forEach(replica -> replica.apply(entry));
    }

    assertThat(blocksOf(replicas.getLast()))
        .containsExactlyElementsOf(blocksOf(replicas.getFirst()));
  }

  private static List<byte[]> blocksOf(Ledger ledger) {
    Snapshot image = ledger.image();
    List<byte[]> blocks = new ArrayList<>();
    for (byte[] block; (block = image.next()) != null; ) {
      blocks.add(block);
    }
    return blocks;
  }

  @Test
  void aReplicaWhoseShelfHasLostAnIdAppliesNothingOnceTheOthersDigestIsInTheLog() {
    finishRound(ORDER, JOB);
    secondShelf.charges(IdKind.OWN).forgetBefore(1);
    finishRound(JOB);
    long ticket = second.nextTicket();
    assertThatThrownBy(() -> finishRound(JOB)).isInstanceOf(Digest.MismatchException.class);
    assertThat(second.nextTicket()).isEqualTo(ticket);
  }

  @Test
  void aWrongRowIsFoundWhereverItLiesThoughNoRequestTouchesIt() {
    for (int wrong : List.of(0, 255, 256, 1024, 1999)) {
      Table right = tableOf(2000);
      Table other = tableOf(2000);
      other.findOrAdd(other.key(wrong)).add(3, 1);
      assertThat(digestAfterEightRounds(other)).isNotEqualTo(digestAfterEightRounds(right));
    }
  }

  @Test
  void theLayoutOfATableDoesNotCount() {
    Table wide = tableOf(10);
    wide.findOrAdd(wide.key(0)).set(9, Long.MAX_VALUE);
    wide.findOrAdd(wide.key(0)).set(9, 0);
    assertThat(digestAfterEightRounds(wide)).isEqualTo(digestAfterEightRounds(tableOf(10)));
  }

  private static Table tableOf(int rows) {
    var table = new Table();
    IntStream.range(0, rows).forEach(row -> table.findOrAdd(Sites.key("a" + row)).set(0, row));
    return table;
  }

  private static Digest digestAfterEightRounds(Table table) {
    var digest = new RunningDigest();
    IntStream.range(0, 8).forEach(_ -> digest.finishRound(List.of(table)));
    return digest.lastRound();
  }

  private static Ledger ledgerOn(LedgerStorage storage) {
    return new Ledger(ONE_SITE, 0, new EvenSplit(), storage, new Observer() {});
  }

  private void finishRound(Request... requests) {
    Entry entry = entry(first.digest(), requests);
    first.apply(entry);
    second.apply(entry);
  }

  private static Entry entry(@Nullable Digest agreed, Request... requests) {
    return entryWith(null, agreed, requests);
  }

  private static Entry entryWith(
      Topology.@Nullable Timing timing, @Nullable Digest agreed, Request... requests) {
    var entry =
        new Entry(
            0,
            0,
            View.CONNECTED,
            false,
            Objections.News.NONE,
            timing,
            List.of(),
            List.of(),
            List.of(requests),
            Entry.Disks.AMPLE,
            agreed,
            Map.of(),
            List.of());
    return Entry.decode(new Decoder(entry.encode(new Encoder()).take()));
  }
}
