package io.tallow.check.promises.verdict;

import static io.tallow.check.promises.verdict.Report.escape;

import io.tallow.check.promises.history.Call;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.Request;
import io.tallow.check.promises.history.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Faults, failed requests and latency over time, as one SVG picture. */
final class Timeline {
  private static final int LEFT = 110;
  private static final int WIDTH = 1000;
  private static final int BUCKETS = 500;
  private static final int LANE = 18;
  private static final int CHART = 120;
  private static final int GAP = 34;
  private static final int DECADES = 4;

  private final Verdict verdict;
  private final long start;
  private final long length;
  private final StringBuilder svg = new StringBuilder();
  private int top = 24;

  private Timeline(Verdict verdict) {
    this.verdict = verdict;
    start = verdict.service().first();
    length = Math.max(1, verdict.service().last() - start);
  }

  static String draw(Verdict verdict) {
    var timeline = new Timeline(verdict);
    timeline.faults();
    timeline.failures();
    timeline.latency();
    timeline.violationsAndAxis();
    return "<svg viewBox='0 0 %d %d' role='img'>%s</svg>"
        .formatted(LEFT + WIDTH + 50, timeline.top, timeline.svg);
  }

  private void faults() {
    heading("Faults, by host (point at one for details)");
    List<Fault> faults = verdict.history().all(Fault.class);
    for (String host :
        faults.stream().flatMap(fault -> fault.hosts().stream()).distinct().sorted().toList()) {
      label(host, top + LANE - 6);
      for (Fault fault : faults) {
        if (fault.hosts().contains(host)) {
          double width = Math.max(1.5, x(fault.end()) - x(fault.start()));
          add(
              "<rect class='fault' x='%.1f' y='%d' width='%.1f' height='%d'><title>%s</title></rect>",
              x(fault.start()), top, width, LANE - 3, escape(fault.describe()));
        }
      }
      top += LANE;
    }
    top += GAP;
  }

  private void failures() {
    heading("Share of writes and queries that failed");
    List<List<Call>> buckets =
        buckets(Stream.concat(calls(Request.Write.class), calls(Request.Read.class)));
    for (int percent : List.of(0, 50, 100)) {
      gridLine(percent + "%", percent / 100.0);
    }
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      List<Call> calls = buckets.get(bucket);
      double share = calls.stream().mapToInt(call -> call.succeeded() ? 0 : 1).average().orElse(0);
      if (share > 0) {
        add(
            "<rect class='failed' x='%.1f' y='%.1f' width='%d' height='%.1f'/>",
            bucketX(bucket), y(share), WIDTH / BUCKETS, share * CHART);
      }
    }
    top += CHART + GAP;
  }

  private void latency() {
    heading(
        "Slowest successful <tspan class='writes'>write</tspan> and <tspan class='queries'>query</tspan>");
    List<String> decades = List.of("1 ms", "10 ms", "100 ms", "1 s", "10 s");
    for (int decade = 0; decade <= DECADES; decade++) {
      gridLine(decades.get(decade), decade / (double) DECADES);
    }
    slowest("writes", calls(Request.Write.class));
    slowest("queries", calls(Request.Read.class));
    top += CHART;
  }

  private void slowest(String style, Stream<Call> calls) {
    List<List<Call>> buckets = buckets(calls.filter(Call::succeeded));
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      long micros =
          buckets.get(bucket).stream().mapToLong(call -> call.end() - call.start()).max().orElse(0);
      if (micros > 0) {
        double height = Math.clamp(Math.log10(micros / 1000.0) / DECADES, 0, 1);
        add("<circle class='%s' cx='%.1f' cy='%.1f' r='1.4'/>", style, bucketX(bucket), y(height));
      }
    }
  }

  private void violationsAndAxis() {
    verdict.violations().stream()
        .limit(200)
        .forEach(violation ->
            add("<path class='violation' d='M%.1f 20V%d'/>", x(violation.time()), top));
    for (int tick = 0; tick <= 5; tick++) {
      long time = start + length * tick / 5;
      add(
          "<text x='%.1f' y='%d' text-anchor='middle'>%s</text>",
          x(time), top + 18, RunClock.format(time).substring(0, 8));
    }
    top += GAP;
  }

  private Stream<Call> calls(Class<? extends Request> type) {
    return verdict.history().all(type).stream().map(Request::call);
  }

  private List<List<Call>> buckets(Stream<Call> calls) {
    List<List<Call>> buckets = Stream.<List<Call>>generate(ArrayList::new).limit(BUCKETS).toList();
    calls
        .filter(call -> call.start() >= start && call.start() < start + length)
        .forEach(call -> buckets.get((int) ((call.start() - start) * BUCKETS / length)).add(call));
    return buckets;
  }

  private void heading(String markup) {
    add("<text class='heading' x='%d' y='%d'>%s</text>", LEFT, top - 9, markup);
  }

  private void gridLine(String text, double height) {
    add("<path class='grid' d='M%d %.1fh%d'/>", LEFT, y(height), WIDTH);
    label(text, y(height) + 4);
  }

  private void label(String text, double y) {
    add("<text x='%d' y='%.1f' text-anchor='end'>%s</text>", LEFT - 8, y, escape(text));
  }

  private double x(long time) {
    return LEFT + WIDTH * Math.clamp((time - start) / (double) length, 0, 1);
  }

  private static double bucketX(int bucket) {
    return LEFT + bucket * (double) WIDTH / BUCKETS;
  }

  private double y(double height) {
    return top + CHART * (1 - height);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void add(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
