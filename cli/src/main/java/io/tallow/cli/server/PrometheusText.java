package io.tallow.cli.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tallow.wire.Metric;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Writes a node's readings and the JVM's in Prometheus's text format. Loaded at the first scrape.
 */
final class PrometheusText {
  private static final PrometheusRegistry JVM = new PrometheusRegistry();

  static {
    ProcessMetrics.builder().register(JVM);
    JvmMemoryMetrics.builder().register(JVM);
    JvmBufferPoolMetrics.builder().register(JVM);
    JvmGarbageCollectorMetrics.builder().register(JVM);
  }

  private PrometheusText() {}

  static String render(List<Metric> metrics) throws IOException {
    MetricSnapshots.Builder all = MetricSnapshots.builder();
    JVM.scrape().forEach(all::metricSnapshot);
    metrics.stream()
        .collect(Collectors.groupingBy(Metric::name))
        .values()
        .forEach(family -> all.metricSnapshot(snapshot(family)));
    var text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, all.build());
    return text.toString(UTF_8);
  }

  private static MetricSnapshot snapshot(List<Metric> family) {
    Metric first = family.getFirst();
    if (!first.buckets().isEmpty()) {
      var histogram = HistogramSnapshot.builder().name(first.name()).help(first.help());
      family.forEach(reading -> histogram.dataPoint(histogramPoint(reading)));
      return histogram.build();
    }
    if (first.isCounter()) {
      var counter =
          CounterSnapshot.builder().name(first.name().replaceAll("_total$", "")).help(first.help());
      family.forEach(reading ->
          counter.dataPoint(
              CounterDataPointSnapshot.builder()
                  .labels(labels(reading))
                  .value(reading.value())
                  .build()));
      return counter.build();
    }
    var gauge = GaugeSnapshot.builder().name(first.name()).help(first.help());
    family.forEach(reading ->
        gauge.dataPoint(
            GaugeDataPointSnapshot.builder()
                .labels(labels(reading))
                .value(reading.value())
                .build()));
    return gauge.build();
  }

  private static HistogramDataPointSnapshot histogramPoint(Metric reading) {
    var buckets = ClassicHistogramBuckets.builder();
    reading.buckets().forEach(bucket -> buckets.bucket(bucket.upperBound(), bucket.count()));
    return HistogramDataPointSnapshot.builder()
        .labels(labels(reading))
        .sum(reading.value())
        .classicHistogramBuckets(buckets.build())
        .build();
  }

  private static Labels labels(Metric reading) {
    Labels.Builder labels = Labels.builder();
    reading.labels().forEach(labels::label);
    return labels.build();
  }
}
