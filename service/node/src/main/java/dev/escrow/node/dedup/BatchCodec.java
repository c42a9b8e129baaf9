package dev.escrow.node.dedup;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.dedup.StreamBatch;
import dev.escrow.ledger.model.ChargeRecord;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Packs a {@link StreamBatch} for the WAN. Positions and ticks are written as differences, and each
 * account is spelled out once. A record takes about 21 bytes, and 16 more with a new account.
 */
final class BatchCodec {
  static final int MAX_RECORDS = 2048;

  private static final ChargeRecord.Kind[] KINDS = ChargeRecord.Kind.values();

  private BatchCodec() {}

  static void encode(StreamBatch batch, Encoder out) {
    out.count(batch.payer()).count(batch.slot());
    out.count(batch.after()).count(batch.through()).count(batch.records().size());
    out.checksum(batch.checksumAfter()).checksum(batch.checksumThrough());
    Map<Key, Integer> accounts = HashMap.newHashMap(batch.records().size());
    long position = batch.after();
    long tick = 0;
    for (ChargeRecord record : batch.records()) {
      record.id().encode(out.count(record.kind().ordinal()));
      Integer number = accounts.putIfAbsent(record.account(), accounts.size() + 1);
      if (number == null) {
        record.account().encode(out.count(0));
      } else {
        out.count(number);
      }
      out.count(record.units()).count(record.position() - position).signed(record.tick() - tick);
      position = record.position();
      tick = record.tick();
    }
  }

  static StreamBatch decode(Decoder in) {
    int payer = in.below(Topology.MAX_SITES);
    int slot = in.below(Topology.MAX_SITES);
    long after = in.count();
    long through = in.count();
    int size = in.below(MAX_RECORDS + 1);
    int checksumAfter = in.checksum();
    int checksumThrough = in.checksum();
    List<ChargeRecord> records = new ArrayList<>(size);
    List<Key> accounts = new ArrayList<>();
    long position = after;
    long tick = 0;
    while (records.size() < size) {
      ChargeRecord.Kind kind = in.oneOf(KINDS);
      Key id = Key.decode(in);
      int number = in.below(accounts.size() + 1);
      if (number == 0) {
        accounts.add(Key.decode(in));
      }
      Key account = number == 0 ? accounts.getLast() : accounts.get(number - 1);
      long units = in.count();
      long step = in.count();
      tick += in.signed();
      if (step == 0 || step > through - position || tick < 0) {
        throw new MalformedException("a charge that lies outside its batch");
      }
      position += step;
      records.add(new ChargeRecord(kind, id, account, units, payer, position, tick));
    }
    return new StreamBatch(payer, slot, after, through, records, checksumAfter, checksumThrough);
  }
}
