package dev.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Position;
import dev.escrow.ledger.state.LedgerStorage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * What a storage should hold, in plain collections. It makes random changes to itself and a
 * storage.
 */
final class Model {
  private static final int SPOOLS = 3;

  private record Id(IdKind kind, Key key) {}

  private final Map<Id, Charge> charges = new HashMap<>();
  private final List<Id> ids = new ArrayList<>();
  private final List<List<byte[]>> records = new ArrayList<>();
  private final int[] starts = new int[SPOOLS];
  private long second = 1;
  private final long[] horizons = new long[IdKind.ALL.size()];

  Model() {
    for (int i = 0; i < SPOOLS; i++) {
      records.add(new ArrayList<>());
    }
  }

  Model copy() {
    var copy = new Model();
    copy.charges.putAll(charges);
    copy.ids.addAll(ids);
    for (int i = 0; i < SPOOLS; i++) {
      copy.records.get(i).addAll(records.get(i));
      copy.starts[i] = starts[i];
    }
    copy.second = second;
    System.arraycopy(horizons, 0, copy.horizons, 0, horizons.length);
    return copy;
  }

  void change(LedgerStorage storage, RandomGenerator random, int times) {
    for (int i = 0; i < times; i++) {
      int spool = random.nextInt(SPOOLS);
      int choice = random.nextInt(1000);
      if (choice < 600) {
        charge(storage, random);
      } else if (choice < 800) {
        append(storage, spool, random);
      } else if (choice < 960) {
        readSomewhere(storage, spool, random);
      } else if (choice < 993) {
        second += random.nextInt(50) == 0 ? random.nextInt(500) : 1;
      } else if (choice < 996) {
        starts[spool] = random.nextInt(starts[spool], records.get(spool).size() + 1);
        storage.spool(spool).trim(starts[spool]);
      } else {
        IdKind kind = pickKind(random);
        long forgettable = second - horizons[kind.ordinal()];
        horizons[kind.ordinal()] += random.nextLong(forgettable + 1) >> random.nextInt(8);
        storage.charges(kind).forgetBefore(horizons[kind.ordinal()]);
        storage.charges(kind).keepFor(1L << random.nextInt(4, 20));
      }
    }
  }

  private void charge(LedgerStorage storage, RandomGenerator random) {
    Id id = pickId(random);
    verify(storage, id);
    long units = random.nextLong() >>> (random.nextInt(4) == 0 ? random.nextInt(1, 64) : 60);
    var charge = new Charge(units, random.nextInt(30), second, anyPosition(id.key));
    storage.charges(id.kind).put(id.key, charge);
    if (charges.put(id, charge) == null) {
      ids.add(id);
    }
  }

  /** A third of the charges have none, and the others have one of any width. */
  private long anyPosition(Key key) {
    var random = new SplittableRandom(key.high() + key.low() + second);
    return random.nextInt(3) == 0 ? Position.START : random.nextLong() >>> random.nextInt(1, 64);
  }

  static IdKind pickKind(RandomGenerator random) {
    return random.nextInt(5) == 0 ? IdKind.PURCHASE : IdKind.MINTED;
  }

  /** Mostly new and uniform, but also repeated, announced, or sharing a half with many others. */
  private Id pickId(RandomGenerator random) {
    return switch (ids.isEmpty() ? -1 : random.nextInt(12)) {
      case 0, 1 -> ids.get(random.nextInt(ids.size()));
      case 2 -> ids.getLast();
      case 3 -> ids.get(ids.size() - 1 - random.nextInt(Math.min(ids.size(), 200)));
      case 4 -> new Id(pickKind(random), new Key(-random.nextInt(2), random.nextInt()));
      case 5 -> new Id(pickKind(random), new Key(random.nextLong(), 0));
      default -> new Id(pickKind(random), new Key(random.nextLong(), random.nextLong()));
    };
  }

  /** Keys to look up ahead of their use. Later changes are likely to put some of them. */
  List<Key> announce(IdKind kind, RandomGenerator random) {
    List<Key> keys = Stream.generate(() -> pickId(random).key).limit(random.nextInt(60)).toList();
    keys.forEach(key -> ids.add(new Id(kind, key)));
    return keys;
  }

  private void append(LedgerStorage storage, int spool, RandomGenerator random) {
    byte[] record = bytes(random, random.nextInt(100) == 0 ? 70_000 : 40);
    records.get(spool).add(record);
    storage.spool(spool).append(record);
  }

  private void readSomewhere(LedgerStorage storage, int spool, RandomGenerator random) {
    if (starts[spool] < records.get(spool).size()) {
      int number = random.nextInt(starts[spool], records.get(spool).size());
      assertArrayEquals(records.get(spool).get(number), storage.spool(spool).read(number));
    }
  }

  static byte[] bytes(RandomGenerator random, int lengthBound) {
    byte[] bytes = new byte[random.nextInt(lengthBound)];
    random.nextBytes(bytes);
    return bytes;
  }

  void verify(LedgerStorage storage) {
    ids.forEach(id -> verify(storage, id));
    for (int i = 0; i < SPOOLS; i++) {
      LedgerStorage.Spool spool = storage.spool(i);
      assertThat(spool.start()).isEqualTo(starts[i]);
      assertThat(spool.end()).isEqualTo(records.get(i).size());
      for (int number = starts[i]; number < spool.end(); number++) {
        assertArrayEquals(records.get(i).get(number), spool.read(number));
      }
    }
  }

  void verify(LedgerStorage storage, IdKind kind, List<Key> keys) {
    keys.forEach(key -> verify(storage, new Id(kind, key)));
  }

  private void verify(LedgerStorage storage, Id id) {
    Charge charge = charges.get(id);
    boolean kept = charge != null && charge.second() >= horizons[id.kind.ordinal()];
    assertEquals(kept ? charge : null, storage.charges(id.kind).get(id.key));
  }

  /** Looks up some of the keys and reads each spool, whatever the answers. */
  void askAround(LedgerStorage storage) {
    for (int i = 0; i < ids.size(); i += 20) {
      storage.charges(ids.get(i).kind).get(ids.get(i).key);
    }
    for (int i = 0; i < SPOOLS; i++) {
      LedgerStorage.Spool spool = storage.spool(i);
      for (long number = spool.start(); number < spool.end(); number++) {
        spool.read(number);
      }
    }
  }

  /** Lets everything go, which should give all the space back. */
  void forgetAll(LedgerStorage storage) {
    Arrays.fill(horizons, ++second);
    IdKind.ALL.forEach(kind -> storage.charges(kind).forgetBefore(second));
    for (int i = 0; i < SPOOLS; i++) {
      starts[i] = records.get(i).size();
      storage.spool(i).trim(starts[i]);
    }
  }
}
