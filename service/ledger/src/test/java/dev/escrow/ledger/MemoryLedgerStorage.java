package dev.escrow.ledger;

import static dev.escrow.base.Invariants.check;

import dev.escrow.base.Invariants;
import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.state.LedgerStorage;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The plain collections that a {@link LedgerStorage} must behave like. */
public final class MemoryLedgerStorage implements LedgerStorage {
  private final Map<IdKind, MemoryCharges> charges = new EnumMap<>(IdKind.class);
  private final Map<Integer, MemorySpool> spools = new HashMap<>();

  @Override
  public Charges charges(IdKind kind) {
    return charges.computeIfAbsent(kind, _ -> new MemoryCharges());
  }

  @Override
  public Spool spool(int number) {
    return spools.computeIfAbsent(number, _ -> new MemorySpool());
  }

  private static final class MemoryCharges implements Charges {
    private final Map<Key, Charge> byId = new HashMap<>();
    private List<Seconds> spared = List.of();
    private long horizonSecond;

    @Override
    public @Nullable Charge get(Key id) {
      Charge charge = byId.get(id);
      return charge != null && charge.second() >= horizonSecond ? charge : null;
    }

    @Override
    public @Nullable Charge getSpared(Key id) {
      Charge charge = byId.get(id);
      return charge != null && isSpared(charge) ? charge : null;
    }

    private boolean isSpared(Charge charge) {
      return spared.stream().anyMatch(each -> each.overlap(charge.second(), charge.second()));
    }

    @Override
    public void spare(List<Seconds> seconds) {
      spared = seconds;
      forgetBefore(horizonSecond);
    }

    @Override
    public void put(Key id, Charge charge) {
      byId.put(id, charge);
    }

    @Override
    public void forgetBefore(long second) {
      horizonSecond = second;
      byId.values().removeIf(charge -> charge.second() < second && !isSpared(charge));
    }
  }

  private static final class MemorySpool implements Spool {
    private final List<byte[]> records = new ArrayList<>();
    private long start;

    @Override
    public long start() {
      return start;
    }

    @Override
    public long end() {
      return records.size();
    }

    @Override
    public void append(byte[] record) {
      records.add(record);
    }

    @Override
    public byte[] read(long number) {
      Invariants.check(number >= start, "a trimmed record is not read");
      return records.get((int) number);
    }

    @Override
    public void trim(long number) {
      check(number >= start && number <= end(), "a trim lies between the start and the end");
      start = number;
    }
  }
}
