package dev.escrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.Objections;
import dev.escrow.ledger.model.View;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site's departed nodes are a set of 64 bits, and every such set must be written and read. */
class DeparturesEncodingTest {
  private final Sites sites = new Sites(2, 50, new EvenSplit());

  private Entry departureOf(int node) {
    return new Entry(
        0,
        sites.wallMillis,
        View.CONNECTED,
        false,
        Objections.News.NONE,
        null,
        List.of(),
        List.of(),
        List.of(),
        Entry.Disks.AMPLE,
        null,
        Map.of(1, 1L << node),
        List.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {61, 62, 63})
  void inAnEntry(int node) {
    Entry read = Entry.decode(new Decoder(departureOf(node).encode(new Encoder()).take()));

    assertThat(read.departures()).isEqualTo(Map.of(1, 1L << node));
  }

  @ParameterizedTest
  @ValueSource(ints = {61, 62, 63})
  void inACheckpoint(int node) {
    sites.ledger(0).apply(departureOf(node));
    sites.reload(0);

    assertThat(sites.ledger(0).departedFrom(1)).isEqualTo(1L << node);
  }
}
