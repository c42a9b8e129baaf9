package dev.escrow.workload.model;

import static dev.escrow.workload.model.InvalidWorkloadException.require;

import dev.escrow.api.Call;
import java.util.List;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** An open-loop stream of requests to the accounts of the group at position {@code group}. */
public record Stream(
    int group,
    Op op,
    List<Phase> phases,
    double fromS,
    double untilS,
    Popularity popularity,
    Dist batch,
    Dist units,
    IdForm id,
    @Nullable Weights thenRedeemAt,
    List<Repeat> repeats,
    @Nullable Holds holds,
    @Nullable Refunds refunds) {

  public enum Op {
    REDEEM,
    BUY,
    WITHDRAW,

    /**
     * Freezes the account, and unfreezes it after as many milliseconds as the request has units.
     */
    FREEZE
  }

  public enum IdForm {
    MINTED,
    UUID,
    NAME
  }

  /** A stretch at one rate, sent to the sites {@code at} if those are given. */
  public record Phase(double seconds, double rate, @Nullable Weights at) {
    public Phase {
      require(seconds > 0 && rate >= 0, "a phase needs s above 0 and a rate of 0 or more");
    }

    public long arrivals() {
      return (long) (rate * seconds + 0.5);
    }
  }

  /** Which of the group's accounts an arrival is for. */
  public record Popularity(boolean sweep, double zipf, double drift) {
    public static final Popularity UNIFORM = new Popularity(false, 0, 0);

    public Popularity {
      require(zipf >= 0, "zipf cannot be negative");
    }
  }

  /** A duplicate that a share {@code p} of the requests get. */
  public record Repeat(double p, Dist afterMs, Target to, long addUnits) {
    public Repeat {
      require(p >= 0 && p <= 1, "p must be from 0 to 1");
      require(addUnits >= 0, "add_units cannot be negative");
    }
  }

  /**
   * A share {@code p} of the jobs reserve their units, and {@code spareUnits} more, when they are
   * due. When such a job ends it captures its units, or with the chance {@code releaseP} none.
   */
  public record Holds(double p, Dist spareUnits, Dist jobMs, long timeoutS, double releaseP) {
    public Holds {
      require(
          p >= 0 && p <= 1 && releaseP >= 0 && releaseP <= 1,
          "p and release_p must be from 0 to 1");
      require(
          timeoutS >= 1 && timeoutS <= Call.MAX_HOLD_SECONDS,
          "timeout_s must be from 1 to " + Call.MAX_HOLD_SECONDS);
    }
  }

  /**
   * A share {@code p} of the jobs that are charged are refunded, {@code afterMs} later. With the
   * chance {@code partP} that is for a part of the units, and with {@code elsewhereP} at another
   * site.
   */
  public record Refunds(double p, Dist afterMs, double partP, double elsewhereP) {
    public Refunds {
      require(
          DoubleStream.of(p, partP, elsewhereP).allMatch(chance -> chance >= 0 && chance <= 1),
          "p, part_p and elsewhere_p must be from 0 to 1");
    }
  }

  public Stream {
    phases = List.copyOf(phases);
    repeats = List.copyOf(repeats);
    require(!phases.isEmpty(), "a stream needs a phase");
    require(fromS >= 0 && fromS <= untilS, "a stream needs 0 <= from_s <= until_s");
    require(units.isPositive() && batch.isPositive(), "units and batch must be at least 1");
    require(thenRedeemAt == null || op == Op.BUY, "then_redeem_at is only for a buy");
    require(holds == null || op == Op.REDEEM, "holds are only for a redeem");
    require(refunds == null || op == Op.REDEEM, "refunds are only for a redeem");
  }

  /** A stream without holds or refunds. */
  public Stream(
      int group,
      Op op,
      List<Phase> phases,
      double fromS,
      double untilS,
      Popularity popularity,
      Dist batch,
      Dist units,
      IdForm id,
      @Nullable Weights thenRedeemAt,
      List<Repeat> repeats) {
    this(
        group,
        op,
        phases,
        fromS,
        untilS,
        popularity,
        batch,
        units,
        id,
        thenRedeemAt,
        repeats,
        null,
        null);
  }

  public Stream withHolds(@Nullable Holds others) {
    return new Stream(
        group,
        op,
        phases,
        fromS,
        untilS,
        popularity,
        batch,
        units,
        id,
        thenRedeemAt,
        repeats,
        others,
        refunds);
  }

  public Stream withRefunds(@Nullable Refunds others) {
    return new Stream(
        group,
        op,
        phases,
        fromS,
        untilS,
        popularity,
        batch,
        units,
        id,
        thenRedeemAt,
        repeats,
        holds,
        others);
  }

  /** Single requests to uniformly chosen accounts, at one rate from the start. */
  public static Stream steady(
      int group, Op op, double rate, double untilS, Dist units, IdForm id, List<Repeat> repeats) {
    List<Phase> phases = List.of(new Phase(untilS, rate, null));
    return new Stream(
        group,
        op,
        phases,
        0,
        untilS,
        Popularity.UNIFORM,
        Dist.constant(1),
        units,
        id,
        null,
        repeats);
  }

  /** About how many arrivals are due before this time. */
  public double arrivalsBefore(double timeS) {
    double leftS = Math.max(0, Math.min(timeS, untilS) - fromS);
    double arrivals = 0;
    for (int i = 0; leftS > 0; i = (i + 1) % phases.size()) {
      Phase phase = phases.get(i);
      arrivals += phase.arrivals() * Math.min(1, leftS / phase.seconds);
      leftS -= phase.seconds;
    }
    return arrivals;
  }

  Stream scaled(double c, boolean smallGroup) {
    boolean byUnits = smallGroup && op == Op.BUY;
    double rateFactor = byUnits ? 1 : c;
    double drift = smallGroup ? popularity.drift : popularity.drift * c;
    return new Stream(
        group,
        op,
        phases.stream().map(p -> new Phase(p.seconds, p.rate * rateFactor, p.at)).toList(),
        fromS,
        untilS,
        new Popularity(popularity.sweep, popularity.zipf, drift),
        batch,
        byUnits ? units.times(c) : units,
        id,
        thenRedeemAt,
        repeats,
        holds,
        refunds);
  }
}
