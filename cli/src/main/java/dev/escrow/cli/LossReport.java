package dev.escrow.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.escrow.ledger.model.Loss;
import java.math.BigInteger;
import java.util.Collection;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Accounts' losses as a table, or as JSON. */
record LossReport(Collection<Loss> losses, Set<String> lostBooks) {
  private static final String LINE = "%-32s %16s %16s%n";

  ObjectNode json() {
    return Output.object()
        .put("units", sum(Loss::units))
        .put("credited", sum(Loss::credited))
        .putPOJO("lost_books", lostBooks)
        .putPOJO("accounts", losses);
  }

  String text(String fate) {
    var text = new StringBuilder(LINE.formatted("ACCOUNT", "UNITS", "CREDITED"));
    losses.forEach(
        loss -> text.append(LINE.formatted(loss.account(), loss.units(), loss.credited())));
    if (!lostBooks.isEmpty()) {
      text.append("The books of ")
          .append(String.join(" and ", lostBooks))
          .append(" are gone, so their accounts' losses are UNKNOWN.")
          .append(" What is listed for them includes any spending that no survivor heard of.")
          .append(" To find those accounts, see ./escrow credit --unknown-among.\n");
    }
    BigInteger credited = sum(Loss::credited);
    return text
        + "%d units of %d accounts were %s".formatted(sum(Loss::units), losses.size(), fate)
        + (credited.signum() > 0 ? ", and " + credited + " have been credited" : "");
  }

  /** A thousand full accounts would overflow a long. */
  private BigInteger sum(ToLongFunction<Loss> figure) {
    return losses.stream()
        .map(loss -> BigInteger.valueOf(figure.applyAsLong(loss)))
        .reduce(BigInteger.ZERO, BigInteger::add);
  }
}
