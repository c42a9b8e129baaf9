package dev.escrow.core;

import org.jspecify.annotations.Nullable;

/** A shelf that adds each change to a digest, and then passes it on. */
record DigestedShelf(Shelf shelf, RunningDigest digest) implements Shelf {
  @Override
  public @Nullable Charge charge(Key request) {
    return shelf.charge(request);
  }

  @Override
  public void expect(Key request) {
    shelf.expect(request);
  }

  @Override
  public void put(Key request, Charge charge) {
    digest.add(request).add(charge.units()).add(charge.second() << Integer.SIZE | charge.site());
    shelf.put(request, charge);
  }

  @Override
  public void forgetBefore(long second) {
    digest.add(second);
    shelf.forgetBefore(second);
  }

  @Override
  public Spool spool(int number) {
    return new DigestedSpool(shelf.spool(number), number, digest);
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
    public void trim(long number) {
      digest.add(spoolNumber).add(number);
      spool.trim(number);
    }
  }
}
