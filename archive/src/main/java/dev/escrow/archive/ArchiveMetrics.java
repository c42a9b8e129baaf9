package dev.escrow.archive;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * What deploy/monitoring/archiver-alerts.yml watches. The figures are those of the committed file,
 * so they also stand still if the writer does.
 *
 * @param expires whether this archiver withdraws what has expired
 */
record ArchiveMetrics(
    BooleanSupplier isCopying, Map<String, Acknowledger> acknowledgers, boolean expires) {
  FullHttpResponse of(Tables tables, Setbacks setbacks) {
    var all =
        MetricSnapshots.of(
            gauge("copying", "1 once the archiver has found its cluster.")
                .dataPoint(point(Labels.EMPTY, isCopying.getAsBoolean() ? 1 : 0))
                .build(),
            bySite(
                tables,
                gauge("read_through_timestamp_seconds", "How far a site's feed has been read."),
                "SELECT site, through_ms / 1e3 FROM sites WHERE state = 'copied'"),
            bySite(
                tables,
                gauge("site_copied", "0 for a site of the cluster that this archiver leaves out."),
                "SELECT site, state = 'copied' FROM sites WHERE state != 'fenced'"),
            bySite(
                tables,
                gauge("gaps", "How often a site's events were lost before they were archived."),
                "SELECT site, count(since_ms) FROM sites LEFT JOIN gaps USING (site) GROUP BY site"),
            acknowledging(),
            lastFailures(setbacks),
            nextExpiry(tables));
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, all);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.OK,
            Unpooled.wrappedBuffer(text.toByteArray()));
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, PrometheusTextFormatWriter.CONTENT_TYPE);
    return response;
  }

  private GaugeSnapshot acknowledging() {
    var gauge =
        gauge("acknowledging", "0 while a site takes none of this archiver's acknowledgements.");
    acknowledgers.forEach(
        (site, task) -> gauge.dataPoint(point(Labels.of("site", site), task.isHeard() ? 1 : 0)));
    return gauge.build();
  }

  private static GaugeSnapshot lastFailures(Setbacks setbacks) {
    var gauge = gauge("failure_timestamp_seconds", "When some work last failed, and why.");
    setbacks
        .byWork()
        .forEach(
            (work, last) ->
                gauge.dataPoint(
                    point(Labels.of("work", work, "cause", last.cause()), last.millis() / 1e3)));
    return gauge.build();
  }

  private GaugeSnapshot nextExpiry(Tables tables) {
    var gauge = gauge("next_expiry_timestamp_seconds", "When the next purchase is to expire.");
    long millis = tables.lots().nextDueMillis();
    return (expires && millis > 0 ? gauge.dataPoint(point(Labels.EMPTY, millis / 1e3)) : gauge)
        .build();
  }

  private static GaugeSnapshot bySite(Tables tables, GaugeSnapshot.Builder gauge, String query) {
    tables
        .database()
        .list(query, row -> point(Labels.of("site", row.getString(1)), row.getDouble(2)))
        .forEach(gauge::dataPoint);
    return gauge.build();
  }

  private static GaugeSnapshot.Builder gauge(String name, String help) {
    return GaugeSnapshot.builder().name("escrow_archive_" + name).help(help);
  }

  private static GaugeDataPointSnapshot point(Labels labels, double value) {
    return GaugeDataPointSnapshot.builder().labels(labels).value(value).build();
  }
}
