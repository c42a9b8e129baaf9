package dev.escrow.ledger.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.model.Topology;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/** A {@link Position} in each payer's stream. It never changes. */
public final class Positions {
  public static final Positions START = new Positions(new long[0]);

  /** The last element is never {@link Position#START}, so equal vectors have equal arrays. */
  private final long[] byPayer;

  private Positions(long[] byPayer) {
    int size = byPayer.length;
    while (size > 0 && byPayer[size - 1] == Position.START) {
      size--;
    }
    this.byPayer = size == byPayer.length ? byPayer : Arrays.copyOf(byPayer, size);
  }

  public static Positions byPayer(IntToLongFunction position) {
    long[] all = new long[Topology.MAX_SITES];
    Arrays.setAll(all, position);
    return new Positions(all);
  }

  public static Positions fromList(List<Long> byPayer) {
    return new Positions(byPayer.stream().mapToLong(Long::longValue).toArray());
  }

  public List<Long> toList() {
    return Arrays.stream(byPayer).boxed().toList();
  }

  public long of(int payer) {
    return payer < byPayer.length ? byPayer[payer] : Position.START;
  }

  public boolean cover(ChargeRecord charge) {
    return charge.position() <= of(charge.payer());
  }

  /** Whether these are at least the others, for every payer in the mask. */
  public boolean reach(Positions others, int payers) {
    for (int payer = 0; payer < others.byPayer.length; payer++) {
      if ((payers >> payer & 1) != 0 && of(payer) < others.byPayer[payer]) {
        return false;
      }
    }
    return true;
  }

  public boolean reach(Positions others) {
    return reach(others, ~0);
  }

  /** The same, with the payer's position at least this high. */
  public Positions raised(int payer, long position) {
    if (position <= of(payer)) {
      return this;
    }
    long[] all = Arrays.copyOf(byPayer, Math.max(byPayer.length, payer + 1));
    all[payer] = position;
    return new Positions(all);
  }

  /** The same, with those payers' positions no higher than this. */
  public Positions lowered(int payers, long position) {
    return byPayer(payer -> (payers >> payer & 1) != 0 ? Math.min(of(payer), position) : of(payer));
  }

  public Positions min(Positions others) {
    return byPayer(payer -> Math.min(of(payer), others.of(payer)));
  }

  public Positions max(Positions others) {
    return byPayer(payer -> Math.max(of(payer), others.of(payer)));
  }

  public Encoder encode(Encoder out) {
    out.count(byPayer.length);
    for (long position : byPayer) {
      out.count(position);
    }
    return out;
  }

  public static Positions decode(Decoder in) {
    long[] all = new long[in.below(Topology.MAX_SITES + 1)];
    Arrays.setAll(all, _ -> in.count());
    return new Positions(all);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Positions that && Arrays.equals(byPayer, that.byPayer);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(byPayer);
  }

  @Override
  public String toString() {
    return Arrays.toString(byPayer);
  }
}
