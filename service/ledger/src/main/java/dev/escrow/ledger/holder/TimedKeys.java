package dev.escrow.ledger.holder;

import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.proto.TimedKey;
import java.util.List;
import java.util.Map;

/** Saves a map from keys to times, in its order. */
public final class TimedKeys {
  private TimedKeys() {}

  static TimedKey of(Key key, long millis) {
    return TimedKey.newBuilder().setKey(key.toProto()).setMillis(millis).build();
  }

  public static List<TimedKey> save(Map<Key, Long> times) {
    return times.entrySet().stream().map(each -> of(each.getKey(), each.getValue())).toList();
  }

  public static void load(List<TimedKey> saved, Map<Key, Long> times) {
    saved.forEach(each -> times.put(Key.of(each.getKey()), each.getMillis()));
  }
}
