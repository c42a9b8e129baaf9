package dev.escrow.node.status;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.membership.Retirement;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.SiteVersions;
import dev.escrow.node.status.NodeStatus.Duties;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What a {@link NodeStatus} says of the part rather than of the node, so that any node can tell it.
 *
 * @param newestMillis when the part's newest entry was made, or 0
 * @param horizonSeconds how far back the part can tell whether an ID was charged
 */
public record PartNews(
    Readiness readiness,
    Map<String, Reach> reach,
    List<String> relayed,
    List<String> reachedLately,
    long addedDelayNanos,
    List<String> fenced,
    boolean counting,
    SiteVersions versions,
    Duties duties,
    long newestMillis,
    long horizonSeconds) {
  public static PartNews of(NodeStatus status, long newestMillis, long horizonSeconds) {
    return new PartNews(
        status.readiness(),
        status.reach(),
        status.relayed(),
        status.reachedLately(),
        status.addedDelayNanos(),
        status.fenced(),
        status.counting(),
        status.versions(),
        status.duties(),
        newestMillis,
        horizonSeconds);
  }

  /** Whether the part has stopped serving at this site, on every node. */
  public boolean hasStopped() {
    return readiness == Readiness.FENCED || readiness == Readiness.STOPPED;
  }

  public byte[] encode() {
    Encoder out = new Encoder().tag(readiness.ordinal());
    write(reach, it -> out.tag(it.ordinal()), out);
    out.all(relayed, out::text).all(reachedLately, out::text).word(addedDelayNanos);
    out.all(fenced, out::text).flag(counting).tag(versions.active()).tag(versions.accepted());
    out.all(duties.stewards(), out::text).all(duties.retiring(), out::text);
    out.tag(duties.retirement().ordinal()).all(duties.retired(), out::text).word(duties.lastSeq());
    write(duties.archivers(), out::word, out);
    write(duties.finalSeqs(), out::word, out);
    return out.word(newestMillis).word(horizonSeconds).take();
  }

  public static PartNews decode(Decoder in) {
    return new PartNews(
        in.oneOf(Readiness.values()),
        read(() -> in.oneOf(Reach.values()), in),
        in.all(in::text),
        in.all(in::text),
        in.word(),
        in.all(in::text),
        in.flag(),
        new SiteVersions(in.tag(), in.tag()),
        new Duties(
            in.all(in::text),
            in.all(in::text),
            in.oneOf(Retirement.Stage.values()),
            in.all(in::text),
            in.word(),
            read(in::word, in),
            read(in::word, in)),
        in.word(),
        in.word());
  }

  private static <T> void write(Map<String, T> map, Consumer<T> value, Encoder out) {
    out.all(
        map.entrySet(),
        entry -> {
          out.text(entry.getKey());
          value.accept(entry.getValue());
        });
  }

  private static <T> Map<String, T> read(Supplier<T> value, Decoder in) {
    Map<String, T> map = new LinkedHashMap<>();
    in.repeat(() -> map.put(in.text(), value.get()));
    return map;
  }
}
