package dev.escrow.ledger.state;

import dev.escrow.ledger.model.Charge;
import dev.escrow.ledger.model.IdKind;
import dev.escrow.ledger.model.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A storage that adds each change to a digest, and then passes it on. */
public record DigestedStorage(LedgerStorage storage, RunningDigest digest)
    implements LedgerStorage {
  @Override
  public Charges charges(IdKind kind) {
    return new DigestedCharges(storage.charges(kind), digest);
  }

  @Override
  public Spool spool(int number) {
    return new DigestedSpool(storage.spool(number), number, digest);
  }

  private record DigestedCharges(Charges charges, RunningDigest digest) implements Charges {
    @Override
    public @Nullable Charge get(Key id) {
      return charges.get(id);
    }

    @Override
    public @Nullable Charge getSince(Key id, long second) {
      return charges.getSince(id, second);
    }

    @Override
    public void put(Key id, Charge charge) {
      digest.add(id).add(charge.units()).add(charge.second() << Integer.SIZE | charge.site());
      digest.add(charge.position());
      charges.put(id, charge);
    }

    @Override
    public void forgetBefore(long second) {
      digest.add(second);
      charges.forgetBefore(second);
    }

    @Override
    public void spare(List<Seconds> seconds) {
      seconds.forEach(each -> digest.add(each.first()).add(each.last()));
      charges.spare(seconds);
    }

    @Override
    public @Nullable Charge getSpared(Key id) {
      return charges.getSpared(id);
    }

    @Override
    public void keepFor(long keptSeconds) {
      charges.keepFor(keptSeconds);
    }
  }

  private record DigestedSpool(Spool spool, int spoolNumber, RunningDigest digest)
      implements Spool {
    @Override
    public long start() {
      return spool.start();
    }

    @Override
    public long end() {
      return spool.end();
    }

    @Override
    public void append(byte[] record) {
      digest.add(spoolNumber).add(record);
      spool.append(record);
    }

    @Override
    public byte[] read(long number) {
      return spool.read(number);
    }

    @Override
    public byte @Nullable [] readWithoutWaiting(long number) {
      return spool.readWithoutWaiting(number);
    }

    @Override
    public void trim(long number) {
      digest.add(spoolNumber).add(number);
      spool.trim(number);
    }
  }
}
