package dev.escrow.ledger;

import static dev.escrow.ledger.Sites.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.state.Chunk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every site has a book for every account, and every checkpoint writes them all. */
class BookSizeTest {
  private static final int ACCOUNTS = 4 * Chunk.ROWS;
  private static final int SITES = 12;
  private static final List<Integer> STEWARDS = List.of(0, 1, 2, 3);

  private final Sites sites = new Sites(SITES, STEWARDS, 20, new EvenSplit());

  @Test
  void aStewardsBooksOfOtherStewardsAccountsStayNarrow() {
    for (int seller = 0; seller < SITES; seller++) {
      sites.sendAll(seller, purchasesAt(seller));
    }
    sites.runUntilQuiet();

    assertThat(sites.ledger(STEWARDS.getFirst()).imageBytes() / ACCOUNTS).isLessThan(100);
  }

  private List<Request> purchasesAt(int seller) {
    return IntStream.iterate(seller, i -> i < ACCOUNTS, i -> i + SITES)
        .mapToObj(i -> "a" + i)
        .<Request>map(
            name ->
                new Request.Purchase(
                    key(name), name, sites.minted(name, seller), 1_200_000, seller))
        .toList();
  }
}
