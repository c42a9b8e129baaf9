package dev.escrow.core;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The plain collections that a {@link Shelf} must behave like. */
final class MemoryShelf implements Shelf {
  private final Map<Key, Charge> charges = new HashMap<>();
  private final Map<Integer, MemorySpool> spools = new HashMap<>();

  @Override
  public @Nullable Charge charge(Key request) {
    return charges.get(request);
  }

  @Override
  public void put(Key request, Charge charge) {
    charges.put(request, charge);
  }

  @Override
  public void forgetBefore(long second) {
    charges.values().removeIf(charge -> charge.second() < second);
  }

  @Override
  public Spool spool(int number) {
    return spools.computeIfAbsent(number, _ -> new MemorySpool());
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
      start = number;
    }
  }
}
