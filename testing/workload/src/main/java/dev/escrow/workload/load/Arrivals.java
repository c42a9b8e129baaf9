package dev.escrow.workload.load;

import static dev.escrow.workload.model.Draws.hash;
import static dev.escrow.workload.model.Draws.uniform;

import dev.escrow.workload.model.Accounts;
import dev.escrow.workload.model.Group;
import dev.escrow.workload.model.Stream;
import dev.escrow.workload.model.Weights;
import dev.escrow.workload.model.Workload;
import java.util.stream.IntStream;

/**
 * A cursor over the arrivals of one stream that belong to one shard, in the order that they are
 * due. Another shard's arrival costs only the draws that find its account.
 */
final class Arrivals {
  final int position;
  final Stream stream;

  private final Accounts accounts;
  private final Shard shard;
  private final Group group;
  private final int firstAccount;
  private final double[] spread;
  private final long streamHash;
  private final double zipfSpan;

  private int phaseIndex;
  private Stream.Phase phase;
  private double phaseStartS;
  private long phaseArrivals;
  private long inPhase = -1;

  private long number = -1;
  private long arrivalHash;
  private double dueS;
  private long dueNanos = Long.MAX_VALUE;
  private int account;

  Arrivals(Workload workload, Accounts accounts, int position, Shard shard) {
    this.position = position;
    this.accounts = accounts;
    this.shard = shard;
    stream = workload.streams().get(position);
    group = workload.groups().get(stream.group());
    firstAccount = accounts.firstOf(stream.group());
    spread = group.spread().stream().mapToDouble(share -> share).toArray();
    streamHash = hash(workload.seed(), 5, position);
    zipfSpan = StrictMath.pow(group.count() + 1.0, 1 - stream.popularity().zipf()) - 1;
    phase = stream.phases().getFirst();
    phaseStartS = stream.fromS();
    phaseArrivals = phase.arrivals();
    if (IntStream.range(firstAccount, firstAccount + group.count()).anyMatch(shard::owns)) {
      next();
    }
  }

  /** From the start of load; {@link Long#MAX_VALUE} after the last arrival. */
  long dueNanos() {
    return dueNanos;
  }

  /** {@code k} in {@code FORMAT.md}. */
  long number() {
    return number;
  }

  int account() {
    return account;
  }

  /** {@code m} in the IDs of form {@code name}. */
  long round() {
    return stream.popularity().sweep() ? number / group.count() : number;
  }

  long batch() {
    return stream.batch().draw(uniform(arrivalHash, 4));
  }

  int site() {
    Weights at = phase.at();
    if (at != null) {
      return at.choose(uniform(arrivalHash, 3));
    }
    if (stream.op() == Stream.Op.BUY) {
      return accounts.buyingSite(account, dueS, uniform(arrivalHash, 3));
    }
    double u = uniform(arrivalHash, 2);
    double total = 0;
    for (int j = 0; j < spread.length; j++) {
      total += spread[j];
      if (total > u) {
        return accounts.ownSite(account, dueS, j);
      }
    }
    return group.home().choose(uniform(arrivalHash, 3));
  }

  void next() {
    while (step()) {
      long drifted = rank() + (long) Math.floor(stream.popularity().drift() * dueS);
      account = firstAccount + Math.floorMod(drifted, group.count());
      if (shard.owns(account)) {
        dueNanos = Workload.nanos(dueS);
        return;
      }
    }
    dueNanos = Long.MAX_VALUE;
  }

  private boolean step() {
    inPhase++;
    while (inPhase == phaseArrivals) {
      phaseStartS += phase.seconds();
      if (phaseStartS >= stream.untilS()) {
        return false;
      }
      phaseIndex = (phaseIndex + 1) % stream.phases().size();
      phase = stream.phases().get(phaseIndex);
      phaseArrivals = phase.arrivals();
      inPhase = 0;
    }
    arrivalHash = hash(streamHash, ++number);
    dueS = phaseStartS + phase.seconds() * (inPhase + uniform(arrivalHash, 0)) / phaseArrivals;
    return dueS < stream.untilS();
  }

  private long rank() {
    if (stream.popularity().sweep() || group.count() == 1) {
      return number;
    }
    double zipf = stream.popularity().zipf();
    double u = uniform(arrivalHash, 1);
    double x =
        zipf == 1
            ? StrictMath.pow(group.count() + 1.0, u)
            : StrictMath.pow(1 + u * zipfSpan, 1 / (1 - zipf));
    return Math.min((long) x, group.count()) - 1;
  }
}
