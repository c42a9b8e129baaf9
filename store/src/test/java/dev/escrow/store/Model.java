package dev.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.escrow.core.Charge;
import dev.escrow.core.Key;
import dev.escrow.core.Shelf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * What a shelf should hold, in plain collections. It makes random changes to itself and a shelf.
 */
final class Model {
  private static final int SPOOLS = 3;

  private final Map<Key, Charge> charges = new HashMap<>();
  private final List<Key> keys = new ArrayList<>();
  private final List<List<byte[]>> records = new ArrayList<>();
  private final int[] starts = new int[SPOOLS];
  private long second = 1;
  private long horizon;

  Model() {
    for (int i = 0; i < SPOOLS; i++) {
      records.add(new ArrayList<>());
    }
  }

  Model copy() {
    var copy = new Model();
    copy.charges.putAll(charges);
    copy.keys.addAll(keys);
    for (int i = 0; i < SPOOLS; i++) {
      copy.records.get(i).addAll(records.get(i));
      copy.starts[i] = starts[i];
    }
    copy.second = second;
    copy.horizon = horizon;
    return copy;
  }

  void change(Shelf shelf, RandomGenerator random, int times) {
    for (int i = 0; i < times; i++) {
      int spool = random.nextInt(SPOOLS);
      int choice = random.nextInt(1000);
      if (choice < 600) {
        charge(shelf, random);
      } else if (choice < 800) {
        append(shelf, spool, random);
      } else if (choice < 960) {
        readSomewhere(shelf, spool, random);
      } else if (choice < 993) {
        second += random.nextInt(50) == 0 ? random.nextInt(500) : 1;
      } else if (choice < 996) {
        starts[spool] = random.nextInt(starts[spool], records.get(spool).size() + 1);
        shelf.spool(spool).trim(starts[spool]);
      } else {
        horizon += random.nextLong(second - horizon + 1) >> random.nextInt(8);
        shelf.forgetBefore(horizon);
      }
    }
  }

  private void charge(Shelf shelf, RandomGenerator random) {
    Key key = pickKey(random);
    shelf.expect(key);
    verify(shelf, key);
    long units = random.nextLong() >>> (random.nextInt(4) == 0 ? random.nextInt(1, 64) : 60);
    var charge = new Charge(units, random.nextInt(30), second);
    shelf.put(key, charge);
    if (charges.put(key, charge) == null) {
      keys.add(key);
    }
  }

  /** Mostly new and uniform, but also repeated, or sharing a half with many others. */
  private Key pickKey(RandomGenerator random) {
    return switch (keys.isEmpty() ? -1 : random.nextInt(12)) {
      case 0, 1 -> keys.get(random.nextInt(keys.size()));
      case 2 -> keys.getLast();
      case 3 -> new Key(-random.nextInt(2), random.nextLong());
      case 4 -> new Key(random.nextLong(), 0);
      default -> new Key(random.nextLong(), random.nextLong());
    };
  }

  private void append(Shelf shelf, int spool, RandomGenerator random) {
    byte[] record = bytes(random, random.nextInt(100) == 0 ? 70_000 : 40);
    records.get(spool).add(record);
    shelf.spool(spool).append(record);
  }

  private void readSomewhere(Shelf shelf, int spool, RandomGenerator random) {
    if (starts[spool] < records.get(spool).size()) {
      int number = random.nextInt(starts[spool], records.get(spool).size());
      assertArrayEquals(records.get(spool).get(number), shelf.spool(spool).read(number));
    }
  }

  static byte[] bytes(RandomGenerator random, int lengthBound) {
    byte[] bytes = new byte[random.nextInt(lengthBound)];
    random.nextBytes(bytes);
    return bytes;
  }

  void verify(Shelf shelf) {
    keys.forEach(key -> verify(shelf, key));
    for (int i = 0; i < SPOOLS; i++) {
      Shelf.Spool spool = shelf.spool(i);
      assertThat(spool.start()).isEqualTo(starts[i]);
      assertThat(spool.end()).isEqualTo(records.get(i).size());
      for (int number = starts[i]; number < spool.end(); number++) {
        assertArrayEquals(records.get(i).get(number), spool.read(number));
      }
    }
  }

  private void verify(Shelf shelf, Key key) {
    Charge charge = charges.get(key);
    assertEquals(charge != null && charge.second() >= horizon ? charge : null, shelf.charge(key));
  }

  /** Looks up some of the keys and reads each spool, whatever the answers. */
  void askAround(Shelf shelf) {
    for (int i = 0; i < keys.size(); i += 20) {
      shelf.charge(keys.get(i));
    }
    for (int i = 0; i < SPOOLS; i++) {
      Shelf.Spool spool = shelf.spool(i);
      for (long number = spool.start(); number < spool.end(); number++) {
        spool.read(number);
      }
    }
  }

  /** Lets everything go, which should give all the space back. */
  void forgetAll(Shelf shelf) {
    horizon = ++second;
    shelf.forgetBefore(horizon);
    for (int i = 0; i < SPOOLS; i++) {
      starts[i] = records.get(i).size();
      shelf.spool(i).trim(starts[i]);
    }
  }
}
