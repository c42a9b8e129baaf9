package dev.escrow.ledger.state;

import dev.escrow.ledger.context.Reconfiguration;
import dev.escrow.ledger.model.Key;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * A list of figures that a site sends their accounts' stewards again after a {@link
 * Reconfiguration}. The list may grow meanwhile, but its items must keep their positions.
 *
 * @param restate sends the item at that position in the urgent lane
 */
public record Restatement(LongSupplier size, LongFunction<Key> account, LongConsumer restate) {
  public static final Restatement NONE = of(new Table(), _ -> {});

  public static Restatement of(Table table, Consumer<Key> restate) {
    LongFunction<Key> account = row -> table.key((int) row);
    return new Restatement(table::size, account, row -> restate.accept(account.apply(row)));
  }
}
